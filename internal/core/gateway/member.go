package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

// Member is one workstation's check-in or update at the gateway.
type Member struct {
	state       memberState
	workstation uint32
	// home is the workstation's hospital. hospital is that of its bundles: the same, or identity.RemoteHospitals.
	home, hospital identity.HospitalIndex
	// connections holds each open one that has sent this check-in or update.
	connections []*Connection
	// requestedAt is the time of admission, and readyAt the time at which the member first became ready.
	requestedAt, readyAt time.Time
	// isRebuilding is set once another member has invalidated a bundle of this one.
	isRebuilding bool
	// idleTime is for how long the gateway has waited for the workstation without progress, and wasIdle whether it did
	// at the last update.
	idleTime time.Duration
	wasIdle  bool
	// bundle is set in memberSealed, and refusal in memberDropped.
	bundle  *bundle
	refusal *protocol.Response

	// checkIn is set in PhaseCheckIn.
	checkIn *checkInRequest
	// supersededSignatures are those of the latest check-ins that this one has replaced.
	supersededSignatures []identity.Signature
	// upload is set from memberUploading until memberDropped.
	upload *Upload
	// askedAt is when the member got the commitment that it has not answered, or zero.
	askedAt time.Time
	// responseTime is the duration of its latest answer, or 0.
	responseTime time.Duration
	// lateFailureCount counts its workstation's failures after the deadline.
	lateFailureCount int
}

// withdrawConnection drops the member of connection unless it has another one. A delivered update is still credited.
func (gateway *Gateway) withdrawConnection(connection *Connection) {
	member := connection.member
	isSame := func(other *Connection) bool { return other == connection }
	member.connections = slices.DeleteFunc(member.connections, isSame)
	if member.checkIn != nil {
		// A check-in needs nothing more from its workstation, which may have failed over because validators are busy.
		return
	}
	if len(member.connections) == 0 {
		gateway.members.dropMember(member, refuseAsUnavailable("the connection was closed"))
		gateway.RequestUpdate(0)
	}
}

func (member *Member) respond(response *protocol.Response) {
	for _, connection := range slices.Clone(member.connections) {
		connection.respond(response)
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
