package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// Submission is one workstation's check-in or update at the gateway.
type Submission struct {
	state       submissionState
	workstation uint32
	// home is the workstation's hospital. hospital is that of its bundles: the same, or identity.RemoteHospitals.
	home, hospital identity.HospitalIndex
	// connections holds each open one that has sent this check-in or update.
	connections []*Connection
	// requestedAt is the time of admission, and readyAt the time at which the submission first became ready.
	requestedAt, readyAt time.Time
	// isRebuilding is set once another submission has invalidated a bundle of this one.
	isRebuilding bool
	// reservedAt is since when the gateway has reserved the submission, or zero.
	reservedAt time.Time
	// idleTime is for how long the gateway has waited for the workstation without progress, and wasIdle whether it did
	// at the last update.
	idleTime time.Duration
	wasIdle  bool
	// bundle is set in submissionSealed, and refusal in submissionDropped.
	bundle  *bundle
	refusal *protocol.Response

	// checkIn is set in PhaseCheckIn.
	checkIn *checkInRequest
	// supersededSignatures are those of the latest check-ins that this one has replaced.
	supersededSignatures []identity.Signature
	// upload is set from submissionUploading until submissionDropped.
	upload *Upload
	// uploadID is that of protocol.Request. earlierBatch, if not nil, includes the upload that this one continues.
	uploadID     uint64
	earlierBatch *bundle
	// askedAt is when the submission got the commitment that it has not answered, or zero.
	askedAt time.Time
	// responseTime is the duration of its latest answer, or 0.
	responseTime time.Duration
	// lateFailureCount counts its workstation's failures after the deadline.
	lateFailureCount int
}

// withdrawConnection drops the submission of connection unless it has another one. A delivered update is still
// credited.
func (gateway *Gateway) withdrawConnection(connection *Connection) {
	submission := connection.submission
	isSame := func(other *Connection) bool { return other == connection }
	submission.connections = slices.DeleteFunc(submission.connections, isSame)
	if submission.checkIn != nil {
		// A check-in needs nothing more from its workstation, which may have failed over because validators are busy.
		return
	}
	if len(submission.connections) == 0 {
		gateway.retainDisconnectedUpload(submission)
		gateway.submissions.dropSubmission(submission, refuseAsUnavailable("the connection was closed"))
		gateway.RequestUpdate(0)
	}
}

func (submission *Submission) respond(response *protocol.Response) {
	for _, connection := range slices.Clone(submission.connections) {
		connection.respond(response)
	}
}

func (submission *Submission) markDropped(refusal *protocol.Response) {
	submission.setState(submissionDropped)
	submission.refusal = refusal
	submission.bundle = nil
	if submission.upload != nil {
		submission.upload.release()
		submission.upload = nil
	}
}
