package round_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// abortUploads runs a round of study 1 in which only the hospitals outside dropouts are credited.
func (ledger *studyLedger) abortUploads(dropouts ...string) {
	ledger.t.Helper()
	ledger.sealFullRoster()
	requireText(ledger.t, "the abort reason", ledger.closeUploads(dropouts...), "too little noise")
}

func newBudgetLedger(t *testing.T, roundCount int) *studyLedger {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.startStudy(newStudyChange("lung", []int{0, 1, 2, 3}, newDifferentialSettings(roundCount)))
	return ledger
}

func (ledger *studyLedger) requireState(expected string) {
	ledger.t.Helper()
	requireEqual(ledger.t, "the state", ledger.getStudy(1).Summarize("h0").State, expected)
}

func TestStudyPausesOnceTooFewWorkstationsCanPay(t *testing.T) {
	ledger := newBudgetLedger(t, 3)
	ledger.publishRound(1)
	ledger.abortUploads("h2", "h3")
	ledger.requireState(governance.StudyActive)
	ledger.publishRound(1)
	ledger.requireState(governance.StudyOutOfBudget)
	requireText(t, "the reason", ledger.getStudy(1).Summarize("h0").Reason, "uploads to aborted rounds")
	task, _ := wire.Decode[protocol.Opening](ledger.Snapshot.EncodeTask(1))
	requireText(t, "the obstacle", task.GetMembership().DescribePrivacyObstacle("h2"), "has no room")
	requireEqual(t, "PrepaidRho", ledger.GetOverview("h0", 1, 0).PrepaidRho, differential.One)

	ledger.applyChange(governance.Change{Kind: governance.SetSettings, Study: 1, Settings: newDifferentialSettings(4)})
	ledger.joinStudy(1, 0, 1, 2, 3)
	ledger.endForChange()
	ledger.publishRound(1)
	ledger.requireState(governance.StudyOutOfBudget)
}

func TestAbortsPauseNoStudyThatCanStillRelease(t *testing.T) {
	ledger := newBudgetLedger(t, 2)
	for range 3 {
		ledger.abortUploads("h0", "h1", "h2", "h3")
	}
	ledger.abortUploads("h1", "h2", "h3")
	ledger.abortUploads("h1", "h2", "h3")
	ledger.requireState(governance.StudyActive)

	// A release that a workstation misses is charged to it anyway, and so uses up what it has prepaid.
	ledger = newBudgetLedger(t, 3)
	ledger.abortUploads("h1", "h2", "h3")
	ledger.sealRosterWithout("h0")
	ledger.closeUploads()
	ledger.voteForResult()
	requireEqual(t, "PrepaidRho", ledger.GetOverview("h0", 1, 0).PrepaidRho, 0)
}

// sealRosterWithReports runs a check-in phase in which the workstations of hospitals report the given totals.
func (ledger *studyLedger) sealRosterWithReports(spentRho, releasedRho differential.Decimal, hospitals ...string) {
	ledger.t.Helper()
	ledger.budgetReports = map[uint32]*protocol.BudgetReport{}
	for id, workstation := range ledger.Membership.Workstations {
		if slices.Contains(hospitals, workstation.Hospital) {
			report := &protocol.BudgetReport{SpentRho: spentRho, ReleasedRho: releasedRho}
			report.Signature = deriveKey(workstation.Name).Sign(report.ComputeDigest(ledger.Domain, uint32(id)))
			ledger.budgetReports[uint32(id)] = report
		}
	}
	ledger.sealFullRoster()
}

// Each workstation has masked an update and paid for it, but its upload was too late.
func TestUncreditedUploadsPauseAStudy(t *testing.T) {
	ledger := newBudgetLedger(t, 1)
	ledger.abortUploads("h0", "h1", "h2", "h3")
	ledger.requireState(governance.StudyActive)
	ledger.sealRosterWithReports(differential.One, 0, "h0", "h1", "h2", "h3")
	ledger.requireState(governance.StudyOutOfBudget)
	requireEqual(t, "SpentRho", ledger.getStudy(1).SpentRho, 0)
}

func TestReportsOfAHospitalRemoveOnlyItsOwnWorkstations(t *testing.T) {
	ledger := newBudgetLedger(t, 3)
	ledger.sealRosterWithReports(differential.MaxRho, differential.MaxRho, "h0")
	requireEqual(t, "the roster's size", len(ledger.Roster.Members), 3)
	requireText(t, "the abort reason", ledger.closeUploads(), "")
	ledger.voteForResult()
	ledger.requireState(governance.StudyActive)
	requireEqual(t, "PrepaidRho", ledger.GetOverview("h0", 1, 0).PrepaidRho, 0)

	// The same reports now have the signature of an earlier round.
	ledger.sealFullRoster()
	requireEqual(t, "the roster's size with a replayed report", len(ledger.Roster.Members), 4)
}

func TestReportsOfMoreThanFHospitalsChargeLostReleases(t *testing.T) {
	const one = differential.One
	ledger := newBudgetLedger(t, 5)
	ledger.sealRosterWithReports(2*one, 2*one, "h0", "h1")
	ledger.closeUploads()
	ledger.voteForResult()
	requireEqual(t, "SpentRho after the reports of f hospitals", ledger.getStudy(1).SpentRho, one)

	ledger.sealRosterWithReports(4*one, 3*one, "h0", "h1", "h2")
	requireText(t, "the abort reason", ledger.result.AbortReason, "releases that the ledger has lost")
	requireEqual(t, "LostRho", ledger.result.LostRho, 2*one)
	requireEqual(t, "SpentRho", ledger.getStudy(1).SpentRho, 3*one)
	ledger.publishRound(1)
	ledger.requireState(governance.StudyOutOfBudget)
}

func TestLostReleaseEndsAQueryWithNoise(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.startStudy(newQueryChange("ages", []int{0, 1, 2, 3}, true))
	maxRho := ledger.Study.Settings.MaxRho
	ledger.sealRosterWithReports(maxRho, maxRho, "h0", "h1", "h2", "h3")
	ledger.requireEndReason(1, "a round that the ledger has lost")
	requireEqual(t, "SpentRho", ledger.getStudy(1).SpentRho, maxRho)
}

func TestAbortEndsAQueryWithNoiseOnlyIfAWorkstationHasPaid(t *testing.T) {
	newLedger := func() *studyLedger {
		ledger := newStudyLedger(t, 7, 0, 1)
		ledger.startStudy(newQueryChange("ages", []int{0, 1, 2, 3}, true))
		ledger.abortUploads("h0", "h1", "h2", "h3")
		ledger.requireEndReason(1, "")
		return ledger
	}
	ledger := newLedger()
	firstCoverage := findLast[auditlog.Roster](ledger, "roster").NoiseCoverage
	ledger.publishRound(1)
	requireEqual(t, "NoiseCoverage", findLast[auditlog.Roster](ledger, "roster").NoiseCoverage, firstCoverage)
	requireEqual(t, "HasReleased", ledger.getStudy(1).Membership.HasReleased, true)

	ledger = newLedger()
	ledger.abortUploads("h1", "h2", "h3")
	ledger.requireEndReason(1, "has no budget for another")

	ledger = newLedger()
	ledger.sealRosterWithReports(ledger.Study.Settings.MaxRho, 0, "h0")
	ledger.requireEndReason(1, "has no budget for another")
}
