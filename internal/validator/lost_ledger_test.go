package validator_test

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"tavora.example/fedledger/internal/config"
)

func (consortium *testConsortium) terminateValidator(t *testing.T, index int) {
	command := consortium.commands[index]
	requireSuccess(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()))
}

func (consortium *testConsortium) waitForMetricLine(t *testing.T, index int, line string) {
	t.Helper()
	deadline := time.Now().Add(testTimeout)
	for !strings.Contains(consortium.waitForStatusCode(t, index, "/metrics", http.StatusOK), "\n"+line+"\n") {
		if time.Now().After(deadline) {
			t.Fatalf("the metrics of validator %d lack %q", index, line)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestWipedQuorumWaitsForTheLedger(t *testing.T) {
	t.Parallel()
	const wipedCount = validatorCount - 1
	consortium, _ := startConsortiumAfterRound(t)
	for index := range validatorCount {
		consortium.waitForMetricLine(t, index, "fedledger_round 2")
	}
	for index := range validatorCount {
		consortium.terminateValidator(t, index)
	}
	for index := range wipedCount {
		requireSuccess(t, os.RemoveAll(consortium.GetDataDirectory(index)))
		consortium.startValidator(t, index)
	}
	consortium.waitForMetricLine(t, 0, "fedledger_connected_validators 3")
	time.Sleep(2 * time.Second) // Requests of the restart rule repeat within 1 s.
	consortium.waitForMetricLine(t, 0, "fedledger_connected_validators 3")
	if strings.Contains(consortium.waitForStatusCode(t, 0, "/metrics", http.StatusOK), "\nfedledger_ready 1\n") {
		t.Fatal("the wiped validators have begun the ledger again")
	}
	consortium.startValidator(t, wipedCount)
	for index := range validatorCount {
		consortium.waitForMetricLine(t, index, "fedledger_round 2")
		consortium.waitForMetricLine(t, index, "fedledger_ready 1")
	}
}

func TestRestoredValidatorJoinsALedgerWithoutBlocks(t *testing.T) {
	t.Parallel()
	consortium := foundTestConsortium(t, nil)
	requireSuccess(t, config.ForbidFirstStart(consortium.GetValidatorDirectory(0)))
	consortium.startValidators(t)
	// A version 1 consortium that was stopped before its first block has data, but no permission for a first start.
	for index := range validatorCount {
		consortium.terminateValidator(t, index)
		requireSuccess(t, config.ForbidFirstStart(consortium.GetValidatorDirectory(index)))
	}
	consortium.startValidators(t)
}
