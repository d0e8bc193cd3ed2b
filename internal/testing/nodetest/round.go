package nodetest

import (
	"bytes"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// WaitForResponses waits until each of workstations has a Response.
func (cluster *Cluster) WaitForResponses(workstations ...*Workstation) {
	cluster.test.Helper()
	cluster.WaitUntil("the workstations' responses", func() bool {
		return !slices.ContainsFunc(workstations, func(workstation *Workstation) bool {
			return workstation.Response == nil
		})
	})
}

// RequireSuccess is WaitForResponses that ends the test on a refusal.
func (cluster *Cluster) RequireSuccess(workstations ...*Workstation) {
	cluster.test.Helper()
	cluster.WaitForResponses(workstations...)
	for _, workstation := range workstations {
		if refusal := workstation.Response.Refusal; refusal != nil {
			cluster.test.Fatalf("workstation %d is refused: %v", workstation.ID, refusal)
		}
	}
}

// CheckIn admits each of workstations through its own gateway.
func (cluster *Cluster) CheckIn(workstations ...*Workstation) {
	cluster.test.Helper()
	for _, workstation := range workstations {
		workstation.Prepare(workstation.Home)
	}
	for _, workstation := range workstations {
		workstation.StartCheckIn(workstation.Home)
	}
	cluster.RequireSuccess(workstations...)
}

// Mask waits for the roster and masks an update on each of workstations.
func (cluster *Cluster) Mask(workstations ...*Workstation) {
	cluster.test.Helper()
	for _, workstation := range workstations {
		cluster.RequireNoError(workstation.Mask(workstation.FetchRoster(workstation.Home)))
	}
}

// Upload gets each of workstations a verified receipt through its own gateway.
func (cluster *Cluster) Upload(workstations ...*Workstation) {
	cluster.test.Helper()
	for _, workstation := range workstations {
		workstation.StartUpload(workstation.Home)
	}
	cluster.RequireSuccess(workstations...)
	for _, workstation := range workstations {
		_, err := workstation.Trust.VerifyReceipt(workstation.Response, workstation.GetRound(),
			workstation.Key.GetPublicKey())
		cluster.RequireNoError(err)
	}
}

// WaitForResult returns the verified result of the round of workstation, from its own validator.
func (cluster *Cluster) WaitForResult(workstation *Workstation) *auditlog.RoundResult {
	cluster.test.Helper()
	response := workstation.Home.Call(workstation.Key, protocol.Request{
		Operation: protocol.GetResult, Round: workstation.GetRound(),
	})
	result, err := workstation.Trust.VerifyResult(response, workstation.GetRound())
	cluster.RequireNoError(err)
	return result
}

// RequirePublished waits for the result of the round and requires the sum of exactly the plaintexts of credited.
func (cluster *Cluster) RequirePublished(credited ...*Workstation) *auditlog.RoundResult {
	cluster.test.Helper()
	result, expected := cluster.WaitForResult(credited[0]), make([]int32, cluster.parameterCount)
	for _, workstation := range credited {
		for index, value := range workstation.Plaintext {
			expected[index] += value
		}
	}
	aggregate := credited[0].Home.Call(credited[0].Key, protocol.Request{
		Operation: protocol.GetArtifact, Digest: &result.AggregateDigest,
	}).Body
	if result.ContributionCount != len(credited) || !bytes.Equal(aggregate, field.AsBytes(expected)) {
		cluster.test.Fatalf("result is %+v, expected the sum of %d plaintexts", result, len(credited))
	}
	cluster.RunFor(10 * Latency) // The other validators certify the next opening.
	return result
}

// RunRound takes workstations through a whole round.
func (cluster *Cluster) RunRound(workstations ...*Workstation) *auditlog.RoundResult {
	cluster.test.Helper()
	cluster.CheckIn(workstations...)
	cluster.Mask(workstations...)
	cluster.Upload(workstations...)
	return cluster.RequirePublished(workstations...)
}

// Batch is a batch that a test made in place of a gateway.
type Batch struct {
	Manifest protocol.BatchManifest
	// Deliveries holds the message for each validator.
	Deliveries []wire.Message
	Subject    wire.Digest
}

// MakeBatch returns the batch of members at gateway, with their countersignatures. alter, if not nil, may change the
// shards before they are committed to.
func (cluster *Cluster) MakeBatch(gateway int, alter func(shards [][]uint32), members ...*Workstation) *Batch {
	opening, sum := members[0].Opening, make([]uint32, cluster.parameterCount)
	batch := &Batch{
		Manifest: protocol.BatchManifest{
			Commitment: protocol.BatchCommitment{Gateway: uint16(gateway), Hospital: uint16(members[0].Home.Index)},
		},
	}
	commitment := &batch.Manifest.Commitment
	for _, member := range members {
		field.AddVector(sum, member.Update.GetVector())
		commitment.Members = append(commitment.Members, protocol.BatchMember{
			Workstation: member.ID, UpdateDigest: member.Update.GetDigest(),
		})
	}
	shards := opening.GetLayout().Encode(sum)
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
	for index, shard := range shards {
		delivery := protocol.ShardDelivery{
			Round: opening.Domain.Round, Manifest: batch.Manifest, Proof: tree.ProveLeaf(index),
		}
		batch.Deliveries = append(batch.Deliveries,
			wire.NewMessage(wire.KindShardDelivery, delivery).WithBody(field.AsBytes(shard)))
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
	cluster.Validators[batch.Manifest.Commitment.Gateway].BroadcastPayload(round, protocol.PayloadBatch,
		protocol.BatchCertificate{Manifest: batch.Manifest, Acknowledgements: sorted})
}
