package byzantine

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/merkle"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/wire"
)

// batchState is what the adversary remembers about one batch of its gateway.
type batchState struct {
	isCertified bool
	// attemptCounts holds how often the gateway tried to send each peer its shard, and recipients who got it.
	attemptCounts map[int]int
	recipients    map[int]bool
	// padded is the manifest with one more member, whose bytes are not in the shards.
	padded *protocol.BatchManifest
	// forged commits to other shards than those of the members' sum.
	forged *forgedBatch
	// shards collects the honest shards, by validator.
	shards [][]uint32
}

type forgedBatch struct {
	manifest *protocol.BatchManifest
	shards   [][]uint32
	tree     *merkle.Tree
	action   string
	// acknowledgements is by signer, and nil if the batch cannot be certified.
	acknowledgements map[identity.ValidatorIndex]protocol.Acknowledgement
}

func (faulty *faultyHost) getBatch(round uint64, manifest *protocol.BatchManifest) *batchState {
	faulty.enterRound(round)
	digest := manifest.ComputeDigest(faulty.committee.GetDomain(round))
	if faulty.batches[digest] == nil {
		faulty.batches[digest] = &batchState{attemptCounts: map[int]int{}, recipients: map[int]bool{}}
	}
	return faulty.batches[digest]
}

// dataKinds lists the messages that serveData handles.
var dataKinds = []wire.Kind{
	wire.KindShardResponse, wire.KindShardSum, wire.KindShardSumDigest, wire.KindStripe, wire.KindStripeDigest,
	wire.KindArtifact,
}

// serveData handles the shards, shard sums and aggregates that peers need from this validator.
func (faulty *faultyHost) serveData(to identity.PublicKey, message wire.Message) {
	switch {
	case faulty.takeOpportunity(scenario.WithholdData):
		faulty.countAction(scenario.WithholdData, "withheld_shards_and_sums")
	case len(message.Body) >= field.ElementSize && faulty.takeOpportunity(scenario.CorruptData):
		faulty.countAction(scenario.CorruptData, "wrong_shards_and_sums")
		faulty.Host.Send(to, corruptBody(message))
	case message.Kind == wire.KindShardSumDigest && faulty.takeOpportunity(scenario.CorruptData):
		// Each peer gets another wrong stripe, so the sum counts for some blocks and refutes others.
		announced := decodeOwn[protocol.ShardSumDigest](message.Header)
		announced.Digests[int(to[0])%len(announced.Digests)][0]++
		faulty.Host.Send(to, wire.NewMessage(message.Kind, announced))
	default:
		faulty.Host.Send(to, message)
	}
}

// corruptBody changes one element of the body to another valid element.
func corruptBody(message wire.Message) wire.Message {
	body := bytes.Clone(message.Body)
	offset := len(body) / field.ElementSize / 2 * field.ElementSize
	body[offset] = (body[offset] + 1) & 0x7f
	return message.WithBody(body)
}

// sendShardDelivery holds a draft back until its manifest follows, because the behaviors alter whole deliveries.
func (faulty *faultyHost) sendShardDelivery(peer int, message wire.Message) {
	behaviors := []scenario.ValidatorFaultKind{scenario.WithholdData, scenario.CorruptData, scenario.CommitGarbage}
	isAltered := slices.ContainsFunc(behaviors, faulty.isEnabled)
	if decodeOwn[protocol.ShardDelivery](message.Header).IsDraft() {
		faulty.draftShards[peer] = message.Body
		if !isAltered {
			faulty.sendTo(peer, message)
		}
		return
	}
	isAnnouncement := len(decodeOwn[protocol.ShardDelivery](message.Header).FragmentDigests) > 0
	if isAnnouncement && faulty.isEnabled(scenario.CommitGarbage) {
		return // The gateway then sends whole shards, which this behavior needs.
	}
	if !isAltered || isAnnouncement {
		faulty.sendTo(peer, message)
		return
	}
	if len(message.Body) == 0 {
		message = message.WithBody(faulty.draftShards[peer])
	}
	switch {
	case faulty.takeOpportunity(scenario.WithholdData):
		faulty.deliverToFewest(peer, message)
	case faulty.takeOpportunity(scenario.CorruptData):
		faulty.deliverCorruptShard(peer, message)
	case faulty.isEnabled(scenario.CommitGarbage):
		faulty.deliverWithGarbage(peer, message)
	default:
		faulty.sendTo(peer, message)
	}
}

// deliverToFewest sends shards to a quorum, itself included. While that yields no certificate, because a recipient
// is faulty too, the gateway's retries reach 1, 3, 7 and so on more peers.
func (faulty *faultyHost) deliverToFewest(peer int, message wire.Message) {
	delivery := decodeOwn[protocol.ShardDelivery](message.Header)
	batch := faulty.getBatch(delivery.Round, &delivery.Manifest)
	if len(batch.attemptCounts) == 0 {
		batch.padded = faulty.addAbsentMember(delivery.Round, delivery.Manifest)
	}
	recipientLimit := faulty.committee.GetQuorum() - 2 + 1<<min(batch.attemptCounts[peer], 8)
	batch.attemptCounts[peer]++
	if batch.isCertified || !batch.recipients[peer] && len(batch.recipients) >= recipientLimit {
		faulty.countAction(scenario.WithholdData, "withheld_deliveries")
		return
	}
	if batch.recipients[peer] = true; batch.padded != nil {
		delivery.Manifest = *batch.padded
		faulty.sendTo(peer, wire.NewMessage(wire.KindShardDelivery, delivery).WithBody(message.Body))
		faulty.countAction(scenario.WithholdData, "deliveries_with_absent_member")
	}
	faulty.sendTo(peer, message)
}

// addAbsentMember returns nil unless the batch is of the own hospital and lacks one of its workstations.
func (faulty *faultyHost) addAbsentMember(round uint64, manifest protocol.BatchManifest) *protocol.BatchManifest {
	if manifest.Commitment.Hospital != faulty.self.GetHospital() {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(faulty.workstationKeys)) {
		position, isMember := slices.BinarySearchFunc(manifest.Commitment.Members, id,
			func(member protocol.BatchMember, id uint32) int {
				return cmp.Compare(member.Workstation, id)
			})
		if !isMember {
			member := protocol.BatchMember{Workstation: id, UpdateDigest: manifest.Commitment.Root}
			manifest.Commitment.Members = slices.Insert(slices.Clone(manifest.Commitment.Members), position, member)
			manifest.Countersignatures = slices.Insert(slices.Clone(manifest.Countersignatures), position,
				manifest.Countersignatures[0])
			if manifest.Layers != nil {
				manifest.Layers = new(*manifest.Layers)
				statements := slices.Clone(manifest.Layers.Statements)
				manifest.Layers.Statements = slices.Insert(statements, position, statements[0])
			}
			return faulty.countersign(round, manifest)
		}
	}
	return nil
}

// countersign signs the fingerprints of manifest again for its altered commitment, so that nothing but the
// comparison of a shard with the fingerprints can expose it.
func (faulty *faultyHost) countersign(round uint64, manifest protocol.BatchManifest) *protocol.BatchManifest {
	domain := faulty.committee.GetDomain(round)
	challenge := manifest.Commitment.ComputeChallenge(domain)
	manifest.Countersignatures = slices.Clone(manifest.Countersignatures)
	for position, member := range manifest.Commitment.Members {
		answer := &manifest.Countersignatures[position]
		binding := manifest.ComputeBinding(domain, challenge, position)
		answer.Signature = faulty.workstationKeys[member.Workstation].Sign(
			protocol.ComputeContributionDigest(domain, scenario.SampleCount, member.UpdateDigest, binding))
	}
	return &manifest
}

// deliverCorruptShard rotates through three attacks by validator and round: a wrong sum, shards that lie on no
// codeword, and wrong bytes for f peers, which leaves a batch that can be certified and must then be repaired.
func (faulty *faultyHost) deliverCorruptShard(peer int, message wire.Message) {
	delivery := decodeOwn[protocol.ShardDelivery](message.Header)
	attack, validatorCount := (delivery.Round+uint64(faulty.self))%3, len(faulty.committee.Keys)
	if attack == 0 || delivery.Manifest.Commitment.Hospital != faulty.self.GetHospital() {
		if (peer+validatorCount-int(faulty.self))%validatorCount <= identity.GetFaultLimit(validatorCount) {
			message = corruptBody(message)
			faulty.countAction(scenario.CorruptData, "deliveries_with_wrong_bytes")
		}
		faulty.sendTo(peer, message)
		return
	}
	batch := faulty.getBatch(delivery.Round, &delivery.Manifest)
	if batch.forged == nil {
		batch.forged = faulty.forgeBatch(delivery, message.Body, attack == 1)
	}
	delivery.Manifest, delivery.Proof = *batch.forged.manifest, batch.forged.tree.ProveLeaf(peer)
	faulty.sendTo(peer, wire.NewMessage(wire.KindShardDelivery,
		delivery).WithBody(field.AsBytes(batch.forged.shards[peer])))
	faulty.countAction(scenario.CorruptData, batch.forged.action)
}

func (faulty *faultyHost) forgeBatch(delivery *protocol.ShardDelivery, shard []byte, isCodeword bool) *forgedBatch {
	wrongSum := make([]uint32, faulty.layout.ParameterCount)
	copy(field.AsBytes(wrongSum), shard)
	forged := &forgedBatch{shards: faulty.layout.Encode(wrongSum), action: "deliveries_of_wrong_sum"}
	if !isCodeword {
		forged.shards[0], forged.shards[1], forged.action = forged.shards[1], forged.shards[0],
			"deliveries_of_inconsistent_shards"
	}
	forged.tree = dispersal.CommitShards(faulty.committee.GetDomain(delivery.Round), forged.shards)
	manifest := delivery.Manifest
	manifest.Commitment.Root = forged.tree.GetRoot()
	forged.manifest = faulty.countersign(delivery.Round, manifest)
	return forged
}
