package gateway

import (
	"slices"
	"sync"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/secagg/merkle"
	"tavora.example/fedledger/internal/wire"
)

// draft is the encoded sum of a batch that is not yet countersigned. It is immutable, and the functions of this file
// run outside the event loop.
type draft struct {
	commitment *protocol.BatchCommitment
	challenge  wire.Digest
	updates    []*maskedUpdate
	// sum is that of updates and parentSum, which is nil for the first batch of a chain.
	sum, parentSum []uint32
	shards         [][]uint32
	tree           *merkle.Tree
	// getProjections computes its result in the first call, for which concurrent calls wait.
	getProjections func() projections
}

// projections are the linear images of a draft under its challenge. They depend on no countersignature.
type projections struct {
	// incrementFingerprint is that of the sum of the submissions' updates.
	incrementFingerprint []uint32
	// cumulativeFingerprint is nil for the first batch of a chain, and rowSketches with one mask layer.
	cumulativeFingerprint, rowSketches []byte
}

// newDraft encodes sum, and completes commitment with the root of the shards.
func newDraft(context *round.Context, commitment protocol.BatchCommitment, sum []uint32) *draft {
	encoded := &draft{commitment: &commitment, sum: sum}
	encoded.shards = context.Layout.Encode(encoded.sum)
	if !context.Committee.IsLightGateway(commitment.Gateway) {
		// The validator keeps its own shard until the round ends, and a shard may share the memory of the whole sum.
		self := commitment.Gateway.GetHospital().GetValidator()
		encoded.shards[self] = slices.Clone(encoded.shards[self])
	}
	encoded.tree = dispersal.CommitShards(context.Domain, encoded.shards)
	encoded.commitment.Root = encoded.tree.GetRoot()
	encoded.challenge = encoded.commitment.ComputeChallenge(context.Domain)
	return encoded
}

// setTerms completes the draft of a new batch with the terms of its sum.
func (encoded *draft) setTerms(
	context *round.Context, roster *round.Roster, parentSum []uint32, updates []*maskedUpdate,
) {
	encoded.parentSum = parentSum
	encoded.updates = updates
	encoded.getProjections = sync.OnceValue(func() projections { return encoded.computeProjections(context, roster) })
}

func (encoded *draft) computeProjections(context *round.Context, roster *round.Roster) projections {
	result := projections{incrementFingerprint: context.Layout.FingerprintVector(encoded.challenge, encoded.sum)}
	if encoded.parentSum != nil {
		result.cumulativeFingerprint = field.AsBytes(slices.Clone(result.incrementFingerprint))
		parentFingerprint := context.Layout.FingerprintVector(encoded.challenge, encoded.parentSum)
		field.SubtractVector(result.incrementFingerprint, parentFingerprint)
	}
	if roster.HasTwoLayers() {
		batch := context.NewLayerBatch(roster, encoded.commitment)
		result.rowSketches = batch.SketchRows(encoded.sum, encoded.parentSum)
	}
	return result
}

// findInvalidSubmissions returns the positions of the submissions whose countersignature is wrong. It checks the
// fingerprints against the sum, and one by one only on a mismatch.
func (encoded *draft) findInvalidSubmissions(
	context *round.Context, roster *round.Roster, manifest *protocol.BatchManifest,
) ([]int, error) {
	positions := context.FindInvalidCountersignatures(roster, manifest)
	if len(positions) > 0 {
		return positions, nil
	}
	if slices.Equal(encoded.getProjections().incrementFingerprint, manifest.SumFingerprints()) {
		return nil, nil
	}
	err := visitUpdates(context.Layout, encoded.updates, func(position int, values []uint32) {
		actual := context.Layout.FingerprintVector(encoded.challenge, values)
		if !slices.Equal(actual, manifest.Countersignatures[position].GetFingerprint()) {
			positions = append(positions, position)
		}
	})
	return positions, err
}

// assembleDelivery returns the delivery that sends each validator manifest, evidence and its own shard.
// fragmentDigests is by validator index, and nil without relays.
func (encoded *draft) assembleDelivery(
	context *round.Context, manifest *protocol.BatchManifest, evidence *layerproof.BatchEvidence,
	fragmentDigests [][]wire.Digest,
) *delivery {
	outgoing := &delivery{
		subject:     manifest.ComputeDigest(context.Domain),
		probeKind:   wire.KindShardProbe,
		payloadKind: protocol.PayloadBatch,
		encodeCertificate: func(acknowledgements []protocol.Acknowledgement) []byte {
			return wire.Encode(protocol.BatchCertificate{Manifest: *manifest, Acknowledgements: acknowledgements})
		},
	}
	for index, shard := range encoded.shards {
		proof := encoded.tree.ProveLeaf(index)
		part := protocol.ShardDelivery{
			Round: context.Domain.Round, Manifest: *manifest, Proof: proof, Evidence: evidence,
		}
		outgoing.addRecipient(wire.NewMessage(wire.KindShardDelivery, part).WithBody(field.AsBytes(shard)))
		if fragmentDigests != nil {
			part.FragmentDigests = fragmentDigests[index]
			outgoing.announcements = append(outgoing.announcements, wire.NewMessage(wire.KindShardDelivery, part))
		}
	}
	return outgoing
}
