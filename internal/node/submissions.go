package node

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

// advanceSubmission answers a workstation's request about its own contribution from the ledger if it can, and
// otherwise hands it to the gateway, once.
func (session *Session) advanceSubmission() {
	node := session.node
	request := session.pending
	state := node.state
	workstation, isWorkstation := state.Directory.FindWorkstation(session.key)
	creditIndex, isCredited := state.FindCredit(workstation)
	isCheckIn := request.Operation == protocol.SubmitCheckIn
	isAdmitted := state.CheckIns[workstation] != nil
	switch {
	case !isWorkstation:
		session.refuse(protocol.RefusalInvalid, "key %v is not that of a workstation", session.key)
	case isCheckIn && (request.CheckIn == nil || request.CheckIn.Workstation != workstation):
		session.refuse(protocol.RefusalInvalid, "the request has no check-in of workstation %d", workstation)
	case request.Round > state.Domain.Round:
		// The workstation has the opening from a validator that is ahead, so the request waits for that round.
	case request.Round < state.Domain.Round:
		session.answerFromEndedRound(state.Membership.Workstations[workstation].Name)
	case isCheckIn && isAdmitted &&
		state.CheckIns[workstation].ComputeDigest(state.Domain) != request.CheckIn.ComputeDigest(state.Domain):
		session.refuse(protocol.RefusalInvalid, "workstation %d has checked in for round %d with other secrets",
			workstation, request.Round)
	case isCheckIn && isAdmitted:
		session.respond(&protocol.Response{})
	case isCredited:
		session.respondWithProof(creditIndex, protocol.Response{})
	case isCheckIn && state.Phase != protocol.PhaseCheckIn:
		session.refuse(protocol.RefusalLate, "the roster of round %d is sealed", request.Round)
	case !isCheckIn && state.Phase == protocol.PhaseCheckIn:
		// The request waits until this validator has executed the block that seals the roster.
	case request.Operation == protocol.GetReceipt && !isAdmitted:
		session.refuse(protocol.RefusalLate, "the roster of round %d was sealed without workstation %d",
			request.Round, workstation)
	case !isCheckIn && !isAdmitted:
		session.refuse(protocol.RefusalInvalid, "workstation %d is not on the roster of round %d",
			workstation, request.Round)
	case state.Phase == protocol.PhaseRecovery:
		session.refuse(protocol.RefusalLate, "round %d closed without this update", request.Round)
	case request.Operation != protocol.GetReceipt && !request.isForwarded:
		request.isForwarded = true
		session.forwardToGateway(workstation, node.roles)
	}
}

func (session *Session) forwardToGateway(workstation uint32, roles *roles) {
	request := session.pending
	reply := session.newReply()
	if request.Operation == protocol.SubmitCheckIn || request.Operation == protocol.BeginUpload {
		session.withdrawMember()
		session.gateway = roles.gateway
	} else if session.gateway != roles.gateway || session.member == nil {
		session.refuse(protocol.RefusalUnavailable, "this connection has no upload in progress for round %d",
			request.Round)
		return
	}
	switch request.Operation {
	case protocol.SubmitCheckIn:
		session.member = roles.gateway.AddCheckIn(request.CheckIn, request.Ciphertexts, reply)
	case protocol.BeginUpload:
		hospital := roles.self.GetHospital()
		session.node.normReports.addLevels(session.node.state, hospital, workstation, request.NormLevels)
		session.member = roles.gateway.BeginUpload(workstation, func(response *protocol.Response) {
			if response.Refusal == nil && session.pending == request {
				session.upload = session.member.GetUpload()
			}
			reply(response)
		})
	case protocol.FinishUpload:
		roles.gateway.FinishUpload(session.member, reply)
	default:
		if request.Digest == nil || request.Countersignature == nil {
			session.refuse(protocol.RefusalInvalid, "the request lacks the challenge or the countersignature")
			return
		}
		roles.gateway.Countersign(session.member, request.Request, reply)
	}
}

// answerFromEndedRound gives the workstation called name its receipt, or the reason why it has none.
func (session *Session) answerFromEndedRound(name string) {
	node := session.node
	request := session.pending
	session.respondFromEndedRound(func(
		start int64, entries [][]byte, result *auditlog.RoundResult, checkpoint string,
	) *protocol.Response {
		offset := auditlog.FindContribution(entries, name)
		if offset >= 0 && request.Operation != protocol.SubmitCheckIn {
			return node.addProof(protocol.Response{}, start+int64(offset), checkpoint)
		}
		if request.Operation == protocol.GetReceipt {
			// The round's first entry lets the workstation verify the refusal without another validator.
			return node.addProof(*refuseAfterResult(result), start, checkpoint)
		}
		return refuseAfterResult(result)
	})
}

func refuseAfterResult(result *auditlog.RoundResult) *protocol.Response {
	if result.Outcome == auditlog.OutcomeAborted {
		return protocol.Refuse(protocol.RefusalAborted, "round %d was aborted: %s", result.Round, result.AbortReason)
	}
	return protocol.Refuse(protocol.RefusalLate, "round %d has ended", result.Round)
}
