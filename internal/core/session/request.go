package session

import (
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// Request is the pending request of a Session.
type Request struct {
	*protocol.Request
	// Key is that of the client.
	Key    identity.PublicKey
	Source Source
	// ModelUpload is nil unless the request proposes the model that the session has just received.
	ModelUpload *ModelUpload
	// IsForwarded is set once the gateway has the request, and IsAnswering while a worker builds the response.
	IsForwarded, IsAnswering bool
	// ResponseSize is set before the response is built. It leaves out the proofs.
	ResponseSize protocol.ResponseSize

	session *Session
	route   route
	reply   func(*protocol.Response)
	// isSleeping is set while only a later round can answer the request.
	isSleeping bool
	// study is the result of findStudy in studyRound.
	study      *Study
	studyRound *round.Context
}

func (request *Request) getAccess() *core.Access { return request.session.manager.getAccess() }

// Respond answers request. It does nothing if request has been answered, or if its session is closed.
func (request *Request) Respond(response *protocol.Response) {
	if request.session.pending != request {
		return
	}
	request.session.pending = nil
	hasContent := len(response.Opening)+len(response.Roster)+len(response.Task) > 0
	if hasContent && request.getAccess().Context.Membership.IsLogOnlyAuditor(request.Key) {
		// Such an auditor gets only the proofs of the entries. Other clients may share response.
		response = new(*response)
		response.Opening = nil
		response.Roster = nil
		response.Task = nil
	}
	request.reply(response)
}

// Refuse answers request with a refusal.
func (request *Request) Refuse(code protocol.RefusalCode, format string, arguments ...any) {
	request.Respond(protocol.Refuse(code, format, arguments...))
}

// AddEpochs returns response with epochs, the proofs from the client's epoch up to provenEpoch. It may run in a worker.
func (request *Request) AddEpochs(
	response protocol.Response, provenEpoch uint64, epochs []auditlog.Proof,
) *protocol.Response {
	if request.KnownEpoch > provenEpoch && response.Proof != nil {
		// The client would refuse the proof, because it knows that the signers' epoch has ended.
		return protocol.Refuse(protocol.RefusalUnavailable, "the gateway has not reached the client's epoch")
	}
	response.Epochs = epochs
	return &response
}

// ExpectBulkResponse makes the response count as sizeBytes of the memory of the client's hospital.
func (request *Request) ExpectBulkResponse(sizeBytes int) {
	request.ResponseSize = protocol.ResponseSize{Bytes: sizeBytes, IsBulk: true}
}

// RunWithMemory calls build once the client's memory limit has room for size.
func (request *Request) RunWithMemory(size protocol.ResponseSize, build func()) {
	if reserve := request.session.ReserveMemory; reserve != nil && size.Bytes > 0 {
		reserve(size, build)
	} else {
		build()
	}
}

// ChargeWork passes cost to the argument of Session.SetWorkCharger. It may run in a worker.
func (request *Request) ChargeWork(cost time.Duration) {
	if charge := request.session.workCharger; charge != nil {
		charge(cost)
	}
}

// IsFromOwnWorkstation reports whether the client is a workstation of the hospital of this process.
func (request *Request) IsFromOwnWorkstation() bool {
	access := request.getAccess()
	_, isWorkstation := access.Context.Directory.FindWorkstation(request.Key)
	return isWorkstation && access.IsOwnHospital(request.Key)
}

// FindEnrollment returns nil unless the client is a workstation in the round in progress.
func (request *Request) FindEnrollment() *protocol.Enrollment {
	context := request.getAccess().Context
	id, isFound := context.Directory.FindWorkstation(request.Key)
	if !isFound {
		return nil
	}
	workstation := &context.Membership.Workstations[id]
	return &protocol.Enrollment{
		ID: id, Name: workstation.Name, Hospital: workstation.Hospital, MaxSampleCount: workstation.MaxSampleCount,
	}
}
