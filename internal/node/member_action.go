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

// The server prices a request by its bytes. These constants price the work that those do not show.
const (
	// signatureCost is that of verifying one signature.
	signatureCost = 60 * time.Microsecond
	// actionItemCost is that of decoding and validating one CBOR item of a governance action.
	actionItemCost = time.Microsecond
	// workstationRecordCost is that of copying and validating one enrollment.
	workstationRecordCost = 3 * time.Microsecond
)

// memberActionLimits admits the largest action of a member, with 5 items for each enrollment. Only proposals, which a
// member cannot make, need the item limit of a governance payload.
var memberActionLimits = wire.Limits{
	MaxBytes: protocol.MaxPayloadBodyBytes, MaxItemCount: 32 + 5*governance.MaxWorkstationsPerAction,
}

// AdvanceMemberAction passes a member's signed action to the ledger, and answers with its outcome. An unsigned one
// is a dry run.
func (source *logSource) AdvanceMemberAction() {
	node := source.node
	request := source.request
	payload := request.Payload
	hospital, isMember := node.access.FindMember(request.Key)
	if !isMember || payload == nil || request.Digest == nil || payload.Kind != protocol.PayloadGovernance {
		request.Refuse(protocol.RefusalInvalid, "the request needs a member's key, its signed action and the nonce")
		return
	}
	if payload.Round > node.state.Domain.Round {
		return
	}
	if source.task == nil {
		source.task = &operatorTask{nonce: *request.Digest, member: &hospital}
		itemCount, err := memberActionLimits.Check(payload.Body)
		if err != nil {
			request.Refuse(protocol.RefusalInvalid, "the action is larger than any of a member: %v", err)
			return
		}
		request.ChargeWork(time.Duration(itemCount) * actionItemCost)
		// Any validator can order a signed action, so a predicted refusal of it would not be final.
		if payload.Signature == (identity.Signature{}) {
			request.Respond(source.checkMemberAction(hospital, payload))
			return
		}
		// The ledger applies the member's quota, as if its gateway had sent the payload. It drops an invalid one.
		message := consensus.NewMessage(ledger.KindPayloads, payload.Epoch, []*protocol.Payload{payload})
		node.HandleMessage(request.Key, message)
		node.recordActionOutcomes()
	}
	switch {
	case source.task.outcome != nil:
		request.Respond(&protocol.Response{Outcome: source.task.outcome})
	case !node.ledger.IsPending(payload.ComputeDigest(node.state.Domain.Ledger)):
		request.Refuse(protocol.RefusalUnavailable, "round %d has not executed the action, which is outdated or "+
			"exceeds the hospital's actions for a round", payload.Round)
	}
}

// checkMemberAction answers a dry run, which keeps refused actions from using up the member's quota. The response has
// the outcome of the nonce if that is executed, else a predicted refusal, and is otherwise empty.
func (source *logSource) checkMemberAction(
	hospital identity.HospitalIndex, payload *protocol.Payload,
) *protocol.Response {
	state := source.node.state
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
	source.request.ChargeWork(time.Duration(recordCount)*workstationRecordCost +
		time.Duration(enrollmentCount)*signatureCost)
	if outcome, isRefused := state.Governance.PredictRefusal(hospital, submission); isRefused {
		return &protocol.Response{Outcome: &outcome}
	}
	return &protocol.Response{}
}
