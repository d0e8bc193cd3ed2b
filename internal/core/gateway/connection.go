package gateway

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Step is what the owner of a Gateway does with a workstation's request about its own contribution.
type Step uint8

// Steps.
const (
	// StepWait leaves the request pending until the ledger's state has changed.
	StepWait Step = iota
	// StepRespond sends the response of SelectStep.
	StepRespond
	// StepProveCredit sends the receipt.
	StepProveCredit
	// StepSearchEndedRound sends the receipt of an ended round, or the result of RefuseAfterResult.
	StepSearchEndedRound
	// StepForward calls Connection.Forward, once for each request.
	StepForward
)

// SelectStep decides on a request of workstation, while the ledger is in phase of the round of domain.
func SelectStep(
	domain wire.Domain, phase protocol.Phase, progress Progress, workstation uint32, request *protocol.Request,
) (Step, *protocol.Response) {
	isCheckIn := request.Operation == protocol.SubmitCheckIn
	isAdmitted := progress.HasCompleted(protocol.PhaseCheckIn, workstation)
	refuse := func(code protocol.RefusalCode, format string, arguments ...any) (Step, *protocol.Response) {
		return StepRespond, protocol.Refuse(code, format, arguments...)
	}
	switch {
	case isCheckIn && (request.CheckIn == nil || request.CheckIn.Workstation != workstation):
		return refuse(protocol.RefusalInvalid, "the request has no check-in of workstation %d", workstation)
	case request.Round > domain.Round:
		return StepWait, nil // The workstation has the opening from a validator that is ahead.
	case request.Round < domain.Round:
		return StepSearchEndedRound, nil
	case isCheckIn && isAdmitted && progress.GetCheckInDigest(workstation) != request.CheckIn.ComputeDigest(domain):
		return refuse(protocol.RefusalInvalid, "workstation %d has checked in for round %d with other secrets",
			workstation, request.Round)
	case isCheckIn && isAdmitted:
		return StepRespond, &protocol.Response{}
	case progress.HasCompleted(protocol.PhaseSubmit, workstation):
		return StepProveCredit, nil
	case isCheckIn && phase != protocol.PhaseCheckIn:
		return refuse(protocol.RefusalLate, "the roster of round %d is sealed", request.Round)
	case !isCheckIn && phase == protocol.PhaseCheckIn:
		return StepWait, nil // The workstation has the roster from a validator that is ahead.
	case request.Operation == protocol.GetReceipt && !isAdmitted:
		return refuse(protocol.RefusalLate, "the roster of round %d was sealed without workstation %d",
			request.Round, workstation)
	case !isCheckIn && !isAdmitted:
		return refuse(protocol.RefusalInvalid, "workstation %d is not on the roster of round %d",
			workstation, request.Round)
	case phase == protocol.PhaseRecovery:
		return refuse(protocol.RefusalLate, "round %d closed without this update", request.Round)
	case request.Operation == protocol.GetReceipt:
		return StepWait, nil
	}
	return StepForward, nil
}

// RefuseAfterResult returns the refusal of a request for the round that result has ended.
func RefuseAfterResult(result *auditlog.RoundResult) *protocol.Response {
	if result.Outcome == auditlog.OutcomeAborted {
		return protocol.Refuse(protocol.RefusalAborted, "round %d was aborted: %s", result.Round, result.AbortReason)
	}
	return protocol.Refuse(protocol.RefusalLate, "round %d has ended", result.Round)
}

// Connection holds the check-in or the update that one connection of a workstation has at a Gateway.
type Connection struct {
	gateway *Gateway
	member  *Member
	// reply answers the pending request. It is nil while there is none.
	reply func(*protocol.Response)
}

// Forward passes request to gateway, which calls reply at most once.
func (connection *Connection) Forward(
	gateway *Gateway, workstation uint32, request *protocol.Request, reply func(*protocol.Response),
) {
	operation := request.Operation
	if operation == protocol.SubmitCheckIn || operation == protocol.BeginUpload || connection.gateway != gateway {
		connection.Close()
		connection.gateway = gateway
	}
	connection.reply = reply
	switch {
	case operation == protocol.SubmitCheckIn:
		gateway.addCheckIn(connection, &checkInRequest{signed: request.CheckIn, ciphertexts: request.Ciphertexts})
	case operation == protocol.BeginUpload:
		gateway.recordNormLevels(workstation, request.NormLevels)
		// The connection gets ReceiptWithin once the workstation may send its update to GetUpload.
		gateway.admit(connection, workstation, memberQueued, request.IsRepeated)
	case connection.member == nil:
		connection.respond(refuseAsUnavailable("this connection has no upload in progress for round %d", request.Round))
	case connection.member.state == memberDropped:
		connection.respond(connection.member.refusal)
	case operation == protocol.FinishUpload:
		gateway.finishUpload(connection)
	case request.Digest == nil || request.Countersignature == nil:
		connection.respond(
			protocol.Refuse(protocol.RefusalInvalid, "the request lacks the challenge or the countersignature"))
	default:
		gateway.recordCountersignature(connection.member, request)
	}
}

func (connection *Connection) attachMember(member *Member) {
	connection.member = member
	member.connections = append(member.connections, connection)
}

func (connection *Connection) respond(response *protocol.Response) {
	if reply := connection.reply; reply != nil {
		connection.reply = nil
		reply(response)
	}
}

// GetUpload returns the receiver of the masked update while the gateway expects it, and otherwise nil.
func (connection *Connection) GetUpload() *Upload {
	member := connection.member
	// The member stays in memberUploading after its body if the owner answers FinishUpload, as for another round.
	if member == nil || member.state != memberUploading || member.upload.hasReader.Load() {
		return nil
	}
	return member.upload
}

// Close withdraws whatever the gateway has not yet delivered.
func (connection *Connection) Close() {
	if connection.member != nil {
		connection.gateway.withdrawConnection(connection)
	}
	*connection = Connection{}
}
