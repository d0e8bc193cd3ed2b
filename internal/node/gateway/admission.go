package gateway

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// admit adds a member in state for workstation, in place of any earlier one. If it cannot, it passes reply the refusal
// and returns nil.
func (gateway *Gateway) admit(workstation uint32, state memberState, reply func(*protocol.Response)) *Member {
	member := &Member{
		state:       state,
		workstation: workstation,
		hospital:    identity.HospitalIndex(gateway.Round.Directory.GetEligibleHospital(workstation)),
		reply:       reply,
		requestedAt: gateway.Host.Now(),
	}
	if refusal := gateway.findRefusal(member); refusal != nil {
		reply(refusal)
		return nil
	}
	replaced := refuseAsUnavailable("a newer request of workstation %d replaced this one", workstation)
	gateway.members.dropWorkstation(workstation, replaced)
	gateway.members.admitted = append(gateway.members.admitted, member)
	gateway.RequestUpdate(0)
	return member
}

// findRefusal returns why member cannot be admitted, or nil.
func (gateway *Gateway) findRefusal(member *Member) *protocol.Response {
	isRemote := gateway.isRemote(member.hospital)
	switch {
	case gateway.Round.Directory.GetEligibleHospital(member.workstation) < 0:
		return protocol.Refuse(protocol.RefusalInvalid,
			"workstation %d cannot take part: training is paused or its hospital is suspended", member.workstation)
	case isRemote && !gateway.Round.Committee.HasValidator(member.hospital):
		// Any number of members may be faulty, and could take all remote slots from the validators' hospitals.
		return refuseAsUnavailable("the workstation of a member needs its own hospital's gateway")
	case gateway.isDue() && gateway.Phase == protocol.PhaseSubmit:
		return gateway.refuseAsLate()
	case gateway.members.failureCounts[member.workstation] >= maxFailureCount:
		return refuseAsUnavailable("workstation %d has failed verification %d times at this gateway",
			member.workstation, maxFailureCount)
	case isRemote && !gateway.Peers.IsHeardByQuorum(gateway.Round.Committee):
		return refuseAsUnavailable("the gateway is not connected to a quorum")
	case gateway.bundles.isAccountBlocked(member.hospital):
		return gateway.refuseAsBlocked()
	case !gateway.slots.hasSlotFor(member.hospital):
		return gateway.refuseAsExhausted()
	case isRemote && member.state == memberQueued:
		return gateway.findRemoteUploadRefusal(member.hospital)
	}
	return nil
}

func refuseAsUnavailable(format string, arguments ...any) *protocol.Response {
	return protocol.Refuse(protocol.RefusalUnavailable, format, arguments...)
}
