package node_test

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const faultyIndex = 3

func startSubmitPhase(t testing.TB) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 4, 2)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	return cluster
}

func certifyAsFaultyGateway(cluster *nodetest.Cluster, batch *nodetest.Batch) {
	cluster.Certify(1, batch, append(cluster.Deliver(batch, 0, 1, 2),
		cluster.Validators[faultyIndex].Acknowledge(1, batch.Subject, nil))...)
	cluster.RunFor(20 * nodetest.Latency)
}

func TestOverlappingBatchesCreditAWorkstationOnce(t *testing.T) {
	cluster := startSubmitPhase(t)
	first, second := cluster.Workstations[0], cluster.Workstations[1]
	certifyAsFaultyGateway(cluster, cluster.MakeBatch(faultyIndex, nil, first))
	certifyAsFaultyGateway(cluster, cluster.MakeBatch(faultyIndex, nil, first, second))
	cluster.Upload(first)
	entry := first.Response.Proof.Entry
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
	first.StartUpload(cluster.Validators[2])
	cluster.RequireSuccess(first)
	if actual := first.Response.Proof.Entry; actual != entry {
		t.Fatalf("the repeated submission gets entry %s, expected %s", actual, entry)
	}
}

func TestReplayFromAnEarlierRoundIsNotCredited(t *testing.T) {
	cluster := startSubmitPhase(t)
	replayed := cluster.Workstations[0]
	batch, checkIn := cluster.MakeBatch(faultyIndex, nil, replayed), replayed.CheckIn
	acknowledgements := cluster.Deliver(batch, 0, 1, 2)
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
	checkIn.Round = 2
	if refusal := replayed.Home.Call(replayed.Key, checkIn).Refusal; refusal == nil ||
		refusal.Code != protocol.RefusalInvalid {
		t.Fatalf("the replayed check-in gets %v, expected code %q", refusal, protocol.RefusalInvalid)
	}
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Certify(1, batch, acknowledgements...)
	cluster.Certify(2, batch, acknowledgements...)
	cluster.Upload(cluster.Workstations[1:]...)
	cluster.RequirePublished(cluster.Workstations[1:]...)
}

func TestWithheldBatchIsNotCounted(t *testing.T) {
	cluster := startSubmitPhase(t)
	batch := cluster.MakeBatch(faultyIndex, nil, cluster.Workstations[0])
	own := cluster.Validators[faultyIndex].Acknowledge(1, batch.Subject, nil)
	cluster.Certify(1, batch, append(cluster.Deliver(batch, 0), own, own)...)
	cluster.Upload(cluster.Workstations[1:]...)
	cluster.RequirePublished(cluster.Workstations[1:]...)
}

func TestNoReceiptWithoutFinalityOrWithoutAQuorumOfSignatures(t *testing.T) {
	for name, isDropped := range map[string]func(wire.Kind) bool{
		"consensus":  wire.Kind.IsLedger,
		"checkpoint": func(kind wire.Kind) bool { return kind == wire.KindCheckpointSignature },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startSubmitPhase(t)
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				envelope.IsDropped = envelope.From >= 2 && isDropped(envelope.Message.Kind) ||
					envelope.Message.Kind == wire.KindCheckpoint
			}
			workstation := cluster.Workstations[0]
			workstation.StartUpload(workstation.Home)
			if cluster.RunFor(nodetest.PhaseTimeout / 2); workstation.Response != nil {
				t.Fatalf("the response is %+v, expected none yet", workstation.Response)
			}
			cluster.Intercept = nil
			cluster.RequireSuccess(workstation)
		})
	}
}

func TestFaultyValidatorCannotEndAPhaseEarlyOrHoldItPastItsBound(t *testing.T) {
	cluster := startSubmitPhase(t)
	deadline := cluster.GetTime().Add(cluster.Workstations[0].FetchRoster(cluster.Validators[0]).Remaining)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == faultyIndex && envelope.Message.Kind == wire.KindPeerStatus {
			envelope.Message = wire.NewMessage(wire.KindPeerStatus, peers.Status{
				Epoch: 1, Round: 1, Phase: protocol.PhaseSubmit, IsDue: true, IsBusy: true,
			})
		}
	}
	cluster.Validators[faultyIndex].BroadcastPayload(1, protocol.PayloadDropoutNotice,
		protocol.Notice{UnixMillis: deadline.AddDate(1000, 0, 0).UnixMilli()})
	cluster.RunFor(nodetest.PhaseTimeout - time.Second)
	cluster.Upload(cluster.Workstations[1:]...)
	result := cluster.RequirePublished(cluster.Workstations[1:]...)
	limit := deadline.Add(cluster.GetUploadBound(faultyIndex) + time.Second)
	if result.Time.Before(deadline) || result.Time.After(limit) || cluster.GetTime().After(limit) {
		t.Fatalf("the agreed time is %v and the round ended at %v, expected %v to %v",
			result.Time, cluster.GetTime(), deadline, limit)
	}
}

func TestUnknownKeyGetsNothing(t *testing.T) {
	cluster := startSubmitPhase(t)
	unknownKey := identity.NewKeyFromSeed([32]byte{1})
	for operation := protocol.GetOpening; operation <= protocol.GetProposedModel; operation++ {
		response := cluster.Validators[0].Call(unknownKey, protocol.Request{
			Operation: operation, Round: 1, End: 1, Digest: &cluster.Genesis.Model,
		})
		if response.Refusal == nil || response.Refusal.Code != protocol.RefusalInvalid {
			t.Errorf("operation %d gets %+v, expected code %q", operation, response, protocol.RefusalInvalid)
		}
	}
}

func TestDownloadsOfAnArtifactShareOneCopy(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	var bodies [][]byte
	for _, workstation := range cluster.Workstations {
		bodies = append(bodies, cluster.Validators[0].Call(workstation.Key, protocol.Request{
			Operation: protocol.GetArtifact, Digest: &cluster.Genesis.Model,
		}).Body)
	}
	if slices.ContainsFunc(bodies, func(body []byte) bool { return &body[0] != &bodies[0][0] }) {
		t.Fatal("each download holds its own copy of the model")
	}
}

func TestMessagesForLaterRoundsUseBoundedMemory(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	var headers []weak.Pointer[byte]
	// The first four are too large to be kept, and then four of the rest are kept.
	for _, sizeBytes := range append(slices.Repeat([]int{protocol.MaxPayloadBodyBytes}, 4),
		slices.Repeat([]int{100}, 20)...) {
		message := wire.NewMessage(wire.KindShardDelivery,
			protocol.ShardDelivery{Round: 1 << 40, Proof: make([]byte, sizeBytes)})
		headers = append(headers, weak.Make(&message.Header[0]))
		cluster.Validators[0].Node.HandleMessage(cluster.Committee.Keys[faultyIndex], message)
	}
	runtime.GC()
	for index, header := range headers {
		if isKept, expected := header.Value() != nil, index >= 4 && index < 8; isKept != expected {
			t.Errorf("message %d is kept: %t, expected %t", index, isKept, expected)
		}
	}
	runtime.KeepAlive(cluster)
}
