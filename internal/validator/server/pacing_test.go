package server

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/transport/ratelimit"
)

const pacedBytesPerSecond = 1_000_000

// measureDownload returns the virtual time in which a client of hospital gets a response of pacedBytesPerSecond bytes.
func measureDownload(t *testing.T, hospital string, operation protocol.Operation) time.Duration {
	limits := pacing.Limits{MaxSendRate: pacedBytesPerSecond}
	fixture := startConfiguredFixture(t, nil, limits, func(acceptor *transport.Acceptor) {
		getHospital := func(identity.PublicKey) string { return hospital }
		acceptor.SetPolicy(ratelimit.Policy{OwnHospital: "own", GetHospital: getHospital})
	})
	go func() {
		reply := <-fixture.pending
		reply(&protocol.Response{Body: make([]byte, pacedBytesPerSecond)})
	}()
	startedAt := time.Now()
	fixture.call(t, operation)
	return time.Since(startedAt)
}

func TestOnlyBulkResponsesToOtherHospitalsArePaced(t *testing.T) {
	for _, test := range []struct {
		hospital  string
		operation protocol.Operation
		expected  time.Duration
	}{
		{"other", protocol.GetEntries, time.Second},
		{"other", protocol.GetRoster, 0},
		{"own", protocol.GetEntries, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			actual := measureDownload(t, test.hospital, test.operation).Round(time.Second)
			if actual != test.expected {
				t.Errorf("operation %d of hospital %q took %v, expected %v",
					test.operation, test.hospital, actual, test.expected)
			}
		})
	}
}
