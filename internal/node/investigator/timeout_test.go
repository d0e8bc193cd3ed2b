package investigator_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// answerWithDoublingGaps sends one answer after 4 s, the next after 8 s, and so on.
func (cluster *fixture) answerWithDoublingGaps(owing []*nodetest.Respondent, afterAnswer func()) {
	startedAt := cluster.GetTime()
	for index, respondent := range owing {
		cluster.RunFor(startedAt.Add(nodetest.PhaseTimeout / 2 << index).Sub(cluster.GetTime()))
		respondent.AnswerUntilReleased()
		afterAnswer()
	}
}

func TestSlowAnswersToASampleAreNotOverdue(t *testing.T) {
	cluster := newFixture(t)
	owing := cluster.runOnlyInvestigatedRound()
	cluster.RunRound(cluster.Workstations...)
	answerAll(owing[:4]...)
	cluster.answerWithDoublingGaps(owing[4:], func() {
		cluster.RunFor(2 * time.Second)
		cluster.restartValidators(cluster.Validators...)
	})
	cluster.requireVerdicts()
	cluster.requireEntryCount(auditlog.TypeClearance, 4)
}

func TestSlowAnswersToASkippedRoundLeaveOnlyTheSourceOverdue(t *testing.T) {
	cluster := newFixture(t)
	cluster.runSkippedRound()
	owing := takeRespondents(cluster.Workstations)
	answerAll(cluster.runInvestigatedRound(cluster.Workstations...)...)
	answerAll(owing[3:7]...)
	cluster.answerWithDoublingGaps(owing[:3], func() { cluster.requireVerdicts() })
	cluster.RunFor(5 * nodetest.PhaseTimeout)
	cluster.requireVerdicts("1 hospital-3 missing_answers")
}

func startAnswers(owing []*nodetest.Respondent) {
	for _, respondent := range owing {
		startRequest(respondent, respondent.BuildRequest(respondent.FetchStanding()))
	}
}

// Hospital 0 sends its ninth answer after almost 9 minutes, and its tenth never.
func TestHospitalCannotPostponeItsVerdictBeyondTenMinutes(t *testing.T) {
	const workstationCount = 10
	cluster := newFixtureOfSize(t, workstationCount)
	members := slices.Clone(cluster.Workstations[:workstationCount])
	for hospital := 1; hospital < 4; hospital++ {
		members = append(members, cluster.Workstations[hospital*workstationCount:][:3]...)
	}
	owing := cluster.runInvestigatedRound(members...)
	deadline := cluster.GetTime().Add(10 * time.Minute)
	startAnswers(owing[workstationCount:])
	cluster.RunFor(nodetest.PhaseTimeout - time.Second)
	answerAll(owing[0])
	startAnswers(cluster.runInvestigatedRound(members...))
	cluster.answerWithDoublingGaps(owing[1:workstationCount-1], func() { cluster.requireVerdicts() })
	cluster.RunFor(deadline.Sub(cluster.GetTime()) + time.Second)
	cluster.requireVerdicts("1 hospital-0 missing_answers")
}

func TestAnswersThatQueueBehindAnEarlierInvestigationAreNotOverdue(t *testing.T) {
	cluster := newFixture(t)
	earlier := cluster.runInvestigatedRound(cluster.Workstations...)
	later := cluster.runOnlyInvestigatedRound()
	cluster.RunRound(cluster.Workstations...)
	answerAll(earlier[3:]...)
	cluster.answerWithDoublingGaps(earlier[:3], func() {})
	answerAll(later...)
	cluster.requireVerdicts()
	cluster.requireEntryCount(auditlog.TypeClearance, 8)
}

// The source never answers. Without a limit, its hospital's other answers would block the roster for 6 timeouts.
func TestOneHospitalCannotBlockARosterByAnsweringSlowly(t *testing.T) {
	cluster := newFixtureOfSize(t, 4)
	source := cluster.Workstations[15]
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations[:15]...)
	source.MaskGarbage()
	cluster.Upload(cluster.Workstations...)
	cluster.WaitForResult(source)
	deadline := cluster.GetTime().Add(3 * nodetest.PhaseTimeout)
	cluster.RunFor(10 * nodetest.Latency)
	owing := takeRespondents(cluster.Workstations)
	answerAll(cluster.runInvestigatedRound(cluster.Workstations...)...)
	startAnswers(owing[:12])
	cluster.answerWithDoublingGaps(owing[12:15], func() { cluster.requireVerdicts() })
	cluster.CheckIn(cluster.Workstations[:12]...)
	cluster.RunFor(deadline.Sub(cluster.GetTime()) + nodetest.PhaseTimeout)
	cluster.requireVerdicts("1 hospital-3 missing_answers")
	cluster.requireEntryCount(auditlog.TypeRoster, 3)
}

func TestSlowAnswersOfMoreThanFHospitalsToASkippedRoundAreNotOverdue(t *testing.T) {
	cluster := newFixture(t)
	cluster.runSkippedRound()
	owing := takeRespondents(cluster.Workstations)
	answerAll(cluster.runInvestigatedRound(cluster.Workstations...)...)
	answerAll(owing[5:7]...)
	cluster.answerWithDoublingGaps(owing[:5], func() { cluster.requireVerdicts() })
}
