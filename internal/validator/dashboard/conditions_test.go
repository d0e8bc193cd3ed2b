package dashboard

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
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
	"the hospital has not accepted the privacy policy": {
		func(ledger *testLedger) {
			ledger.status.PrivacyObstacle = "hospital " + markupName + " has not accepted"
		},
		map[string]string{"#readiness.critical": "Privacy policy", "#problem": markupName + " has not accepted"},
	},
	"two rounds were repeated": {
		func(ledger *testLedger) {
			ledger.clippedCount = 1
			ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3, 4, 5, 6)
			ledger.clippedCount = 7
			ledger.endRound(auditlog.OutcomeAborted, 0, 1, 2, 3, 4, 5, 6)
			ledger.endRound(auditlog.OutcomeAborted, 0, 1, 2, 3, 4, 5, 6)
		},
		map[string]string{
			"#readiness": "Ready", "#last-result": "Round 3 repeated", "#rounds tbody tr:nth-child(3)": "1 clipped",
		},
	},
	"the share key cannot rotate": {
		func(ledger *testLedger) {
			ledger.status.FailingTasks = []host.TaskFailure{{Task: "share_key_rotation", Cause: markupName}}
		},
		map[string]string{"#readiness.warning": "Task failing", "#problem": "share key rotation: " + markupName},
	},
	"one validator is silent and one lags": {
		func(ledger *testLedger) {
			ledger.endRound(auditlog.OutcomePublished, 0)
			ledger.status.Peers[5].IsConnected = false
			ledger.status.Peers[6].Round = 0
		},
		map[string]string{"#readiness.warning": "Quorum at risk", "#committee-size": "one more failure stalls"},
	},
	"the link, the disk and the CPU are slow": {
		(*testLedger).endSlowRound,
		map[string]string{
			"#readiness.warning":           "Credit at risk",
			"#uplink":                      "credit at risk25.0 Mbit/s measured, expected at least 52.0",
			"#downlink":                    "ok1000.0 Mbit/s assumed",
			"#disk-sync":                   "credit at risk300.0 ms",
			"#CPU-steal":                   "credit at risk35%",
			"#last-wait":                   "Waited 9.0 s for " + markupName + ": slow uploads.",
			"#rounds":                      "slow uploads",
			"#waits tbody tr:nth-child(2)": "hospital-2absent workstations2.0 s",
		},
	},
	"a round has stalled without a quorum": {
		func(ledger *testLedger) {
			ledger.endRound(auditlog.OutcomePublished, 0)
			ledger.status.Rounds[0].Waits = []protocol.Wait{{
				Step: protocol.StepQuorum, Duration: 35 * time.Second,
				SilentHospitals: []string{markupName, "hospital-5"},
			}}
		},
		map[string]string{
			"#last-wait":      "Waited 35.0 s for a quorum: " + markupName + ", hospital-5 were out of contact",
			"#waits tbody tr": markupName + ", hospital-5no quorum35.0 s",
		},
	},
	"two hospitals have held the uploads": {
		func(ledger *testLedger) {
			ledger.endRound(auditlog.OutcomePublished, 0)
			ledger.status.Rounds[0].Waits = []protocol.Wait{{
				Step: protocol.StepUploadHold, Duration: 19 * time.Second,
				Hospital: "hospital-5", OtherHospitals: []string{markupName},
			}}
		},
		map[string]string{
			"#last-wait": "Waited 19.0 s for hospital-5, " + markupName +
				": held the uploads past their deadline.",
			"#waits tbody tr": "hospital-5, " + markupName + "held the uploads past their deadline19.0 s",
		},
	},
	"workstations of other hospitals drop out": {
		func(ledger *testLedger) {
			ledger.uncreditedStates = map[int]statistics.WorkstationState{6: statistics.StateAbsent}
			ledger.endRound(auditlog.OutcomePublished, 0, 1, 2)
			ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
			ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3, 4)
		},
		map[string]string{
			"#repeated-dropouts tbody tr:first-child":             "workstation-5hospital-53 of 33",
			"#repeated-dropouts tbody tr:nth-child(2):last-child": "workstation-4hospital-42 of 32",
		},
	},
	"a light gateway has no model and no workstation on the roster": {
		func(ledger *testLedger) {
			ledger.endRound(auditlog.OutcomePublished, 0)
			ledger.models = nil
			ledger.status.IsLightGateway = true
			ledger.status.Phase = protocol.PhaseSubmit
			ledger.status.Time = ledger.status.Time.Add(time.Minute)
		},
		map[string]string{"#readiness.connected": "Ready"},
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
	"the last round was skipped": {
		func(ledger *testLedger) { ledger.endRoundsWithNorms(50_000) },
		map[string]string{"#readiness.warning": "Round skipped"},
	},
	"every other round is skipped": {
		func(ledger *testLedger) { ledger.endRoundsWithNorms(50_000, 300, 50_000, 300) },
		map[string]string{"#readiness.warning": "Round skipped", "#problem": "2 of the last 4 rounds"},
	},
	"every round is skipped": {
		func(ledger *testLedger) { ledger.endRoundsWithNorms(50_000, 50_000) },
		map[string]string{"#readiness.critical": "Model unchanged"},
	},
	"a round was skipped long ago": {
		func(ledger *testLedger) { ledger.endRoundsWithNorms(50_000, 300, 300, 300, 300, 300, 300) },
		map[string]string{"#readiness.connected": "Ready"},
	},
	"the last aggregate was scaled": {
		func(ledger *testLedger) { ledger.endRoundsWithNorms(1200) },
		map[string]string{"#readiness.warning": "Over budget"},
	},
	"a verdict is logged and not yet applied": {
		func(ledger *testLedger) {
			ledger.endRoundsWithNorms(300)
			ledger.guiltyHospitals = []string{markupName}
		},
		map[string]string{"#readiness.critical": "Hospital guilty", "#problem": markupName},
	},
	"a guilty hospital is still suspended": {
		func(ledger *testLedger) {
			ledger.convictHospital()
			ledger.members.Hospitals[1].IsSuspended = true
		},
		map[string]string{"#readiness.critical": "Hospital guilty", "#problem": markupName},
	},
	"a guilty hospital has been resumed": {
		(*testLedger).convictHospital,
		map[string]string{"#readiness.connected": "Ready"},
	},
	"few workstations earn credit": {
		func(ledger *testLedger) {
			for range 3 {
				ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
			}
		},
		map[string]string{"#readiness.warning": "Low participation"},
	},
	"the own hospital loses every third round": {
		func(ledger *testLedger) {
			for range 34 {
				ledger.endRound(auditlog.OutcomePublished, 1, 2, 3, 4, 5, 6)
				ledger.endRoundsWithNorms(0, 0)
			}
		},
		map[string]string{"#readiness.warning": "Credit low", "#problem": "33%"},
	},
	"no trainer reports the metric": {
		func(ledger *testLedger) {
			ledger.members.Settings.Metrics = "accuracy:0:1"
			ledger.endRoundsWithNorms(0, 0, 0)
		},
		map[string]string{"#readiness.warning": "Not evaluated"},
	},
	"shares of the round are lost": {
		func(ledger *testLedger) { ledger.status.RoundFailsAt = startTime.Add(time.Minute) },
		map[string]string{"#readiness.critical": "Round failing"},
	},
	"the share key is lost": {
		func(ledger *testLedger) { ledger.status.IsShareKeyMissing = true },
		map[string]string{"#readiness.warning": "Data missing"},
	},
	"the model is lost": {
		func(ledger *testLedger) { ledger.status.IsModelMissing = true },
		map[string]string{"#readiness.warning": "Data missing"},
	},
	"a peer has another protocol version": {
		func(ledger *testLedger) {
			ledger.status.Peers[1] = protocol.PeerHealth{Hospital: markupName, ProtocolVersion: 1}
		},
		map[string]string{"#readiness.warning": "Version mismatch", "#problem": markupName},
	},
	"no quorum accepts the validator's deliveries": {
		func(ledger *testLedger) {
			ledger.status.IsReady = false
			ledger.status.IsIsolated = true
		},
		map[string]string{"#readiness.critical": "Isolated"},
	},
	"the validators refuse the key": {
		func(ledger *testLedger) {
			clear(ledger.status.Peers)
			ledger.status.IsReady = false
			ledger.status.IsKeyRejected = true
		},
		map[string]string{"#readiness.critical": "Not a member", "#problem": "removed, replaced or not yet added"},
	},
	"a slow link has isolated the validator": {
		func(ledger *testLedger) {
			ledger.endSlowRound()
			ledger.status.IsReady = false
			ledger.status.IsIsolated = true
		},
		map[string]string{"#readiness.critical": "Isolated", "#problem": "Credit at risk: uplink 25.0"},
	},
	"the validator awaits other hospitals' data": {
		func(ledger *testLedger) { ledger.status.AwaitedHospitals = []string{"hospital-2"} },
		map[string]string{"#readiness.critical": "Not voting"},
	},
	"a paused ledger ends empty rounds": {
		func(ledger *testLedger) {
			ledger.endPausedRounds()
			ledger.status.Time = startTime.Add(time.Hour)
		},
		map[string]string{"#problem li.info:only-child": "Paused", "#last-result": "idle", "#last-abort:empty": ""},
	},
	"the ledger is halted for an upgrade": {
		func(ledger *testLedger) {
			ledger.status.UpgradeHalt = &protocol.UpgradeHalt{IsReady: true}
			ledger.status.Time = startTime.Add(time.Hour)
		},
		map[string]string{"#problem li.warning:only-child": "Halted for an upgrade"},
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
			ledger.uncreditedStates = map[int]statistics.WorkstationState{
				5: statistics.StateAbsent, 6: statistics.StateSuspended,
			}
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

// endRoundsWithNorms publishes one round with all 7 workstations for each of aggregateNorms.
func (ledger *testLedger) endRoundsWithNorms(aggregateNorms ...uint64) {
	for _, ledger.aggregateNorm = range aggregateNorms {
		ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3, 4, 5, 6)
	}
}

// convictHospital logs a verdict against hospital 1, and ends three more rounds.
func (ledger *testLedger) convictHospital() {
	ledger.endRoundsWithNorms(300)
	ledger.appendEntries(auditlog.Verdict{
		Header: auditlog.Header{Type: auditlog.TypeVerdict, Round: 1}, Hospital: markupName,
		Verdict: auditlog.VerdictGuilty,
	})
	ledger.endRoundsWithNorms(300, 300, 300)
}

func (ledger *testLedger) endSlowRound() {
	ledger.endRound(auditlog.OutcomePublished, 0)
	ledger.status.Link = protocol.LinkStatus{
		SendBytesPerSecond: 25e6 / 8, RequiredSendBytesPerSecond: 52e6 / 8, IsSendMeasured: true,
		ReceiveBytesPerSecond: 1e9 / 8, RequiredReceiveBytesPerSecond: 18e6 / 8,
	}
	record := &ledger.status.Rounds[0]
	record.SyncTime = 300 * time.Millisecond
	record.StealRatio = 0.35
	record.Waits = []protocol.Wait{
		{Step: protocol.StepUpload, Hospital: markupName, Duration: 9 * time.Second},
		{Step: protocol.StepAbsence, Hospital: "hospital-2", Duration: 2 * time.Second},
	}
}

func TestMetricsNameTheCauseOfASlowRound(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.endSlowRound()
	ledger.requireMetrics(t,
		`fedledger_last_round_wait_seconds{hospital="hospital-2",step="absence"} 2`,
		`fedledger_last_round_wait_seconds{hospital="",step="leader"} 0`,
		`fedledger_link_bytes_per_second{direction="send"} 3.125e+06`,
		"fedledger_last_round_sync_seconds 0.3",
		"fedledger_last_round_cpu_steal_ratio 0.35",
		`fedledger_credit_at_risk{resource="uplink"} 1`,
		`fedledger_credit_at_risk{resource="downlink"} 0`,
	)
}

func (ledger *testLedger) endPausedRounds() {
	ledger.members.IsPaused = true
	ledger.abortReason = "0 workstations checked in"
	for range 3 {
		ledger.endRound(auditlog.OutcomeAborted)
	}
}

func TestRepeatedRoundsRaiseNoAlert(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	ledger.clippedCount = 4
	ledger.endRound(auditlog.OutcomeAborted, 0, 1, 2, 3)
	ledger.endRound(auditlog.OutcomeAborted, 0, 1, 2, 3)
	ledger.requireMetrics(t, "fedledger_last_round_published 1", "fedledger_consecutive_unpublished_rounds 0")
}

func TestMetricsOfTheLastRoundSkipIdleRounds(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3)
	ledger.status.Rounds[0].CreditedCount = 4
	ledger.endPausedRounds()
	ledger.members.IsPaused = false
	ledger.requireMetrics(t, "fedledger_last_round_published 1", "fedledger_last_round_credited_workstations 4")
	ledger.endRound(auditlog.OutcomeAborted)
	ledger.requireMetrics(t, "fedledger_last_round_published 0")
}

// The browser's test waits minutes for a wrong badge, so this one states it at once.
func TestBadgeOfEachCondition(t *testing.T) {
	for name, test := range conditionTests {
		ledger := newTestLedger(t, 7)
		test.prepare(ledger)
		_, body := ledger.sendRequest(t, http.MethodGet, "", "/api/state")
		var actual struct{ Notices noticeList }
		requireSuccess(t, json.Unmarshal([]byte(body), &actual))
		badge := append(actual.Notices, notice{Severity: "connected", Label: "Ready"})[0]
		for selector, expected := range test.expected {
			severity, isBadge := strings.CutPrefix(selector, "#readiness.")
			if isBadge && (badge.Severity != severity || badge.Label != expected) {
				t.Errorf("%s: the badge is %+v, expected %s %q", name, badge, severity, expected)
			}
		}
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
