package investigator_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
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
	knownissue.ExpectFailure(t, "a departure can void one investigation", func() error {
		if outcome := cluster.WaitForInvestigation(1); outcome != auditlog.OutcomeCompleted {
			return fmt.Errorf("the investigation is %s, expected %s", outcome, auditlog.OutcomeCompleted)
		}
		return nil
	})
}

// Each round has f = 2 faults: two disks lose their shares in round 1, and one more disk and one validator in round 2.
func TestLossesInSuccessiveRoundsDoNotBlockTheRoster(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 7, 1, nodetest.InvestigateEveryRound)
	checkInWithout(cluster, 5, 6)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations...)
	deleteShares(cluster.Validators[0])
	deleteShares(cluster.Validators[1])
	cluster.RunUntil(time.Minute, func() bool { return cluster.Validators[3].Node.GetStatus().Round == 2 })
	deleteShares(cluster.Validators[2])
	cluster.Validators[3].Stop()
	cluster.RunFor(time.Minute)
	knownissue.ExpectFailure(t, "lost shares can block a roster for 10 minutes", func() error {
		if len(nodetest.ListEntries[any](cluster.Validators[0], auditlog.TypeInvestigationEnd)) == 0 {
			return errors.New("the investigation is open after a minute")
		}
		return nil
	})
	cluster.RunFor(9 * time.Minute)
	requireOutcome(t, cluster, 1, auditlog.OutcomeFailed)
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
