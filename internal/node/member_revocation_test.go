package node_test

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestEnrollmentsLeaveAMemberQuotaForRevocations(t *testing.T) {
	cluster := nodetest.NewClusterWithMembers(t, 4, 1, 40, nodetest.ParameterCount)
	workstations := cluster.Genesis.Membership.Workstations[4*40:]
	// A check-in keeps the waiting change from ending the round.
	cluster.CheckIn(cluster.Workstations[0])
	var refusal string
	for sampleCount := uint32(1); refusal == ""; sampleCount++ {
		var action governance.Action
		for _, workstation := range workstations {
			action.Enroll = append(action.Enroll,
				governance.Enrollment{Name: workstation.Name, Key: workstation.Key, MaxSampleCount: sampleCount})
		}
		response := submitMemberAction(cluster, action)
		if response.Outcome == nil {
			t.Fatalf("list %d gives %v, expected an outcome", sampleCount, response.Refusal)
		}
		refusal = response.Outcome.Refusal
	}
	if !strings.Contains(refusal, "next round") {
		t.Errorf("the refusal is %q, expected that of the quota", refusal)
	}
	var revocation governance.Action
	for _, workstation := range workstations {
		revocation.Revoke = append(revocation.Revoke, workstation.Name)
	}
	response := submitMemberAction(cluster, revocation)
	if response.Outcome == nil || *response.Outcome != (governance.Outcome{Round: 1, IsChangeWaiting: true}) {
		t.Errorf("the revocation gives %+v and %v, expected a change after round 1", response.Outcome, response.Refusal)
	}
}
