package aggregator

import (
	"fmt"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// On a slow link, the repeated digests of a sum with many stripes take 1/announcementLinkShare of it, or are
// maxAnnouncementInterval apart.
const (
	announcementLinkShare   = 64
	maxAnnouncementInterval = 4 * transfer.StallTimeout
	// announcementTimeout is how long an announcement shows that its sender still has the sum.
	announcementTimeout = time.Minute
)

// sentSum is this validator's announced sum of its shards after the first batchCount batches.
type sentSum struct {
	batchCount int
	// sum is followed by a copy of its first columns, so that a quota that wraps around is one slice.
	sum      []uint32
	transfer wire.Transfer
	// sentCounts holds, by validator index, the number of stripes whose columns were sent.
	sentCounts []int
	// announcement is empty until a worker has hashed the sum.
	announcement wire.Message
	repeatAt     time.Time
}

func (summer *shardSummer) cancelSentSum() {
	if summer.sent != nil {
		summer.sent.transfer.Cancel()
		summer.sent = nil
	}
}

// broadcastShardSum announces sum, which covers all finalized batches and no longer changes, to every validator. An
// unmasker sends the next k−1 unmaskers the columns of their quotas, so that each has k sums.
func (aggregator *Aggregator) broadcastShardSum(sum []uint32) {
	context, batchCount := aggregator.State.Context, len(aggregator.State.Batches)
	summer := &aggregator.ownSum
	summer.cancelSentSum()
	sent := &sentSum{batchCount: batchCount, sum: sum, sentCounts: make([]int, len(context.Committee.Keys))}
	summer.sent = sent
	summer.sentCount++
	aggregator.addOwnSum()
	if quotas, self := aggregator.quotas, int(aggregator.Self); quotas.isUnmasker(self) {
		for _, index := range quotas.listFollowers(self)[1:context.Layout.RowCount] {
			aggregator.SendShardSum(identity.ValidatorIndex(index), quotas.ranges[index])
		}
	}
	aggregator.runWork(func() func() {
		digests := make([]wire.Digest, len(aggregator.stripes))
		parallel.ForEach(len(digests), func(index int) {
			columns := sum[aggregator.getColumn(index):aggregator.getColumn(index+1)]
			digests[index] = hashShardSum(context.Domain, columns)
		})
		message := wire.NewMessage(wire.KindShardSumDigest,
			protocol.ShardSumDigest{Round: context.Domain.Round, BatchCount: batchCount, Digests: digests})
		return func() {
			sent.announcement = message
			aggregator.announceSum()
		}
	})
}

// announceSum broadcasts the digests of the sent sum. It repeats that after the close, since peers may have lost them.
func (aggregator *Aggregator) announceSum() {
	sent, now, keys := aggregator.ownSum.sent, aggregator.Host.Now(), aggregator.State.Committee.Keys
	if sent == nil || sent.announcement.Header == nil || now.Before(sent.repeatAt) {
		return
	}
	furtherDigestBytes := (len(aggregator.stripes) - 1) * len(wire.Digest{})
	interval := transfer.ComputeLinkTime(aggregator.Host, announcementLinkShare*len(keys)*furtherDigestBytes)
	interval = min(max(interval, transfer.StallTimeout), maxAnnouncementInterval)
	sent.repeatAt = now.Add(aggregator.TimeoutFactor.Scale(interval))
	for _, key := range keys {
		aggregator.Host.Send(key, sent.announcement)
	}
}

// hasSentSum reports whether this validator has announced its sum of all finalized batches.
func (aggregator *Aggregator) hasSentSum() bool {
	return aggregator.ownSum.sent != nil && aggregator.ownSum.sent.batchCount == len(aggregator.State.Batches)
}

// selectColumns returns the header and the body of the message that carries stripes of the sent sum.
func (aggregator *Aggregator) selectColumns(stripes protocol.StripeRange) (*protocol.ShardSumReference, []byte) {
	sent := aggregator.ownSum.sent
	reference := &protocol.ShardSumReference{
		Round: aggregator.State.Domain.Round, BatchCount: sent.batchCount, Stripes: stripes,
	}
	return reference, field.AsBytes(sent.sum[aggregator.getColumn(stripes.First):aggregator.getColumn(stripes.End)])
}

// addOwnSum gives the current block the columns of the sent sum.
func (aggregator *Aggregator) addOwnSum() {
	if aggregator.block != nil && aggregator.hasSentSum() {
		reference, body := aggregator.selectColumns(aggregator.block.StripeRange)
		_ = aggregator.HandleShardSum(aggregator.Self, reference, body) // Only a wrong length is an error.
	}
}

// SendShardSum sends the columns of stripes in the announced sum of all finalized batches, if there is one.
func (aggregator *Aggregator) SendShardSum(to identity.ValidatorIndex, stripes protocol.StripeRange) {
	maxEnd := min(getMaxQuotaEnd(len(aggregator.stripes)), stripes.First+len(aggregator.stripes))
	if !aggregator.hasSentSum() || stripes.First < 0 || stripes.First >= stripes.End || stripes.End > maxEnd {
		return
	}
	sent := aggregator.ownSum.sent
	reference, body := aggregator.selectColumns(stripes)
	message := wire.NewMessage(wire.KindShardSum, reference).WithBody(body).WithTransfer(&sent.transfer)
	// A peer can ask at will, so only about one whole sum has priority.
	if sent.sentCounts[to] < len(aggregator.stripes) {
		sent.sentCounts[to] += stripes.End - stripes.First
		message = message.WithPriority(wire.PriorityRound)
	}
	aggregator.Host.Send(aggregator.State.Committee.Keys[to], message)
}

// HandleShardSumDigest keeps the announcement of validator from that covers the most batches.
func (aggregator *Aggregator) HandleShardSumDigest(
	from identity.ValidatorIndex, announced *protocol.ShardSumDigest,
) error {
	if len(announced.Digests) != len(aggregator.stripes) {
		return fmt.Errorf("shard sum has %d digests, expected %d", len(announced.Digests), len(aggregator.stripes))
	}
	aggregator.announcedAt[from] = aggregator.Host.Now()
	if announced.BatchCount > aggregator.announcements[from].BatchCount {
		aggregator.announcements[from] = *announced
		if aggregator.closure != nil && aggregator.hasAnnounced(int(from)) {
			aggregator.RequestUpdate(0)
		}
	}
	return nil
}

// hasAnnounced reports whether the validator with index has announced a sum of all batches.
func (aggregator *Aggregator) hasAnnounced(index int) bool {
	batchCount := aggregator.announcements[index].BatchCount
	return batchCount > 0 && batchCount == len(aggregator.State.Batches)
}

// HasEnoughAnnouncedSums reports whether k+f validators have announced a sum of all batches, as the decoding requires.
func (aggregator *Aggregator) HasEnoughAnnouncedSums() bool {
	return aggregator.countAnnouncedSums() >= 2*aggregator.State.Layout.RowCount-1
}

func (aggregator *Aggregator) countAnnouncedSums() (announcedCount int) {
	for index := range aggregator.announcements {
		if aggregator.hasAnnounced(index) {
			announcedCount++
		}
	}
	return announcedCount
}
