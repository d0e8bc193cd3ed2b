package validator_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"math/big"
	"net/http"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/workstation"
)

// startVersion1Validator answers each handshake at the address of the validator at index as version 1 did.
func (consortium *testConsortium) startVersion1Validator(t *testing.T, index int) {
	key, err := keyfile.LoadIdentity(config.GetKeyDirectory(consortium.GetValidatorDirectory(index)))
	requireSuccess(t, err)
	signer := key.GetEd25519()
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	encoding, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
	requireSuccess(t, err)
	certificates := []tls.Certificate{{Certificate: [][]byte{encoding}, PrivateKey: signer}}
	listener, err := tls.Listen("tcp", consortium.listenAddresses[index], &tls.Config{Certificates: certificates})
	requireSuccess(t, err)
	server := &http.Server{ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Upgrade", "fedledger/1")
		writer.WriteHeader(http.StatusUpgradeRequired)
	})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
}

func TestUnequalVersionsAreNamed(t *testing.T) {
	t.Parallel()
	consortium := foundTestConsortium(t, nil)
	for index := 1; index < validatorCount; index++ {
		consortium.startVersion1Validator(t, index)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	waitForText := func(expected string, read func() string) {
		t.Helper()
		for actual := read(); !strings.Contains(actual, expected); actual = read() {
			if ctx.Err() != nil {
				t.Fatalf("expected %q in:\n%s", expected, actual)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	const mismatch = "the other side speaks protocol fedledger/1, expected fedledger/6"
	waitForText(mismatch, func() string {
		genesis, err := workstation.ParseGenesis([]byte(readFile(t, consortium.GetGenesisPath())))
		requireSuccess(t, err)
		key, err := workstation.LoadKey(consortium.GetWorkstationDirectory(workstationsPerHospital))
		requireSuccess(t, err)
		client, err := workstation.NewClient(workstation.Config{Genesis: genesis, Key: key})
		requireSuccess(t, err)
		defer client.Close()
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err = client.WaitForRound(attempt, 1)
		return fmt.Sprint(err)
	})

	consortium.startValidator(t, 0)
	waitForText(`fedledger_peer_protocol_version{hospital="hospital-3"} 1`, func() string {
		return consortium.waitForStatusCode(t, 0, "/metrics", http.StatusOK)
	})
	waitForText("hospital=hospital-3 peer_protocol=1 own_protocol=6", func() string {
		return readFile(t, consortium.GetLogPath(0))
	})
	waitForText(`"hospital-3" has protocol version 1, expected 6`, func() string {
		output, _ := newCommand(ctx, "doctor", "--directory", consortium.GetValidatorDirectory(0)).CombinedOutput()
		return string(output)
	})
}
