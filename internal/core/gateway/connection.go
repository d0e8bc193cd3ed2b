package gateway

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

// RefuseAfterResult returns the refusal of a request for the round that result has ended.
func RefuseAfterResult(result *auditlog.RoundResult) *protocol.Response {
	if result.Outcome == auditlog.OutcomeAborted {
		return protocol.Refuse(protocol.RefusalAborted, "round %d was aborted: %s", result.Round, result.AbortReason)
	}
	return protocol.Refuse(protocol.RefusalLate, "round %d has ended", result.Round)
}

// Connection holds the check-in or the update that one connection of a workstation has at a Gateway.
type Connection struct {
	gateway    *Gateway
	submission *Submission
	// uploadID is that of the last BeginUpload.
	uploadID uint64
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
		gateway.addCheckIn(connection, &checkInRequest{
			signed: request.CheckIn, ciphertexts: request.Ciphertexts, budgetReport: request.BudgetReport,
		})
	case operation == protocol.BeginUpload:
		gateway.recordNormLevels(workstation, request.NormLevels, request.TensorFormats)
		// The connection gets ReceiptWithin once the workstation may send its update to GetUpload.
		connection.uploadID = request.UploadID
		gateway.admit(connection, workstation, submissionQueued, request.IsRepeated)
	case connection.submission == nil:
		connection.respond(refuseAsUnavailable("this connection has no upload in progress for round %d", request.Round))
	case connection.submission.state == submissionDropped:
		connection.respond(connection.submission.refusal)
	case operation == protocol.FinishUpload:
		gateway.finishUpload(connection)
	case request.Digest == nil || request.Countersignature == nil:
		connection.respond(
			protocol.Refuse(protocol.RefusalInvalid, "the request lacks the challenge or the countersignature"))
	default:
		gateway.recordCountersignature(connection.submission, request)
	}
}

func (connection *Connection) attachSubmission(submission *Submission) {
	connection.submission = submission
	submission.connections = append(submission.connections, connection)
}

func (connection *Connection) respond(response *protocol.Response) {
	if reply := connection.reply; reply != nil {
		connection.reply = nil
		reply(response)
	}
}

// GetUpload returns the receiver of the masked update while the gateway expects it, and otherwise nil.
func (connection *Connection) GetUpload() *UploadBody {
	submission := connection.submission
	// The submission stays in submissionUploading after its body if the owner answers FinishUpload, as for another
	// round.
	if submission == nil || submission.state != submissionUploading || submission.upload.body.hasReader.Load() {
		return nil
	}
	return submission.upload.body
}

// Close withdraws whatever the gateway has not yet delivered.
func (connection *Connection) Close() {
	if connection.submission != nil {
		connection.gateway.withdrawConnection(connection)
	}
	*connection = Connection{}
}
