package dashboard

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/testing/browser"
)

// conditionTests maps each state of a ledger of 7 hospitals to the expected text by selector.
var conditionTests = map[string]struct {
	prepare  func(*testLedger)
	expected map[string]string
}{
	"3 of 7 validators are silent": {
		func(ledger *testLedger) {
			for index := 4; index < 7; index++ {
				ledger.status.Peers[index].IsConnected = false
			}
		},
		map[string]string{"#readiness.critical": "Ledger stalled", "#problem": "4 of 7 validators are connected"},
	},
	"nobody checks in": {
		func(ledger *testLedger) { ledger.status.Time = startTime.Add(time.Minute) },
		map[string]string{"#readiness.critical": "No check-ins"},
	},
	"the round does not end": {
		func(ledger *testLedger) {
			ledger.status.Time = startTime.Add(time.Hour)
			ledger.status.Rounds[0].RosterCount = 7
		},
		map[string]string{"#readiness.critical": "Round overdue"},
	},
	"every round aborts": {
		func(ledger *testLedger) {
			ledger.endRound(auditlog.OutcomeAborted, 0)
			ledger.endRound(auditlog.OutcomeAborted, 0)
		},
		map[string]string{"#readiness.critical": "Rounds aborting"},
	},
	"a paused ledger ends empty rounds": {
		func(ledger *testLedger) {
			ledger.endPausedRounds()
			ledger.status.Time = startTime.Add(time.Hour)
		},
		map[string]string{"#problem li.info:only-child": "Paused", "#last-result": "idle", "#last-abort:empty": ""},
	},
	"training has resumed": {
		func(ledger *testLedger) {
			ledger.endPausedRounds()
			ledger.members.IsPaused = false
		},
		map[string]string{"#readiness.connected": "Ready"},
	},
	"the own hospital earns nothing": {
		func(ledger *testLedger) {
			ledger.endRound(auditlog.OutcomePublished, 1, 2)
			ledger.endRound(auditlog.OutcomePublished, 1, 2)
		},
		map[string]string{"#readiness.critical": "No credit", "#own-workstations": "check that the agent runs"},
	},
	"the own hospital is suspended": {
		func(ledger *testLedger) { ledger.members.Hospitals[0].IsSuspended = true },
		map[string]string{"#readiness.critical": "Suspended"},
	},
	"others are missing": {
		func(ledger *testLedger) {
			ledger.members.Hospitals[6].IsSuspended = true
			ledger.uncreditedStates = map[int]node.WorkstationState{5: node.StateAbsent, 6: node.StateSuspended}
			ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
		},
		map[string]string{
			"#readiness.connected":           "Ready",
			"#missing tbody tr:nth-child(1)": "hospital-41 of 1dropped out workstation-4",
			"#missing tbody tr:nth-child(2)": "absent workstation-5",
			"#missing tbody tr:nth-child(3)": "suspended workstation-6",
			"#credits li:nth-child(7)":       "hospital-6 suspended",
		},
	},
	"the validator has restarted": {
		func(ledger *testLedger) {
			ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
			ledger.endedRounds = nil
		},
		map[string]string{"#missing-note": "3 dropped out. Names are known only for"},
	},
}

func (ledger *testLedger) endPausedRounds() {
	ledger.members.IsPaused = true
	ledger.abortReason = "0 workstations checked in"
	for range 3 {
		ledger.endRound(auditlog.OutcomeAborted)
	}
}

func TestConditionsInBrowser(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	for name, test := range conditionTests {
		t.Run(name, func(t *testing.T) {
			ledger := newTestLedger(t, 7)
			test.prepare(ledger)
			requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.getURL())))
			browser.WaitForTexts(ctx, t, test.expected)
		})
	}

	ledger := newTestLedger(t, 4)
	ledger.loseOwnCredit()
	ledger.addProposals()
	requireSuccess(t, chromedp.Do(ctx, chromedp.Navigate(ledger.getURL())))
	browser.WaitForTexts(ctx, t, map[string]string{
		"#readiness.warning":             "Losing credit",
		"#own-credit":                    "5 of 8 possible credits · 3 dropped out",
		"#own-workstations tbody tr":     "Round 4: dropped out 3 in a rowAgent, round 3: late: " + markupName,
		"#problem .info":                 "Approval requested",
		"#proposals tbody tr:only-child": "hospital-21 of 32030-01-02 00:00",
	})
}
