package catchup_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// limitBulkLane delivers the bulk messages for receiver at bytesPerSecond, by strict priority as the transport does.
func limitBulkLane(cluster *nodetest.Cluster, receiver *nodetest.Validator, bytesPerSecond int) {
	type queuedMessage struct {
		nodetest.Envelope
		remainingBytes int
	}
	type stream struct {
		from identity.PublicKey
		kind wire.Kind
	}
	var queue []*queuedMessage
	receivedBytes := map[stream]int{}
	receiver.LinkRates.Receive = host.Rate(bytesPerSecond)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == receiver.Index && envelope.Message.Kind == wire.KindDecline {
			queue = slices.DeleteFunc(queue, func(queued *queuedMessage) bool {
				return queued.From == envelope.To &&
					queued.Message.IsDeclinedBy(*nodetest.Decode[wire.Kind](envelope.Message.Header))
			})
		}
		if envelope.To == receiver.Index && envelope.Message.Kind.GetLane() == wire.LaneBulk {
			queue = append(queue, &queuedMessage{*envelope, envelope.Message.GetSize()})
			slices.SortStableFunc(queue, func(left, right *queuedMessage) int {
				return cmp.Compare(right.Message.GetPriority(), left.Message.GetPriority())
			})
			envelope.IsDropped = true
		}
	}
	cluster.CountReceivedBytes = func(from identity.PublicKey, _ int, kind wire.Kind) int {
		return receivedBytes[stream{from, kind}]
	}
	const ticksPerSecond = 20
	var deliverBytes func()
	deliverBytes = func() {
		for budgetBytes := bytesPerSecond / ticksPerSecond; budgetBytes > 0 && len(queue) > 0; {
			first := queue[0]
			sentBytes := min(budgetBytes, first.remainingBytes)
			budgetBytes -= sentBytes
			receivedBytes[stream{cluster.Validators[first.From].Key.GetPublicKey(), first.Message.Kind}] += sentBytes
			if first.remainingBytes -= sentBytes; first.remainingBytes == 0 {
				queue = queue[1:]
				cluster.Inject(first.From, first.To, first.Message)
			}
		}
		cluster.RunAfter(time.Second/ticksPerSecond, deliverBytes)
	}
	deliverBytes()
}

// The validator's shards have 1.5 times the model's size in each round, and its link carries 1.3 times.
func TestValidatorGetsASnapshotAlthoughShardsFillItsLink(t *testing.T) {
	t.Parallel()
	const parameterCount, roundSeconds = 40_000, 8
	cluster := nodetest.NewClusterOfSize(t, 4, 1, parameterCount, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(roundSeconds * time.Second)
	})
	lagging := cluster.Validators[3]
	runRounds := func(count int) {
		for range count {
			cluster.RunRound(cluster.Workstations[:3]...)
		}
	}
	lagging.Stop()
	runRounds(5)
	limitBulkLane(cluster, lagging, 4*parameterCount*13/10/roundSeconds)
	runRounds(1)
	lagging.Start()
	restartRound := cluster.GetSnapshot().Domain.Round
	runRounds(3)
	if actual := lagging.Node.GetStatus().Round; actual < restartRound {
		t.Errorf("the validator is in round %d, expected at least %d", actual, restartRound)
	}
}

// The link carries the model, the optimizer's state and the aggregates since in 3 rounds. A dropout keeps each round
// open, so the validator's shards alone would fill the link.
func TestValidatorGetsTheModelAlthoughShardsFillItsLink(t *testing.T) {
	t.Parallel()
	const parameterCount, roundSeconds, maxRoundCount = 200_000, 8, 4
	cluster := nodetest.NewClusterOfSize(t, 4, 2, parameterCount, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(time.Second)
		settings.SubmitTimeout = membership.Duration((roundSeconds - 1) * time.Second)
		settings.ServerOptimizer = string(model.FedAdam)
		settings.UpdateBits = 15
	})
	lagging, roster, active := cluster.Validators[3], cluster.Workstations[:6], cluster.Workstations[:5]
	lagging.Stop()
	for range 5 {
		cluster.RunRound(active...)
	}
	limitBulkLane(cluster, lagging, 4*parameterCount*15/10/roundSeconds)
	lagging.Start()
	for range maxRoundCount {
		state := cluster.GetSnapshot().OptimizerState
		cluster.CheckIn(roster...)
		cluster.Mask(active...)
		cluster.Upload(active...)
		cluster.RequirePublished(active...)
		if _, isStored := lagging.Disk.ReadBlob(artifact.GetBlobName(state)); isStored {
			return
		}
	}
	t.Errorf("the validator lacks the optimizer's state of each of %d rounds, expected that of one", maxRoundCount)
}

func TestOneFalseHeartbeatDeclinesNoShards(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	requestCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		switch message := &envelope.Message; {
		case message.Kind == wire.KindPeerStatus && envelope.From == 0:
			status := nodetest.Decode[peers.Status](message.Header)
			status.Round += 10
			*message = wire.NewMessage(message.Kind, status)
		case message.Kind == wire.KindSnapshotRequest:
			requestCount++
		case message.Kind == wire.KindDecline && *nodetest.Decode[wire.Kind](message.Header) == wire.KindShardDelivery:
			t.Errorf("validator %d declines the shards of validator %d", envelope.From, envelope.To)
		}
	}
	if cluster.RunFor(10 * time.Second); requestCount == 0 {
		t.Error("no validator has asked for a snapshot")
	}
}
