package investigator_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// censorPayloads keeps payloads of kind from validator 0 for as long as it leads.
func (cluster *fixture) censorPayloads(kind protocol.PayloadKind) {
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.To == 0 && len(envelope.ListPayloads(kind)) > 0 &&
			cluster.Validators[1].Node.GetStatus().Leader == 0
	}
}

// runShortRounds runs rounds without a pause for duration. The workstations answer for each of them.
func (cluster *fixture) runShortRounds(duration time.Duration) {
	for end := cluster.GetTime().Add(duration); cluster.GetTime().Before(end); {
		if cluster.countEntries(auditlog.TypeVerdict) > 0 {
			return
		}
		cluster.RunRound(cluster.Workstations...)
	}
}

func TestLeaderCannotCensorAnAnswerAcrossShortRounds(t *testing.T) {
	cluster := newFixture(t)
	owing := cluster.runOnlyInvestigatedRound()
	answerAll(owing[:7]...)
	cluster.censorPayloads(protocol.PayloadAnswers)
	startRequest(owing[7], owing[7].BuildRequest(owing[7].FetchStanding()))
	cluster.runShortRounds(nodetest.PhaseTimeout + time.Second)
	cluster.requireVerdicts()
	cluster.requireEntryCount(auditlog.TypeClearance, 4)
}

func TestLeaderCannotCensorTheNoticesAcrossShortRounds(t *testing.T) {
	cluster := newFixture(t)
	answerAll(cluster.runOnlyInvestigatedRound()[:7]...)
	cluster.RunFor(nodetest.PhaseTimeout)
	cluster.censorPayloads(protocol.PayloadAnswerNotice)
	cluster.RunRound(cluster.Workstations...)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations[0])
	cluster.requireVerdicts("1 hospital-3 missing_answers")
}

func TestNoticeWaitsForACertificateThatTheEndOfARoundVoids(t *testing.T) {
	cluster := newFixture(t)
	owing := cluster.runOnlyInvestigatedRound()
	answerAll(owing[:7]...)
	request := owing[7].BuildRequest(owing[7].FetchStanding())
	cluster.RunFor(nodetest.PhaseTimeout)
	cluster.censorPayloads(protocol.PayloadAnswers)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations...)
	startRequest(owing[7], request)
	cluster.RequirePublished(cluster.Workstations...)
	cluster.RunFor(3 * nodetest.PhaseTimeout)
	cluster.requireVerdicts()
	cluster.requireEntryCount(auditlog.TypeClearance, 4)
}

func TestRelayCannotKeepTheVerifierBusy(t *testing.T) {
	const floodTime, maxVerifiedCount = 4 * time.Second, 3
	cluster := newFixture(t)
	owing := cluster.runInvestigatedRound(cluster.Workstations...)
	// Validator 3 alternates between two valid deliveries for a guest, and orders neither.
	guest := *owing[4].BuildRequest(owing[4].FetchStanding()).Answer
	for index := range 40 {
		delivery := protocol.AnswerDelivery{Round: 1, Answers: make([]answer.Answer, 30+index%2)}
		for position := range delivery.Answers {
			delivery.Answers[position] = guest
		}
		for target := range 3 {
			cluster.Inject(3, target, wire.NewMessage(wire.KindAnswerDelivery, delivery))
		}
		cluster.RunFor(floodTime / 40)
	}
	verifiedCount := 0
	for _, envelope := range cluster.Delivered {
		if envelope.Message.Kind == wire.KindAnswerAttestation && envelope.From == 0 {
			verifiedCount++
		}
	}
	if verifiedCount == 0 || verifiedCount > maxVerifiedCount {
		t.Errorf("%d deliveries are verified in %v, expected 1 to %d", verifiedCount, floodTime, maxVerifiedCount)
	}
	// The debt for guests must not delay the relay's own hospital.
	for _, respondent := range owing[6:] {
		startRequest(respondent, respondent.BuildRequest(respondent.FetchStanding()))
	}
	cluster.RunFor(20 * nodetest.Latency)
	cluster.requireEntryCount(auditlog.TypeClearance, 1)
}
