package investigator_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/wire"
)

func TestHonestAnswersClearEveryHospital(t *testing.T) {
	cluster := newFixture(t)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	// The sketches must account for the masks of the dropout, which is released without an answer.
	credited := cluster.Workstations[1:]
	cluster.Upload(credited...)
	cluster.RequirePublished(credited...)
	for _, workstation := range cluster.Workstations {
		workstation.Respondent.AnswerUntilReleased()
	}
	cluster.requireEntryCount(auditlog.TypeAnswer, len(credited))
	cluster.requireEntryCount(auditlog.TypeClearance, 4)
	cluster.RunRound(cluster.Workstations...)
	cluster.requireEntryCount(auditlog.TypeInvestigationEnd, 1)
	cluster.requireVerdicts()
}

func TestFalseAnswerSuspendsItsHospital(t *testing.T) {
	cluster := newFixture(t)
	owing := cluster.runInvestigatedRound(cluster.Workstations...)
	cluster.CheckIn(cluster.Workstations[6]) // The roster must leave out this check-in, which precedes the verdict.
	clear(owing[7].Plaintext)
	answerAll(owing...)
	cluster.requireVerdicts("1 hospital-3 sketch_mismatch")
	cluster.requireRefusedCheckIn(cluster.Workstations[7], "guilty")
	startedAt := cluster.GetTime()
	result := cluster.RunRound(cluster.Workstations[:6]...)
	if elapsed := cluster.GetTime().Sub(startedAt); result.DropoutCount != 0 || elapsed > 2*time.Second {
		t.Fatalf("round 2 has %d dropouts and takes %v, expected no wait for the guilty", result.DropoutCount, elapsed)
	}
	cluster.requireRefusedCheckIn(cluster.Workstations[6], "")
	if !cluster.Workstations[6].Opening.Hospitals[3].IsSuspended {
		t.Fatal("the guilty hospital is not suspended in round 3")
	}
}

func TestRefutationsConvictEachHospitalWithAFalseEdgeOnce(t *testing.T) {
	cluster := newFixture(t)
	owing := cluster.runInvestigatedRound(cluster.Workstations...)
	for _, liar := range owing[4:] {
		liar.AnswerWithFalseEdges(0, 1)
	}
	cluster.requireEntryCount(auditlog.TypeClearance, 2)
	// The disputes of this answer become void through another workstation's refutations.
	standing := owing[3].SendRequest(owing[3].BuildRequest(owing[3].FetchStanding()))
	if len(standing.Disputes) != 2 {
		t.Fatalf("the answer has %d disputes, expected one for each of 2 hospitals", len(standing.Disputes))
	}
	answerAll(owing[:4]...)
	cluster.requireVerdicts("1 hospital-2 false_edge", "1 hospital-3 false_edge")
	cluster.requireEntryCount(auditlog.TypeRefutation, 2)
	cluster.requireEntryCount(auditlog.TypeDisputeEnd, 2)
	cluster.requireEntryCount(auditlog.TypeClearance, 4)
}

func TestRefutingAnHonestEdgeConvictsTheRefuter(t *testing.T) {
	cluster := newFixture(t)
	owing := cluster.runInvestigatedRound(cluster.Workstations...)
	answerAll(owing[:7]...)
	owing[7].AnswerWithFalseEdges(0)
	cluster.requireEntryCount(auditlog.TypeClearance, 3)
	answerAll(owing[7])
	cluster.requireVerdicts("1 hospital-3 false_edge")
}

func TestFaultyValidatorCannotAnswerForAnHonestWorkstation(t *testing.T) {
	cluster := newFixture(t)
	owing := cluster.runInvestigatedRound(cluster.Workstations...)
	faulty := cluster.Validators[3]
	forged := owing[0].BuildRequest(owing[0].FetchStanding())
	forged.Answer.MaskedSketch[0] ^= 1
	refusal := owing[0].Relay.Call(owing[0].Owner.Key, forged).Refusal
	if refusal == nil || refusal.Code != protocol.RefusalInvalid {
		t.Fatalf("a forged answer has refusal %v, expected %s", refusal, protocol.RefusalInvalid)
	}
	delivery := protocol.AnswerDelivery{Round: 1, Answers: []answer.Answer{*forged.Answer}}
	cluster.Inject(faulty.Index, 0, wire.NewMessage(wire.KindAnswerDelivery, delivery))
	summary := protocol.AnswerSummary{Round: 1, Answers: []protocol.VerifiedAnswer{{Workstation: 0}}}
	attestation := identity.Attestation{Signer: 3, Signature: faulty.Key.Sign(summary.ComputeDigest(cluster.Committee))}
	certificate := protocol.AnswerCertificate{Summary: summary, Attestations: []identity.Attestation{attestation}}
	faulty.BroadcastPayload(2, protocol.PayloadAnswers, certificate)
	cluster.RunFor(2 * time.Second)
	for _, envelope := range cluster.Delivered {
		if envelope.Message.Kind == wire.KindAnswerAttestation {
			t.Fatalf("validator %d has signed a forged answer", envelope.From)
		}
	}
	cluster.requireEntryCount(auditlog.TypeAnswer, 0)
	answerAll(owing...)
	cluster.requireVerdicts()
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	cluster := newFixture(t)
	owing := cluster.runInvestigatedRound(cluster.Workstations...)
	answerAll(owing[0])
	refutation := owing[7].BuildRequest(owing[7].AnswerWithFalseEdges(0)).Refutations
	refutation[40] ^= 1
	foreign := owing[2].BuildRequest(owing[2].FetchStanding())
	for name, test := range map[string]struct {
		sender  int
		request protocol.Request
	}{
		"no answer":        {1, protocol.Request{Operation: protocol.SubmitAnswer}},
		"foreign answer":   {1, foreign},
		"empty answer":     {1, protocol.Request{Operation: foreign.Operation, Answer: &answer.Answer{Workstation: 1}}},
		"short refutation": {7, protocol.Request{Operation: protocol.SubmitRefutations, Refutations: refutation[1:]}},
		"wrong refutation": {7, protocol.Request{Operation: protocol.SubmitRefutations, Refutations: refutation}},
	} {
		test.request.Round = 1
		refusal := cluster.Validators[0].Call(cluster.Workstations[test.sender].Key, test.request).Refusal
		if refusal == nil || refusal.Code != protocol.RefusalInvalid {
			t.Errorf("%s: refusal is %v, expected %s", name, refusal, protocol.RefusalInvalid)
		}
	}
}
