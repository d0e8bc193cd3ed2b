package agent

import (
	"os"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/workstation"
)

func TestCreditOfAFormerNameIsFetchedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) { checkCreditOfAFormerName(t, false) })
}

func TestCreditOfAReassignedNameIsFetchedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) { checkCreditOfAFormerName(t, true) })
}

func checkCreditOfAFormerName(t *testing.T, isNameReassigned bool) {
	cluster := newTestCluster(t, 1, shortTimeout, shortTimeout)
	cluster.firewalls[0].AllowedAddresses = cluster.addresses
	client, stopAgent := startSocketTest(cluster)
	client.requireTask(t, 1)
	expected := client.requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized).Receipt
	stopAgent()
	directory := cluster.getDirectory(0)
	rounds, err := directory.listRecordRounds()
	requireNoError(t, err)
	for _, round := range rounds {
		requireNoError(t, os.Truncate(directory.getRecordPath(round), 0))
	}
	key, err := keyfile.LoadIdentity(string(directory))
	requireNoError(t, err)
	enrollments := []governance.Enrollment{{Name: "renamed", Key: key.GetPublicKey(), MaxSampleCount: 100}}
	if isNameReassigned {
		otherKey, err := keyfile.CreateIdentity(t.TempDir())
		requireNoError(t, err)
		cluster.submitAction(0, governance.Action{Enroll: []governance.Enrollment{
			{Name: expected.Workstation, Key: otherKey.GetPublicKey(), MaxSampleCount: 100},
		}})
	}
	cluster.submitAction(0, governance.Action{Revoke: []string{expected.Workstation}})
	outcome := cluster.submitAction(0, governance.Action{Enroll: enrollments})
	requireNoError(t, cluster.newOperator(0).WaitForRoundEnd(t.Context(), outcome.Round))
	cluster.startTrainingAgent(0)
	actual := cluster.waitForRecord(0, 1, workstation.OutcomeFinalized, "").Receipt
	if actual.Entry != expected.Entry {
		t.Errorf("entry is %s, expected %s", actual.Entry, expected.Entry)
	}
}
