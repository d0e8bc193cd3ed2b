package investigator_test

import (
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// makeLastWorkstationOverdue runs two rounds, and leaves only the first one's answer of workstation 7 missing.
func (cluster *fixture) makeLastWorkstationOverdue() *nodetest.Respondent {
	owing := cluster.runOnlyInvestigatedRound()
	answerAll(owing[:7]...)
	cluster.Validators[3].BroadcastPayload(2, protocol.PayloadAnswerNotice, protocol.AnswerNotice{Round: 1})
	cluster.RunFor(2 * nodetest.PhaseTimeout)
	cluster.requireVerdicts() // The next round has not ended.
	cluster.RunRound(cluster.Workstations...)
	cluster.requireVerdicts("1 hospital-3 missing_answers")
	cluster.requireRefusedCheckIn(cluster.Workstations[7], "owes an answer for round 1")
	return owing[7]
}

func TestLateAnswerClearsAfterANewEpochAndASnapshot(t *testing.T) {
	cluster := newFixture(t)
	late := cluster.makeLastWorkstationOverdue()
	cluster.RunRound(cluster.Workstations[:7]...)
	added := cluster.AddHospital()
	cluster.Validators[3].Disk = memorystore.New()
	cluster.restartValidators(cluster.Validators[3])
	cluster.requireRefusedCheckIn(cluster.Workstations[7], "owes an answer for round 1")
	late.Relay = added
	late.AnswerUntilReleased()
	cluster.requireEntryCount(auditlog.TypeClearance, 4)
	cluster.RunRound(cluster.Workstations...)
}

func TestQuorumCancelsAnInvestigation(t *testing.T) {
	cluster := newFixture(t)
	late := cluster.makeLastWorkstationOverdue()
	motion := governance.Motion{
		Change:            governance.Change{Kind: governance.CancelInvestigation, Round: 2},
		ExpiresUnixMillis: cluster.GetTime().Add(time.Hour).UnixMilli(),
	}
	operator := cluster.Validators[0]
	request := protocol.Request{Operation: protocol.SubmitAction, Action: &governance.Action{Propose: &motion}}
	refusal := operator.Call(operator.Key, request).Refusal
	if refusal == nil || !strings.Contains(refusal.Reason, "round 2 has no open investigation") {
		t.Fatalf("canceling a round without an investigation has refusal %v", refusal)
	}
	cluster.ApproveChange(governance.Change{Kind: governance.CancelInvestigation, Round: 1})
	cluster.RunFor(3 * time.Second)
	if !late.FetchStanding().IsReleased {
		t.Fatal("the workstation is not released by the cancellation")
	}
	cluster.RunRound(cluster.Workstations...)
}

// runSkippedRound has workstation 7 upload an oversized update, and never answer.
func (cluster *fixture) runSkippedRound() {
	source := cluster.Workstations[7]
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations[:7]...)
	source.MaskGarbage()
	cluster.Upload(cluster.Workstations...)
	if result := cluster.WaitForResult(source); result.IsModelApplied || !result.IsInvestigated {
		cluster.t.Fatalf("result is %+v, expected a skipped and investigated round", result)
	}
	cluster.RunFor(10 * nodetest.Latency)
}

func TestSkippedRoundBlocksTheRosterAfterNextUntilItsVerdicts(t *testing.T) {
	cluster := newFixture(t)
	cluster.runSkippedRound()
	cluster.runSkippedRound()
	cluster.CheckIn(cluster.Workstations...)
	cluster.RunFor(time.Second)
	cluster.requireEntryCount(auditlog.TypeRoster, 2)
	// No process lives for submit_timeout, so the verdict needs the stored timers.
	for range 5 {
		cluster.restartValidators(cluster.Validators...)
		cluster.RunFor(nodetest.PhaseTimeout / 2)
	}
	cluster.requireVerdicts("1 hospital-3 missing_answers")
	honest := cluster.Workstations[:7]
	cluster.Mask(honest...)
	cluster.Upload(honest...)
	if result := cluster.RequirePublished(honest...); result.DropoutCount != 0 || !result.IsModelApplied {
		t.Fatalf("result is %+v, expected an applied round without the source", result)
	}
}

func TestNoticeWaitsForAKnownCertificate(t *testing.T) {
	cluster := newFixture(t)
	owing := cluster.runOnlyInvestigatedRound()
	deadline := cluster.GetTime().Add(nodetest.PhaseTimeout)
	answerAll(owing[:7]...)
	cluster.RunRound(cluster.Workstations...)
	request := owing[7].BuildRequest(owing[7].FetchStanding())
	// Validator 0 leads, and does not see the answer until well after the deadline.
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		isAnswer := len(envelope.ListPayloads(protocol.PayloadAnswers)) > 0
		envelope.IsDropped = isAnswer && envelope.To == 0 && cluster.GetTime().Before(deadline.Add(2*time.Second))
	}
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - 200*time.Millisecond)
	startRequest(owing[7], request)
	cluster.RunFor(nodetest.PhaseTimeout)
	cluster.requireEntryCount(auditlog.TypeClearance, 4)
	cluster.requireVerdicts()
}
