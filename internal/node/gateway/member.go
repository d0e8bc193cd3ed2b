package gateway

import (
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// Member is one workstation's check-in or update at the gateway.
type Member struct {
	state       memberState
	workstation uint32
	hospital    identity.HospitalIndex
	// reply answers the workstation's pending request. It is nil while there is none.
	reply func(*protocol.Response)
	// requestedAt is the time of admission, and readyAt the time at which the member first became ready.
	requestedAt, readyAt time.Time
	// isRebuilding is set once another member has invalidated a bundle of this one.
	isRebuilding bool
	// bundle is set in memberSealed, and refusal in memberDropped.
	bundle  *bundle
	refusal *protocol.Response

	// checkIn is set in PhaseCheckIn.
	checkIn *checkInRequest
	// upload is set from memberUploading until memberDropped.
	upload *Upload
}

// Withdraw drops member because its workstation has disconnected. A delivered update is still credited.
func (gateway *Gateway) Withdraw(member *Member) {
	member.reply = nil
	if member.checkIn != nil {
		// A check-in needs nothing more from its workstation, which may have failed over because validators are busy.
		return
	}
	gateway.members.dropMember(member, refuseAsUnavailable("the connection was closed"))
	gateway.RequestUpdate(0)
}

func (member *Member) respond(response *protocol.Response) {
	if reply := member.reply; reply != nil {
		member.reply = nil
		reply(response)
	}
}

func (member *Member) markDropped(refusal *protocol.Response) {
	member.setState(memberDropped)
	member.refusal = refusal
	member.bundle = nil
	if member.upload != nil {
		member.upload.release()
		member.upload = nil
	}
}
