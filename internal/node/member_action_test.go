package node_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// submitMemberAction signs action as the first member, for the next index in the current round, after a dry run.
func submitMemberAction(cluster *nodetest.Cluster, action governance.Action) *protocol.Response {
	validator := cluster.Validators[1]
	member := cluster.Validators[4]
	overview := validator.Call(member.Key, protocol.Request{Operation: protocol.GetGovernance}).Overview
	submission := governance.Submission{Index: overview.ActionCount, Action: action}
	submission.Nonce = wire.HashBytes(wire.Encode(submission))
	payload := member.SignPayload(overview.Round, protocol.PayloadGovernance, wire.Encode(submission))
	unsigned := payload
	unsigned.Signature = identity.Signature{}
	request := protocol.Request{Operation: protocol.SubmitMemberAction, Payload: &unsigned, Digest: &submission.Nonce}
	if response := validator.Call(member.Key, request); response.Outcome != nil || response.Refusal != nil {
		return response
	}
	request.Payload = &payload
	return validator.Call(member.Key, request)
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

// measureMemberAction returns the immediate response to an unsigned action of the first member, and its charge.
func measureMemberAction(
	cluster *nodetest.Cluster, action governance.Action,
) (response *protocol.Response, totalCost time.Duration) {
	member := cluster.Validators[4]
	session := cluster.Validators[1].Node.OpenSession(member.Key.GetPublicKey())
	session.SetWorkCharger(func(cost time.Duration) { totalCost += cost })
	payload := member.SignPayload(1, protocol.PayloadGovernance, wire.Encode(governance.Submission{Action: action}))
	payload.Signature = identity.Signature{}
	request := protocol.Request{Operation: protocol.SubmitMemberAction, Payload: &payload, Digest: &wire.Digest{}}
	session.HandleRequest(&request, func(received *protocol.Response) { response = received })
	return response, totalCost
}

func TestMemberActionWithTooManyItemsIsRefusedBeforeItIsDecoded(t *testing.T) {
	response, _ := measureMemberAction(newMemberCluster(t), governance.Action{Revoke: make([]string, 50_000)})
	if response == nil || response.Refusal == nil || response.Refusal.Code != protocol.RefusalInvalid {
		t.Errorf("the response is %+v, expected the refusal %s", response, protocol.RefusalInvalid)
	}
}

func TestMemberIsChargedForTheCheckOfItsAction(t *testing.T) {
	cluster := nodetest.NewClusterWithMembers(t, 4, 1, 40, nodetest.ParameterCount)
	const maxCount = governance.MaxWorkstationsPerAction
	for minCost, action := range map[time.Duration]governance.Action{
		100 * time.Microsecond: {Revoke: []string{"unknown"}},
		50 * time.Millisecond:  {Enroll: make([]governance.Enrollment, maxCount), RequiresActive: []byte{0}},
	} {
		response, cost := measureMemberAction(cluster, action)
		if response == nil || response.Outcome == nil || cost < minCost {
			t.Errorf("the response is %+v and costs %v, expected an outcome for at least %v", response, cost, minCost)
		}
	}
}

// Any validator that holds a signed action can order it, so only its execution may refuse it.
func TestSignedMemberActionIsRefusedOnlyByItsExecution(t *testing.T) {
	cluster := newMemberCluster(t)
	validator := cluster.Validators[1]
	member := cluster.Validators[4]
	body := wire.Encode(governance.Submission{Action: governance.Action{Revoke: []string{"unknown"}}})
	payload := member.SignPayload(1, protocol.PayloadGovernance, body)
	request := protocol.Request{Operation: protocol.SubmitMemberAction, Payload: &payload, Digest: &wire.Digest{}}
	outcome := validator.Call(member.Key, request).Outcome
	overview := validator.Call(member.Key, protocol.Request{Operation: protocol.GetGovernance}).Overview
	if outcome == nil || outcome.Refusal == "" || overview.ActionCount != 1 {
		t.Errorf("the outcome is %+v and ActionCount=%d, expected a refusal and 1", outcome, overview.ActionCount)
	}
}

func TestDryRunOfAnExecutedMemberActionGivesItsOutcome(t *testing.T) {
	cluster := newMemberCluster(t)
	member := cluster.Validators[4]
	for index := range 2 {
		submission := governance.Submission{Index: index, Action: governance.Action{Revoke: []string{"workstation-4"}}}
		payload := member.SignPayload(1, protocol.PayloadGovernance, wire.Encode(submission))
		if index > 0 {
			payload.Signature = identity.Signature{}
		}
		request := protocol.Request{Operation: protocol.SubmitMemberAction, Payload: &payload, Digest: &wire.Digest{}}
		if outcome := cluster.Validators[1].Call(member.Key, request).Outcome; outcome == nil || outcome.Refusal != "" {
			t.Errorf("index %d has the outcome %+v, expected a success", index, outcome)
		}
	}
}
