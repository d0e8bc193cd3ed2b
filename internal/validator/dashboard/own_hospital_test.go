package dashboard

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// loseOwnCredit makes workstation-0 drop out of rounds 2 to 4, while a second one of its hospital is credited.
func (ledger *testLedger) loseOwnCredit() {
	ledger.members.Workstations = append(ledger.members.Workstations,
		membership.Workstation{Name: "second", Hospital: "hospital-0"})
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3, 4)
	for range 3 {
		ledger.endRound(auditlog.OutcomePublished, 1, 2, 3, 4)
	}
	ledger.reports = map[uint32]protocol.FailureReport{0: {Round: 3, Outcome: "late", Reason: markupName}}
}

// addProposals adds four, of which only the first awaits hospital-0.
func (ledger *testLedger) addProposals() {
	motion := governance.Motion{
		Change:            governance.Change{Kind: governance.PauseTraining},
		ExpiresUnixMillis: startTime.Add(24 * time.Hour).UnixMilli(),
	}
	ledger.proposals = []governance.Proposal{
		{ID: 1, Proposer: "hospital-2", Motion: motion, Approvers: []string{"hospital-2"}},
		{ID: 2, Motion: motion, Approvers: []string{"hospital-0"}},
		{ID: 3, Motion: motion, Approvers: []string{markupName, "hospital-2", "hospital-3"}},
		{ID: 4, Motion: governance.Motion{ExpiresUnixMillis: startTime.UnixMilli()}},
	}
}

func (ledger *testLedger) requireMetrics(t *testing.T, expectedLines ...string) {
	t.Helper()
	_, body := ledger.sendRequest(t, http.MethodGet, "", "/metrics")
	for _, expected := range expectedLines {
		if !strings.Contains(body, expected+"\n") {
			t.Errorf("the metrics lack %s", expected)
		}
	}
}

func TestMetricsOfOwnHospital(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.loseOwnCredit()
	ledger.addProposals()
	ledger.members.IsPaused = true
	ledger.endRound(auditlog.OutcomeAborted)
	ledger.requireMetrics(t,
		`fedledger_own_workstation_lost_rounds{reason="late",state="dropout",workstation="workstation-0"} 3`,
		`fedledger_own_workstation_lost_rounds{reason="",state="",workstation="second"} 0`,
		`fedledger_own_recent_outcomes{state="credited"} 5`,
		`fedledger_own_recent_outcomes{state="dropout"} 3`,
		"fedledger_proposals_awaiting_approval 1",
		"fedledger_own_suspended 0",
		`fedledger_build_info{version="`+GetProgramVersion()+`"} 1`)

	// The report of round 3 does not explain a later interruption.
	ledger.members.IsPaused = false
	ledger.endRound(auditlog.OutcomePublished, 0, 1, 2, 3, 4)
	ledger.uncreditedStates = map[int]statistics.WorkstationState{0: statistics.StateAbsent}
	ledger.endRound(auditlog.OutcomePublished, 1, 2, 3, 4)
	ledger.members.Hospitals[0].IsSuspended = true
	ledger.requireMetrics(t, "fedledger_own_suspended 1",
		`fedledger_own_workstation_lost_rounds{reason="unreported",state="absent",workstation="workstation-0"} 1`)
}
