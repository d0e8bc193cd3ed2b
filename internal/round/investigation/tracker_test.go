package investigation

import (
	"bytes"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func TestNewKeysDoNotAvoidTheThirdStrike(t *testing.T) {
	ledger := newLedger(t)
	for strikeCount := 1; strikeCount <= 3; strikeCount++ {
		ledger.runInvestigation(auditlog.TriggerSampled, 0, 1, 2)
		ledger.requireStanding(strikeCount, false)
		ledger.replaceKey()
		ledger.requireStanding(strikeCount, strikeCount < 3)
	}
	ledger.recordAnswers(1, 3)
	ledger.requireStanding(2, true)
	ledger.endRound("", 3)
	ledger.requireStanding(1, true)
}

func TestOnlyStrikesOfAppliedRoundsExpire(t *testing.T) {
	for trigger, expectedStrikeCount := range map[string]int{
		auditlog.TriggerSampled: 0, auditlog.TriggerAfterFailure: 0,
		auditlog.TriggerSkipped: 1, auditlog.TriggerOverBudget: 0,
	} {
		ledger := newLedger(t)
		ledger.runInvestigation(trigger, 0, 1, 2)
		for range 8 {
			ledger.requireStanding(1, false)
			ledger.endRound("")
			ledger.runInvestigation(auditlog.TriggerSampled, 0, 1, 2, 3)
		}
		ledger.requireStanding(expectedStrikeCount, expectedStrikeCount == 0)
	}
}

func TestRepeatedAnswersAndNoticesCountOnce(t *testing.T) {
	ledger := newLedger(t)
	ledger.members.Workstations[1].Hospital = "hospital-0"
	ledger.roster[1].Hospital = 0
	ledger.endRound(auditlog.TriggerSkipped)
	ledger.recordAnswers(1, 0, 0)
	for _, author := range []identity.ValidatorIndex{0, 1, 1, 0} {
		ledger.CountNotice(author, 1, ledger.round)
	}
	ledger.requireStanding(0, true)
	if actual := ledger.countAnswerEntries(); actual != 1 {
		t.Fatalf("the log has %d answers, expected 1", actual)
	}
}

func TestEvictionBoundsTheSnapshotAndKeepsStrikes(t *testing.T) {
	ledger := newLedger(t)
	ledger.rosterBytes = MaxOverdueBytes * 2 / 5
	for range 3 {
		ledger.runInvestigation(auditlog.TriggerSkipped, 0, 1, 2)
	}
	ledger.replaceKey()
	if actual := ledger.state.ListAnswerableRounds(); !slices.Equal(actual, []uint64{2, 3}) {
		t.Fatalf("rounds %v are answerable, expected 2 and 3", actual)
	}
	ledger.recordAnswers(1, 3)
	ledger.requireStanding(3, false)
}

func TestSessionLeavesItsSnapshotUnchanged(t *testing.T) {
	ledger := newLedger(t)
	ledger.endRound(auditlog.TriggerSampled)
	ledger.recordAnswers(1, 0)
	state := ledger.Finish(nil)
	expected := wire.Encode(state)
	ledger.Tracker = NewTracker(state, &ledger.members, ledger.appendEntry)
	ledger.recordAnswers(1, 1, 2)
	if !bytes.Equal(wire.Encode(state), expected) {
		t.Fatal("the tracker has modified the state that it started from")
	}
}

func TestOnlyRoundsOverTheirBudgetBlockARoster(t *testing.T) {
	for trigger, expected := range map[string]bool{
		auditlog.TriggerSampled: false, auditlog.TriggerSkipped: true, auditlog.TriggerOverBudget: true,
	} {
		ledger := newLedger(t)
		ledger.endRound(trigger)
		if second, third := ledger.IsRosterBlocked(2), ledger.IsRosterBlocked(3); second || third != expected {
			t.Errorf("%s: rosters 2 and 3 are blocked: %t, %t; expected false, %t", trigger, second, third, expected)
		}
	}
}

func TestTriggers(t *testing.T) {
	ledger := newLedger(t)
	policy := ledger.GetPolicy(100)
	sampledCount := 0
	for index := range 1600 {
		result := &protocol.Result{IsModelApplied: true, AggregateNorm: 100, Seed: wire.HashBytes(wire.Encode(index))}
		if policy.FindTrigger(result) != "" {
			sampledCount++
		}
	}
	if sampledCount < 70 || sampledCount > 130 {
		t.Errorf("%d of 1600 rounds are sampled, expected about 100", sampledCount)
	}
	ledger.RecordFailure()
	ledger.endRound("")
	for expected, result := range map[string]*protocol.Result{
		auditlog.TriggerSkipped:      {},
		auditlog.TriggerOverBudget:   {IsModelApplied: true, AggregateNorm: 101},
		auditlog.TriggerAfterFailure: {IsModelApplied: true},
	} {
		if actual := ledger.GetPolicy(100).FindTrigger(result); actual != expected {
			t.Errorf("trigger is %q, expected %q", actual, expected)
		}
	}
	ledger.endRound(auditlog.TriggerAfterFailure)
	if actual := ledger.GetPolicy(100); actual != (Policy{Budget: 100, Interval: 16}) {
		t.Errorf("the policy of the next round is %+v, expected only samples", actual)
	}
}
