package relay

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

const (
	// tickInterval is the period at which a Sender with work refills its window of pieces.
	tickInterval = 100 * time.Millisecond
	// fallbackTime is the time in which a Sender learns which fragments are missing.
	fallbackTime = 2 * transfer.StallTimeout
)

// Owner is the gateway of a Sender.
type Owner interface {
	// GetRemainingTime returns the time until the deadline of the uploads. The owner's clock may be another.
	GetRemainingTime() time.Duration
	// IsCertificatePending reports whether a delivered batch lacks its certificate.
	IsCertificatePending() bool
}

// Sender delivers a gateway's batches through the relays. It serves the whole round, because validators that lack a
// fragment still need it once the uploads have ended.
//
// From the deadline on it sends only directly, so a batch in transit then ends no later than without relays.
type Sender struct {
	Config
	plan  *plan
	owner Owner
	// batches holds those that a validator may still need, in order of their start.
	batches []*relayedBatch
	// usedBytes counts the pieces for each relay.
	usedBytes map[identity.ValidatorIndex]int
	// nextRelay is an index into plan.relays, modulo its length.
	nextRelay int
	// hasFailed is set once the relays have cost a batch more than they could save. All batches then go directly, so
	// faulty relays delay the gateway by the time of one direct dispersal in all.
	hasFailed bool
}

type relayedBatch struct {
	digest    wire.Digest
	disperser *transfer.Disperser
	// announcements is nil once the disperser has started.
	announcements []wire.Message
	// pieces is nil once each has left or the relays are given up.
	pieces *pieceWindow
	// expiresAt ends the wait for the relays. It is zero before the first piece.
	expiresAt time.Time
	// directBytes is, by validator index, the part of its shard that the gateway has sent itself.
	directBytes []int
}

// NewSender returns the sender of the gateway config.Self.
func NewSender(config Config) *Sender {
	planned := newPlan(config.Round)
	return &Sender{
		Config: config, plan: planned, usedBytes: map[identity.ValidatorIndex]int{},
		nextRelay: int(config.Self.GetHospital()) * planned.pieceCount,
	}
}

// IsUseful reports whether a batch that owner delivers now should go through the relays.
func (sender *Sender) IsUseful(owner Owner) bool {
	if !sender.plan.isRelayed[sender.Self.GetHospital()] || sender.hasFailed || sender.isDeadlineNear(owner) {
		return false
	}
	// The link may be much faster than approved.
	return sender.computeDirectTime() > transfer.StallTimeout &&
		slices.ContainsFunc(sender.plan.relays, sender.isRelayUsable)
}

func (sender *Sender) isDeadlineNear(owner Owner) bool {
	return owner.GetRemainingTime() < sender.TimeoutFactor.Scale(fallbackTime)
}

func (sender *Sender) computeDirectTime() time.Duration {
	shardBytes := field.ElementSize * sender.plan.shardLength
	return sender.Host.GetLinkRates().Send.ComputeTime(len(sender.Round.Committee.Keys) * shardBytes)
}

func (sender *Sender) isRelayUsable(relay identity.ValidatorIndex) bool {
	pieceBytes := sender.plan.rowCount * sender.plan.getFragmentBytes(0)
	return sender.usedBytes[relay]+pieceBytes <= sender.plan.budgetBytes &&
		sender.IsReachable(sender.Round.Committee.Keys[relay])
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
	if hospital := sender.Self.GetHospital(); sender.Round.Committee.HasValidator(hospital) {
		announcements[hospital] = disperser.GetPart(int(hospital)) // It does not cross the slow link.
	}
	disperser.PostponeProbes()
	sender.batches = append(sender.batches, &relayedBatch{
		digest: digest, disperser: disperser, announcements: announcements,
		pieces: sender.newPieceWindow(digest, disperser), directBytes: make([]int, len(announcements)),
	})
	if len(sender.batches) == 1 {
		sender.updateBatches()
	}
}

// updateBatches repeats itself while there is a batch.
func (sender *Sender) updateBatches() {
	now := sender.Host.Now()
	// A validator needs a parent before its child, so only the oldest batch sends pieces.
	isLinkFree := true
	sender.batches = slices.DeleteFunc(sender.batches, func(batch *relayedBatch) bool {
		isEnded := batch.disperser.IsEnded()
		switch {
		case batch.pieces == nil:
		case isEnded || sender.isExpired(batch):
			sender.hasFailed = sender.hasFailed || !isEnded
			batch.pieces.cancel()
			batch.pieces = nil
			if batch.announcements != nil && !isEnded {
				batch.disperser.Start()
			}
		default:
			batch.disperser.PostponeProbes()
			if isLinkFree {
				isLinkFree = sender.updatePieces(batch, now)
			}
		}
		if !isEnded {
			batch.disperser.Update()
		}
		return isEnded
	})
	if len(sender.batches) > 0 {
		sender.Host.After(tickInterval, sender.updateBatches)
	}
}

func (sender *Sender) updatePieces(batch *relayedBatch, now time.Time) (isDone bool) {
	// An earlier announcement would replace that of a batch whose pieces have yet to leave.
	if batch.announcements != nil {
		batch.disperser.StartWithAnnouncements(batch.announcements)
		batch.announcements = nil
		batch.pieces.setPreferred(batch.disperser)
		own := &sender.Round.Membership.Hospitals[sender.Self.GetHospital()]
		batch.expiresAt = now.Add(max(sender.Round.GetDrainBounds().GetBatchTime(own), sender.computeDirectTime()))
	}
	isDone = batch.pieces.update(now)
	if isDone {
		batch.pieces = nil
	}
	return isDone
}

// isExpired reports whether the relays have failed or have had the time of a direct dispersal, or the deadline is near.
func (sender *Sender) isExpired(batch *relayedBatch) bool {
	isLate := !batch.expiresAt.IsZero() && sender.Host.Now().After(batch.expiresAt)
	return isLate || sender.hasFailed || sender.isDeadlineNear(sender.owner)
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
	if batch == nil || sender.hasFailed {
		return 0, 0
	}
	totalBytes = field.ElementSize * sender.plan.shardLength * sender.plan.rowCount
	if batch.pieces == nil {
		return totalBytes, totalBytes
	}
	unsentBytes := len(batch.pieces.unassigned) * sender.plan.rowCount * sender.plan.getFragmentBytes(0)
	for _, flow := range batch.pieces.flows {
		for _, piece := range flow.pending {
			unsentBytes += piece.sizeBytes - piece.sentBytes
		}
	}
	return max(totalBytes-unsentBytes, 0), totalBytes
}

// HandleReply follows the answers of validator from, also when the gateway no longer does.
func (sender *Sender) HandleReply(from identity.ValidatorIndex, reply *protocol.DeliveryReply) {
	switch batch := sender.findBatch(reply.Subject); {
	case batch == nil:
	case reply.Acknowledgement != nil:
		batch.disperser.HandleAcknowledgement(int(from))
	case reply.IsMissing && reply.Refusal == "" && batch.disperser.MayAcknowledge(int(from)):
		if batch.disperser.IsProbed(int(from)) {
			sender.recordDirectBytes(batch, from, field.ElementSize*sender.plan.shardLength)
		}
		batch.disperser.HandleMissing(int(from))
	}
}

// HandleReport sends validator from the fragments that the relays have not delivered. It cannot tell a faulty relay
// from a busy one, and need not: probes follow the last piece, so the own uplink has nothing better to do.
func (sender *Sender) HandleReport(from identity.ValidatorIndex, report *protocol.FragmentReport) {
	batch := sender.findBatch(report.Batch)
	isComplete := !slices.ContainsFunc(report.Missing, func(bits byte) bool { return bits != 0 })
	if batch == nil || isComplete || !batch.disperser.IsProbed(int(from)) {
		return
	}
	if batch.disperser.HasSentFragments(int(from)) {
		// The probe has followed those fragments, so a connection has lost some.
		sender.HandleReply(from, &protocol.DeliveryReply{Subject: report.Batch, IsMissing: true})
		return
	}
	// A second copy would only prolong the wait for a full downlink.
	isUrgent := sender.isExpired(batch) && sender.owner.IsCertificatePending()
	if report.IsDownlinkFull && !isUrgent {
		return
	}
	planned := sender.plan
	shard := batch.disperser.GetPart(int(from)).Body
	// The relays may still deliver, and they do so in ascending order.
	for index := planned.pieceCount - 1; index >= 0; index-- {
		if report.Missing.IsSet(index) {
			header := protocol.Fragment{Gateway: sender.Self, Batch: batch.digest, Index: index}
			message := wire.NewMessage(wire.KindFragment, header).WithBody(planned.getFragment(shard, index))
			batch.disperser.SendFragment(int(from), message)
			sender.recordDirectBytes(batch, from, len(message.Body))
		}
	}
	sender.hasFailed = sender.hasFailed || isUrgent
}

// recordDirectBytes gives up the relays at k shards. A validator counts for at most one, so false reports of f do not.
func (sender *Sender) recordDirectBytes(batch *relayedBatch, to identity.ValidatorIndex, sizeBytes int) {
	shardBytes := field.ElementSize * sender.plan.shardLength
	batch.directBytes[to] = min(batch.directBytes[to]+sizeBytes, shardBytes)
	totalBytes := 0
	for _, sentBytes := range batch.directBytes {
		totalBytes += sentBytes
	}
	sender.hasFailed = sender.hasFailed || totalBytes >= sender.plan.rowCount*shardBytes
}

// Close withdraws all that has not been sent, at the end of the round.
func (sender *Sender) Close() {
	for _, batch := range sender.batches {
		batch.disperser.Cancel()
	}
}
