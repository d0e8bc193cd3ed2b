package investigation

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/normproof"
)

// refuteHospital2 gives the late answer of workstation 3, and proves that the cleared hospital 2 has a false edge.
func (ledger *ledger) refuteHospital2(round uint64) {
	edge := protocol.Edge{Neighbor: 2, Hospital: 2, Commitment: normproof.Commitment{1}}
	late := protocol.VerifiedAnswer{Workstation: 3, Hospital: 3, Edges: protocol.EdgeList{}.AppendEdge(edge)}
	ledger.RecordSummary(&protocol.AnswerSummary{Round: round, Answers: []protocol.VerifiedAnswer{late}})
	recomputed := &protocol.RecomputedEdge{Commitment: edge.Commitment}
	recomputed.Evidence.Dispute.Member = ledger.roster[3]
	recomputed.Evidence.Dispute.Neighbor = ledger.roster[2]
	ledger.RecordSummary(&protocol.AnswerSummary{Round: round, Edge: recomputed})
}

func TestOneConvictionLiftsOneStrikeOfSkippedRounds(t *testing.T) {
	for trigger, keptCount := range map[string]int{auditlog.TriggerSkipped: 3, auditlog.TriggerOverBudget: 0} {
		ledger := newLedger(t)
		for range 4 {
			ledger.runInvestigation(trigger, 0, 1, 2)
		}
		ledger.refuteHospital2(1)
		ledger.refuteHospital2(2)
		ledger.members.Hospitals[2].IsSuspended = true
		ledger.endRound("")
		ledger.refuteHospital2(3)
		ledger.refuteHospital2(4)
		ledger.endRound("")
		ledger.requireStanding(keptCount, keptCount == 0)
		ledger.endRound("", 2, 3, 4)
		ledger.requireStanding(0, true)
	}
}

func TestHospitalWithAStrikeLiftsNoOtherStrike(t *testing.T) {
	ledger := newLedger(t)
	ledger.runInvestigation(auditlog.TriggerSkipped, 0, 1, 2)
	ledger.runInvestigation(auditlog.TriggerSkipped, 0, 1, 3)
	ledger.refuteHospital2(1)
	ledger.requireStanding(1, true)
}

func TestLateAnswerLiftsTheStrikeWhileTheSourceIsOverdue(t *testing.T) {
	ledger := newLedger(t)
	ledger.runInvestigation(auditlog.TriggerSkipped, 0, 1)
	ledger.recordAnswers(1, 3)
	ledger.requireStanding(0, true)
}

func TestWithheldAnswerPreventsNoSample(t *testing.T) {
	ledger := newLedger(t)
	for pendingCount := 1; pendingCount <= 4; pendingCount++ {
		ledger.endRound(auditlog.TriggerSampled)
		if policy := ledger.GetPolicy(100); policy.Interval != 16 {
			t.Errorf("the interval is %d with %d pending investigations, expected 16", policy.Interval, pendingCount)
		}
		if isBlocked := ledger.IsRosterBlocked(ledger.round); isBlocked != (pendingCount == 4) {
			t.Errorf("the roster is blocked: %t with %d pending investigations", isBlocked, pendingCount)
		}
	}
}

// The workstation is on each of these rosters before its first deadline.
func TestOneLostWorkstationDoesNotExcludeItsHospital(t *testing.T) {
	ledger := newLedger(t)
	for _, trigger := range []string{auditlog.TriggerSampled, auditlog.TriggerSkipped, auditlog.TriggerSkipped} {
		ledger.endRound(trigger)
	}
	for round := uint64(1); round <= 3; round++ {
		ledger.recordAnswers(round, 0, 1, 2)
		ledger.passDeadline(round)
	}
	ledger.requireStanding(3, false)
	ledger.replaceKey()
	ledger.requireStanding(3, true)
	ledger.runInvestigation(auditlog.TriggerSkipped, 0, 1, 2)
	ledger.replaceKey()
	ledger.requireStanding(4, false)
}

func TestSimultaneousStrikesForTwoWorkstationsExcludeTheirHospital(t *testing.T) {
	for name, lastAnswers := range map[string][]uint32{"another one": {0, 1, 3}, "both": {0, 1}} {
		ledger := newLedger(t)
		ledger.members.Workstations[2].Hospital = "hospital-3"
		ledger.roster[2].Hospital = 3
		for range 3 {
			ledger.endRound(auditlog.TriggerSampled)
		}
		for index, answers := range [][]uint32{{0, 1, 2}, {0, 1, 2}, lastAnswers} {
			ledger.recordAnswers(uint64(index+1), answers...)
			ledger.passDeadline(uint64(index + 1))
		}
		ledger.replaceKey()
		if ledger.CheckEligibility(3) == nil {
			t.Errorf("%s: hospital 3 is eligible, expected its exclusion", name)
		}
	}
}
