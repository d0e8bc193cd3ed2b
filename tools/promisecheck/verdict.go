package main

import (
	"fmt"
	"slices"
)

const (
	promiseSkip      = "exactly the published rounds without garbage change the model"
	promiseVerdict   = "a verdict names a source of each round's garbage, and each false answer is found guilty"
	promiseInnocence = "no other hospital is guilty, and none is overdue unless a fault delays its answers"
	promiseClearance = "no hospital is cleared for a round in which it sent garbage"
	promiseExclusion = "no source of garbage is credited in a round that opens after its verdict"
)

const (
	garbageFault     = "garbage_update"
	garbageValueBits = 30
	// verdictDelayRounds is the number of rounds after a skipped one within which its verdicts must be logged.
	verdictDelayRounds = 3
)

// earlierRoundTypes are the entries whose round is an investigated one, which has ended.
var earlierRoundTypes = []string{"answer", "refutation", "dispute_end", "clearance", "verdict", "investigation_end"}

// loggedVerdict is a verdict entry, with the round that was open when it was logged.
type loggedVerdict struct {
	*entry
	loggedRound int
}

func formatHospitalName(index int) string { return fmt.Sprint("hospital-", index) }

func (check *checker) replayInvestigationEntry(log *replayedLog, index int, parsed *entry) {
	isInvestigated := parsed.Round >= 1 && parsed.Round <= len(log.rounds) && log.rounds[parsed.Round-1].isInvestigated
	check.require(promiseOrder, isInvestigated, "entry %d is of round %d, which has no investigation",
		index, parsed.Round)
	if isInvestigated && parsed.Type == "clearance" {
		check.require(promiseClearance, check.listGarbageSources(log, parsed.Round)[parsed.Hospital] == nil,
			"entry %d clears %s for round %d", index, parsed.Hospital, parsed.Round)
	}
	if isInvestigated && parsed.Type == "verdict" {
		log.verdicts = append(log.verdicts, loggedVerdict{parsed, len(log.rounds)})
	}
}

// isPenalty reports whether a hospital entry only suspends a hospital that was found guilty during that round.
func (log *replayedLog) isPenalty(parsed *entry) bool {
	return parsed.Suspended && !parsed.Removed && slices.Equal(parsed.Key, log.hospitals[parsed.Hospital].Key) &&
		slices.ContainsFunc(log.verdicts, func(verdict loggedVerdict) bool {
			return verdict.Verdict == "guilty" && verdict.Hospital == parsed.Hospital &&
				verdict.loggedRound == parsed.Round
		})
}

// listGarbageSources returns, by hospital name, the workstations with a credited garbage update in round number.
func (check *checker) listGarbageSources(log *replayedLog, number int) map[string][]int {
	sources := map[string][]int{}
	for workstation, hospital := range check.scenario.listHospitals() {
		_, isCredited := log.rounds[number-1].credits[formatWorkstationName(workstation)]
		if isCredited && check.scenario.getFault(number, workstation, hospital) == garbageFault {
			name := formatHospitalName(hospital)
			sources[name] = append(sources[name], workstation)
		}
	}
	return sources
}

// findFirstPenaltyRounds returns, by hospital name, the round that logged the first verdict on that hospital's garbage.
func (check *checker) findFirstPenaltyRounds(log *replayedLog) map[string]int {
	rounds := map[string]int{}
	for _, verdict := range slices.Backward(log.verdicts) {
		if check.listGarbageSources(log, verdict.Round)[verdict.Hospital] != nil {
			rounds[verdict.Hospital] = verdict.loggedRound
		}
	}
	return rounds
}

func (check *checker) checkVerdicts(log *replayedLog) {
	for index, round := range log.rounds[:min(len(log.rounds), check.scenario.Rounds)] {
		if round.result != nil && round.result.Outcome == "published" {
			check.checkGarbage(log, index+1)
		}
	}
	mayBeDelayed := len(check.report.Faults) > 0 || len(check.assumedFaulty) > 0
	for _, verdict := range log.verdicts {
		sources := check.listGarbageSources(log, verdict.Round)[verdict.Hospital]
		check.require(promiseInnocence, sources != nil || verdict.Verdict == "overdue" && mayBeDelayed,
			"%s is %s for round %d, in which it sent no garbage", verdict.Hospital, verdict.Verdict, verdict.Round)
		for number := verdict.loggedRound + 1; number <= len(log.rounds); number++ {
			check.checkExclusion(log.rounds[number-1], number, verdict, sources)
		}
	}
}

func (check *checker) checkExclusion(round *roundLog, number int, verdict loggedVerdict, sources []int) {
	for workstation, hospital := range check.scenario.listHospitals() {
		isGuilty := verdict.Verdict == "guilty" && formatHospitalName(hospital) == verdict.Hospital
		if isGuilty || slices.Contains(sources, workstation) {
			_, isCredited := round.credits[formatWorkstationName(workstation)]
			check.require(promiseExclusion, !isCredited, "workstation %d is credited in round %d, but %s is %s",
				workstation, number, verdict.Hospital, verdict.Verdict)
		}
	}
}

// checkGarbage checks the result and the verdicts of a published round.
func (check *checker) checkGarbage(log *replayedLog, number int) {
	sources := check.listGarbageSources(log, number)
	isApplied := log.rounds[number-1].result.IsModelApplied
	check.require(promiseSkip, isApplied == (len(sources) == 0),
		"round %d has model_applied=%t, with garbage from %v", number, isApplied, sources)
	if len(sources) == 0 || number+verdictDelayRounds > check.scenario.Rounds {
		return
	}
	verdicts := map[string][]string{}
	for _, verdict := range log.verdicts {
		if verdict.Round == number && sources[verdict.Hospital] != nil {
			verdicts[verdict.Hospital] = append(verdicts[verdict.Hospital], verdict.Verdict)
		}
	}
	check.require(promiseVerdict, len(verdicts) > 0, "no verdict of round %d names one of %v", number, sources)
	// A source in an even-numbered hospital answers falsely, and one in an odd-numbered hospital never.
	for hospital := 0; hospital < len(check.scenario.Hospitals); hospital += 2 {
		name := formatHospitalName(hospital)
		isFaulty := slices.Contains(check.assumedFaulty, hospital) ||
			check.hasFault(hospital, func(faultPeriod) bool { return true })
		if sources[name] != nil && !isFaulty {
			check.require(promiseVerdict, slices.Contains(verdicts[name], "guilty"),
				"%s answered falsely for round %d, but its verdicts are %v", name, number, verdicts[name])
		}
	}
}
