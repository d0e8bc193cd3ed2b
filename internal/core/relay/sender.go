package relay

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// tickInterval is the period at which a Sender with work refills its windows.
const tickInterval = 100 * time.Millisecond

// Owner is the gateway of a Sender.
type Owner interface {
	// GetDeliveryTimeout returns the time in which the batches in transit must be able to end, so that the gateway's
	// bound H has time for all that may follow. The owner's clock may be another.
	GetDeliveryTimeout() time.Duration
	// IsCertificatePending reports whether a delivered batch lacks its certificate.
	IsCertificatePending() bool
}

// Sender delivers a gateway's batches through the relays. It serves the whole round, because validators that lack a
// fragment still need it once the uploads have ended.
//
// It sends a piece only if, after the loss of all pieces in transit, it could still send each unreported fragment
// directly within Owner.GetDeliveryTimeout. Without that spare time it does so. The bound H thus needs no time for
// relays, whatever they do. A delivered piece costs k fragments and saves n, which adds spare time.
type Sender struct {
	Config
	plan  *plan
	owner Owner
	// batches holds those that a validator may still need, in order of their start.
	batches []*relayedBatch
	// usedBytes counts the pieces for each relay.
	usedBytes map[identity.ValidatorIndex]int
	// sentPieces holds those of the round, which show the losses of each relay.
	sentPieces []*sentPiece
	// nextRelay is an index into plan.relays, modulo its length.
	nextRelay int
}

// NewSender returns the sender of the gateway config.Self.
func NewSender(config Config) *Sender {
	planned := newPlan(config.Round)
	return &Sender{
		Config: config, plan: planned, usedBytes: map[identity.ValidatorIndex]int{},
		nextRelay: int(config.Self.GetHospital()) * planned.pieceCount,
	}
}

// IsUseful reports whether a batch that is delivered now should go through the relays.
func (sender *Sender) IsUseful() bool {
	// The link may be much faster than approved.
	directBytes := len(sender.Round.Committee.Keys) * field.ElementSize * sender.plan.shardLength
	return sender.plan.isRelayed[sender.Self.GetHospital()] &&
		sender.Host.GetLinkRates().Send.ComputeTime(directBytes) > transfer.StallTimeout &&
		slices.ContainsFunc(sender.plan.relays, sender.isRelayUsable)
}

func (sender *Sender) isRelayUsable(relay identity.ValidatorIndex) bool {
	return sender.usedBytes[relay]+sender.plan.getPieceBytes(0) <= sender.plan.budgetBytes &&
		sender.IsReachable(sender.Round.Committee.Keys[relay])
}

// computeWindowBytes returns the bytes that keep the uplink busy for windowTime.
func (sender *Sender) computeWindowBytes() int {
	return int(float64(sender.Host.GetLinkRates().Send) * windowTime.Seconds())
}

// HashFragments returns the protocol.ShardDelivery.FragmentDigests of each shard. It may run outside the event loop.
func (sender *Sender) HashFragments(shards [][]uint32) [][]wire.Digest {
	digests := make([][]wire.Digest, len(shards))
	parallel.ForEach(len(shards), func(index int) {
		for piece := range sender.plan.pieceCount {
			fragment := sender.plan.getFragment(field.AsBytes(shards[index]), piece)
			digests[index] = append(digests[index], protocol.HashFragment(sender.Round.Domain, fragment))
		}
	})
	return digests
}

// Start replaces disperser.Start for the batch with digest. announcements is by validator index.
func (sender *Sender) Start(
	owner Owner, digest wire.Digest, disperser *transfer.Disperser, announcements []wire.Message,
) {
	sender.owner = owner
	disperser.PostponeProbes()
	sender.batches = append(sender.batches, sender.newRelayedBatch(digest, disperser, announcements))
	if len(sender.batches) == 1 {
		sender.updateBatches()
	}
}

// updateBatches repeats itself while there is a batch.
func (sender *Sender) updateBatches() {
	sender.batches = slices.DeleteFunc(sender.batches, func(batch *relayedBatch) bool {
		if batch.disperser.IsEnded() {
			batch.cancel()
			return true
		}
		batch.update()
		return false
	})
	if len(sender.batches) == 0 {
		return
	}
	sender.Host.After(tickInterval, sender.updateBatches)
	started, isUrgent := sender.sendPieces()
	// Direct fragments cost more than pieces, so they get only an idle link while there is spare time.
	isBusy := slices.ContainsFunc(started, func(batch *relayedBatch) bool { return batch.window.isBusy() })
	for _, batch := range started {
		if isBusy && !isUrgent {
			batch.withdrawUnsentFragments()
		} else {
			batch.sendFragments(isUrgent)
		}
	}
}

// sendPieces starts the batches in order, because a validator needs a parent before its child, and refills their
// windows. isUrgent reports that the spare time allows no further piece.
func (sender *Sender) sendPieces() (started []*relayedBatch, isUrgent bool) {
	spareBytes := sender.computeSpareBytes()
	incompleteCount := 0
	isLinkFree := true
	for _, batch := range sender.batches {
		if batch.announcements != nil {
			// A further announcement would replace that of a shard which a quorum still assembles.
			if !isLinkFree || incompleteCount >= maxAssemblyCount {
				break
			}
			batch.start()
		}
		started = append(started, batch)
		spareBytes -= batch.window.refill(spareBytes)
		isLinkFree = isLinkFree && batch.window.countUnsentBytes() == 0
		if batch.countAcknowledgements() < sender.Round.Committee.GetQuorum() {
			incompleteCount++
		}
	}
	return started, spareBytes < sender.plan.getPieceBytes(0)
}

// computeSpareBytes returns the size of the further pieces that may be lost, at the approved rates.
func (sender *Sender) computeSpareBytes() int {
	if !sender.owner.IsCertificatePending() {
		return math.MaxInt
	}
	// The direct fragments start up to one tick late.
	spareTime := sender.owner.GetDeliveryTimeout() - tickInterval
	for _, batch := range sender.batches {
		spareTime -= batch.computeDirectTime()
	}
	return int(float64(getApprovedRate(sender.Round, sender.Self.GetHospital())) * spareTime.Seconds())
}

func (sender *Sender) findBatch(digest wire.Digest) *relayedBatch {
	index := slices.IndexFunc(sender.batches, func(batch *relayedBatch) bool { return batch.digest == digest })
	if index < 0 {
		return nil
	}
	return sender.batches[index]
}

// GetProgress returns how much of the batch with digest has left for the relays, or zeros if it goes directly.
func (sender *Sender) GetProgress(digest wire.Digest) (sentBytes, totalBytes int) {
	batch := sender.findBatch(digest)
	if batch == nil {
		return 0, 0
	}
	totalBytes = field.ElementSize * sender.plan.shardLength * sender.plan.rowCount
	return max(totalBytes-batch.window.countUnsentBytes(), 0), totalBytes
}

// HandleReply follows the answers of validator from, also when the gateway no longer does.
func (sender *Sender) HandleReply(from identity.ValidatorIndex, reply *protocol.DeliveryReply) {
	switch batch := sender.findBatch(reply.Subject); {
	case batch == nil:
	case reply.Acknowledgement != nil:
		batch.disperser.HandleAcknowledgement(int(from))
		batch.recipients[from].isAcknowledged = true
		batch.recipients[from].cancelFragments()
	case reply.IsMissing && reply.Refusal == "":
		batch.resendShard(int(from))
	}
}

// HandleReport records which fragments validator from has.
func (sender *Sender) HandleReport(from identity.ValidatorIndex, report *protocol.FragmentReport) {
	if batch := sender.findBatch(report.Batch); batch != nil {
		batch.recordReport(int(from), report)
	}
}

// Close withdraws all that has not been sent, at the end of the round.
func (sender *Sender) Close() {
	for _, batch := range sender.batches {
		batch.disperser.Cancel()
		batch.cancel()
	}
}
