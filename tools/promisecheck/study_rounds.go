package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	promiseCohort    = "a cohort's round is published only with each of its workstations"
	promiseDeparture = "a hospital leaves a study in mid-round, as the scenario says"
	promiseTurn      = "a working study waits for at most one round of each other, and for an idle one within a bound"

	dropoutStream = -2
)

func (round *roundLog) isPublished() bool {
	return round.result != nil && round.result.Outcome == "published"
}

func (round *roundLog) hasEndedForChange() bool {
	return round.roster == nil && strings.HasSuffix(round.result.AbortReason, "to apply a governance change")
}

// checkStudyHistory checks each line against the log, and requires a receipt of each joined workstation.
func (check *checker) checkStudyHistory(log *replayedLog) {
	lines := map[[2]int]historyLine{}
	for _, line := range check.history {
		if line.Round > check.scenario.Rounds {
			continue // The run ended during that round.
		}
		key := [2]int{line.Round, line.Workstation}
		_, isRepeated := lines[key]
		lines[key] = line
		if check.require(promiseReceipt, line.Round > 0 && !isRepeated,
			"the history repeats workstation %d in round %d", line.Workstation, line.Round) {
			check.checkStudyLine(log, line)
		}
	}
	hospitals, uncreditedCounts, uncreditedCount := check.scenario.listHospitals(), map[int]int{}, 0
	for index, round := range log.rounds[:check.scenario.Rounds] {
		plan := check.findPlan(round)
		if plan == nil || !round.isPublished() {
			continue
		}
		for _, workstation := range check.scenario.listPlannedWorkstations(plan) {
			hospital, name := hospitals[workstation], formatWorkstationName(workstation)
			outcome := lines[[2]int{index + 1, workstation}].Outcome
			_, isCredited := round.credits[name]
			hasLeft := plan.Departure != nil && plan.Departure.Hospital == hospital &&
				round.study.consents[formatHospitalName(hospital)].HasLeft
			faulty := slices.Concat(check.report.Rounds[index].FaultyValidators, check.assumedFaulty)
			switch {
			case hasLeft:
			case drawUniform(check.scenario.Seed, index+1, workstation, dropoutStream) < plan.DropoutFraction:
				check.require(promiseUncounted, !isCredited, "round %d credits the dropout %s", index+1, name)
			case !slices.Contains(faulty, hospital):
				check.require(promiseCredit, outcome == "finalized",
					"round %d, %s has outcome %q", index+1, name, outcome)
			case outcome != "finalized":
				uncreditedCount++
				uncreditedCounts[hospital]++
			}
		}
	}
	check.checkUncredited(uncreditedCount, uncreditedCounts)
}

func (check *checker) checkStudyLine(log *replayedLog, line historyLine) {
	round, name := log.rounds[line.Round-1], formatWorkstationName(line.Workstation)
	subject := fmt.Sprintf("round %d, %s in study %s (outcome %q)", line.Round, name, line.Study, line.Outcome)
	check.require(promiseLineage, line.Study == round.study.Name &&
		(line.ModelDigest == round.opening.ModelDigest || line.ModelDigest == "" && line.Outcome != "finalized"),
		"%s has model %s, expected study %s and %s",
		subject, line.ModelDigest, round.study.Name, round.opening.ModelDigest)
	index, isCredited := round.credits[name]
	if finalRefusalPattern.MatchString(line.Outcome) {
		check.require(promiseRefusal, !isCredited, "%s is credited", subject)
	}
	if line.Outcome == "finalized" && check.require(promiseReceipt, isCredited, "%s has no entry in the log", subject) {
		err := check.verifyReceipt(log, line.provenEntry, index)
		check.require(promiseReceipt, err == nil, "%s: %v", subject, err)
	}
}

// checkOutcomes takes the ended rounds of plan.
func (check *checker) checkOutcomes(plan *studyPlan, rounds []*roundLog) {
	publishedCount, abortedCount, departurePhase := 0, 0, ""
	for _, round := range rounds {
		if plan.Departure != nil && publishedCount+1 == plan.Departure.Release {
			departurePhase = cmp.Or(departurePhase, round.departurePhase)
		}
		switch {
		case round.isPublished():
			publishedCount++
		// Study 0 has no limit on its rounds, so it goes on without workstations.
		case round.result.Round >= check.report.FirstRound && publishedCount < plan.Rounds &&
			!round.hasEndedForChange():
			abortedCount++
		}
	}
	// An offline study must have held the ledger, or else the run says nothing about its effect.
	hasExpectedAborts := abortedCount <= plan.Expect.MaxAborted
	if plan.IsOffline {
		hasExpectedAborts = abortedCount > 0
	}
	check.require(promiseOutcome, publishedCount == plan.Expect.Published && hasExpectedAborts,
		"study %s has %d published and %d aborted rounds, expected %+v",
		plan.Name, publishedCount, abortedCount, plan.Expect)
	if plan.Departure != nil {
		check.require(promiseDeparture, departurePhase == plan.Departure.Phase,
			"the departure from study %s is in phase %q, expected %+v", plan.Name, departurePhase, *plan.Departure)
	}
}

// checkTurns checks the rounds between a published one of plan and its next, which is due at once.
func (check *checker) checkTurns(log *replayedLog, plan *studyPlan, rounds []*roundLog) {
	settings, losses := check.genesis.Membership.Settings, check.listQuorumLosses(isAnyFault)
	for position := 1; position < len(rounds) && plan.Settings.TrainingTime == 0; position++ {
		if !rounds[position-1].isPublished() {
			continue
		}
		isServed := map[int]bool{}
		for index := rounds[position-1].result.Round; index < rounds[position].result.Round-1; index++ {
			other := log.rounds[index]
			check.require(promiseTurn, !isServed[other.opening.Study],
				"study %s has a second round, %d, while %s waits",
				other.study.Name, index+1, plan.Name)
			isServed[other.opening.Study] = true
			if other.roster != nil || other.result == nil {
				continue
			}
			span := interval{check.getEndTime(log, index-1), other.result.Time}
			timeout := cmp.Or(cmp.Or(check.findPlan(other), &studyPlan{}).Settings.CheckInTimeout,
				settings.CheckInTimeout)
			bound := time.Duration(timeout+settings.GracePeriod) + 3*computeOrderingBound(len(other.validators))
			check.require(promiseTurn, span.end.Sub(span.start) <= bound || slices.ContainsFunc(losses, span.overlaps),
				"round %d holds study %s for %v without a roster, expected at most %v",
				index+1, plan.Name, span.end.Sub(span.start), bound)
		}
	}
}

func (check *checker) checkStudyResult(log *replayedLog, plan *studyPlan, round *roundLog, valueBits uint8) {
	number := round.result.Round
	check.checkResultCounts(number, round)
	if !round.isPublished() {
		check.checkUnpublishedResult(number, round)
		return
	}
	planned := check.scenario.listPlannedWorkstations(plan)
	credited := slices.DeleteFunc(slices.Clone(planned), func(workstation int) bool {
		_, isCredited := round.credits[formatWorkstationName(workstation)]
		return !isCredited
	})
	check.require(promiseJoined, len(credited) == len(round.credits),
		"round %d has %d credits, but only %d of workstations that the scenario gives study %s",
		number, len(round.credits), len(credited), plan.Name)
	check.checkSurvivors(number, round)
	if plan.Settings.Privacy == "cohort" {
		check.require(promiseCohort, len(credited) == len(planned), "round %d credits %d workstations, expected %d",
			number, len(credited), len(planned))
	}
	workload := check.scenario
	_, workload.Parameters = check.getRoundTerms(round)
	if plan.Settings.Privacy == "differential" {
		check.checkNoise(log, plan, round, &workload)
		return
	}
	check.checkServedAggregate(log, round, workload.computeAggregate(number, credited, valueBits), len(credited))
}
