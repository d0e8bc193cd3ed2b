package gateway

import (
	"slices"

	"tavora.example/fedledger/internal/core/repair"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// updateChains discards the batches that the ledger no longer needs, and fetches each head that the next batch must
// extend and that this process did not make.
func (gateway *Gateway) updateChains() {
	// A parent precedes its children, so one pass discards all of its descendants.
	for _, sealed := range slices.Clone(gateway.bundles.live) {
		if sealed.isDelivered() || sealed.state == bundleCountersigning {
			getBatch(sealed).endIfObsolete()
			getBatch(sealed).recordSentTime()
		}
	}
	var heads []*round.Batch
	for _, hospital := range gateway.submissions.listWaitingHospitals() {
		head := gateway.Progress.GetHead(gateway.Index, hospital)
		// A light gateway has to fetch the certificate first.
		if head != nil && head.Certificate != nil && gateway.bundles.findLastBatch(hospital) == nil {
			heads = append(heads, head)
		}
	}
	gateway.fetcher.Update(heads)
}

func (batch *batch) endIfObsolete() {
	sealer := batch.sealer
	status := round.GetBatchStatus(sealer.Progress, batch.digest, batch.commitment)
	isParentDiscarded := batch.parent != nil && batch.parent.state == bundleEnded
	switch {
	case status == round.BatchSuperseded:
		sealer.bundles.endBundle(batch.bundle)
	case status == round.BatchUnacceptable, status == round.BatchPending && isParentDiscarded:
		if sealer.Progress.GetVerdict(batch.digest) == round.VerdictPending {
			// The validators return the slot without a verdict.
			delete(sealer.slots.deliveries, batch.digest)
		}
		batch.cancel()
	case status == round.BatchPending && batch.isWastingLink():
		batch.cancel()
	}
}

func (batch *batch) cancel() {
	if batch.isDelivered() {
		batch.delivery.disperser.Cancel()
	}
	batch.sealer.bundles.endBundle(batch.bundle)
}

// isWastingLink reports whether the batch is in transit on a slow link although the ledger will reject it, because
// another gateway has credited a submission. Without that rejection its slot stays used, so others must be free.
func (batch *batch) isWastingLink() bool {
	sealer := batch.sealer
	return batch.state == bundleDelivering && len(batch.delivery.payloads) == 0 && sealer.isLinkSlow() &&
		slices.ContainsFunc(batch.submissions, sealer.isFinalized) &&
		sealer.slots.countFreeSlots(batch.hospital) > 2+sealer.Roster.GetSplitCount()
}

func (gateway *Gateway) newFetcher() *repair.Fetcher {
	return repair.NewFetcher(repair.Config{
		Host:          gateway.Host,
		Round:         gateway.Round,
		TimeoutFactor: gateway.TimeoutFactor,
		IsReachable:   gateway.Peers.IsReachable,
		FirstIndex:    int(gateway.Hospital),
		RunWork:       gateway.runWork,
		UseShards:     gateway.restoreHead,
	})
}

// HandleShardResponse takes the answer of validator from to a wire.KindShardRequest.
func (gateway *Gateway) HandleShardResponse(
	from identity.ValidatorIndex, response *protocol.ShardReference, body []byte,
) {
	gateway.fetcher.HandleResponse(from, response, body)
}

// restoreHead decodes a head that was made before a restart, and offers its shards to the validators that lack them.
func (gateway *Gateway) restoreHead(head *round.Batch, shards [][]uint32) (completion func()) {
	encoded := newDraft(gateway.Round, *head.GetCommitment(), gateway.Round.Layout.Decode(shards))
	outgoing := encoded.assembleDelivery(gateway.Round, &head.Certificate.Manifest, nil, nil)
	hospital := int(head.GetCommitment().Hospital)
	return func() {
		if gateway.bundles.findLastBatch(identity.HospitalIndex(hospital)) != nil {
			return // A later head was restored first.
		}
		gateway.deliverer.createDisperser(outgoing)
		outgoing.finalizedAt = gateway.Host.Now()
		sealed := &bundle{state: bundleFinalized, hospital: identity.HospitalIndex(hospital), delivery: outgoing}
		sealed.content = &batch{
			bundle: sealed, sealer: gateway.sealer, commitment: head.GetCommitment(),
			digest: head.Digest, sum: encoded.sum,
		}
		gateway.bundles.live = append(gateway.bundles.live, sealed)
	}
}
