package node_test

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// submitMemberAction signs action as the first member, for the next index in the current round.
func submitMemberAction(cluster *nodetest.Cluster, action governance.Action) *protocol.Response {
	validator := cluster.Validators[1]
	member := cluster.Validators[4]
	overview := validator.Call(member.Key, protocol.Request{Operation: protocol.GetGovernance}).Overview
	submission := governance.Submission{Index: overview.ActionCount, Action: action}
	submission.Nonce = wire.HashBytes(wire.Encode(submission))
	payload := member.SignPayload(overview.Round, protocol.PayloadGovernance, wire.Encode(submission))
	return validator.Call(member.Key,
		protocol.Request{Operation: protocol.SubmitMemberAction, Payload: &payload, Digest: &submission.Nonce})
}

func TestRefusedActionsDoNotUseUpAMembersQuota(t *testing.T) {
	cluster := newMemberCluster(t)
	var action governance.Action
	for index := range byte(120) {
		action.Enroll = append(action.Enroll,
			governance.Enrollment{Name: fmt.Sprint(index), Key: identity.PublicKey{1, index}, MaxSampleCount: 1})
	}
	for attempt := range 10 {
		if response := submitMemberAction(cluster, action); response.Outcome == nil || response.Outcome.Refusal == "" {
			t.Fatalf("attempt %d gives %v, expected an outcome with a refusal", attempt, response.Refusal)
		}
	}
	response := submitMemberAction(cluster, governance.Action{Revoke: []string{"workstation-4"}})
	if response.Outcome == nil || *response.Outcome != (governance.Outcome{Round: 1, IsChangeWaiting: true}) {
		t.Errorf("the revocation gives %+v and %v, expected a change after round 1", response.Outcome, response.Refusal)
	}
}

// The actions are valid and change nothing, so no change ends the round.
func TestIdleRoundEndsOnceAMemberHasUsedUpItsBytes(t *testing.T) {
	cluster := nodetest.NewClusterWithMembers(t, 4, 1, 40, nodetest.ParameterCount)
	var action governance.Action
	for _, workstation := range cluster.Genesis.Membership.Workstations[4*40:] {
		action.Enroll = append(action.Enroll, governance.Enrollment{
			Name: workstation.Name, Key: workstation.Key, MaxSampleCount: workstation.MaxSampleCount,
		})
	}
	for count := 0; submitMemberAction(cluster, action).Refusal == nil; count++ {
		if count == governance.MaxActionsPerRound/2 {
			t.Fatal("the actions have not used up the bytes of the quota")
		}
	}
	cluster.RunFor(nodetest.PhaseTimeout)
	response := submitMemberAction(cluster, governance.Action{Revoke: []string{action.Enroll[0].Name}})
	if response.Outcome == nil || *response.Outcome != (governance.Outcome{Round: 2, IsChangeWaiting: true}) {
		t.Errorf("the revocation gives %+v and %v, expected a change after round 2", response.Outcome, response.Refusal)
	}
}
