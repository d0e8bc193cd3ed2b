package round_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// requireEndReason requires that study id goes on if expected is empty, and has otherwise ended for that reason.
func (ledger *studyLedger) requireEndReason(id membership.StudyID, expected string) {
	ledger.t.Helper()
	summary := ledger.getStudy(id).Summarize("h0")
	requireText(ledger.t, "the reason in the summary", summary.Reason, expected)
	requireEqual(ledger.t, "the end", summary.State == governance.StudyEnded, expected != "")
	task, _ := wire.Decode[protocol.Opening](ledger.Snapshot.EncodeTask(id))
	requireEqual(ledger.t, "the reason in the task", task.EndReason, summary.Reason)
}

func TestQueryThatCannotRunEndsWithItsReason(t *testing.T) {
	for name, test := range map[string]struct {
		isDifferential   bool
		joined, declined []int
		wait             time.Duration
		expected         string
	}{
		"enough remain":     {true, []int{0, 1}, []int{3}, 0, ""},
		"too few remain":    {true, []int{0}, []int{2, 3}, 0, "expected at least 3 with collusion_limit=1"},
		"too few in 7 days": {true, []int{0, 1}, nil, 7 * 24 * time.Hour, "only 2 of its 4 hospitals"},
		"exact and silent":  {false, []int{0, 1, 2}, nil, 7 * 24 * time.Hour, ""},
		"exact, declined":   {false, []int{0, 1}, []int{3}, 0, `"h3" has declined`},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := newStudyLedger(t, 7, 0, 1)
			ledger.applyChange(newQueryChange("ages", []int{0, 1, 2, 3}, test.isDifferential))
			ledger.joinStudy(1, test.joined...)
			for _, hospital := range test.declined {
				ledger.leaveStudy(1, hospital)
			}
			ledger.endForChange()
			ledger.advanceTime(test.wait)
			ledger.endForChange()
			ledger.requireEndReason(1, test.expected)
			requireText(t, "the reason in the log", findLast[auditlog.Study](ledger, "study").EndReason, test.expected)
		})
	}
}

func TestOneDeclineEndsAQueryWhoseCollusionLimitNeedsEachHospital(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	change := newQueryChange("ages", []int{0, 1, 2, 3}, true)
	change.Plan.CollusionLimit = 2
	ledger.applyChange(change)
	ledger.joinStudy(1, 0, 1, 2)
	ledger.leaveStudy(1, 3)
	ledger.endForChange()
	ledger.requireEndReason(1, "only 3 of its 4 hospitals remain, expected at least 4 with collusion_limit=2")
}

func TestQueryEndsIfItsHospitalsHaveJoinedWithTooFewWorkstations(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 0)
	ledger.startStudy(newQueryChange("ages", []int{0, 1, 2}, true))
	ledger.requireEndReason(1, "")
	ledger.advanceTime(7 * 24 * time.Hour)
	ledger.endForChange()
	ledger.requireEndReason(1, "too few workstations")
}

func TestQueryWaitsForTheReturnOfAHospitalThatHasJoined(t *testing.T) {
	for isDifferential, expected := range map[bool]string{false: `"h2" has declined or left`, true: "only 2 of its 3"} {
		ledger := newStudyLedger(t, 7, 0, 1)
		ledger.startStudy(newQueryChange("ages", []int{0, 1, 2}, isDifferential))
		ledger.leaveStudy(1, 2)
		ledger.endForChange()
		ledger.requireEndReason(1, "")
		ledger.advanceTime(7 * 24 * time.Hour)
		ledger.endForChange()
		ledger.requireEndReason(1, expected)
	}
}

func TestReleaseEndsAnOverlappingExactQuery(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.applyChange(newQueryChange("overlapping", []int{2, 3, 4}, false))
	ledger.applyChange(newQueryChange("disjoint", []int{4, 5, 6}, false))
	ledger.publishRound(ledger.startStudy(newQueryChange("released", []int{0, 1, 2}, false)))
	ledger.requireEndReason(1, `"released" has released another cohort`)
	ledger.requireEndReason(2, "")
}

// sealRosterWithout returns the abort reason of a check-in without the workstations or hospitals in absent.
func (ledger *studyLedger) sealRosterWithout(absent ...string) string {
	ledger.checkIn(func(workstation *membership.Workstation) uint32 {
		if slices.Contains(absent, workstation.Name) || slices.Contains(absent, workstation.Hospital) {
			return 0
		}
		return 10
	})
	ledger.sendNotices(protocol.PayloadRosterNotice)
	if ledger.Roster != nil {
		return ""
	}
	return ledger.result.AbortReason
}

func TestQueryWithNoiseWaitsForTheAgentsOfThoseThatHaveJoined(t *testing.T) {
	type step struct {
		wait             time.Duration
		absent, expected string
	}
	const day = 24 * time.Hour
	for name, steps := range map[string][]step{
		"late hospital":        {{0, "h3", `"h3" has joined`}, {6 * day, "h3", `"h3" has joined`}, {0, "", ""}},
		"hospital that is off": {{0, "h3", `"h3" has joined`}, {7 * day, "h3", ""}},
		"late workstation": {
			{0, "h3", `"h3" has joined`}, {day, "h3-1", `"h3-1" has not`}, {89 * time.Second, "h3-1", `"h3-1" has not`},
			{time.Second, "h3-1", ""},
		},
	} {
		ledger := newStudyLedger(t, 7, 0, 2)
		ledger.startStudy(newQueryChange("ages", []int{0, 1, 2, 3}, true))
		for _, step := range steps {
			ledger.advanceTime(step.wait)
			requireText(t, name+": the abort reason", ledger.sealRosterWithout(step.absent), step.expected)
		}
	}
}

func TestAnswerOfAQueryWithNoiseHasTheHospitalWhoseAgentStartsLast(t *testing.T) {
	ledger := newStudyLedger(t, 4, 0, 1)
	ledger.startStudy(newQueryChange("ages", []int{0, 1, 2, 3}, true))
	for range 5 {
		requireText(t, "the abort reason", ledger.sealRosterWithout("h3"), `"h3" has joined`)
		ledger.advanceTime(10 * time.Second)
	}
	ledger.publishRound(1)
	requireEqual(t, "ContributionCount", ledger.result.ContributionCount, 4)
}

func TestDepartureEndsTheWaitForAHospital(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 2)
	ledger.startStudy(newQueryChange("ages", []int{0, 1, 2, 3}, true))
	ledger.leaveStudy(1, 3)
	requireText(t, "the abort reason", ledger.sealRosterWithout("h3"), "")
}
