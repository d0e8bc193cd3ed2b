package node

import (
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// memberActionLimits admits the largest action of a member, with 5 items for each enrollment. Only proposals, which a
// member cannot make, need the item limit of a governance payload.
var memberActionLimits = wire.Limits{
	MaxBytes: protocol.MaxPayloadBodyBytes, MaxItemCount: 32 + 5*governance.MaxWorkstationsPerAction,
}

// findMember returns the member hospital whose own key is that of the session.
func (session *Session) findMember() (hospital identity.HospitalIndex, isFound bool) {
	state := session.node.state
	gateway, isGateway := state.FindGateway(session.key)
	return gateway.GetHospital(), isGateway && state.Committee.IsLightGateway(gateway) && !gateway.IsStandby()
}

// advanceMemberAction passes a member's signed action to the ledger, and answers with its outcome. An unsigned one
// is a dry run.
func (session *Session) advanceMemberAction() {
	node := session.node
	request := session.pending
	payload := request.Payload
	hospital, isMember := session.findMember()
	if !isMember || payload == nil || request.Digest == nil || payload.Kind != protocol.PayloadGovernance {
		session.refuse(protocol.RefusalInvalid, "the request needs a member's key, its signed action and the nonce")
		return
	}
	if payload.Round > node.state.Domain.Round {
		return
	}
	if request.task == nil {
		request.task = &operatorTask{nonce: *request.Digest, member: &hospital}
		itemCount, err := memberActionLimits.Check(payload.Body)
		if err != nil {
			session.refuse(protocol.RefusalInvalid, "the action is larger than any of a member: %v", err)
			return
		}
		session.chargeWork(time.Duration(itemCount) * actionItemCost)
		// Any validator can order a signed action, so a predicted refusal of it would not be final.
		if payload.Signature == (identity.Signature{}) {
			session.respond(session.checkMemberAction(hospital, payload))
			return
		}
		// The ledger applies the member's quota, as if its gateway had sent the payload. It drops an invalid one.
		message := consensus.NewMessage(ledger.KindPayloads, payload.Epoch, []*protocol.Payload{payload})
		node.HandleMessage(session.key, message)
		node.recordActionOutcomes()
	}
	switch {
	case request.task.outcome != nil:
		session.respond(&protocol.Response{Outcome: request.task.outcome})
	case !node.ledger.IsPending(payload.ComputeDigest(node.state.Domain.Ledger)):
		session.refuse(protocol.RefusalUnavailable, "round %d has not executed the action, which is outdated or "+
			"exceeds the hospital's actions for a round", payload.Round)
	}
}

// checkMemberAction answers a dry run, which keeps refused actions from using up the member's quota. The response has
// the outcome of the nonce if that is executed, else a predicted refusal, and is otherwise empty.
func (session *Session) checkMemberAction(
	hospital identity.HospitalIndex, payload *protocol.Payload,
) *protocol.Response {
	state := session.node.state
	submission, err := wire.DecodeWithin[governance.Submission](payload.Body, memberActionLimits)
	if err != nil {
		return protocol.Refuse(protocol.RefusalInvalid, "the payload's body is not a governance submission")
	}
	actionCount := state.Governance.GetActionCount(hospital)
	if payload.Round != state.Domain.Round || submission.Index != actionCount {
		return protocol.Refuse(protocol.RefusalUnavailable, "the action has round %d and index %d, expected %d and %d",
			payload.Round, submission.Index, state.Domain.Round, actionCount)
	}
	if outcome, isExecuted := state.Governance.FindOutcome(hospital, submission.Nonce); isExecuted {
		return &protocol.Response{Outcome: &outcome}
	}
	// The check validates all records of the hospital, and may verify a proof of possession for each enrollment.
	enrollmentCount := len(submission.Action.Enroll)
	recordCount := membership.NamesPerQuota*state.Membership.Hospitals[hospital].Quota +
		2*enrollmentCount + len(submission.Action.Revoke)
	session.chargeWork(time.Duration(recordCount)*workstationRecordCost + time.Duration(enrollmentCount)*signatureCost)
	if outcome, isRefused := state.Governance.PredictRefusal(hospital, submission); isRefused {
		return &protocol.Response{Outcome: &outcome}
	}
	return &protocol.Response{}
}
