package gateway

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// admit gives connection a new submission in state for workstation. If it cannot, it refuses the request and returns
// nil.
// isRepeated is that of protocol.Request.
func (gateway *Gateway) admit(
	connection *Connection, workstation uint32, state submissionState, isRepeated bool,
) *Submission {
	home := identity.HospitalIndex(gateway.Round.Directory.GetEligibleHospital(workstation))
	submission := &Submission{
		state:       state,
		workstation: workstation,
		home:        home,
		hospital:    gateway.Index.GetBundleHospital(home),
		requestedAt: gateway.Host.Now(),
		uploadID:    connection.uploadID,
	}
	gateway.submissions.replaceEqualUpload(submission)
	if refusal := gateway.findRefusal(submission, isRepeated); refusal != nil {
		connection.respond(refusal)
		return nil
	}
	if gateway.isUploadLate() && !gateway.submissions.continuesOwnUpload(submission) {
		gateway.submissions.hasLateUpload[workstation] = true
	}
	connection.attachSubmission(submission)
	gateway.submissions.addSubmission(submission)
	gateway.RequestUpdate(0)
	return submission
}

// findRefusal returns why submission cannot be admitted, or nil.
func (gateway *Gateway) findRefusal(submission *Submission, isRepeated bool) *protocol.Response {
	isRemote := gateway.isRemote(submission.hospital)
	lateRefusal := gateway.submissions.findLateUploadRefusal(submission.workstation,
		isRepeated || !isRemote && gateway.acceptsLateUploads())
	switch {
	case gateway.Round.Directory.GetEligibleHospital(submission.workstation) < 0:
		return protocol.Refuse(protocol.RefusalInvalid,
			"workstation %d cannot take part: training is paused, its hospital is suspended, or the privacy policy "+
				"excludes it", submission.workstation)
	case isRemote && !gateway.Round.Committee.HasValidator(submission.home):
		// Any number of members may be faulty, and could take all remote slots from the validators' hospitals.
		return refuseAsUnavailable("the workstation of a member needs its own hospital's gateway")
	case lateRefusal != nil && !gateway.submissions.continuesOwnUpload(submission):
		return lateRefusal
	case isRemote && gateway.Round.Membership.Hospitals[gateway.Hospital].IsSuspended:
		return refuseAsUnavailable("the gateway's hospital is suspended, so no phase waits for it")
	case gateway.submissions.failureCounts[submission.workstation] >= maxFailureCount:
		return refuseAsUnavailable("workstation %d has failed verification %d times at this gateway",
			submission.workstation, maxFailureCount)
	case isRemote && !gateway.Peers.IsHeardByQuorum(gateway.Round.Committee):
		return refuseAsUnavailable("the gateway is not connected to a quorum")
	case gateway.bundles.isAccountBlocked(submission.hospital):
		return gateway.refuseAsBlocked()
	case !gateway.slots.hasSlotFor(submission.hospital), gateway.slots.isExcluded(submission):
		return gateway.refuseAsExhausted()
	case gateway.submissions.hasTooManyHungWorkstations(submission.home):
		return refuseAsHung()
	case isRemote && submission.state == submissionQueued:
		return gateway.findRemoteUploadRefusal(submission.home)
	}
	return nil
}

func refuseAsUnavailable(format string, arguments ...any) *protocol.Response {
	return protocol.Refuse(protocol.RefusalUnavailable, format, arguments...)
}
