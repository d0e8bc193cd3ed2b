package aggregator_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestValidatorWithoutShardsOrSumsFetchesOnlyStripesAfterThePeersHaveEndedTheRound(t *testing.T) {
	const slow = 3
	cluster := startSubmitPhase(t, 4, 1)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		kind := envelope.Message.Kind
		isShard := kind == wire.KindShardDelivery || kind == wire.KindShardResponse || kind == wire.KindShardSum
		envelope.IsDropped = envelope.To == slow && isShard
		if envelope.To == slow && kind != wire.KindAcknowledgement && kind != wire.KindStripe {
			envelope.Delay = 2500 * time.Millisecond
		}
		if kind == wire.KindArtifactRequest {
			t.Errorf("validator %d requests an artifact", envelope.From)
		}
	}
	cluster.Upload(cluster.Workstations...)
	cluster.WaitUntil("the slow validator serves the model", func() bool {
		return !getFirstRoundStatistics(cluster.Validators[slow]).ServedAt.IsZero()
	})
}

// The ledger of the slow validator halts, and then either executes the close together with the result, or is replaced
// by a snapshot after the close.
func TestValidatorWhoseLedgerHaltsDownloadsNoArtifact(t *testing.T) {
	const slow = 3
	for name, needsSnapshot := range map[string]bool{"blocks": false, "snapshot": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startSubmitPhase(t, 4, 1)
			cluster.Upload(cluster.Workstations[1:]...)
			getStatus := cluster.Validators[slow].Node.GetStatus
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				kind := envelope.Message.Kind
				if kind == wire.KindArtifactRequest {
					t.Errorf("validator %d requests an artifact", envelope.From)
				}
				isHalted := cluster.Validators[0].Node.GetStatus().Round == 1
				if needsSnapshot {
					isHalted = getStatus().Phase == protocol.PhaseRecovery
				}
				isBlocked := kind.IsLedger() && isHalted || kind == wire.KindSnapshot && !needsSnapshot
				envelope.IsDropped = envelope.To == slow && (isBlocked || kind == wire.KindShardSum)
				if envelope.To == slow && kind == wire.KindStripe && needsSnapshot {
					envelope.Delay = 3500 * time.Millisecond
				}
			}
			cluster.WaitUntil("round 2 at the slow validator", func() bool { return getStatus().Round == 2 })
			cluster.RunFor(10 * time.Second)
			hasSnapshot := slices.ContainsFunc(cluster.Delivered, func(envelope nodetest.Envelope) bool {
				return envelope.Message.Kind == wire.KindSnapshot
			})
			if hasSnapshot != needsSnapshot {
				t.Errorf("hasSnapshot is %t, expected %t", hasSnapshot, needsSnapshot)
			}
		})
	}
}

// Each faulty validator's sum arrives just before the aggregator would count as idle.
func TestLateSumsDoNotPostponeTheFetchOfTheModel(t *testing.T) {
	const faultyCount, victim, maxDelay = 8, 8, 3 * time.Second
	cluster := startSubmitPhase(t, 3*faultyCount+1, 1)
	var requestedAt time.Time
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = isStripeMessage(envelope)
		if envelope.Message.Kind == wire.KindShardSum && envelope.To == victim {
			envelope.Delay = time.Duration(envelope.From) * 900 * time.Millisecond
			envelope.IsDropped = envelope.From == 0 || envelope.From >= faultyCount
		}
		if envelope.Message.Kind == wire.KindArtifactRequest {
			requestedAt = cluster.GetTime()
		}
	}
	cluster.Upload(cluster.Workstations...)
	cluster.WaitUntil("a request for the model", func() bool { return !requestedAt.IsZero() })
	if delay := requestedAt.Sub(getFirstRoundStatistics(cluster.Validators[victim]).EndedAt); delay > maxDelay {
		t.Errorf("the model was requested %v after the result, expected at most %v", delay, maxDelay)
	}
}

func TestModelIsFetchedIfNoAnnouncerServesItsStripe(t *testing.T) {
	const victim = 3
	cluster := startSubmitPhase(t, 7, 1)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		kind := envelope.Message.Kind
		envelope.IsDropped = envelope.To == victim && (kind == wire.KindShardSum || kind == wire.KindStripe)
	}
	cluster.Upload(cluster.Workstations...)
	cluster.WaitUntil("the victim serves the model", func() bool {
		return !getFirstRoundStatistics(cluster.Validators[victim]).ServedAt.IsZero()
	})
}

func TestGatewayThatStaysBusyDoesNotPreventEarlySums(t *testing.T) {
	const liar = 6
	cluster, credited := closeStripedRound(t, func(_ *nodetest.Cluster, envelope *nodetest.Envelope) {
		if envelope.From == liar && envelope.Message.Kind == wire.KindPeerStatus {
			status := nodetest.Decode[peers.Status](envelope.Message.Header)
			status.IsBusy = status.Phase == protocol.PhaseSubmit
			envelope.Message = wire.NewMessage(wire.KindPeerStatus, status)
		}
	})
	cluster.RequirePublished(credited...)
	requireDecodingWithoutTransfer(t, cluster.Validators[0])
}
