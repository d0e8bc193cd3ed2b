package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// lostClosure describes how 4 of 6 validators publish round 1 and lose it, while the other 2, which hold k shares, are
// stopped.
type lostClosure struct {
	// isStoppedInCheckIn stops the 2 validators before the roster, and otherwise during the uploads.
	isStoppedInCheckIn bool
	// isRecordLost also deletes the release records, as on new machines.
	isRecordLost bool
	// isQuorumRestarted restarts the 4 validators after they have caught up, and before any notice is ordered.
	isQuorumRestarted bool
	// hasEarlierNotices orders q-1 dropout notices before the stop.
	hasEarlierNotices bool
	// hasLiar makes validator 0 act as if it had lost nothing and recorded no closure.
	hasLiar bool
}

// dropFailureNotices keeps them from being ordered.
func dropFailureNotices(envelope *nodetest.Envelope) {
	envelope.IsDropped = len(envelope.ListPayloads(protocol.PayloadFailureNotice)) > 0
}

// loseClosure returns the cluster once all validators are ready again. The last workstation was credited in the lost
// closure, and has no credit in the remaining log.
func loseClosure(t *testing.T, loss lostClosure) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 6, 2)
	directories := attachDirectories(cluster)
	quorum := cluster.Validators[:4]
	survivors := cluster.Validators[4:]
	workstations := cluster.Workstations[:8]
	cluster.CheckIn(workstations...)
	if !loss.isStoppedInCheckIn {
		cluster.Mask(workstations...)
		cluster.Upload(workstations[:7]...)
	}
	if loss.hasEarlierNotices {
		for _, validator := range quorum[:3] {
			validator.BroadcastPayload(1, protocol.PayloadDropoutNotice,
				protocol.Notice{UnixMillis: cluster.GetTime().UnixMilli()})
		}
	}
	cluster.RunFor(200 * time.Millisecond)
	for _, validator := range survivors {
		validator.Stop()
	}
	copies := cloneDisks(cluster)
	earlierRecord := directories[0].MemoryReleaseStore
	if loss.isStoppedInCheckIn {
		cluster.Mask(workstations...)
		cluster.Upload(workstations[:7]...)
	}
	cluster.Upload(workstations[7])
	cluster.RequirePublished(workstations...)
	for index, validator := range quorum {
		validator.Stop()
		validator.Disk = memorystore.New()
		if loss.isRecordLost {
			directories[index].MemoryReleaseStore = nodetest.MemoryReleaseStore{}
		}
	}
	if loss.hasLiar {
		quorum[0].Disk = copies[0]
		directories[0].MemoryReleaseStore = earlierRecord
	}
	cluster.RunFor(time.Second)
	cluster.Delivered = nil
	if loss.isQuorumRestarted || loss.hasEarlierNotices {
		cluster.Intercept = dropFailureNotices
	}
	for _, validator := range cluster.Validators {
		validator.Start()
	}
	waitForOpenRound(cluster, 1)
	if loss.isQuorumRestarted {
		for _, validator := range cluster.Validators {
			validator.Stop()
		}
		cluster.Intercept = nil
		for _, validator := range cluster.Validators {
			validator.Start()
		}
		waitForOpenRound(cluster, 1)
	}
	return cluster
}

// hasReleasedShares reports whether validator has sent a share since cluster.Delivered was cleared.
func hasReleasedShares(cluster *nodetest.Cluster, validator int) bool {
	return slices.ContainsFunc(cluster.Delivered, func(envelope nodetest.Envelope) bool {
		return slices.ContainsFunc(envelope.ListPayloads(protocol.PayloadRecovery), func(p protocol.Payload) bool {
			return int(p.Author) == validator && slices.Max(nodetest.Decode[protocol.Recovery](p.Body).Shares) != 0
		})
	})
}

func TestSurvivorsReleaseNoShareOfARoundThatAQuorumHasLost(t *testing.T) {
	for name, loss := range map[string]lostClosure{
		"uploads":         {},
		"check-in":        {isStoppedInCheckIn: true},
		"no records":      {isRecordLost: true},
		"another restart": {isRecordLost: true, isQuorumRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := loseClosure(t, loss)
			result := cluster.WaitForResult(cluster.Workstations[0])
			if hasReleasedShares(cluster, 4) || hasReleasedShares(cluster, 5) ||
				result.Outcome != auditlog.OutcomeAborted || !strings.Contains(result.AbortReason, "loss of data") {
				t.Fatalf("the lost round has outcome %q and reason %q, expected an abort without a release of shares",
					result.Outcome, result.AbortReason)
			}
			cluster.RunFor(time.Minute)
			cluster.RunRound(cluster.Workstations...)
		})
	}
}

// The failure notices are ordered too late, so the round closes a second time.
func TestSurvivorsReleaseNoShareUnderASecondClosure(t *testing.T) {
	for name, loss := range map[string]lostClosure{
		"records":    {hasEarlierNotices: true},
		"no records": {hasEarlierNotices: true, isRecordLost: true},
		"a liar":     {hasEarlierNotices: true, hasLiar: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := loseClosure(t, loss)
			cluster.RunFor(time.Minute)
			if phase := cluster.Validators[4].Node.GetStatus().Phase; phase != protocol.PhaseRecovery {
				t.Fatalf("the round is in phase %v, expected a second close", phase)
			}
			cluster.Intercept = nil
			cluster.RunFor(15 * time.Minute)
			if hasReleasedShares(cluster, 4) || hasReleasedShares(cluster, 5) {
				t.Fatal("a validator has released the mask key of a workstation that was credited")
			}
			if outcome := cluster.WaitForResult(cluster.Workstations[0]).Outcome; outcome != auditlog.OutcomeFailed {
				t.Fatalf("the lost round has outcome %q, expected %q", outcome, auditlog.OutcomeFailed)
			}
		})
	}
}

func TestSharesWaitForAQuorumOfClosureRecords(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	attachDirectories(cluster)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	// Only validator 1 gets a third record, and validator 3 states another closure.
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind != wire.KindPeerStatus {
			return
		}
		status := nodetest.Decode[peers.Status](envelope.Message.Header)
		if envelope.From == 3 {
			status.Closure = &peers.ClosureRecord{}
		} else if envelope.From != 1 && envelope.To != 1 {
			status.Closure = nil
		}
		envelope.Message = wire.NewMessage(wire.KindPeerStatus, status)
	}
	cluster.Upload(cluster.Workstations...)
	cluster.RunFor(10 * time.Second)
	for index := range cluster.Validators {
		if actual := hasReleasedShares(cluster, index); actual != (index == 1) {
			t.Fatalf("validator %d has released shares: %t, expected that of validator 1 only", index, actual)
		}
	}
	// The others need the record of validator 1, whose shares are ordered, also after a restart.
	stopValidators(cluster)
	cluster.Intercept = nil
	for _, validator := range cluster.Validators[:3] {
		validator.Start()
	}
	cluster.RunFor(10 * time.Second)
	cluster.RequirePublished(cluster.Workstations...)
}

func TestFailureNoticesOfFaultyValidatorsDoNotAbortTheUploads(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 7, 1)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	for unixMillis := range int64(3) {
		for _, validator := range cluster.Validators[:2] {
			validator.BroadcastPayload(1, protocol.PayloadFailureNotice, protocol.Notice{UnixMillis: unixMillis})
		}
	}
	cluster.RunFor(time.Second)
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
}

// The restored validator's dropout notice completes the quorum.
func TestRestoredValidatorWithoutARecordHelpsToCloseItsFirstRound(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	directories := attachDirectories(cluster)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	restored := cluster.Validators[2]
	restored.Stop()
	restored.Disk = memorystore.New()
	directories[2].MemoryReleaseStore = nodetest.MemoryReleaseStore{}
	restored.Start()
	waitForOpenRound(cluster, 1)
	cluster.Validators[3].Stop()
	cluster.Upload(cluster.Workstations[:3]...)
	cluster.RequirePublished(cluster.Workstations[:3]...)
}
