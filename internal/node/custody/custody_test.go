package custody_test

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// faultyIndex is the gateway of the scripted batches.
const faultyIndex = 3

func startSubmitPhase(t *testing.T, workstationCount int) (cluster *nodetest.Cluster, own []*nodetest.Workstation) {
	cluster = nodetest.NewCluster(t, 4, workstationCount)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	return cluster, cluster.Workstations[faultyIndex*workstationCount:]
}

func incrementShards(shards [][]uint32) {
	for _, shard := range shards {
		shard[0] = field.AddElements(shard[0], 1)
	}
}

func TestOnlyTheTrueShardIsAcknowledged(t *testing.T) {
	for name, alter := range map[string]func(
		*nodetest.Cluster, *nodetest.Batch, *protocol.ShardDelivery, *wire.Message,
	){
		"unchanged": nil,
		"codeword of another sum": func(
			cluster *nodetest.Cluster, batch *nodetest.Batch, delivery *protocol.ShardDelivery, message *wire.Message,
		) {
			*batch = *cluster.MakeBatch(faultyIndex, incrementShards, cluster.Workstations[:2]...)
			*delivery = *nodetest.Decode[protocol.ShardDelivery](batch.Deliveries[0].Header)
			*message = batch.Deliveries[0]
		},
		"shard of another index": func(
			_ *nodetest.Cluster, batch *nodetest.Batch, delivery *protocol.ShardDelivery, message *wire.Message,
		) {
			*delivery = *nodetest.Decode[protocol.ShardDelivery](batch.Deliveries[1].Header)
			*message = batch.Deliveries[1]
		},
		"withheld bytes": func(
			_ *nodetest.Cluster, _ *nodetest.Batch, _ *protocol.ShardDelivery, message *wire.Message,
		) {
			message.Body = nil
		},
		"forged countersignature": func(
			_ *nodetest.Cluster, _ *nodetest.Batch, delivery *protocol.ShardDelivery, _ *wire.Message,
		) {
			delivery.Manifest.Countersignatures[1].Signature[0] ^= 1
		},
		"missing countersignature": func(
			_ *nodetest.Cluster, _ *nodetest.Batch, delivery *protocol.ShardDelivery, _ *wire.Message,
		) {
			delivery.Manifest.Countersignatures = delivery.Manifest.Countersignatures[:1]
		},
		"unknown member": func(
			_ *nodetest.Cluster, _ *nodetest.Batch, delivery *protocol.ShardDelivery, _ *wire.Message,
		) {
			delivery.Manifest.Commitment.Members[1].Workstation = 1 << 31
		},
		"unknown hospital": func(
			_ *nodetest.Cluster, _ *nodetest.Batch, delivery *protocol.ShardDelivery, _ *wire.Message,
		) {
			delivery.Manifest.Commitment.Hospital = 4
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startSubmitPhase(t, 2)
			batch, expected := cluster.MakeBatch(faultyIndex, nil, cluster.Workstations[:2]...), 1
			if message := batch.Deliveries[0]; alter != nil {
				delivery := nodetest.Decode[protocol.ShardDelivery](message.Header)
				alter(cluster, batch, delivery, &message)
				batch.Deliveries[0] = wire.NewMessage(wire.KindShardDelivery, delivery).WithBody(message.Body)
				batch.Subject, expected = delivery.Manifest.ComputeDigest(cluster.Committee.GetDomain(1)), 0
			}
			if actual := len(cluster.Deliver(batch, 0)); actual != expected {
				t.Fatalf("%d acknowledgements, expected %d", actual, expected)
			}
		})
	}
}

// The faulty validator commits to the true shard for validator 0 and to a shard of another sum for validator 1. Its own
// workstation signs a matching fingerprint for each.
func TestShardsOfTwoCodewordsAreNotCertifiedTogether(t *testing.T) {
	cluster, own := startSubmitPhase(t, 1)
	member, other := own[0], make([]uint32, nodetest.ParameterCount)
	layout, domain := member.Opening.GetLayout(), member.Opening.Domain
	batch := cluster.MakeBatch(faultyIndex, func(shards [][]uint32) { shards[1] = layout.Encode(other)[1] }, member)
	delivery := nodetest.Decode[protocol.ShardDelivery](batch.Deliveries[1].Header)
	challenge := batch.Manifest.Commitment.ComputeChallenge(domain)
	fingerprint := field.AsBytes(layout.FingerprintVector(challenge, other))
	digest := protocol.ComputeContributionDigest(domain, nodetest.SampleCount, member.Update.GetDigest(),
		protocol.ComputeBatchBinding(domain, challenge, fingerprint))
	delivery.Manifest.Countersignatures[0] = protocol.Countersignature{
		Fingerprint: fingerprint, Signature: member.Key.Sign(digest),
	}
	second := &nodetest.Batch{
		Manifest: delivery.Manifest, Subject: delivery.Manifest.ComputeDigest(domain),
		Deliveries: []wire.Message{
			1: wire.NewMessage(wire.KindShardDelivery, delivery).WithBody(batch.Deliveries[1].Body),
		},
	}
	acknowledgements := append(cluster.Deliver(batch, 0), cluster.Deliver(second, 1)...)
	if len(acknowledgements) != 2 {
		t.Fatalf("%d acknowledgements, expected one for each codeword", len(acknowledgements))
	}
	for _, subject := range []wire.Digest{batch.Subject, second.Subject} {
		certificate := append(acknowledgements, cluster.Validators[faultyIndex].Acknowledge(1, subject, nil))
		if protocol.VerifyAcknowledgements(cluster.Committee, 1, subject, certificate) == nil {
			t.Fatal("the acknowledgements of two codewords make one certificate")
		}
	}
}

func TestBatchLimitBoundsTheDiskAcrossARestart(t *testing.T) {
	cluster, own := startSubmitPhase(t, membership.GetDefaultSettings(membership.PrivacyExact).OwnBatchLimit+2)
	acknowledgedCount, holder := 0, cluster.Validators[0]
	for index, workstation := range own {
		if index == 3 {
			holder.Stop()
			holder.Disk.Crash()
			holder.Start()
			cluster.WaitUntil("readiness", func() bool { return holder.Node.GetStatus().IsReady })
		}
		acknowledgedCount += len(cluster.Deliver(cluster.MakeBatch(faultyIndex, nil, workstation), 0))
	}
	if expected := cluster.Genesis.Membership.Settings.OwnBatchLimit; acknowledgedCount != expected {
		t.Fatalf("%d batches are acknowledged, expected %d", acknowledgedCount, expected)
	}
}

func TestStreamOfInvalidShardsDoesNotPostponeRepair(t *testing.T) {
	cluster, own := startSubmitPhase(t, 1)
	// Validator 0 never gets its shard. Without the faulty validator's shard sum and vote, the round needs those of
	// validator 0.
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.From == faultyIndex && envelope.Message.Kind != wire.KindShardResponse &&
			len(envelope.ListPayloads(protocol.PayloadBatch)) == 0
	}
	batch := cluster.MakeBatch(faultyIndex, nil, own...)
	cluster.Certify(1, batch, append(cluster.Deliver(batch, 1, 2),
		cluster.Validators[faultyIndex].Acknowledge(1, batch.Subject, nil))...)
	invalid := batch.Deliveries[0].WithBody(make([]byte, len(batch.Deliveries[0].Body)))
	var sendInvalid func()
	sendInvalid = func() {
		cluster.Validators[0].Node.HandleMessage(cluster.Committee.Keys[faultyIndex], invalid)
		cluster.RunAfter(nodetest.Latency/15, sendInvalid)
	}
	sendInvalid()
	cluster.Upload(cluster.Workstations[:faultyIndex]...)
	cluster.RequirePublished(cluster.Workstations...)
	verifiedCount := 0
	for _, envelope := range cluster.Delivered {
		if envelope.Message.Kind == wire.KindAcknowledgement && envelope.From == 0 && envelope.To == faultyIndex {
			if strings.Contains(nodetest.Decode[protocol.DeliveryReply](envelope.Message.Header).Refusal,
				"invalid shard") {
				verifiedCount++
			}
		}
	}
	if expected := cluster.Genesis.Membership.Settings.OwnBatchLimit; verifiedCount != expected {
		t.Fatalf("%d invalid shards were verified, expected %d", verifiedCount, expected)
	}
}

func TestSharesAndShardsAreDeletedWhenTheRoundEnds(t *testing.T) {
	cluster, _ := startSubmitPhase(t, 1)
	disk := cluster.Validators[0].Disk
	if len(disk.ListBlobs(custody.BlobDirectory)) == 0 {
		t.Fatal("no shares are stored during the round")
	}
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
	if names := disk.ListBlobs(custody.BlobDirectory); len(names) > 0 {
		t.Fatalf("blobs %v remain after the round", names)
	}
}
