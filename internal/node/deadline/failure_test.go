package deadline_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// failureTime exceeds the timeout of the recovery phase at 4 validators.
const failureTime = 13 * time.Minute

// exceedFaultLimit stops the faulty validator and wipes validator 2.
func exceedFaultLimit(cluster *nodetest.Cluster) {
	cluster.Validators[faultyIndex].Stop()
	cluster.Validators[2].Disk = memorystore.New()
	restartValidator(cluster, 2)
}

func requireFailedRound(t *testing.T, cluster *nodetest.Cluster, creditCount int) {
	t.Helper()
	workstation := cluster.Workstations[0]
	result := cluster.WaitForResult(workstation)
	if result.Outcome != auditlog.OutcomeFailed || result.ContributionCount != creditCount ||
		result.ModelDigest != cluster.Genesis.Model {
		t.Fatalf("result is %+v, expected a failure with %d credits and the same model", result, creditCount)
	}
	cluster.Upload(workstation) // A repeated upload gets the receipt.
}

func TestRoundFailsAfterTooManyLostShards(t *testing.T) {
	t.Parallel()
	cluster := startSubmitPhase(t)
	honest := cluster.Workstations[:2*faultyIndex]
	batch := cluster.MakeBatch(faultyIndex, nil, cluster.Workstations[2*faultyIndex])
	acknowledgement := cluster.Validators[faultyIndex].Acknowledge(1, batch.Subject, nil)
	cluster.Certify(1, batch, append(cluster.Deliver(batch, 1, 2), acknowledgement)...)
	cluster.RunFor(10 * nodetest.Latency)
	exceedFaultLimit(cluster)
	cluster.Upload(honest...)
	for minute := range int(failureTime / time.Minute) {
		restartValidator(cluster, minute%faultyIndex)
		cluster.RunFor(time.Minute)
	}
	requireFailedRound(t, cluster, len(honest)+1)
	cluster.RunRound(honest...)
}

func TestRoundFailsAfterTooManyLostShares(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.To == 0 && envelope.Message.Kind == wire.KindCheckInDelivery
	}
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	exceedFaultLimit(cluster)
	cluster.Upload(cluster.Workstations[:faultyIndex]...)
	cluster.RunFor(failureTime)
	requireFailedRound(t, cluster, faultyIndex)
}

// startSlowRecovery returns a cluster in which no shard sum arrives until Intercept is reset.
// Nor does a message of droppedKinds.
func startSlowRecovery(t *testing.T, droppedKinds ...wire.Kind) *nodetest.Cluster {
	cluster := startSubmitPhase(t)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		kind := envelope.Message.Kind
		envelope.IsDropped = kind == wire.KindShardSum || slices.Contains(droppedKinds, kind)
	}
	cluster.Upload(cluster.Workstations...)
	waitForPhase(cluster, protocol.PhaseRecovery)
	return cluster
}

// Backups of different moments give a quorum the blocks of a round without its shares and shards.
func TestRoundFailsAfterAQuorumIsRestoredWithinIt(t *testing.T) {
	for name, startRound := range map[string]func(*testing.T) (cluster *nodetest.Cluster, creditCount int){
		"submit": func(t *testing.T) (*nodetest.Cluster, int) {
			cluster := startSubmitPhase(t)
			credited := cluster.Workstations[:2*faultyIndex]
			cluster.Upload(credited...)
			return cluster, len(credited)
		},
		"recovery": func(t *testing.T) (*nodetest.Cluster, int) {
			cluster := startSlowRecovery(t)
			cluster.RunFor(time.Second) // The shares are ordered, so only the shards are lost.
			return cluster, len(cluster.Workstations)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, creditCount := startRound(t)
			cluster.Validators[faultyIndex].Stop()
			for index := range faultyIndex {
				restored := cluster.Validators[index]
				restored.Stop()
				custody.DeleteEndedRounds(restored.Disk, 2)
				restored.Start()
			}
			cluster.Intercept = nil
			cluster.RunFor(failureTime)
			requireFailedRound(t, cluster, creditCount)
			cluster.RunRound(cluster.Workstations[:2*faultyIndex]...)
		})
	}
}

func TestSlowLinksDoNotFailARound(t *testing.T) {
	t.Parallel()
	cluster := startSlowRecovery(t)
	cluster.RunFor(2 * failureTime)
	cluster.Intercept = nil
	cluster.RequirePublished(cluster.Workstations...)
}

func TestSlowLinksAndOneFailureNoticeDoNotFailARound(t *testing.T) {
	t.Parallel()
	cluster := startSlowRecovery(t)
	cluster.Validators[faultyIndex].BroadcastPayload(1, protocol.PayloadFailureNotice, protocol.Notice{})
	cluster.RunFor(failureTime)
	cluster.Intercept = nil
	cluster.RequirePublished(cluster.Workstations...)
}

// runSlowRecoveryWithNotices withholds all sums for duration, after the validators with authorIndexes sent a notice.
func runSlowRecoveryWithNotices(t *testing.T, duration time.Duration, authorIndexes ...int) *nodetest.Cluster {
	cluster := startSlowRecovery(t)
	for _, index := range authorIndexes {
		cluster.Validators[index].BroadcastPayload(1, protocol.PayloadFailureNotice, protocol.Notice{})
	}
	cluster.RunFor(duration)
	cluster.Intercept = nil
	return cluster
}

func TestAnnouncedSumsGetFourTimeouts(t *testing.T) {
	t.Parallel()
	cluster := runSlowRecoveryWithNotices(t, 47*time.Minute, faultyIndex)
	cluster.RequirePublished(cluster.Workstations...)
}

func TestNoticesBeyondTheFaultLimitEndTheExtendedTimeout(t *testing.T) {
	t.Parallel()
	cluster := runSlowRecoveryWithNotices(t, failureTime, 2, faultyIndex)
	requireFailedRound(t, cluster, len(cluster.Workstations))
}

// Of k+f validators that announce a sum, k are honest, so sums that have not arrived are only late.
func TestOneFailureNoticeDoesNotFailARoundAfterFourTimeouts(t *testing.T) {
	t.Parallel()
	cluster := runSlowRecoveryWithNotices(t, 4*failureTime, faultyIndex)
	cluster.RequirePublished(cluster.Workstations...)
}

func TestApprovedPauseEndsAnOverdueRecovery(t *testing.T) {
	t.Parallel()
	cluster := startSlowRecovery(t)
	cluster.ApproveChange(governance.Change{Kind: governance.PauseTraining})
	cluster.RunFor(failureTime)
	requireFailedRound(t, cluster, len(cluster.Workstations))
}

func TestFaultyValidatorCannotFailARoundBeforeTheTimeout(t *testing.T) {
	t.Parallel()
	requireNoFailureBeforeTheTimeout(startSlowRecovery(t))
	requireNoFailureBeforeTheTimeout(startSlowRecovery(t, wire.KindShardSumDigest))
}

func requireNoFailureBeforeTheTimeout(cluster *nodetest.Cluster) {
	dropShardSums := cluster.Intercept
	falsifyHeartbeats(cluster, func(status *peers.Status) {
		status.IsDue = true
		status.Remaining = -time.Hour
	})
	interceptHeartbeat := cluster.Intercept
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		interceptHeartbeat(envelope)
		dropShardSums(envelope)
	}
	for unixMillis := range int64(len(cluster.Validators)) {
		notice := protocol.Notice{UnixMillis: unixMillis}
		cluster.Validators[faultyIndex].BroadcastPayload(1, protocol.PayloadFailureNotice, notice)
	}
	cluster.RunFor(failureTime - 2*time.Minute)
	cluster.Intercept = nil
	cluster.RequirePublished(cluster.Workstations...)
}

// Heartbeats show a connected quorum, but nothing is finalized. A liar's notice gives every validator a reason.
func TestRecoveryTimerPausesWhileTheLedgerIsStalled(t *testing.T) {
	t.Parallel()
	requireNoFailureInAStall(t, startSlowRecovery(t))
	requireNoFailureInAStall(t, startSlowRecovery(t, wire.KindShardSumDigest))
}

func requireNoFailureInAStall(t *testing.T, cluster *nodetest.Cluster) {
	faulty := cluster.Validators[faultyIndex]
	faulty.BroadcastPayload(1, protocol.PayloadFailureNotice, protocol.Notice{})
	cluster.RunFor(time.Second)
	noticeCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == consensus.KindProposal
		if envelope.From != faultyIndex {
			noticeCount += len(envelope.ListPayloads(protocol.PayloadFailureNotice))
		}
	}
	cluster.RunFor(4 * failureTime)
	cluster.Intercept = nil
	cluster.RequirePublished(cluster.Workstations...)
	if noticeCount > 0 {
		t.Errorf("honest validators sent %d failure notices, expected 0", noticeCount)
	}
}
