package operator

import (
	"time"

	"tavora.example/fedledger/internal/protocol"
)

const slowRequestDelay = 15 * time.Second

// watchRequest calls OnSlowRequest after slowRequestDelay, unless stop comes first. stop waits for a running call.
func (client *Client) watchRequest(request protocol.Request) (stop func()) {
	if client.OnSlowRequest == nil {
		return func() {}
	}
	done := make(chan struct{})
	timer := time.AfterFunc(slowRequestDelay, func() {
		defer close(done)
		awaited := describeAwaited(request)
		if client.member != nil && client.member.isAwaitingLock.Load() {
			awaited = "another command of this member to finish its action"
		}
		client.OnSlowRequest(awaited)
	})
	return func() {
		if !timer.Stop() {
			<-done
		}
	}
}

func describeAwaited(request protocol.Request) string {
	const execution = "a quorum of validators to execute the action"
	switch {
	case request.Operation == protocol.GetProposedModel:
		return "the validator to fetch the proposed model from its peers"
	case request.Operation == protocol.SubmitAction && request.Action.Approve != 0:
		return "the validator to fetch any model of the proposal, and for " + execution
	case request.Operation == protocol.SubmitAction, request.Operation == protocol.FinishUpload:
		return execution
	default:
		return "an answer, which may need a quorum of validators"
	}
}
