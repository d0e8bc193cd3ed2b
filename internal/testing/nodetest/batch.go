package nodetest

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// Batch is a batch that a test made in place of a gateway.
type Batch struct {
	Manifest protocol.BatchManifest
	// Deliveries holds the message for each validator.
	Deliveries []wire.Message
	Subject    wire.Digest
	// Sum is the cumulative sum.
	Sum []uint32
}

// MakeBatch returns the batch of members at gateway, with their countersignatures. It extends the last certified batch
// of its chain. alter, if not nil, may change the shards before they are committed to.
func (cluster *Cluster) MakeBatch(gateway int, alter func(shards [][]uint32), members ...*Workstation) *Batch {
	parent := &Batch{Sum: make([]uint32, cluster.parameterCount)}
	domain := members[0].Opening.Domain
	hospital := getBundleHospital(gateway, members[0])
	for _, manifest := range cluster.ListCertifiedBatches(domain.Round) {
		commitment := manifest.Commitment
		isSameChain := int(commitment.Gateway) == gateway && commitment.Hospital == hospital
		if isSameChain && commitment.Parent == parent.Subject {
			parent.Subject = manifest.ComputeDigest(domain)
			for _, member := range commitment.Members {
				field.AddVector(parent.Sum, cluster.findWorkstation(member.Workstation).Update.GetVector())
			}
		}
	}
	return cluster.MakeChildBatch(gateway, parent, alter, members...)
}

func getBundleHospital(gateway int, member *Workstation) identity.HospitalIndex {
	return identity.GatewayIndex(gateway).GetBundleHospital(identity.HospitalIndex(member.Home.Index))
}

func (cluster *Cluster) findWorkstation(id uint32) *Workstation {
	index := slices.IndexFunc(cluster.Workstations, func(workstation *Workstation) bool { return workstation.ID == id })
	return cluster.Workstations[index]
}

// ListCertifiedBatches returns the manifest of each batch of round whose certificate has been sent, once.
func (cluster *Cluster) ListCertifiedBatches(round uint64) []protocol.BatchManifest {
	var manifests []protocol.BatchManifest
	for _, envelope := range cluster.Delivered {
		for _, payload := range envelope.ListPayloads(protocol.PayloadBatch) {
			if payload.Round == round {
				manifests = append(manifests, Decode[protocol.BatchCertificate](payload.Body).Manifest)
			}
		}
	}
	isListed := map[wire.Digest]bool{}
	manifests = append(manifests, cluster.scriptedBatches[round]...)
	return slices.DeleteFunc(manifests, func(manifest protocol.BatchManifest) bool {
		digest := manifest.ComputeDigest(wire.Domain{})
		isRepeated := isListed[digest]
		isListed[digest] = true
		return isRepeated
	})
}

// MakeChildBatch is MakeBatch for a batch that names parent.Subject and adds its members to parent.Sum.
func (cluster *Cluster) MakeChildBatch(
	gateway int, parent *Batch, alter func(shards [][]uint32), members ...*Workstation,
) *Batch {
	return cluster.makeBatch(gateway, getBundleHospital(gateway, members[0]), parent, alter, members)
}

// MakeBatchOfHospital returns the first batch of a chain that names hospital, whether or not that is valid.
func (cluster *Cluster) MakeBatchOfHospital(
	gateway int, hospital identity.HospitalIndex, members ...*Workstation,
) *Batch {
	return cluster.makeBatch(gateway, hospital, &Batch{Sum: make([]uint32, cluster.parameterCount)}, nil, members)
}

func (cluster *Cluster) makeBatch(
	gateway int, hospital identity.HospitalIndex, parent *Batch, alter func(shards [][]uint32), members []*Workstation,
) *Batch {
	opening := members[0].Opening
	batch := &Batch{Sum: slices.Clone(parent.Sum)}
	commitment := &batch.Manifest.Commitment
	*commitment = protocol.BatchCommitment{
		Gateway:  identity.GatewayIndex(gateway),
		Hospital: hospital,
		Parent:   parent.Subject,
	}
	for _, member := range members {
		field.AddVector(batch.Sum, member.Update.GetVector())
		entry := protocol.BatchMember{Workstation: member.ID, UpdateDigest: member.Update.GetDigest()}
		commitment.Members = append(commitment.Members, entry)
	}
	shards := opening.GetLayout().Encode(slices.Clone(batch.Sum))
	if alter != nil {
		alter(shards)
	}
	tree := dispersal.CommitShards(opening.Domain, shards)
	commitment.Root = tree.GetRoot()
	for _, member := range members {
		request, err := member.Update.Countersign(commitment)
		cluster.RequireNoError(err)
		batch.Manifest.Countersignatures = append(batch.Manifest.Countersignatures, *request.Countersignature)
	}
	if commitment.HasParent() {
		fingerprint := opening.GetLayout().FingerprintVector(commitment.ComputeChallenge(opening.Domain), batch.Sum)
		batch.Manifest.CumulativeFingerprint = field.AsBytes(fingerprint)
	}
	for index, shard := range shards {
		delivery := protocol.ShardDelivery{
			Round: opening.Domain.Round, Manifest: batch.Manifest, Proof: tree.ProveLeaf(index),
		}
		message := wire.NewMessage(wire.KindShardDelivery, delivery).WithBody(field.AsBytes(shard))
		batch.Deliveries = append(batch.Deliveries, message)
	}
	batch.Subject = batch.Manifest.ComputeDigest(opening.Domain)
	return batch
}

// Deliver sends batch from its gateway to recipients, and returns the acknowledgements that they answer with.
func (cluster *Cluster) Deliver(batch *Batch, recipients ...int) (acknowledgements []protocol.Acknowledgement) {
	gateway, start := int(batch.Manifest.Commitment.Gateway), len(cluster.Delivered)
	for _, index := range recipients {
		cluster.Inject(gateway, index, batch.Deliveries[index])
	}
	cluster.RunFor(4 * Latency)
	for _, envelope := range cluster.Delivered[start:] {
		if envelope.Message.Kind == wire.KindAcknowledgement && envelope.To == gateway {
			if reply := Decode[protocol.DeliveryReply](envelope.Message.Header); reply.Subject == batch.Subject &&
				reply.Acknowledgement != nil {
				acknowledgements = append(acknowledgements, *reply.Acknowledgement)
			}
		}
	}
	return acknowledgements
}

// Certify has the gateway of batch order it in round, with acknowledgements.
func (cluster *Cluster) Certify(round uint64, batch *Batch, acknowledgements ...protocol.Acknowledgement) {
	sorted := slices.SortedFunc(slices.Values(acknowledgements), func(left, right protocol.Acknowledgement) int {
		return int(left.Attestation.Signer) - int(right.Attestation.Signer)
	})
	cluster.scriptedBatches[round] = append(cluster.scriptedBatches[round], batch.Manifest)
	cluster.Validators[batch.Manifest.Commitment.Gateway].BroadcastPayload(round, protocol.PayloadBatch,
		protocol.BatchCertificate{Manifest: batch.Manifest, Acknowledgements: sorted})
}
