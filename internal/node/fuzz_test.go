package node_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// runRoundWithAttack calls attack in each phase of a round and after it, and requires the exact sum of the updates of
// the honest hospitals. The workstation of the faulty validator checks in and drops out.
func runRoundWithAttack(t testing.TB, attack func(*nodetest.Cluster)) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 4, 1)
	honest := cluster.Workstations[:faultyIndex]
	attack(cluster)
	cluster.Workstations[faultyIndex].Prepare(cluster.Validators[faultyIndex])
	// The attack may have checked it in already.
	cluster.Workstations[faultyIndex].StartCheckIn(cluster.Validators[faultyIndex])
	cluster.CheckIn(honest...)
	cluster.Mask(honest...)
	attack(cluster)
	cluster.Upload(honest...)
	cluster.WaitUntil("the close", func() bool {
		return cluster.Validators[0].Node.GetStatus().Phase == protocol.PhaseRecovery
	})
	attack(cluster)
	cluster.RequirePublished(honest...)
	attack(cluster)
	cluster.RunFor(time.Second)
	return cluster
}

func FuzzHandleMessage(f *testing.F) {
	isAdded := map[wire.Kind]bool{}
	add := func(message wire.Message) {
		if !isAdded[message.Kind] {
			isAdded[message.Kind] = true
			f.Add(uint8(message.Kind), message.Header, message.Body)
		}
	}
	var batch wire.Digest
	var roster *protocol.Response
	cluster := runRoundWithAttack(f, func(cluster *nodetest.Cluster) {
		if cluster.Validators[0].Node.GetStatus().Phase == protocol.PhaseSubmit {
			roster = cluster.Workstations[faultyIndex].FetchRoster(cluster.Validators[0])
		}
	})
	for _, envelope := range cluster.Delivered {
		if envelope.From == 1 && !envelope.Message.Kind.IsLedger() {
			add(envelope.Message)
		}
		if envelope.Message.Kind == wire.KindShardDelivery {
			batch = nodetest.Decode[protocol.ShardDelivery](envelope.Message.Header).
				Manifest.ComputeDigest(cluster.Committee.GetDomain(1))
		}
		if envelope.From == faultyIndex && envelope.Message.Kind == wire.KindCheckInDelivery && envelope.To == 0 {
			f.Add(uint8(envelope.Message.Kind), envelope.Message.Header, []byte(nil))
		}
	}
	cluster.RequireNoError(cluster.Workstations[faultyIndex].Mask(roster))
	f.Add(uint8(wire.KindShardDelivery),
		cluster.MakeBatch(faultyIndex, nil, cluster.Workstations[faultyIndex]).Deliveries[0].Header, make([]byte, 48))
	for _, seed := range []wire.Message{
		wire.NewMessage(wire.KindCheckpoint, "fedledger\n1\n"),
		wire.NewMessage(wire.KindShardProbe, protocol.DeliveryProbe{Round: 1, Subject: batch}),
		wire.NewMessage(wire.KindShardRequest, protocol.ShardReference{Round: 1, Batch: batch}),
		wire.NewMessage(wire.KindShardResponse, protocol.ShardReference{Round: 1, Batch: batch}),
		wire.NewMessage(wire.KindShardSumRequest, protocol.ShardSumReference{
			Round: 1, Stripes: protocol.StripeRange{End: 1},
		}),
		wire.NewMessage(wire.KindSnapshotRequest, catchup.SnapshotRequest{}),
		wire.NewMessage(wire.KindSnapshot, catchup.SnapshotHeader{}),
		wire.NewMessage(wire.KindEntriesRequest, catchup.EntriesRequest{Start: 1, TreeSize: 1 << 62}),
		wire.NewMessage(wire.KindEntries, logstore.Excerpt{Start: -1}),
		wire.NewMessage(wire.KindArtifactRequest, artifact.Request{Digest: cluster.Genesis.Model}),
		wire.NewMessage(wire.KindArtifact, artifact.Answer{Request: artifact.Request{Digest: batch}, SizeBytes: 1}),
	} {
		add(seed)
	}
	f.Fuzz(func(t *testing.T, kind uint8, header, body []byte) {
		if wire.Kind(kind).IsLedger() {
			t.Skip("package ledger fuzzes its own messages")
		}
		runRoundWithAttack(t, func(cluster *nodetest.Cluster) {
			for _, validator := range cluster.Validators[:faultyIndex] {
				aligned := append(make([]byte, 0, len(body)+16), body...)
				validator.Node.HandleMessage(cluster.Committee.Keys[faultyIndex],
					wire.Message{Kind: wire.Kind(kind), Header: header, Body: aligned})
			}
		})
	})
}

// FuzzHandleRequest sends a sequence of requests on one session of the faulty validator's workstation, to an honest
// gateway.
func FuzzHandleRequest(f *testing.F) {
	cluster := runRoundWithAttack(f, func(*nodetest.Cluster) {})
	upload := []protocol.Request{
		{Operation: protocol.BeginUpload, Round: 1}, {Operation: protocol.FinishUpload, Round: 1},
	}
	f.Add(wire.Encode([]protocol.Request{cluster.Workstations[faultyIndex].CheckIn, cluster.Workstations[0].CheckIn}))
	f.Add(wire.Encode(append(upload, protocol.Request{
		Operation:        protocol.Countersign,
		Round:            1,
		Digest:           &wire.Digest{},
		Countersignature: &protocol.Countersignature{},
	})))
	for operation := range protocol.GetProposedModel + 2 {
		f.Add(wire.Encode([]protocol.Request{
			{Operation: operation}, {
				Operation: operation, Round: 1, Start: 1, End: 1 << 62, Digest: &cluster.Genesis.Model,
			},
		}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		requests, err := wire.Decode[[]protocol.Request](data)
		if err != nil {
			return
		}
		cluster := runRoundWithAttack(t, func(cluster *nodetest.Cluster) {
			session := cluster.Validators[0].Node.OpenSession(cluster.Workstations[faultyIndex].Key.GetPublicKey())
			remaining := slices.Clone(*requests)
			var sendNext func()
			sendNext = func() {
				if len(remaining) == 0 {
					session.Close()
					return
				}
				request, replyCount := &remaining[0], 0
				if upload := session.GetUpload(); upload != nil && request.Operation == protocol.FinishUpload {
					_, err := upload.ReadFrom(bytes.NewReader(bytes.Repeat([]byte{byte(request.Start)},
						upload.GetSizeBytes())))
					cluster.RequireNoError(err)
				}
				remaining = remaining[1:]
				session.HandleRequest(request, func(*protocol.Response) {
					if replyCount++; replyCount > 1 {
						t.Fatalf("operation %d gets a second response", request.Operation)
					}
					cluster.RunAfter(time.Millisecond, sendNext)
				})
			}
			sendNext()
		})
		// Off the roster, its uploads would be refused before they reach the code under test.
		if result := cluster.WaitForResult(cluster.Workstations[0]); result.DropoutCount != 1 {
			t.Fatalf("the round has %d dropouts, expected the faulty workstation", result.DropoutCount)
		}
	})
}
