// Package gateway serves workstations. It collects their check-ins into groups and sums their masked updates into
// batches, delivers each validator's part, and submits the availability certificate.
//
// Groups and batches are bundles of submissions. Their states (states.go), admission, sealing, delivery and
// certification are shared. check_in.go and group.go hold what is particular to check-ins, and upload*.go and batch*.go
// what is particular to updates. drain.go decides when a due phase is done. config.go lists what the package needs from
// its process.
//
// Nothing here is trusted or stored: after a crash, workstations send their requests again.
package gateway

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/repair"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// Gateway serves one phase of one round. It admits requests, and passes them to its parts.
type Gateway struct {
	*environment
	// Each part uses only those above it.
	submissions *submissionList
	bundles     *bundleList
	slots       *slotCounter
	storage     *uploadStorage
	deliverer   *deliverer
	sealer      *sealer
	ownUploads  uploadLimit
	// fetcher gets the shards of the heads that were made before a restart.
	fetcher *repair.Fetcher
	// wasWorkWidespread is set once f+1 validators have been busy after the deadline.
	wasWorkWidespread bool
}

// New returns the gateway of config.Phase.
func New(config Config) *Gateway {
	config, view := applyRunClock(config)
	shared := &environment{
		Config: config, bounds: config.Round.GetDrainBounds().WithSplitCount(config.Roster.GetSplitCount()),
		batchEstimates: map[identity.HospitalIndex]batchEstimate{}, view: view,
	}
	submissions := &submissionList{
		environment: shared, byWorkstation: map[uint32][]*Submission{}, failureCounts: map[uint32]int{},
		hasLateUpload: map[uint32]bool{}, restartDeadlines: map[uint32]time.Time{},
		remoteHospitals: map[identity.HospitalIndex]remoteHospital{},
		histories:       map[identity.HospitalIndex]*history{config.Hospital: {}, identity.RemoteHospitals: {}},
	}
	bundles := &bundleList{environment: shared, remote: newRemoteFailures(), reservations: newReservationState()}
	slots := &slotCounter{
		environment: shared, bundles: bundles, deliveries: map[wire.Digest]Account{},
		earlierSlotCounts: map[Account]int{}, isExhausted: map[Account]bool{},
		replacedCommitments: map[wire.Digest]*protocol.BatchCommitment{},
	}
	storage := &uploadStorage{
		environment: shared, submissions: submissions, bundles: bundles,
		openSums: map[identity.HospitalIndex]*runningSum{}, hasJoinedSum: map[uint32]bool{},
	}
	certifier := &certifier{
		environment: shared, submissions: submissions, bundles: bundles, slots: slots,
		certificateCounts: map[Account]int{},
	}
	deliverer := &deliverer{
		environment: shared, submissions: submissions, bundles: bundles, slots: slots, certifier: certifier,
	}
	sealer := &sealer{
		environment: shared, submissions: submissions, bundles: bundles, slots: slots, storage: storage,
		certifier: certifier, deliverer: deliverer,
		createdAt: config.Host.Now(), newContent: newGroup, maxBundleSize: protocol.MaxGroupSize,
	}
	if config.Phase == protocol.PhaseSubmit {
		sealer.newContent = newBatch
		sealer.maxBundleSize = membership.MaxBatchSize
	}
	gateway := &Gateway{
		environment: shared, submissions: submissions, bundles: bundles, slots: slots, storage: storage,
		deliverer: deliverer, sealer: sealer,
	}
	gateway.ownUploads.sampleInterval = config.TimeoutFactor.Scale(transfer.StallTimeout)
	gateway.fetcher = gateway.newFetcher()
	return gateway
}

// Close drops all work, at the end of the phase. The owner answers the pending requests from the ledger's state.
func (gateway *Gateway) Close() {
	refusal := protocol.Refuse(protocol.RefusalLate, "the %s phase of round %d has ended",
		gateway.Phase, gateway.Round.Domain.Round)
	for _, submission := range gateway.submissions.admitted {
		submission.markDropped(refusal)
	}
	for _, sealed := range gateway.bundles.live {
		if sealed.isDelivered() {
			// The batch may have become a head since the last Update.
			sealed.delivery.disperser.ReleaseSpareParts()
		}
	}
	gateway.storage.releaseAll()
	gateway.submissions.admitted = nil
	gateway.bundles.live = nil
	gateway.isClosed = true
}

// Update advances all work after a change of the ledger's state or of the time.
func (gateway *Gateway) Update() {
	gateway.followGracePeriod()
	gateway.observeWidespreadWork()
	for _, submission := range slices.Clone(gateway.submissions.admitted) {
		switch {
		case gateway.isFinalized(submission):
			submission.connections = nil // The owner answers from the ledger's state.
			gateway.submissions.dropSubmission(submission,
				refuseAsUnavailable("workstation %d is already finalized", submission.workstation))
		case submission.state != submissionSealed && gateway.slots.isExcluded(submission):
			gateway.submissions.dropSubmission(submission, gateway.refuseAsExhausted())
		}
	}
	if gateway.Phase == protocol.PhaseSubmit {
		gateway.cancelConflictingBatches()
		gateway.updateChains()
	}
	for _, sealed := range slices.Clone(gateway.bundles.live) {
		if sealed.isDelivered() {
			gateway.deliverer.updateDelivery(sealed)
		} else {
			sealed.content.updatePreparation()
		}
	}
	gateway.submissions.resumeSubmissions()
	gateway.submissions.selectDeferredUpdates()
	gateway.storage.releaseUnusedStorage()
	gateway.startQueuedUploads()
	gateway.submissions.updateIdleTimes()
	gateway.submissions.dropHungHospitals()
	gateway.sendReservation()
	gateway.sealer.sealReadySubmissions()
}
