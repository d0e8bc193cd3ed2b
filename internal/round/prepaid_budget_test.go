package round_test

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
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

// Each workstation has masked an update and paid for it, but its upload was too late.
func TestUncreditedUploadsPauseAStudy(t *testing.T) {
	ledger := newBudgetLedger(t, 1)
	ledger.abortUploads("h0", "h1", "h2", "h3")
	for range 3 {
		ledger.sendNotices(protocol.PayloadRosterNotice)
	}
	knownissue.ExpectFailure(t, "uploads without a credit exhaust the agents' budgets unseen", func() error {
		if state := ledger.getStudy(1).Summarize("h0").State; state == governance.StudyActive {
			return fmt.Errorf("the study is %s, expected %s", state, governance.StudyOutOfBudget)
		}
		return nil
	})
}
