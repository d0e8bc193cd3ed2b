// Package gateway serves workstations. It collects their check-ins into groups and sums their masked updates into
// batches, delivers each validator's part, and submits the availability certificate.
//
// Groups and batches are bundles of members. Their states (states.go), admission, sealing, delivery and certification
// are shared. check_in.go and group.go hold what is particular to check-ins, and upload*.go and batch*.go what is
// particular to updates. config.go lists what the package needs from its process.
//
// Nothing here is trusted or stored: after a crash, workstations send their requests again.
package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/node/repair"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Gateway serves one phase of one round.
type Gateway struct {
	Config
	createdAt time.Time
	// members holds the members that are not dropped, in order of admission.
	members []*Member
	// bundles holds the bundles that have not ended, in order of sealing.
	bundles []*bundle
	// newContent and maxBundleSize depend on the phase.
	newContent    func(*Gateway, *bundle) content
	maxBundleSize int
	// fetcher gets the shards of the heads that were made before a restart.
	fetcher *repair.Fetcher
	storage uploadStorage

	// failureCounts is by workstation, and histories by hospital index.
	failureCounts map[uint32]int
	histories     []history
	// deliveries holds the account of each delivered subject.
	deliveries map[wire.Digest]custody.Account
	// earlierSlotCounts holds, from the first delivery of an account on, the slots that were used before a restart.
	earlierSlotCounts map[custody.Account]int
	// isExhausted marks the budgets that the validators say are spent.
	isExhausted map[custody.Account]bool
	// The next fields are what the gateway has spent of its ledger quota.
	certificateCount, guestCertificateCount, guestBytes int
	// hintedCount is the number of check-ins that were delivered with hints.
	hintedCount int
	isClosed    bool
}

// New returns the gateway of config.Phase.
func New(config Config) *Gateway {
	gateway := &Gateway{
		Config:            config,
		createdAt:         config.Host.Now(),
		newContent:        newGroup,
		maxBundleSize:     protocol.MaxGroupSize,
		storage:           newUploadStorage(),
		failureCounts:     map[uint32]int{},
		histories:         make([]history, len(config.Round.Membership.Hospitals)),
		deliveries:        map[wire.Digest]custody.Account{},
		earlierSlotCounts: map[custody.Account]int{},
		isExhausted:       map[custody.Account]bool{},
	}
	gateway.fetcher = gateway.newFetcher()
	if config.Phase == protocol.PhaseSubmit {
		gateway.newContent = newBatch
		gateway.maxBundleSize = config.Round.Membership.Settings.MaxBatchSize
	}
	return gateway
}

// Close drops all work, at the end of the phase. The owner answers the pending requests from the ledger's state.
func (gateway *Gateway) Close() {
	refusal := protocol.Refuse(protocol.RefusalLate, "the %s phase of round %d has ended",
		gateway.Phase, gateway.Round.Domain.Round)
	for _, member := range gateway.members {
		member.markDropped(refusal)
	}
	for _, upload := range gateway.storage.uploads {
		gateway.deleteFile(upload)
	}
	gateway.storage = newUploadStorage()
	gateway.members = nil
	gateway.bundles = nil
	gateway.isClosed = true
}

// IsBusy reports whether the gateway holds a check-in or an update that it still expects to be finalized.
func (gateway *Gateway) IsBusy() bool {
	return len(gateway.members) > 0 || slices.ContainsFunc(gateway.bundles, func(sealed *bundle) bool {
		return sealed.state != bundleBlocked && gateway.hasPendingMember(sealed)
	})
}

// Update advances all work after a change of the ledger's state or of the time.
func (gateway *Gateway) Update() {
	for _, member := range slices.Clone(gateway.members) {
		switch {
		case gateway.isFinalized(member):
			member.reply = nil // The owner answers from the ledger's state.
			gateway.dropMember(member, refuseAsUnavailable("workstation %d is already finalized", member.workstation))
		case gateway.isDue() && (member.state == memberQueued || member.state == memberUploading):
			gateway.dropMember(member, gateway.refuseAsLate())
		}
	}
	if gateway.Phase == protocol.PhaseSubmit {
		gateway.updateChains()
	}
	for _, sealed := range slices.Clone(gateway.bundles) {
		if sealed.isDelivered() {
			gateway.updateDelivery(sealed)
		} else {
			sealed.content.updatePreparation()
		}
	}
	gateway.releaseUnusedStorage()
	gateway.startQueuedUploads()
	gateway.sealReadyMembers()
}

func (gateway *Gateway) isDue() bool { return !gateway.Timer.GetDueTime().IsZero() }

func (gateway *Gateway) getGracePeriod() time.Duration {
	return time.Duration(gateway.Round.Membership.Settings.GracePeriod)
}

func (gateway *Gateway) isGuest(hospital identity.HospitalIndex) bool {
	return hospital != gateway.Hospital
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
