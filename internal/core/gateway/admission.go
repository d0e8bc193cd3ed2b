package gateway

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// admit gives connection a new member in state for workstation. If it cannot, it refuses the request and returns nil.
// isRepeated is that of protocol.Request.
func (gateway *Gateway) admit(connection *Connection, workstation uint32, state memberState, isRepeated bool) *Member {
	home := identity.HospitalIndex(gateway.Round.Directory.GetEligibleHospital(workstation))
	member := &Member{
		state:       state,
		workstation: workstation,
		home:        home,
		hospital:    gateway.Index.GetBundleHospital(home),
		requestedAt: gateway.Host.Now(),
	}
	if refusal := gateway.findRefusal(member, isRepeated); refusal != nil {
		connection.respond(refusal)
		return nil
	}
	if gateway.isUploadLate() {
		gateway.members.hasLateUpload[workstation] = true
	}
	connection.attachMember(member)
	gateway.members.addMember(member)
	gateway.RequestUpdate(0)
	return member
}

// findRefusal returns why member cannot be admitted, or nil.
func (gateway *Gateway) findRefusal(member *Member, isRepeated bool) *protocol.Response {
	lateRefusal := gateway.members.findLateUploadRefusal(member.workstation, isRepeated)
	isRemote := gateway.isRemote(member.hospital)
	switch {
	case gateway.Round.Directory.GetEligibleHospital(member.workstation) < 0:
		return protocol.Refuse(protocol.RefusalInvalid,
			"workstation %d cannot take part: training is paused, its hospital is suspended, or the privacy policy "+
				"excludes it", member.workstation)
	case isRemote && !gateway.Round.Committee.HasValidator(member.home):
		// Any number of members may be faulty, and could take all remote slots from the validators' hospitals.
		return refuseAsUnavailable("the workstation of a member needs its own hospital's gateway")
	case lateRefusal != nil:
		return lateRefusal
	case isRemote && gateway.Round.Membership.Hospitals[gateway.Hospital].IsSuspended:
		return refuseAsUnavailable("the gateway's hospital is suspended, so no phase waits for it")
	case gateway.members.failureCounts[member.workstation] >= maxFailureCount:
		return refuseAsUnavailable("workstation %d has failed verification %d times at this gateway",
			member.workstation, maxFailureCount)
	case isRemote && !gateway.Peers.IsHeardByQuorum(gateway.Round.Committee):
		return refuseAsUnavailable("the gateway is not connected to a quorum")
	case gateway.bundles.isAccountBlocked(member.hospital):
		return gateway.refuseAsBlocked()
	case !gateway.slots.hasSlotFor(member.hospital), gateway.slots.isExcluded(member):
		return gateway.refuseAsExhausted()
	case isRemote && member.state == memberQueued:
		return gateway.findRemoteUploadRefusal(member.home)
	}
	return nil
}

func refuseAsUnavailable(format string, arguments ...any) *protocol.Response {
	return protocol.Refuse(protocol.RefusalUnavailable, format, arguments...)
}
