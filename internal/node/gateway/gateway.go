// Package gateway is a validator's role toward workstations. It collects their check-ins into groups and sums
// their masked updates into batches, delivers each validator's part, and submits the availability certificate.
//
// Nothing here is trusted or stored: after a crash, workstations send their requests again.
package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/node/deadline"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// maxFailureCount is how many groups or batches one workstation may spoil in a phase before it is refused.
const maxFailureCount = 3

// Config holds the dependencies of a Gateway.
type Config struct {
	Host      host.Host
	Ledger    deadline.Ledger
	Peers     *peers.Table
	Timer     *deadline.Timer
	Custodian *custody.Custodian
	State     *round.State
	// Self is this validator's index.
	Self int
	// RequestUpdate asks the owner to call Update after delay.
	RequestUpdate func(delay time.Duration)
	// TimeoutFactor multiplies local timeouts and retry intervals.
	TimeoutFactor host.TimeoutFactor
}

// Gateway serves one phase of one round.
type Gateway struct {
	Config
	phase protocol.Phase
	// members holds the workstations that the gateway is serving, in order of arrival.
	members       []*Member
	bundles       []*bundle
	failureCounts map[uint32]int
	// histories is by hospital index.
	histories []history
	// isExhausted marks the budgets that the validators say are spent, which a gateway that lost its disk cannot count.
	isExhausted map[custody.Account]bool
	// certificateCount and guestBytes are what the gateway has spent of its ledger quota.
	certificateCount, guestBytes int
	// lastBatchTime is the time from commitment to finalization of the latest batch, or 0.
	lastBatchTime time.Duration
	isClosed      bool
}

// Member is one workstation's check-in or update at the gateway.
type Member struct {
	workstation uint32
	hospital    int
	// reply answers the workstation's pending request. It is nil while there is none.
	reply func(*protocol.Response)
	// arrivedAt is zero until the check-in is verified or the upload is complete.
	arrivedAt time.Time
	// offeredAt is the time of admission. The sealing policy judges pauses by it, so that they overlap the uploads.
	offeredAt time.Time
	// bundle is nil until the member is sealed into one.
	bundle *bundle
	// isRebuilding is set once another member has spoiled a bundle of this one.
	isRebuilding bool
	// refusal is set once the gateway has dropped the member.
	refusal *protocol.Response

	checkIn     *protocol.CheckIn
	ciphertexts [][]byte

	// queuedAt is set from BeginUpload until the upload may start.
	queuedAt     time.Time
	queueTimeout time.Duration
	// bytesBeforeQueue is what the gateway had received from the hospital at queuedAt.
	bytesBeforeQueue int
	upload           *Upload
	countersignature *protocol.Countersignature
}

// bundle is a check-in group or a batch, from sealing until the ledger's verdict.
type bundle struct {
	hospital int
	members  []*Member
	// draft is set while a batch waits for countersignatures, and delivery from then on.
	draft    *draft
	delivery *delivery
	// committedAt is when the members of a batch got its commitment.
	committedAt time.Time
}

// New returns the gateway of the current phase of config.State, which is PhaseCheckIn or PhaseSubmit.
func New(config Config) *Gateway {
	return &Gateway{
		Config: config, phase: config.State.Phase, histories: make([]history, len(config.State.Committee.Keys)),
		failureCounts: map[uint32]int{}, isExhausted: map[custody.Account]bool{},
	}
}

// Close drops all work, at the end of the phase. The owner answers the pending requests from the ledger's state.
func (gateway *Gateway) Close() {
	for _, member := range gateway.members {
		member.releaseUpload()
		member.refusal = protocol.Refuse(protocol.RefusalLate, "the %s phase of round %d has ended",
			gateway.phase, gateway.State.Domain.Round)
	}
	gateway.members, gateway.bundles, gateway.isClosed = nil, nil, true
}

// IsBusy reports whether the gateway holds a check-in or an update that it still expects to be finalized.
func (gateway *Gateway) IsBusy() bool {
	return len(gateway.members) > 0 || slices.ContainsFunc(gateway.bundles, func(sealed *bundle) bool {
		return !sealed.isBlocked() && gateway.hasPendingMember(sealed)
	})
}

// hasPendingMember is false once the members of sealed are finalized, through this gateway or another.
func (gateway *Gateway) hasPendingMember(sealed *bundle) bool {
	return slices.ContainsFunc(sealed.members, func(member *Member) bool { return !gateway.isFinalized(member) })
}

// GetBatchTimes returns the time from commitment to finalization of the latest batch, and the longest time since the
// commitment of a batch that is not yet finalized. Each is 0 if there is no such batch.
func (gateway *Gateway) GetBatchTimes() (last, pending time.Duration) {
	for _, sealed := range gateway.bundles {
		if !sealed.committedAt.IsZero() && gateway.hasPendingMember(sealed) {
			pending = max(pending, gateway.Host.Now().Sub(sealed.committedAt))
		}
	}
	return gateway.lastBatchTime, pending
}

// Update advances all work after a change of the ledger's state or of the time.
func (gateway *Gateway) Update() {
	for _, member := range slices.Clone(gateway.members) {
		switch {
		case gateway.isFinalized(member):
			member.reply = nil // The owner answers with the receipt.
			gateway.dropMember(member, protocol.Refuse(protocol.RefusalUnavailable,
				"workstation %d is already finalized", member.workstation))
		case gateway.phase == protocol.PhaseSubmit && member.arrivedAt.IsZero() && gateway.Timer.IsDue():
			gateway.dropMember(member, gateway.refuseAsLate())
		}
	}
	for _, sealed := range slices.Clone(gateway.bundles) {
		if sealed.draft != nil {
			gateway.updateDraft(sealed)
		} else if sealed.delivery != nil {
			gateway.updateDelivery(sealed)
		}
	}
	gateway.startQueuedUploads()
	gateway.sealReadyMembers()
}

// Withdraw drops member because its workstation has disconnected. A delivered check-in or update is still credited.
func (gateway *Gateway) Withdraw(member *Member) {
	member.reply = nil
	gateway.dropMember(member, protocol.Refuse(protocol.RefusalUnavailable, "the connection was closed"))
	gateway.RequestUpdate(0)
}

// admit adds a member for workstation in place of any earlier one, or returns why it cannot.
func (gateway *Gateway) admit(workstation uint32) (*Member, *protocol.Response) {
	hospital := gateway.State.Directory.GetEligibleHospital(workstation)
	switch {
	case hospital < 0:
		return nil, protocol.Refuse(protocol.RefusalInvalid,
			"workstation %d cannot take part: training is paused or its hospital is suspended", workstation)
	case gateway.Timer.IsDue():
		return nil, gateway.refuseAsLate()
	case gateway.failureCounts[workstation] >= maxFailureCount:
		return nil, protocol.Refuse(protocol.RefusalUnavailable,
			"workstation %d has failed verification %d times at this gateway", workstation, maxFailureCount)
	case hospital != gateway.Self && !gateway.Peers.HasQuorum(gateway.State.Committee):
		return nil, protocol.Refuse(protocol.RefusalUnavailable, "the gateway is not connected to a quorum")
	case hospital != gateway.Self && gateway.isReceivingOtherGuest(hospital):
		return nil, protocol.Refuse(protocol.RefusalUnavailable,
			"the gateway's link is busy with the uploads of another hospital")
	case gateway.isAccountBlocked(hospital):
		return nil, gateway.refuseAsBlocked()
	case !gateway.hasSlotFor(hospital):
		return nil, gateway.refuseAsExhausted()
	}
	gateway.dropWorkstation(workstation, protocol.Refuse(protocol.RefusalUnavailable,
		"a newer request of workstation %d replaced this one", workstation))
	member := &Member{workstation: workstation, hospital: hospital, offeredAt: gateway.Host.Now()}
	gateway.members = append(gateway.members, member)
	gateway.RequestUpdate(0)
	return member, nil
}

func (gateway *Gateway) recordArrival(member *Member) {
	member.arrivedAt = gateway.Host.Now()
	arrivals := &gateway.histories[member.hospital]
	if arrivals.arrivalCount++; arrivals.arrivalCount == 1 || member.offeredAt.Before(arrivals.firstArrival) {
		arrivals.firstArrival = member.offeredAt
	}
}

func (gateway *Gateway) dropMember(member *Member, refusal *protocol.Response) {
	if member.refusal != nil {
		return
	}
	member.refusal = refusal
	member.releaseUpload()
	gateway.members = slices.DeleteFunc(gateway.members, func(other *Member) bool { return other == member })
	member.respond(refusal)
}

// blameMember drops a member that has spoiled a group or a batch.
func (gateway *Gateway) blameMember(member *Member, refusal *protocol.Response) {
	gateway.failureCounts[member.workstation]++
	for _, other := range member.bundle.members {
		other.isRebuilding = true
	}
	gateway.dropMember(member, refusal)
	if gateway.failureCounts[member.workstation] >= maxFailureCount {
		gateway.dropWorkstation(member.workstation, refusal) // It may have come back already.
	}
}

func (gateway *Gateway) dropWorkstation(workstation uint32, refusal *protocol.Response) {
	if index := slices.IndexFunc(gateway.members, func(member *Member) bool {
		return member.workstation == workstation
	}); index >= 0 {
		gateway.dropMember(gateway.members[index], refusal)
	}
}

// dissolve ends sealed. Its remaining members wait to be sealed again.
func (gateway *Gateway) dissolve(sealed *bundle) {
	gateway.bundles = slices.DeleteFunc(gateway.bundles, func(other *bundle) bool { return other == sealed })
	sealed.release()
	gateway.RequestUpdate(0)
}

func (sealed *bundle) release() {
	for _, member := range sealed.members {
		member.bundle, member.countersignature = nil, nil
	}
	sealed.members, sealed.draft = nil, nil
}

func (member *Member) respond(response *protocol.Response) {
	if reply := member.reply; reply != nil {
		member.reply = nil
		reply(response)
	}
}

func (gateway *Gateway) isFinalized(member *Member) bool {
	if gateway.phase == protocol.PhaseCheckIn {
		return gateway.State.CheckIns[member.workstation] != nil
	}
	_, isCredited := gateway.State.FindCredit(member.workstation)
	return isCredited
}

// runWork is Host.Go for work whose completion is void after Close.
func (gateway *Gateway) runWork(work func() (completion func())) {
	gateway.Host.Go(func() func() {
		completion := work()
		return func() {
			if !gateway.isClosed {
				completion()
				gateway.RequestUpdate(0)
			}
		}
	})
}

// findUnacknowledged returns a bundle of subject that validator has not acknowledged. A repeated group has the same
// subject.
func (gateway *Gateway) findUnacknowledged(subject wire.Digest, validator int) *bundle {
	for _, sealed := range gateway.bundles {
		if sealed.delivery != nil && sealed.delivery.subject == subject &&
			sealed.delivery.recipients[validator].acknowledgement == nil {
			return sealed
		}
	}
	return nil
}

func (gateway *Gateway) refuseAsLate() *protocol.Response {
	return protocol.Refuse(protocol.RefusalLate, "the %s deadline of round %d has passed",
		gateway.phase, gateway.State.Domain.Round)
}

func (gateway *Gateway) refuseAsExhausted() *protocol.Response {
	return protocol.Refuse(protocol.RefusalUnavailable, "the gateway has spent its %s budget for round %d",
		gateway.phase, gateway.State.Domain.Round)
}
