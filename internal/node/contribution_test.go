package node_test

import (
	"encoding/json"
	"testing"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// makeZeroBatch disperses zeros. member signs their fingerprint beside the digest of its masked update.
func makeZeroBatch(member *nodetest.Workstation) *nodetest.Batch {
	domain := member.Opening.Domain
	layout := member.Opening.GetLayout()
	shards := layout.Encode(make([]uint32, nodetest.ParameterCount))
	tree := dispersal.CommitShards(domain, shards)
	commitment := protocol.BatchCommitment{
		Gateway: faultyIndex, Hospital: faultyIndex, Root: tree.GetRoot(),
		Members: []protocol.BatchMember{{Workstation: member.ID, UpdateDigest: member.Update.GetDigest()}},
	}
	fingerprint := make([]byte, field.ElementSize*layout.GetFingerprintLength())
	binding := protocol.ComputeBatchBinding(domain, commitment.ComputeChallenge(domain), fingerprint)
	digest := protocol.ComputeContributionDigest(domain, nodetest.SampleCount, member.Update.GetDigest(), binding)
	batch := &nodetest.Batch{Manifest: protocol.BatchManifest{
		Commitment:        commitment,
		Countersignatures: []protocol.Countersignature{{Fingerprint: fingerprint, Signature: member.Key.Sign(digest)}},
	}}
	for index, shard := range shards {
		delivery := protocol.ShardDelivery{Round: 1, Manifest: batch.Manifest, Proof: tree.ProveLeaf(index)}
		message := wire.NewMessage(wire.KindShardDelivery, delivery).WithBody(field.AsBytes(shard))
		batch.Deliveries = append(batch.Deliveries, message)
	}
	batch.Subject = batch.Manifest.ComputeDigest(domain)
	return batch
}

// Only the gateway sees a single update, so validators cannot check a digest on which it and its workstation agree.
func TestEntryMarksTheUpdateDigestAsDeclared(t *testing.T) {
	cluster := startSubmitPhase(t)
	member := cluster.Workstations[2*faultyIndex]
	batch := makeZeroBatch(member)
	cluster.Certify(1, batch, cluster.Deliver(batch, 0, 1, 2)...)
	cluster.Upload(cluster.Workstations[:2*faultyIndex]...)
	cluster.WaitForResult(cluster.Workstations[0])
	response := cluster.Validators[0].Call(member.Key, protocol.Request{Operation: protocol.GetReceipt, Round: 1})
	_, err := member.Trust.VerifyReceipt(response, 1, member.Key.GetPublicKey())
	cluster.RequireNoError(err)
	var fields map[string]any
	cluster.RequireNoError(json.Unmarshal([]byte(response.Proof.Entry), &fields))
	if fields["update_digest"] != nil || fields["declared_update_digest"] != member.Update.GetDigest().String() {
		t.Errorf("entry is %s, expected the unverified digest as declared_update_digest only", response.Proof.Entry)
	}
}
