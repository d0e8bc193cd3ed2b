package validator_test

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tavora.example/fedledger/internal/config"
)

func TestSignalStopsValidatorCleanly(t *testing.T) {
	t.Parallel()
	consortium := foundTestConsortium(t, nil)
	consortium.startValidators(t)
	consortium.runRound(t)
	for index, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT} {
		command := consortium.commands[index]
		requireSuccess(t, command.Process.Signal(signal))
		err := command.Wait()
		if log := readFile(t, consortium.GetLogPath(index)); err != nil ||
			!strings.Contains(log, `msg="validator stopped"`) {
			t.Fatalf("after %v the process ended with %v, expected exit code 0 and a record of the stop:\n%s",
				signal, err, log)
		}
	}

	// Two of four validators are healthy but not ready, and become ready when the others return.
	if reason := consortium.waitForStatusCode(t, 2,
		"/readyz", http.StatusServiceUnavailable); reason != "2 of 4 validators are connected, expected at least 3\n" {
		t.Errorf("/readyz gives the reason %q", reason)
	}
	consortium.waitForStatusCode(t, 2, "/healthz", http.StatusOK)
	consortium.startValidator(t, 0)
	consortium.waitForStatusCode(t, 2, "/readyz", http.StatusOK)
	consortium.waitForStatusCode(t, 0, "/api/receipt?round=1&workstation=workstation-0", http.StatusOK)
}

func TestDiskFailureStopsValidatorWithClearError(t *testing.T) {
	t.Parallel()
	consortium := foundTestConsortium(t, nil)
	consortium.startValidators(t)
	blobDirectory := filepath.Join(consortium.GetDataDirectory(0), "blobs")
	requireSuccess(t, os.Rename(blobDirectory, blobDirectory+"-detached"))

	consortium.runRound(t) // The other three are a quorum.
	command := consortium.commands[0]
	_ = command.Wait() // ProcessState holds the result.
	log := readFile(t, consortium.GetLogPath(0))
	_, message, _ := strings.Cut(log, "\nfedledger: storage failure: ")
	if command.ProcessState.ExitCode() != 1 || !strings.Contains(message, blobDirectory) ||
		strings.Contains(log, "goroutine ") {
		t.Errorf("the process ended with %v, expected exit code 1 and a storage failure that names %s:\n%s",
			command.ProcessState, blobDirectory, log)
	}
}

// listEncodings returns the forms in which the fmt, slog and json packages print the start of secret.
func listEncodings(secret []byte) []string {
	prefix := secret[:12]
	return []string{
		string(prefix), hex.EncodeToString(prefix), fmt.Sprintf("%X", prefix),
		base64.StdEncoding.EncodeToString(prefix), base64.URLEncoding.EncodeToString(prefix),
		strings.Trim(fmt.Sprintf("%d", prefix), "[]"), strings.ReplaceAll(strings.Trim(fmt.Sprintf("%d", prefix), "[]"),
			" ", ","), strings.Trim(strconv.Quote(string(prefix)), `"`),
	}
}

func TestLogsAndDashboardHoldNoSecretKey(t *testing.T) {
	t.Parallel()
	consortium := foundTestConsortium(t, nil)
	consortium.startValidators(t)
	consortium.runRound(t)
	output := consortium.waitForStatusCode(t, 0, "/api/state", http.StatusOK) + consortium.waitForStatusCode(t, 0,
		"/metrics", http.StatusOK)
	for index, command := range consortium.commands {
		requireSuccess(t, command.Process.Signal(syscall.SIGTERM))
		requireSuccess(t, command.Wait())
		output += readFile(t, consortium.GetLogPath(index))
	}
	// The positive control: the search finds the public key, which the log does hold.
	if publicKey := consortium.genesis.Membership.Hospitals[0].Key; !strings.Contains(output,
		listEncodings(publicKey[:])[1]) || !strings.Contains(output, "round ended") {
		t.Fatalf("the logs lack the public key or the end of the round:\n%s", output)
	}
	paths, err := filepath.Glob(filepath.Join(consortium.Directory, "hospitals", "*", config.KeyDirectoryName, "*.key"))
	if err != nil || len(paths) != 2*validatorCount {
		t.Fatalf("found the key files %v (error %v), expected two for each validator", paths, err)
	}
	for _, path := range paths {
		seed, err := hex.DecodeString(strings.Fields(readFile(t, path))[2])
		requireSuccess(t, err)
		for index, encoding := range listEncodings(seed) {
			if strings.Contains(output, encoding) {
				t.Errorf("the output holds the seed of %s in encoding %d", path, index)
			}
		}
	}
}

func TestHospitalInitNeverOverwrites(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var contents [2]string
	for pass, address := range []string{"first.invalid:7400", "second.invalid:7500"} {
		output, err := newCommand(t.Context(), "hospital", "init", "--directory", directory,
			"--name", "north", "--address", address).CombinedOutput()
		if err != nil || strings.Count(string(output), "exists and is unchanged") != 2*pass {
			t.Fatalf("pass %d: %v, expected %d unchanged paths:\n%s", pass, err, 2*pass, output)
		}
		paths, err := filepath.Glob(filepath.Join(config.GetKeyDirectory(directory), "*"))
		if err != nil || len(paths) != 2 {
			t.Fatalf("pass %d: the key files are %v (error %v), expected two", pass, paths, err)
		}
		for _, path := range append(paths, filepath.Join(directory, config.FileName)) {
			contents[pass] += readFile(t, path)
		}
	}
	if contents[0] != contents[1] {
		t.Error("the second init changed a key or the configuration")
	}
}
