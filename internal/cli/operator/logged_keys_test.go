package operator

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
	"tavora.example/fedledger/internal/transport"
)

// scanTestLog requires that searchTestLog finds only the key with keySeed, and returns the number of requests.
func scanTestLog(t *testing.T, directory string, keySeed byte, rosterCount int) int32 {
	actual, requestCount, err := searchTestLog(t, directory, keySeed, rosterCount, false)
	expected := []identity.PublicKey{newTestEnrollment("scanner", keySeed).Key}
	if err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("the keys are %v with error %v, expected %v", actual, err, expected)
	}
	return requestCount
}

// searchTestLog searches a log of 8 rounds for the keys of "scanner", whose key in round 1 has keySeed. The first
// rosterCount rounds have a roster, which changes the history. If endsAtKey, no entry after that key's is served.
func searchTestLog(
	t *testing.T, directory string, keySeed byte, rosterCount int, endsAtKey bool,
) ([]identity.PublicKey, int32, error) {
	ledger := ledgertest.New(4, 1, 1)
	for round := range 7 {
		if round < rosterCount {
			ledger.SealRoster()
		}
		ledger.EndRound(auditlog.OutcomeAborted)
	}
	key := newTestEnrollment("scanner", keySeed).Key
	var requestCount atomic.Int32
	var hasEnded atomic.Bool
	address := ledger.StartServer(t, func(response *protocol.Response) {
		requestCount.Add(1)
		if response.Status != nil && founding.IsLightGateway(directory) {
			response.Status.IsLightGateway, response.Status.LogSize = true, 0
		}
		response.Entries = slices.Clone(response.Entries)
		for index, line := range response.Entries {
			if hasEnded.Load() {
				response.Entries = response.Entries[:index]
				return
			}
			result := parseEntryOfType[auditlog.RoundResult](line, auditlog.TypeRoundResult)
			if result != nil && result.Round == 1 {
				response.Entries[index] = auditlog.FormatEntry(auditlog.Workstation{
					Header: auditlog.Header{Type: auditlog.TypeWorkstation}, Workstation: "scanner", Key: key,
				})
				hasEnded.Store(endsAtKey)
			}
		}
	})
	dialer := transport.Dialer{Key: ledgertest.DeriveKey(ledgertest.FormatWorkstation(0)), SilenceTimeout: testTimeout}
	serverKey := ledgertest.DeriveKey(ledgertest.FormatHospital(0)).GetPublicKey()
	client := &Client{Directory: directory, endpoint: apiclient.NewEndpoint(dialer, address, serverKey)}
	defer client.Close()
	recordsByName := map[string]membership.Workstation{"scanner": {}}
	actual, err := client.scanLoggedKeys(t.Context(), &governance.Overview{Round: 8, Epoch: 1}, recordsByName)
	return actual, requestCount.Load(), err
}

func TestInterruptedKeySearchKeepsNoKeyOfALostRound(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, _, err := searchTestLog(t, directory, 1, 0, true)
	requireError(t, err, "no entry at index")
	scanTestLog(t, directory, 2, 1)
}

func TestMemberContinuesItsKeySearch(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, _, err := founding.InitializeHospital(directory,
		founding.Application{Name: "clinic", Address: "clinic:7400", IsMember: true}, "")
	requireNoError(t, err)
	fullCount := scanTestLog(t, directory, 1, 7)
	if count := scanTestLog(t, directory, 1, 7); count != 4 || fullCount <= count {
		t.Errorf("the searches took %d and %d requests, expected more than 4 and then 4", fullCount, count)
	}
	// The saved opening is beyond the end of this history.
	scanTestLog(t, directory, 2, 0)
}

func TestKeySearchIsRepeatedOnlyAfterDamageOrInAnotherHistory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	fullCount := scanTestLog(t, directory, 1, 0)
	if count := scanTestLog(t, directory, 1, 0); count != 3 || fullCount <= count {
		t.Errorf("the searches took %d and %d requests, expected more than 3 and then 3", fullCount, count)
	}
	path := filepath.Join(directory, keyScanFileName)
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	content[len(content)/2] ^= 1
	requireNoError(t, os.WriteFile(path, content, 0o600))
	if count := scanTestLog(t, directory, 1, 0); count != fullCount {
		t.Errorf("the search after damage took %d requests, expected %d", count, fullCount)
	}
	scanTestLog(t, directory, 2, 1)
	scanTestLog(t, directory, 3, 0)
}
