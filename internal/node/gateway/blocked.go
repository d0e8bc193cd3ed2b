package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

// maxResendCount is how often a validator may report a delivery missing before its acknowledgement is not expected.
const maxResendCount = 2

// updateBlockage releases the members of sealed if, for refusalTimeout, a quorum is connected but too few of it may
// still acknowledge. The delivery goes on, so it is credited after all if the absent validators return first.
func (gateway *Gateway) updateBlockage(sealed *bundle) {
	outgoing, committee, possibleCount := sealed.delivery, gateway.State.Committee, 0
	for index, target := range outgoing.recipients {
		if target.acknowledgement != nil && !target.isForged ||
			target.acknowledgement == nil && target.refusal == "" && target.resendCount < maxResendCount &&
				gateway.Peers.IsConnected(committee.Keys[index]) {
			possibleCount++
		}
	}
	switch now := gateway.Host.Now(); {
	case possibleCount >= committee.GetQuorum() || !gateway.Peers.HasQuorum(committee):
		outgoing.belowQuorumAt, outgoing.isBlocked = time.Time{}, false
	case outgoing.belowQuorumAt.IsZero():
		outgoing.belowQuorumAt = now
	case now.Sub(outgoing.belowQuorumAt) > gateway.TimeoutFactor.Scale(refusalTimeout):
		outgoing.isBlocked = true
		for _, member := range sealed.members {
			gateway.dropMember(member, gateway.refuseAsBlocked())
		}
	}
}

func (sealed *bundle) isBlocked() bool {
	return sealed.delivery != nil && sealed.delivery.isBlocked && len(sealed.members) > 0
}

// isAccountBlocked reports whether another bundle of hospital would probably spend a slot in vain.
func (gateway *Gateway) isAccountBlocked(hospital int) bool {
	return slices.ContainsFunc(gateway.bundles, func(sealed *bundle) bool {
		return sealed.isBlocked() && gateway.getAccount(sealed.hospital) == gateway.getAccount(hospital)
	})
}

func (gateway *Gateway) refuseAsBlocked() *protocol.Response {
	return protocol.Refuse(protocol.RefusalUnavailable,
		"fewer than %d connected validators accept the gateway's delivery", gateway.State.Committee.GetQuorum())
}
