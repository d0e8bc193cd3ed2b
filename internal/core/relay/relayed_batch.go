package relay

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// lossTimeout is how long after a direct fragment a busy validator may still report it missing.
const lossTimeout = 4 * reportTimeout

// relayedBatch tracks which fragments of a batch each validator has, and sends it the others directly.
type relayedBatch struct {
	sender    *Sender
	digest    wire.Digest
	disperser *transfer.Disperser
	// announcements is nil once the disperser has started.
	announcements []wire.Message
	window        *pieceWindow
	// recipients is by validator index.
	recipients []recipient
}

type recipient struct {
	// received only grows, so false reports cannot make the gateway send a fragment directly twice.
	received protocol.Bitmap
	// direct is by piece. An element is nil unless the gateway has sent that fragment itself.
	direct []*directFragment
	// isShardSent is set once the disperser has sent the whole shard.
	isShardSent                                 bool
	isAcknowledged, isReachable, isDownlinkFull bool
}

type directFragment struct {
	transfer wire.Transfer
	// endedAt is zero while transfer is pending.
	endedAt time.Time
}

func (sender *Sender) newRelayedBatch(
	digest wire.Digest, disperser *transfer.Disperser, announcements []wire.Message,
) *relayedBatch {
	batch := &relayedBatch{sender: sender, digest: digest, disperser: disperser, announcements: announcements}
	for range announcements {
		batch.recipients = append(batch.recipients, recipient{
			received: protocol.NewBitmap(sender.plan.pieceCount),
			direct:   make([]*directFragment, sender.plan.pieceCount), isReachable: true,
		})
	}
	if hospital := sender.Self.GetHospital(); sender.Round.Committee.HasValidator(hospital) {
		announcements[hospital] = disperser.GetPart(int(hospital)) // It does not cross the slow link.
		batch.recipients[hospital].isShardSent = true
	}
	batch.window = newPieceWindow(batch)
	return batch
}

func (batch *relayedBatch) start() {
	batch.disperser.StartWithAnnouncements(batch.announcements)
	batch.announcements = nil
	batch.window.setPreferred(batch.disperser)
}

// update follows the transfers in progress, and probes the validators that have not acknowledged.
func (batch *relayedBatch) update() {
	sender := batch.sender
	now := sender.Host.Now()
	for index := range batch.recipients {
		target := &batch.recipients[index]
		target.isReachable = sender.IsReachable(sender.Round.Committee.Keys[index])
		for _, fragment := range target.direct {
			if fragment != nil && fragment.endedAt.IsZero() && !fragment.transfer.IsPending() {
				fragment.endedAt = now
			}
		}
	}
	batch.window.update(now)
	batch.disperser.Update()
}

func (batch *relayedBatch) countAcknowledgements() (count int) {
	for index := range batch.recipients {
		if batch.recipients[index].isAcknowledged {
			count++
		}
	}
	return count
}

// needsFragment reports whether target lacks the fragment with pieceIndex, and the gateway has not sent it directly.
func (target *recipient) needsFragment(pieceIndex int) bool {
	return target.isReachable && !target.isAcknowledged && !target.isShardSent &&
		!target.received.IsSet(pieceIndex) && target.direct[pieceIndex] == nil
}

// countRecipients returns how many validators need their fragment of a piece, and how many of those have an idle
// downlink. At the others, a fragment that a relay has sent may still be waiting.
func (batch *relayedBatch) countRecipients(pieceIndex int) (totalCount, idleCount int) {
	for index := range batch.recipients {
		if target := &batch.recipients[index]; target.needsFragment(pieceIndex) {
			totalCount++
			if !target.isDownlinkFull {
				idleCount++
			}
		}
	}
	return totalCount, idleCount
}

// countDirectBytes returns the unsent bytes of the direct fragments of target, and the size of its other missing ones.
func (target *recipient) countDirectBytes(planned *plan) (queuedBytes, otherBytes int) {
	for pieceIndex, fragment := range target.direct {
		switch {
		case target.isAcknowledged || !target.isReachable || target.received.IsSet(pieceIndex):
		case fragment == nil || target.isShardSent:
			otherBytes += planned.getFragmentBytes(pieceIndex)
		case fragment.transfer.IsPending():
			queuedBytes += max(planned.getFragmentBytes(pieceIndex)-fragment.transfer.CountSentBytes(), 0)
		}
	}
	return queuedBytes, otherBytes
}

// computeDirectTime returns the time in which the batch ends at the approved rates if no relay delivers anything more.
// It is at most B, plus the time of the pieces in transit.
func (batch *relayedBatch) computeDirectTime() time.Duration {
	sender := batch.sender
	totalBytes, maxBytes := 0, 0
	for index := range batch.recipients {
		queuedBytes, otherBytes := batch.recipients[index].countDirectBytes(sender.plan)
		totalBytes += queuedBytes + otherBytes
		maxBytes = max(maxBytes, queuedBytes+otherBytes)
	}
	rate := getApprovedRate(sender.Round, sender.Self.GetHospital())
	shardShare := float64(maxBytes) / float64(field.ElementSize*sender.plan.shardLength)
	receiveTime := time.Duration(shardShare * float64(sender.plan.bounds.GetReceiveTime()))
	return max(rate.ComputeTime(totalBytes), receiveTime) + rate.ComputeTime(batch.window.countQueuedBytes())
}

// sendFragments refills each validator's window of direct fragments. Unless isUrgent, it omits those that a relay may
// still deliver.
func (batch *relayedBatch) sendFragments(isUrgent bool) {
	sender := batch.sender
	unassigned, overdue, inTransit := batch.window.groupPieces()
	candidates := make([][]int, len(batch.recipients))
	busyCount := 0
	for index := range batch.recipients {
		target := &batch.recipients[index]
		if target.isAcknowledged {
			continue
		}
		pieceIndexes := slices.Clone(unassigned)
		// A second copy would only prolong the wait for a full downlink.
		if isUrgent || !target.isDownlinkFull {
			pieceIndexes = append(pieceIndexes, overdue...)
		}
		if isUrgent {
			pieceIndexes = append(pieceIndexes, inTransit...)
		}
		isNeedless := func(pieceIndex int) bool { return !target.needsFragment(pieceIndex) }
		candidates[index] = slices.DeleteFunc(pieceIndexes, isNeedless)
		if len(candidates[index]) > 0 {
			busyCount++
		}
	}
	// The others must fill the link while f validators do not read.
	readerCount := max(busyCount-identity.GetFaultLimit(len(batch.recipients)), 1)
	windowBytes := sender.computeWindowBytes() / readerCount
	for index, pieceIndexes := range candidates {
		queuedBytes, _ := batch.recipients[index].countDirectBytes(sender.plan)
		for _, pieceIndex := range pieceIndexes {
			// With two fragments, a connection has the next one when the first ends.
			if queuedBytes >= max(windowBytes, sender.plan.getFragmentBytes(0)+1) {
				break
			}
			queuedBytes += batch.sendFragment(index, pieceIndex)
		}
	}
}

func (batch *relayedBatch) sendFragment(index, pieceIndex int) (sizeBytes int) {
	sender := batch.sender
	fragment := &directFragment{}
	batch.recipients[index].direct[pieceIndex] = fragment
	batch.window.recordDirectFragment(pieceIndex)
	header := protocol.Fragment{Gateway: sender.Self, Batch: batch.digest, Index: pieceIndex}
	body := sender.plan.getFragment(batch.disperser.GetPart(index).Body, pieceIndex)
	message := wire.NewMessage(wire.KindFragment, header).WithBody(body)
	batch.disperser.SendFragment(index, message.WithTransfer(&fragment.transfer))
	return len(body)
}

// withdrawUnsentFragments takes back the direct fragments of which no byte has left.
func (batch *relayedBatch) withdrawUnsentFragments() {
	for _, target := range batch.recipients {
		for pieceIndex, fragment := range target.direct {
			if fragment != nil && fragment.transfer.IsPending() && fragment.transfer.CountSentBytes() == 0 {
				fragment.transfer.Cancel()
				target.direct[pieceIndex] = nil
			}
		}
	}
}

func (batch *relayedBatch) recordReport(index int, report *protocol.FragmentReport) {
	target := &batch.recipients[index]
	target.isDownlinkFull = report.IsDownlinkFull
	cutoff := batch.sender.Host.Now().Add(-batch.sender.TimeoutFactor.Scale(lossTimeout))
	for pieceIndex, fragment := range target.direct {
		switch {
		case target.received.IsSet(pieceIndex):
		case !report.Missing.IsSet(pieceIndex):
			target.received.Set(pieceIndex)
			if fragment != nil {
				fragment.transfer.Cancel() // A relay may have delivered it first.
			}
		case fragment != nil && !fragment.endedAt.IsZero() && fragment.endedAt.Before(cutoff):
			batch.resendShard(index) // A connection has lost the fragment.
		}
	}
}

// resendShard sends the whole shard to a validator that has lost the announcement or a direct fragment.
func (batch *relayedBatch) resendShard(index int) {
	if batch.disperser.IsProbed(index) && batch.disperser.MayAcknowledge(index) {
		batch.recipients[index].isShardSent = true
		batch.recipients[index].cancelFragments()
		batch.disperser.HandleMissing(index)
	}
}

func (target *recipient) cancelFragments() {
	for _, fragment := range target.direct {
		if fragment != nil {
			fragment.transfer.Cancel()
		}
	}
}

func (batch *relayedBatch) cancel() {
	batch.window.cancel()
	for index := range batch.recipients {
		batch.recipients[index].cancelFragments()
	}
}
