package node_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// startRequest returns a function that gets the response to request, or nil while there is none.
func startRequest(session nodetest.Session, request protocol.Request) (getResponse func() *protocol.Response) {
	var response *protocol.Response
	session.HandleRequest(&request, func(received *protocol.Response) { response = received })
	return func() *protocol.Response { return response }
}

func openOperatorSession(validator *nodetest.Validator) nodetest.Session {
	return nodetest.OpenSession(validator.Core, validator.Key.GetPublicKey())
}

// proposeModel returns the approval of a model that only validator 0 holds.
func proposeModel(cluster *nodetest.Cluster) *governance.Action {
	motion := &governance.Motion{
		Change:            governance.NewModelChange(model.NewFlatModel(1000)),
		ExpiresUnixMillis: cluster.GetTime().Add(time.Hour).UnixMilli(),
	}
	_, file := model.NewFlatModel(1000)
	proposer := cluster.Validators[0]
	session := proposer.Node.OpenSession(proposer.Key.GetPublicKey())
	startRequest(session,
		protocol.Request{Operation: protocol.BeginModelUpload, Action: &governance.Action{Propose: motion}})
	cluster.RunFor(time.Second)
	_, err := session.GetUpload().ReadFrom(bytes.NewReader(file))
	cluster.RequireNoError(err)
	startRequest(session, protocol.Request{Operation: protocol.FinishUpload})
	cluster.WaitForAll("the proposal", func(validator *nodetest.Validator) bool {
		return len(validator.Node.Inspect().OpenProposals) == 1
	})
	return proposer.Node.Inspect().OpenProposals[0].NewApproval()
}

func TestRequestForAModelThatNoPeerHoldsIsRefused(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	approval := proposeModel(cluster)
	cluster.Validators[0].Stop()
	approver := cluster.Validators[1]
	for _, request := range []protocol.Request{
		{Operation: protocol.SubmitAction, Action: approval},
		{Operation: protocol.GetProposedModel, Proposal: approval.Approve},
	} {
		refusal := approver.Call(approver.Key, request).Refusal
		if refusal == nil || !strings.Contains(refusal.Reason, "no reachable validator has sent model") {
			t.Errorf("operation %d gets the refusal %v, expected one for the missing model", request.Operation, refusal)
		}
	}
	cluster.Validators[0].Start()
	approver.SubmitAction(approval)
}

func TestModelThatArrivesSlowlyIsApproved(t *testing.T) {
	const transferTime = 5 * time.Minute
	cluster := nodetest.NewCluster(t, 4, 1)
	approval := proposeModel(cluster)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindArtifact && envelope.From == 0 {
			envelope.Delay = transferTime
		}
	}
	startTime := cluster.GetTime()
	cluster.CountReceivedBytes = func(from identity.PublicKey, to int, kind wire.Kind) int {
		if from != cluster.Validators[0].Key.GetPublicKey() || to != 1 || kind != wire.KindArtifact {
			return 0
		}
		return int(cluster.GetTime().Sub(startTime) / (100 * time.Millisecond))
	}
	getResponse := startRequest(openOperatorSession(cluster.Validators[1]),
		protocol.Request{Operation: protocol.SubmitAction, Action: approval})
	cluster.RunFor(transferTime + 20*time.Second)
	if response := getResponse(); response == nil || response.Outcome == nil || response.Outcome.Refusal != "" {
		t.Errorf("the approval gets %+v, expected an outcome without a refusal", response)
	}
}

// A round's data has priority over the model, so the proposer sends no byte of it for a long time.
func TestModelOfAConnectedProposerWithABusyLinkIsApproved(t *testing.T) {
	const busyTime = 2 * time.Minute
	cluster := nodetest.NewCluster(t, 4, 1)
	approval := proposeModel(cluster)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindArtifact && envelope.From == 0 {
			envelope.Delay = busyTime
		}
	}
	getResponse := startRequest(openOperatorSession(cluster.Validators[1]),
		protocol.Request{Operation: protocol.SubmitAction, Action: approval})
	cluster.RunFor(busyTime + 20*time.Second)
	if response := getResponse(); response == nil || response.Outcome == nil || response.Outcome.Refusal != "" {
		t.Errorf("the approval gets %+v, expected an outcome without a refusal", response)
	}
}

func TestRequestForAModelThatItsConnectedProposerHasLostIsRefused(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	approval := proposeModel(cluster)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindArtifact {
			envelope.Message = envelope.Message.WithBody(nil)
		}
	}
	approver := cluster.Validators[1]
	refusal := approver.Call(approver.Key, protocol.Request{Operation: protocol.SubmitAction, Action: approval}).Refusal
	if refusal == nil || !strings.Contains(refusal.Reason, "no reachable validator has sent model") {
		t.Errorf("the refusal is %v, expected one for the missing model", refusal)
	}
}

func TestSilentPeerThatHasNotApprovedAModelDoesNotDelayItsRefusal(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	approval := proposeModel(cluster)
	cluster.Validators[0].Stop()
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindArtifact && envelope.From == 3
	}
	getResponse := startRequest(openOperatorSession(cluster.Validators[1]),
		protocol.Request{Operation: protocol.SubmitAction, Action: approval})
	cluster.RunFor(time.Minute)
	if response := getResponse(); response == nil || response.Refusal == nil ||
		!strings.Contains(response.Refusal.Reason, "no reachable validator has sent model") {
		t.Errorf("the approval gets %+v, expected a refusal for the missing model", response)
	}
}
