package byzantine

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/wire"
)

// deliverWithGarbage replaces an own batch with one whose root commits to garbage at the indexes of f other
// validators. The other shards are right, so it can be certified, and those f must repair against a wrong root.
func (faulty *faultyHost) deliverWithGarbage(peer int, message wire.Message) {
	delivery := decodeOwn[protocol.ShardDelivery](message.Header)
	commitment := &delivery.Manifest.Commitment
	isForgeable := commitment.Hospital == faulty.self.GetHospital() && faulty.findParentSum(delivery) != nil
	if !isForgeable || !faulty.takeOpportunity(scenario.CommitGarbage) {
		faulty.sendTo(peer, message) // The adversary lacks the keys of a remote workstation, or the sum of the parent.
		return
	}
	batch, recipients := faulty.getBatch(delivery.Round, &delivery.Manifest), []int{peer}
	if batch.forged == nil {
		if batch.shards == nil {
			batch.shards = make([][]uint32, len(faulty.committee.Keys))
		}
		batch.shards[peer] = field.AsVector[uint32](message.Body)
		// The own shard does not pass through the host.
		if recipients = listPresentShards(batch.shards); len(recipients) < len(batch.shards)-1 {
			return
		}
		missing := slices.IndexFunc(batch.shards, func(shard []uint32) bool { return shard == nil })
		batch.shards[missing] = faulty.layout.RepairShard(batch.shards, missing)
		batch.forged = faulty.commitGarbage(delivery, batch.shards)
	}
	for _, index := range recipients {
		delivery.Manifest, delivery.Proof = *batch.forged.manifest, batch.forged.tree.ProveLeaf(index)
		faulty.sendTo(index, wire.NewMessage(wire.KindShardDelivery,
			delivery).WithBody(field.AsBytes(batch.forged.shards[index])))
		faulty.countAction(scenario.CommitGarbage, "deliveries_under_root_with_garbage")
	}
}

// findParentSum returns the sum that the batch of delivery extends, or nil if its parent is not a forged batch.
func (faulty *faultyHost) findParentSum(delivery *protocol.ShardDelivery) []uint32 {
	commitment := &delivery.Manifest.Commitment
	if !commitment.HasParent() {
		return make([]uint32, faulty.layout.ParameterCount)
	}
	domain := faulty.committee.GetDomain(delivery.Round)
	for _, batch := range faulty.batches {
		isForged := batch.shards != nil && batch.forged != nil
		if isForged && batch.forged.manifest.ComputeDigest(domain) == commitment.Parent {
			return faulty.layout.Decode(batch.shards)
		}
	}
	return nil
}

func listPresentShards(shards [][]uint32) (indexes []int) {
	for index, shard := range shards {
		if shard != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// commitGarbage has the first member fit its fingerprint to the true sum under the new challenge.
func (faulty *faultyHost) commitGarbage(delivery *protocol.ShardDelivery, shards [][]uint32) *forgedBatch {
	domain, validatorCount := faulty.committee.GetDomain(delivery.Round), len(shards)
	forged := &forgedBatch{shards: slices.Clone(shards)}
	for offset := range identity.GetFaultLimit(validatorCount) {
		index := (int(faulty.self) + validatorCount/2 + offset) % validatorCount
		forged.shards[index] = slices.Repeat([]uint32{uint32(index) + 1}, len(shards[index]))
	}
	forged.tree = dispersal.CommitShards(domain, forged.shards)
	manifest := delivery.Manifest
	manifest.Commitment.Root, manifest.Countersignatures = forged.tree.GetRoot(),
		slices.Clone(manifest.Countersignatures)
	challenge := manifest.Commitment.ComputeChallenge(domain)
	fingerprint := faulty.layout.FingerprintVector(challenge, faulty.layout.Decode(shards))
	if manifest.Commitment.HasParent() {
		manifest.CumulativeFingerprint = field.AsBytes(slices.Clone(fingerprint))
	}
	field.SubtractVector(fingerprint, faulty.layout.FingerprintVector(challenge, faulty.findParentSum(delivery)))
	for _, other := range manifest.Countersignatures[1:] {
		field.SubtractVector(fingerprint, other.GetFingerprint())
	}
	manifest.Countersignatures[0].Fingerprint = field.AsBytes(fingerprint)
	forged.manifest = faulty.countersign(delivery.Round, manifest)
	signature := faulty.key.Sign(protocol.ComputeAcknowledgementDigest(domain,
		forged.manifest.ComputeDigest(domain), nil))
	forged.acknowledgements = map[identity.ValidatorIndex]protocol.Acknowledgement{
		faulty.self: {Attestation: identity.Attestation{Signer: faulty.self, Signature: signature}},
	}
	if faulty.isLightGateway() {
		clear(forged.acknowledgements)
	}
	return forged
}

// ObserveMessage orders a batch of deliverWithGarbage once a quorum has acknowledged it. The honest code cannot,
// because it does not know that manifest.
func (faulty *faultyHost) ObserveMessage(message wire.Message) {
	if message.Kind == consensus.KindProposal && faulty.isEnabled(scenario.Flood) {
		faulty.noteProposal(message)
	}
	if message.Kind != wire.KindAcknowledgement {
		return
	}
	reply, err := wire.Decode[protocol.DeliveryReply](message.Header)
	if err != nil || reply.Acknowledgement == nil {
		return
	}
	for _, batch := range faulty.batches {
		forged := batch.forged
		if batch.isCertified || forged == nil || forged.acknowledgements == nil ||
			forged.manifest.ComputeDigest(faulty.committee.GetDomain(faulty.round)) != reply.Subject {
			continue
		}
		forged.acknowledgements[reply.Acknowledgement.Attestation.Signer] = *reply.Acknowledgement
		if batch.isCertified = len(forged.acknowledgements) == faulty.committee.GetQuorum(); batch.isCertified {
			faulty.orderGarbage(forged)
		}
	}
}

func (faulty *faultyHost) orderGarbage(forged *forgedBatch) {
	certificate := protocol.BatchCertificate{Manifest: *forged.manifest}
	for _, signer := range slices.Sorted(maps.Keys(forged.acknowledgements)) {
		certificate.Acknowledgements = append(certificate.Acknowledgements, forged.acknowledgements[signer])
	}
	payload := faulty.signPayload(protocol.Payload{
		Epoch: faulty.committee.Epoch, Round: faulty.round, Author: faulty.author, Kind: protocol.PayloadBatch,
	}, certificate)
	for peer := range faulty.committee.Keys {
		if peer != int(faulty.author) {
			faulty.sendEnvelope(peer, ledger.KindPayloads, []protocol.Payload{payload})
		}
	}
	faulty.countAction(scenario.CommitGarbage, "certificates_with_garbage")
}
