package round_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
)

func TestLowerCollusionLimitKeepsTheDeclineOfAQuery(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	change := newQueryChange("ages", []int{0, 1, 2, 3, 4}, true)
	change.Plan.CollusionLimit = 2
	ledger.applyChange(change)
	ledger.leaveStudy(1, 4)
	ledger.applyChange(governance.Change{Kind: governance.RemoveHospital, Name: "h6"})
	requireEqual(t, "the limit", ledger.getStudy(1).Membership.Terms.CollusionLimit, 1)
	ledger.joinStudy(1, 0, 1, 2, 3)
	ledger.endForChange()
	requireEqual(t, "whether the query has a task", ledger.getStudy(1).Task.Number != 0, true)
	ledger.publishRound(1)
}

func TestHaltOrPauseDoesNotUseUpTheWaitOfAQuery(t *testing.T) {
	const day = 24 * time.Hour
	for _, kind := range []governance.Kind{governance.HaltLedger, governance.PauseTraining} {
		ledger := newStudyLedger(t, 7, 0, 1)
		ledger.applyChange(newQueryChange("ages", []int{0, 1, 2, 3}, true))
		ledger.joinStudy(1, 0, 1, 2)
		ledger.advanceTime(2 * day)
		if kind == governance.HaltLedger {
			ledger.applyChange(governance.Change{Kind: kind})
			ledger.advanceTime(30 * day)
			ledger.endForChange()
		} else {
			ledger.applyChange(governance.Change{Kind: kind, Study: 1})
			ledger.advanceTime(15 * day)
			ledger.endForChange()
			requireEqual(t, "whether a round must end for the paused query", ledger.JoinDeadline.IsZero(), true)
			ledger.advanceTime(15 * day)
			ledger.applyChange(governance.Change{Kind: governance.ResumeTraining, Study: 1})
		}
		ledger.advanceTime(5*day - time.Millisecond)
		ledger.endForChange()
		requireEqual(t, "the task before the timeout, after "+string(kind), ledger.getStudy(1).Task.Number, 0)
		ledger.advanceTime(time.Millisecond)
		ledger.endForChange()
		ledger.publishRound(1)
	}
}

func TestKeyReplacementKeepsTheDeclineOfAQuery(t *testing.T) {
	ledger := newStudyLedger(t, 7, 0, 1)
	ledger.applyChange(newQueryChange("ages", []int{0, 1, 2, 3}, true))
	ledger.leaveStudy(1, 3)
	ledger.replaceKey(3)
	ledger.joinStudy(1, 0, 1, 2)
	ledger.endForChange()
	requireEqual(t, "whether the query has a task", ledger.getStudy(1).Task.Number != 0, true)
	requireEqual(t, "HasJoined", ledger.getStudy(1).Membership.HasJoined("h3"), false)
}
