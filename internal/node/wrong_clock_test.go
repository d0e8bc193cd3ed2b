package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
)

const (
	clockError  = 365 * 24 * time.Hour
	roundPeriod = 20 * time.Second
)

func newPeriodicCluster(t *testing.T) *nodetest.Cluster {
	return nodetest.NewCluster(t, 4, 1, func(settings *membership.Settings) {
		settings.RoundPeriod = membership.Duration(roundPeriod)
	})
}

func restartWithClockOffset(cluster *nodetest.Cluster, offset time.Duration, validators []*nodetest.Validator) {
	for _, validator := range validators {
		validator.ClockOffset = offset
		validator.Start()
	}
	cluster.WaitForAll("readiness", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().IsReady
	})
}

func requireTrueTime(t *testing.T, cluster *nodetest.Cluster, result *auditlog.RoundResult) {
	t.Helper()
	if cluster.GetTime().Sub(result.Time).Abs() > time.Minute {
		t.Fatalf("round %d ends at %v, expected about %v", result.Round, result.Time, cluster.GetTime())
	}
}

func TestRoundWithAFutureRosterEndsWithinAPeriodOfTheCorrection(t *testing.T) {
	t.Parallel()
	cluster := newPeriodicCluster(t)
	restartWithClockOffset(cluster, clockError, cluster.Validators[1:])
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	roster := nodetest.ListEntries[auditlog.Roster](cluster.Validators[0], auditlog.TypeRoster)[0]
	if roster.Time.Sub(cluster.GetTime()) < clockError/2 {
		t.Fatalf("the roster has time %v, expected one in the next year", roster.Time)
	}
	restartWithClockOffset(cluster, 0, cluster.Validators[1:])
	correctedAt := cluster.GetTime()
	cluster.Upload(cluster.Workstations...)
	result := cluster.RequirePublished(cluster.Workstations...)
	if delay := result.Time.Sub(correctedAt); delay < 0 || delay > roundPeriod+time.Second {
		t.Fatalf("the round ends %v after the correction, expected at most round_period=%v", delay, roundPeriod)
	}
}

func TestFutureFoundingDateDoesNotDelayARound(t *testing.T) {
	t.Parallel()
	cluster := newPeriodicCluster(t)
	cluster.Genesis.FoundedUnixMillis += clockError.Milliseconds()
	cluster.RestartWithGenesisVersion(2)
	cluster.RunFor(10 * time.Second)
	requireTrueTime(t, cluster, cluster.RunRound(cluster.Workstations...))
}

func TestPausedLedgerCorrectsAFutureTime(t *testing.T) {
	t.Parallel()
	cluster := newPeriodicCluster(t)
	cluster.ApproveChange(governance.Change{Kind: governance.PauseTraining})
	cluster.RunFor(roundPeriod)
	// Under a pause, each step of the clocks ends one round.
	for _, offset := range []time.Duration{clockError, 0} {
		restartWithClockOffset(cluster, offset, cluster.Validators)
		cluster.RunFor(roundPeriod)
	}
	results := nodetest.ListEntries[auditlog.RoundResult](cluster.Validators[0], auditlog.TypeRoundResult)
	if len(results) != 3 {
		t.Fatalf("the log has %d results, expected 3", len(results))
	}
	requireTrueTime(t, cluster, &results[2])
}
