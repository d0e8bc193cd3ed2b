package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/testing/memorystore"
)

func TestRevocationDuringAHaltAppliesToTheFirstRoundAfterIt(t *testing.T) {
	t.Parallel()
	cluster := newMemberCluster(t)
	validators := cluster.Validators[:4]
	cluster.ApproveChange(haltChange)
	cluster.WaitUntil("the halt", func() bool { return cluster.GetSnapshot().IsHalted })
	cluster.RunFor(time.Second)
	halted := cluster.GetSnapshot()

	validators[0].SubmitAction(&governance.Action{Revoke: []string{"workstation-0"}})
	response := submitMemberAction(cluster, governance.Action{Revoke: []string{"workstation-4"}})
	if response.Outcome == nil || response.Outcome.Refusal != "" {
		t.Fatalf("the member's revocation has outcome %+v and refusal %v, expected success",
			response.Outcome, response.Refusal)
	}
	for _, validator := range validators {
		validator.Stop()
		validator.Disk.Crash()
	}
	validators[0].Disk = memorystore.New()
	for _, validator := range validators {
		validator.Start()
	}
	cluster.RunFor(5 * time.Minute) // A waiting change would end any other idle round.
	for _, validator := range validators {
		if status := validator.Node.GetStatus(); status.UpgradeHalt == nil || status.LogSize != halted.Frontier.Size+1 {
			t.Fatalf("validator %d has halt %v with %d entries, expected a halt with %d",
				validator.Index, status.UpgradeHalt, status.LogSize, halted.Frontier.Size+1)
		}
	}

	for _, validator := range validators[1:] {
		validator.SubmitAction(&governance.Action{EndHalt: true})
	}
	cluster.RunFor(time.Second)
	next := cluster.GetSnapshot()
	for _, workstation := range next.Membership.Workstations {
		expected := workstation.Name == "workstation-0" || workstation.Name == "workstation-4"
		if workstation.IsRevoked != expected || next.Domain.Round != halted.Domain.Round+1 {
			t.Errorf("%s has IsRevoked=%t in round %d, expected %t in round %d",
				workstation.Name, workstation.IsRevoked, next.Domain.Round, expected, halted.Domain.Round+1)
		}
	}
}
