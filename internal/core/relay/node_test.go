package relay_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// With 4 validators, a shard has pieceCount fragments, and a piece has pieceLength elements.
const relayedIndex, pieceCount, pieceLength = 3, 3, 8

// startRelayedUploads returns the uploads of round 2, in which validator relayedIndex may use the others as relays.
func startRelayedUploads(t *testing.T) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.ApproveChange(governance.Change{Kind: governance.SetLinkRate, Name: "hospital-3", LinkMbitPerSecond: 10})
	cluster.WaitForAll("round 2", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().Round == 2
	})
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	return cluster
}

// hasResponse sends validator 0 messages of the relayed gateway, and reports whether it then sends one of kind.
func hasResponse(cluster *nodetest.Cluster, kind wire.Kind, messages ...wire.Message) bool {
	cluster.Delivered = nil
	for _, message := range messages {
		cluster.Inject(relayedIndex, 0, message)
	}
	cluster.RunFor(4 * nodetest.Latency)
	return slices.ContainsFunc(cluster.Delivered, func(envelope nodetest.Envelope) bool {
		return envelope.From == 0 && envelope.Message.Kind == kind
	})
}

// A header may have 13 MiB, and hundreds of members may be relayed.
func TestPaddedAnnouncementIsNotHeld(t *testing.T) {
	cluster := startRelayedUploads(t)
	own := cluster.Workstations[relayedIndex]
	padding := make([]byte, 1<<20)
	for _, test := range []struct {
		name  string
		alter func(*protocol.ShardDelivery)
	}{
		{"proof", func(header *protocol.ShardDelivery) { header.Proof = padding }},
		{"manifest", func(header *protocol.ShardDelivery) { header.Manifest.CumulativeFingerprint = padding }},
		{"unaltered", func(*protocol.ShardDelivery) {}},
	} {
		batch := cluster.MakeBatch(relayedIndex, nil, own)
		header := nodetest.Decode[protocol.ShardDelivery](batch.Deliveries[0].Header)
		header.FragmentDigests = make([]wire.Digest, pieceCount)
		test.alter(header)
		probe := protocol.DeliveryProbe{Round: 2, Subject: header.Manifest.ComputeDigest(own.Opening.Domain)}
		isHeld := hasResponse(cluster, wire.KindFragmentReport,
			wire.NewMessage(wire.KindShardDelivery, header), wire.NewMessage(wire.KindShardProbe, probe))
		if expected := test.name == "unaltered"; isHeld != expected {
			t.Errorf("%s: isHeld=%t, expected %t", test.name, isHeld, expected)
		}
	}
}

// Otherwise faulty gateways could make a relay send 16 shards to each validator during the close, ahead of its sums.
func TestRelayTakesNoPieceInTheLastThirdOfTheGatewaysBound(t *testing.T) {
	cluster := startRelayedUploads(t)
	cluster.Upload(cluster.Workstations[:relayedIndex]...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = len(envelope.ListPayloads(protocol.PayloadResult)) > 0 ||
			envelope.From == relayedIndex && envelope.Message.Kind == wire.KindPeerStatus
	}
	piece := wire.NewMessage(wire.KindPiece, protocol.Piece{Round: 2})
	piece = piece.WithBody(make([]byte, pieceLength*field.ElementSize))
	if !hasResponse(cluster, wire.KindFragment, piece) {
		t.Fatal("a piece before the deadline is dropped, expected fragments")
	}
	requireRefusal := func(expected protocol.Phase) {
		isForwarded := hasResponse(cluster, wire.KindFragment, piece)
		if phase := cluster.Validators[0].Node.GetStatus().Phase; isForwarded || phase != expected {
			t.Errorf("isForwarded=%t in phase %v, expected false in phase %v", isForwarded, phase, expected)
		}
	}
	cluster.RunFor(nodetest.PhaseTimeout + time.Second)
	if !hasResponse(cluster, wire.KindFragment, piece) {
		t.Error("a piece just after the deadline is dropped, expected fragments")
	}
	cluster.RunFor(2 * membership.MinBatchTime)
	requireRefusal(protocol.PhaseSubmit)
	cluster.WaitUntil("the close", func() bool {
		return cluster.Validators[0].Node.GetStatus().Phase == protocol.PhaseRecovery
	})
	requireRefusal(protocol.PhaseRecovery)
}
