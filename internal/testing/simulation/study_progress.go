package simulation

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
)

// This file checks that no study starves. It bounds each due time from the log, without the product's schedule.

const (
	// minServedCount is the number of rounds that each study must get before the run ends.
	minServedCount = 2
	// maxTasklessTime is how long the run waits for hospitals to join a study.
	maxTasklessTime    = 20 * time.Second
	maxStudyRoundCount = 200
)

// studyTimes is what the log says about a study's turn.
type studyTimes struct {
	// taskNumber is 0 while the study cannot train. It last changed at the elapsed time taskChangedAt.
	taskNumber        uint64
	taskChangedAt     time.Duration
	taskConfiguration map[string]string
	// taskIssuedAt is the agreed time of that change, and dueAt one from which the study is certainly due.
	taskIssuedAt, dueAt time.Time
	// abortCount counts the consecutive aborts that may have increased the backoff.
	abortCount int
	// servedCount counts the rounds that no change has cut short.
	servedCount int
	// overtakers lists the studies that have had a round since this one became due.
	overtakers []*studyHistory
}

// getDelay bounds the time from the issue of a task until it is due, without a backoff.
func (study *studyHistory) getDelay() time.Duration {
	return time.Duration(study.settings.TrainingTime + study.settings.RoundPeriod)
}

func (history *history) recordTask(entry *auditlog.Task) {
	study := history.studies[entry.Study]
	if entry.Task == study.taskNumber && study.taskChangedAt > 0 {
		return
	}
	study.taskNumber = entry.Task
	study.taskChangedAt = history.world.Elapsed
	study.taskConfiguration = study.configuration
	study.overtakers = nil
	study.taskIssuedAt = history.getCurrentRound().result.Time
	if dueAt := study.taskIssuedAt.Add(study.getDelay()); dueAt.After(study.dueAt) {
		study.dueAt = dueAt
	}
}

// recordTurn follows each result.
func (history *history) recordTurn(ended *roundHistory) {
	study, result := ended.study, ended.result
	timeout := time.Duration(study.settings.CheckInTimeout)
	isForChange := round.HasEndedForChange(result.AbortReason)
	switch {
	case isForChange && result.Time.Sub(ended.agreedOpenedAt) < timeout:
		history.world.count("rounds ended early for a change")
		return
	case result.Outcome == auditlog.OutcomeAborted && !result.IsRepeated:
		study.abortCount++
	default:
		study.abortCount = 0
	}
	if !isForChange || result.Time.Sub(study.taskIssuedAt) >= time.Duration(study.settings.TrainingTime)+timeout {
		study.servedCount++
	}
	var backoff time.Duration
	if study.abortCount > 0 {
		backoff = min(time.Hour, timeout<<min(2*(study.abortCount-1), 20))
	}
	study.dueAt = result.Time.Add(study.getDelay() + backoff)
	if study.id != 0 {
		history.world.count("studies: rounds " + result.Outcome + " with privacy=" + string(study.Privacy))
	}
}

// checkTurn requires that no study gets two rounds while another is due, and bounds how long opened may wait.
func (history *history) checkTurn(opened *roundHistory) {
	world := history.world
	opened.study.overtakers = nil
	minRemaining := time.Duration(math.MaxInt64)
	taskCount := 0
	for _, study := range history.studies {
		history.checkTaskExists(study, opened.joined[study.id])
		if study.taskNumber == 0 {
			continue
		}
		taskCount++
		remaining := max(0, study.dueAt.Sub(opened.agreedOpenedAt))
		minRemaining = min(minRemaining, remaining)
		if study == opened.study || remaining > 0 {
			continue
		}
		if slices.Contains(study.overtakers, opened.study) {
			world.fail("study %d gets its second round, %d, since study %d became due",
				opened.study.id, opened.opening.Round, study.id)
		}
		study.overtakers = append(study.overtakers, opened.study)
	}
	if trainingTime := time.Duration(opened.study.settings.TrainingTime); taskCount > 1 || trainingTime > 0 {
		opened.hasDeadline = !history.isHalted()
		opened.maxWait = max(minRemaining, trainingTime)
	}
	if history.lastStudyRound != 0 {
		return
	}
	if waiting := history.findWaitingStudy(); waiting == nil {
		history.lastStudyRound = opened.opening.Round
	} else if len(history.rounds) > maxStudyRoundCount {
		world.fail("after %d rounds, %s has had %d of its own, of which %d were not cut short: %+v",
			maxStudyRoundCount, waiting.Name, len(waiting.rounds), waiting.servedCount, waiting.Study)
	}
}

// checkTaskExists requires a task exactly while enough hospitals have joined, and nothing else stops the study.
func (history *history) checkTaskExists(study *studyHistory, isJoined map[string]bool) {
	world := history.world
	if study.id == 0 || study.isDeleted {
		return
	}
	joinedCount := 0
	isUndecided := false
	for _, name := range study.terms.Participants {
		_, isFound := world.findConsent(study, name)
		isUndecided = isUndecided || !isFound
		if isJoined[name] {
			joinedCount++
		}
	}
	payingCounts, isAnyUnable := study.countPayingWorkstations(isJoined)
	isExhausted := study.Privacy == membership.PrivacyDifferential &&
		(study.countNoisyReleases() >= study.BudgetRoundCount ||
			isAnyUnable && len(payingCounts) < study.CollusionLimit+membership.MinSurvivorCount)
	isMissing := func(name string) bool { return !isJoined[name] }
	isStopped := study.isEnded || study.isPaused || isExhausted || study.IsQuery && isUndecided ||
		joinedCount < study.CollusionLimit+membership.MinSurvivorCount ||
		slices.ContainsFunc(study.listCohort(), isMissing)
	// A verdict suspends a hospital, and workstations without a budget can leave too few survivors.
	hasVerdict := slices.ContainsFunc(history.rounds, func(round *roundHistory) bool { return round.hasVerdict })
	maxSurvivorMinimum := math.Ceil(study.settings.MinSurvivorFraction * float64(len(study.workstations)))
	mayLackSurvivors := isAnyUnable &&
		float64(membership.SumWithoutLargest(payingCounts, study.CollusionLimit)) < maxSurvivorMinimum
	if isStopped != (study.taskNumber == 0) && (isStopped || !hasVerdict && !mayLackSurvivors) {
		world.fail("%s has task %d with %d joined hospitals, expected isStopped=%t",
			study.Name, study.taskNumber, joinedCount, isStopped)
	}
	if isExhausted && !study.isEnded {
		world.count("studies: rounds beside an exhausted budget")
	}
}

// findWaitingStudy returns a study that must still be created or get a round, or nil.
func (history *history) findWaitingStudy() *studyHistory {
	world := history.world
	for index, study := range history.plannedStudies {
		isWaiting := false
		switch vote, _ := history.findStudyVote(study); {
		case vote != nil || history.needsHalt():
			isWaiting = true
		case study.terms == nil:
			isWaiting = index < len(world.schedule.Studies) &&
				!history.isOverlappingQuery(world.newPlan(study, study.Participants))
		case study.isEnded || study.servedCount >= minServedCount:
			isWaiting = !study.isEnded && !study.hasNextTerms && len(study.NextParticipants) > 0
		case study.HasFaultyLead:
			isWaiting = len(study.rounds) == 0 && len(history.rounds) < 2*minStudyRoundCount
		default:
			isWaiting = study.taskNumber != 0 || world.Elapsed < study.taskChangedAt+maxTasklessTime
		}
		if isWaiting {
			return study
		}
	}
	return nil
}
