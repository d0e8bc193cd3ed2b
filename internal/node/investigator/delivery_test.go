package investigator_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestSketchesSurviveALiarLostShardsAndARestart(t *testing.T) {
	cluster := newFixture(t)
	isLossy := true
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind != wire.KindSketchShard {
			return
		}
		if envelope.From == 0 {
			envelope.Message.Body = slices.Clone(envelope.Message.Body)
			envelope.Message.Body[0] ^= 1
		}
		envelope.IsDropped = isLossy && envelope.From == 3
	}
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations...)
	cluster.RunFor(3 * time.Second)
	cluster.requireEntryCount(auditlog.TypeRoundResult, 0)
	cluster.restartValidators(cluster.Validators[2])
	isLossy = false
	cluster.RequirePublished(cluster.Workstations...)
	cluster.CheckIn(cluster.Workstations...)
	cluster.requireEntryCount(auditlog.TypeClearance, 4)
}

func TestGuestAnswersSurviveLostDeliveriesAndTheEndOfARound(t *testing.T) {
	cluster := newFixture(t)
	owing := cluster.runInvestigatedRound(cluster.Workstations...)
	answerAll(owing[:6]...)
	cluster.Validators[3].Stop()
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindAnswerDelivery
	}
	for _, guest := range owing[6:] {
		guest.Relay = cluster.Validators[1]
		startRequest(guest, guest.BuildRequest(guest.FetchStanding()))
	}
	cluster.RunRound(cluster.Workstations[:6]...)
	cluster.requireEntryCount(auditlog.TypeClearance, 3)
	cluster.Intercept = nil
	cluster.RunFor(2 * time.Second)
	cluster.requireEntryCount(auditlog.TypeClearance, 4)
}

func TestStaggeredAnswersShareCertificates(t *testing.T) {
	const workstationCount, maxCertificateCount = 24, 14
	cluster := newFixtureOfSize(t, workstationCount)
	members := slices.Clone(cluster.Workstations[:workstationCount])
	for hospital := 1; hospital < 4; hospital++ {
		members = append(members, cluster.Workstations[hospital*workstationCount:][:6]...)
	}
	owing := cluster.runInvestigatedRound(members...)
	certificates := map[string]bool{}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		for _, payload := range envelope.ListPayloads(protocol.PayloadAnswers) {
			certificates[string(payload.Body)] = true
		}
	}
	for _, respondent := range owing[:workstationCount] {
		startRequest(respondent, respondent.BuildRequest(respondent.FetchStanding()))
		cluster.RunFor(100 * time.Millisecond)
	}
	cluster.RunFor(3 * time.Second)
	cluster.requireEntryCount(auditlog.TypeClearance, 1)
	if len(certificates) > maxCertificateCount {
		t.Fatalf("the answers take %d certificates, expected at most %d", len(certificates), maxCertificateCount)
	}
}

func TestRelayAsksFurtherValidatorsOnlyAfterASilence(t *testing.T) {
	cluster := newFixtureOfSize(t, 3)
	owing := cluster.runInvestigatedRound(cluster.Workstations...)
	for index, step := range []struct {
		silentIndex        int
		expectedRecipients []int
	}{{-1, []int{1}}, {1, []int{1, 1, 2, 3}}, {1, []int{2}}} {
		var recipients []int
		cluster.Intercept = func(envelope *nodetest.Envelope) {
			if envelope.Message.Kind == wire.KindAnswerDelivery && envelope.To != 0 {
				recipients = append(recipients, envelope.To)
				envelope.IsDropped = envelope.To == step.silentIndex
			}
		}
		owing[index].AnswerUntilReleased()
		if !slices.Equal(recipients, step.expectedRecipients) {
			t.Errorf("answer %d is sent to validators %v, expected %v", index, recipients, step.expectedRecipients)
		}
	}
}
