package dashboard

import (
	"fmt"
	"math"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/browser"
	"tavora.example/fedledger/internal/wire"
)

// newStudiesLedger interleaves the rounds of lung, which aborts, and of liver, which has metrics and does not credit
// this hospital. Study 0 is paused, this hospital is invited to sepsis, and skin has ended.
func newStudiesLedger(t *testing.T) *testLedger {
	ledger := newTestLedger(t, 7)
	snapshot := &round.Snapshot{OpenStudy: 1}
	for index, name := range []string{"lung", "liver", "sepsis", "skin"} {
		id := membership.StudyID(index + 1)
		study := membership.Study{Settings: ledger.members.Settings, IsEnded: name == "skin"}
		study.Terms = &membership.Terms{Study: id, Plan: membership.Plan{
			Name: name, Participants: []string{"hospital-0", markupName, "hospital-2"}, Lead: markupName,
			RoundLimit: 200,
		}}
		state := round.StudyState{Task: round.Task{Digest: wire.Digest{1}}}
		if name != "sepsis" {
			study.Consents = map[string]membership.Consent{"hospital-0": {}, markupName: {}, "hospital-2": {}}
			state.Task.Number = 1
			state.ReleaseCount = uint64(index * 3)
		}
		if name == "liver" {
			study.Settings.Metrics = "dice:0:1"
		} else {
			study.Settings.Privacy = membership.PrivacyDifferential
			study.Settings.PrivacyUnit = differential.Patient
			study.Settings.RoundRho = differential.One / 100
			study.Settings.MaxRho = differential.One
			state.SpentRho = differential.One / 4
		}
		ledger.members.PutStudy(study)
		snapshot.StudyStates = append(snapshot.StudyStates, wire.NewImmutable(state))
	}
	for index := range 3 {
		ledger.study = 1
		ledger.evaluation = nil
		ledger.endRound(auditlog.OutcomeAborted, 0)
		ledger.study = 2
		ledger.evaluation = &auditlog.Evaluation{
			ModelRound: uint64(2 * index),
			Metrics:    []auditlog.MetricValue{{Name: "dice", Value: auditlog.FormatDecimal(0.5 + float64(index)/8)}},
		}
		ledger.endRound(auditlog.OutcomePublished, 1, 2, 3, 4, 5, 6)
	}
	snapshot.Membership = ledger.members
	snapshot.Membership.IsPaused = true
	ledger.status.Study = "lung"
	ledger.adjustInspection = func(inspection *core.Inspection) {
		for _, ended := range inspection.EndedRounds {
			if ended.Study != 0 {
				state := *snapshot.StudyStates[ended.Study-1].Get()
				state.Schedule.PreviousRound = ended.Round
				snapshot.StudyStates[ended.Study-1] = wire.NewImmutable(state)
			}
		}
		earlierCount := max(0, len(inspection.EndedRounds)-historyRoundCount)
		inspection.EarlierRounds = inspection.EndedRounds[:earlierCount]
		inspection.EndedRounds = inspection.EndedRounds[earlierCount:]
		inspection.Snapshot = snapshot
		inspection.Membership = snapshot.Membership.SelectStudy(1)
	}
	return ledger
}

func TestMetricsFollowEachStudyAcrossTheOthersRounds(t *testing.T) {
	newStudiesLedger(t).requireMetrics(t,
		`fedledger_study_unpublished_rounds{study="lung"} 3`, `fedledger_study_unpublished_rounds{study="liver"} 0`,
		`fedledger_study_uncredited_rounds{study="lung"} 0`, `fedledger_study_uncredited_rounds{study="liver"} 3`,
		`fedledger_study_remaining_rounds{study="lung"} 75`,
		`fedledger_study_model_metric{metric="dice",study="liver"} 0.75`,
		`fedledger_study_info{participation="invited",state="waiting",study="sepsis"} 1`,
		"fedledger_consecutive_unpublished_rounds 0", "fedledger_paused 0", "fedledger_privacy_remaining_rounds +Inf")
}

func (ledger *testLedger) endRoundsOfStudy(id membership.StudyID, count int) {
	ledger.study = id
	for range count {
		ledger.endRound(auditlog.OutcomePublished, 0)
	}
}

// An aborting study backs off for up to an hour, in which the other studies' rounds fill the history. The first
// request, as after a restart, already comes later than that.
func TestSeriesOfAStudyOutlastTheHistory(t *testing.T) {
	ledger := newStudiesLedger(t)
	for range 3 {
		ledger.endRoundsOfStudy(0, historyRoundCount)
		ledger.requireMetrics(t,
			`fedledger_study_unpublished_rounds{study="lung"} 3`, `fedledger_study_uncredited_rounds{study="liver"} 3`)
	}
	ledger.study = 1
	ledger.endRound(auditlog.OutcomeAborted)
	ledger.endRoundsOfStudy(2, 1)
	ledger.requireMetrics(t,
		`fedledger_study_unpublished_rounds{study="lung"} 4`, `fedledger_study_uncredited_rounds{study="liver"} 0`)
}

func TestLossesInAPausedStudyRaiseNoAlert(t *testing.T) {
	ledger := newStudiesLedger(t)
	ledger.study = 2
	ledger.endRound(auditlog.OutcomePublished, 1)
	const metric = `fedledger_own_workstation_lost_rounds{reason="%s",state="%s",workstation="workstation-0"} %d`
	ledger.requireMetrics(t, fmt.Sprintf(metric, "unreported", "dropout", 2))
	var inspection core.Inspection
	ledger.adjustInspection(&inspection)
	study := *inspection.Snapshot.Membership.GetStudy(2)
	study.IsPaused = true
	inspection.Snapshot.Membership.PutStudy(study)
	ledger.requireMetrics(t, fmt.Sprintf(metric, "", "", 0))
}

func TestStudyMetricsCoverAlertRulesAndManual(t *testing.T) {
	pattern := regexp.MustCompile(`fedledger_study_[a-z_]+`)
	_, metrics := newStudiesLedger(t).sendRequest(t, http.MethodGet, "", "/metrics")
	exported := pattern.FindAllString(metrics, -1)
	for _, path := range []string{rulesDirectory + "alerts.yml", "../../../docs/monitoring.md"} {
		content, err := os.ReadFile(path)
		names := pattern.FindAllString(string(content), -1)
		if err != nil || len(names) == 0 {
			t.Fatalf("%s names no metric of a study: %v", path, err)
		}
		for _, name := range names {
			if !slices.Contains(exported, name) {
				t.Errorf("%s names %s, which the validator does not export", path, name)
			}
		}
		for _, name := range exported {
			if strings.HasSuffix(path, ".md") && !slices.Contains(names, name) {
				t.Errorf("%s lacks %s", path, name)
			}
		}
	}
}

func TestBudgetThatLastsUntilTheLastRoundIsNotLow(t *testing.T) {
	for roundLimit, expected := range map[uint64]float64{0: 2, 5: math.Inf(1), 6: 2} {
		study := &studyObservation{StudySummary: governance.StudySummary{
			RoundLimit: roundLimit, ReleaseCount: 3, Budget: &differential.Budget{RoundRho: 1, SpentRho: 3, MaxRho: 5},
		}}
		if actual := study.countAffordableRounds(); actual != expected {
			t.Errorf("rounds=%d gives %v affordable rounds, expected %v", roundLimit, actual, expected)
		}
	}
}

func TestBudgetWarningPrecedesTheEndOfTheWorkstationsBudgets(t *testing.T) {
	severities := map[differential.Decimal]string{19: "info", 20: "warning", 35: "warning"}
	for abortedCount, expectedSeverity := range severities {
		ledger := newTestLedger(t, 4)
		ledger.status.PrivacyBudget = &differential.Budget{RoundRho: 1, SpentRho: 70, MaxRho: 100}
		ledger.status.Uncharged = differential.Uncharged{AbortedRho: abortedCount, NoiselessReleaseCount: 7}
		remainingCount := uint64(30 - min(30, abortedCount))
		ledger.requireMetrics(t, fmt.Sprint("fedledger_privacy_remaining_rounds ", remainingCount))
		var notices noticeList
		inspection := &core.Inspection{Status: &ledger.status, Membership: &ledger.members}
		notices.addPrivacy(new(history).listStudies(inspection, nil, "")[0])
		expected := fmt.Sprintf("30 rounds remain, but only %d for a workstation that has uploaded to each aborted "+
			"round. Releases without noise since protocol 5: 7.", remainingCount)
		if !strings.HasSuffix(notices[0].Text, expected) || fmt.Sprint(notices[0].Severity) != expectedSeverity {
			t.Errorf("the notice is %+v, expected the severity %s and %q", notices[0], expectedSeverity, expected)
		}
	}
}

func TestRoundOfAForeignStudyIsNoPauseAndNoLoss(t *testing.T) {
	ledger := newTestLedger(t, 4)
	for range 2 {
		ledger.study = 0
		ledger.uncreditedStates = map[int]statistics.WorkstationState{0: statistics.StateAbsent}
		ledger.endRound(auditlog.OutcomePublished, 1, 2, 3)
		ledger.study = 1
		ledger.endRound(auditlog.OutcomePublished, 1, 2, 3)
		ledger.endedRounds[len(ledger.endedRounds)-1].States[0] = statistics.StateNotEnrolled
	}
	ledger.members.IsPaused = true
	ledger.adjustInspection = func(inspection *core.Inspection) { inspection.IsForeignRound = true }
	ledger.requireMetrics(t, "fedledger_paused 0",
		`fedledger_own_workstation_lost_rounds{reason="unreported",state="absent",workstation="workstation-0"} 2`)
}

func TestStudiesInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(newStudiesLedger(t).getURL())))
	for _, notice := range []string{
		"in study lung, the last 3 rounds aborted", "in study liver, this hospital has earned nothing in the last 3",
		"read 'fedledger study show sepsis'",
	} {
		browser.WaitForText(ctx, t, "#problem", notice)
	}
	browser.WaitForTexts(ctx, t, map[string]string{
		"#round":                              "Round 7 · lung",
		"#studies tbody tr:nth-child(2)":      "0 of 200differential" + markupName + "epsilon ",
		"#studies tr:has(#study-1) .critical": "active, aborting",
		"#credit-period":                      "Samples of all studies in rounds 1 to 6",
		"#evaluation-title":                   "Model quality of liver",
		"#metric-0":                           "Model of round 4: 0.75",
		"#rounds tbody tr:first-child":        "6liver",
	})
	requireSuccess(t, chromedp.Do(ctx, chromedp.Click(chromedp.CSS("#study-1"))))
	browser.WaitForText(ctx, t, "#studies [aria-current]", "lung")
}
