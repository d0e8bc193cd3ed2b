package investigator_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// checkInWithout makes the validators with indexes miss all check-ins of other hospitals, as n−q honest ones may.
func checkInWithout(cluster *nodetest.Cluster, indexes ...int) {
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindCheckInDelivery && slices.Contains(indexes, envelope.To)
	}
	cluster.CheckIn(cluster.Workstations...)
}

// runDeparture publishes a round that removes validator 6 of 7. Hospitals 0 and 1 are faulty: one hides garbage, and
// both release empty shares. The honest validators with missingIndexes have missed the check-ins.
func runDeparture(t *testing.T, intercept func(*nodetest.Envelope), missingIndexes ...int) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 7, 1, nodetest.InvestigateEveryRound)
	checkInWithout(cluster, missingIndexes...)
	cluster.Mask(cluster.Workstations[1:]...)
	cluster.Workstations[0].MaskGarbage(0, 1)
	cluster.ApproveChange(governance.Change{Kind: governance.RemoveHospital, Name: "hospital-6"})
	cluster.Intercept = intercept
	cluster.Upload(cluster.Workstations...)
	deleteShares(cluster.Validators[0])
	deleteShares(cluster.Validators[1])
	cluster.WaitUntil("the removal", func() bool { return cluster.Validators[5].Node.GetStatus().Epoch == 2 })
	cluster.Validators[6].Stop()
	return cluster
}

func TestDepartureDoesNotVoidAnInvestigationWhoseSharesAreInTransit(t *testing.T) {
	t.Parallel()
	cluster := runDeparture(t, func(envelope *nodetest.Envelope) {
		if envelope.From == 5 && len(envelope.ListPayloads(protocol.PayloadLayerShares)) > 0 {
			envelope.Delay = 300 * time.Millisecond
		}
	}, 2)
	requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted, "hospital-0")
}

// Exactly k honest validators hold the shares, and one of them departs.
func TestSourceIsNamedAlthoughANeededShareDeparts(t *testing.T) {
	t.Parallel()
	cluster := runDeparture(t, nil, 2, 3)
	requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted, "hospital-0")
	results := nodetest.ListEntries[auditlog.RoundResult](cluster.Validators[0], auditlog.TypeRoundResult)
	if len(results) != 2 || !round.HasEndedForChange(results[1].AbortReason) {
		t.Errorf("the results are %+v, expected that round 2 ends for the removal", results)
	}
	cluster.RunRound(cluster.Workstations[1:6]...)
}

func TestRoundOfADeferredDepartureIsDatedAfterTheInvestigation(t *testing.T) {
	t.Parallel()
	const shareDelay = 300 * time.Millisecond
	cluster := runDeparture(t, func(envelope *nodetest.Envelope) {
		if len(envelope.ListPayloads(protocol.PayloadLayerShares)) > 0 {
			envelope.Delay = shareDelay
		}
	})
	requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted, "hospital-0")
	results := nodetest.ListEntries[auditlog.RoundResult](cluster.Validators[0], auditlog.TypeRoundResult)
	if interval := results[1].Time.Sub(results[0].Time); interval < shareDelay {
		t.Errorf("the time of result 2 is %v after that of result 1, expected at least %v", interval, shareDelay)
	}
}

// runSuccessiveLosses has at most f = 2 faults in each round: two disks lose their shares in round 1, and validator 3
// stops in round 2, when the disks with laterIndexes lose theirs. hasEnded is read after a minute.
func runSuccessiveLosses(t *testing.T, laterIndexes ...int) (cluster *nodetest.Cluster, hasEnded bool) {
	cluster = nodetest.NewCluster(t, 7, 1, nodetest.InvestigateEveryRound)
	checkInWithout(cluster, 5, 6)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations...)
	deleteShares(cluster.Validators[0])
	deleteShares(cluster.Validators[1])
	cluster.RunUntil(time.Minute, func() bool { return cluster.Validators[3].Node.GetStatus().Round == 2 })
	for _, index := range laterIndexes {
		deleteShares(cluster.Validators[index])
	}
	cluster.Validators[3].Stop()
	cluster.RunFor(time.Minute)
	return cluster, len(nodetest.ListEntries[any](cluster.Validators[0], auditlog.TypeInvestigationEnd)) > 0
}

func TestLossesInSuccessiveRoundsDoNotBlockTheRoster(t *testing.T) {
	t.Parallel()
	cluster, hasEnded := runSuccessiveLosses(t, 2)
	if !hasEnded {
		t.Fatal("the investigation is open after a minute")
	}
	requireOutcome(t, cluster, 1, auditlog.OutcomeFailed)
}

// The shares of the stopped validator would complete the k = 3 that open the layer. The round was only sampled.
func TestStoppedHolderOfANeededShareDoesNotBlockTheRoster(t *testing.T) {
	t.Parallel()
	cluster, hasEnded := runSuccessiveLosses(t)
	if !hasEnded {
		t.Fatal("the investigation is open after a minute")
	}
	requireOutcome(t, cluster, 1, auditlog.OutcomeFailed)
	cluster.Validators[3].Start()
	cluster.Intercept = nil
	cluster.RunFor(5 * time.Second)
	cluster.RunRound(cluster.Workstations...)
	requireOutcome(t, cluster, 2, auditlog.OutcomeCompleted)
}

// stopHolderAfterGarbage stops validator 3, whose shares are needed to convict hospital 0. Validators 0 and 1 release
// empty shares, which may be a loss or a lie.
func stopHolderAfterGarbage(t *testing.T) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 7, 1, nodetest.InvestigateEveryRound)
	checkInWithout(cluster, 5, 6)
	cluster.Mask(cluster.Workstations[1:]...)
	cluster.Workstations[0].MaskGarbage(0, 1)
	cluster.Upload(cluster.Workstations...)
	deleteShares(cluster.Validators[0])
	deleteShares(cluster.Validators[1])
	cluster.WaitUntil("round 2", func() bool { return cluster.Validators[3].Node.GetStatus().Round == 2 })
	cluster.Validators[3].Stop()
	return cluster
}

func TestSourceIsNamedAlthoughTheHolderOfANeededShareRestarts(t *testing.T) {
	t.Parallel()
	cluster := stopHolderAfterGarbage(t)
	cluster.RunFor(2 * time.Minute)
	cluster.Validators[3].Start()
	requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted, "hospital-0")
}

// The running validators see the same messages as in the previous test, but validator 3 never returns.
func TestStoppedHolderOfANeededShareDoesNotBlockTheRosterAfterGarbage(t *testing.T) {
	t.Parallel()
	cluster := stopHolderAfterGarbage(t)
	cluster.RunFor(time.Minute)
	knownissue.ExpectFailure(t, "a roster waits up to 10 minutes for a needed share", func() error {
		if len(nodetest.ListEntries[any](cluster.Validators[0], auditlog.TypeInvestigationEnd)) == 0 {
			return errors.New("the investigation is open after a minute")
		}
		return nil
	})
}

// With 40% of the workstations on, five hospitals have 6 survivors outside their f largest, and the minimum is 7.
func TestSuspendedHospitalsDoNotAbortARoundWithFewWorkstations(t *testing.T) {
	t.Parallel()
	const hospitalCount, hospitalSize, runningCount, faultLimit = 7, 5, 2, 2
	cluster := nodetest.NewCluster(t, hospitalCount, hospitalSize, nodetest.InvestigateEveryRound)
	running := slices.DeleteFunc(slices.Clone(cluster.Workstations), func(workstation *nodetest.Workstation) bool {
		return workstation.ID%hospitalSize >= runningCount
	})
	honest := running[:(hospitalCount-faultLimit)*runningCount]
	cluster.CheckIn(running...)
	cluster.Mask(honest...)
	for _, faulty := range running[len(honest):] {
		faulty.MaskGarbage(0, 1)
	}
	cluster.Upload(running...)
	requireOutcome(t, cluster, 1, auditlog.OutcomeCompleted, "hospital-5", "hospital-6")
	cluster.CheckIn(honest...)
	knownissue.ExpectFailure(t, "suspended hospitals count twice against the survivor minimum", func() error {
		if refusal := honest[0].FetchRoster(honest[0].Home).Refusal; refusal != nil {
			return errors.New(refusal.Reason)
		}
		return nil
	})
}
