package gateway_test

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// An ineligible workstation has no hospital index, and a faulty one checks in regardless.
func TestCheckInDuringAPauseIsRefused(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.ApproveChange(governance.Change{Kind: governance.PauseTraining})
	cluster.WaitForAll("round 2", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().Round == 2
	})
	workstation := cluster.Workstations[0]
	refusal := workstation.Home.Call(workstation.Key, protocol.Request{
		Operation: protocol.SubmitCheckIn, Round: 2, CheckIn: &protocol.CheckIn{Workstation: workstation.ID},
	}).Refusal
	if refusal == nil || !strings.Contains(refusal.Reason, "training is paused") {
		t.Errorf("refusal is %v, expected one that names the pause", refusal)
	}
}
