package main

import (
	"fmt"
	"slices"
)

const (
	promiseSkip      = "exactly the published rounds without garbage change the model"
	promiseLayers    = "the round after one with garbage has two mask layers, and no round with one is investigated"
	promiseProof     = "no update with an invalid proof is credited"
	promiseVerdict   = "garbage in both commitments is found guilty in its round"
	promiseInnocence = "no hospital without garbage is guilty"
	promiseExclusion = "no hospital is credited after the round for which it is guilty"
)

const (
	garbageFault     = "garbage_update"
	garbageValueBits = 30
)

// earlierRoundTypes are the entries whose round is an investigated one, which has ended.
var earlierRoundTypes = []string{
	"evidence", "verdict", "investigation_end",
	"answer", "refutation", "dispute_end", "clearance", // Only a log that began in format 2 has these.
}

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
	for _, verdict := range log.verdicts {
		if log.rounds[verdict.Round-1].maskLayerCount == 0 && verdict.Verdict == "overdue" {
			continue // Format 2 had this verdict, and its upgrade lifts it.
		}
		isSource := check.listGarbageSources(log, verdict.Round)[verdict.Hospital] != nil
		check.require(promiseInnocence, isSource && verdict.Verdict == "guilty",
			"%s is %s for round %d, with garbage: %t", verdict.Hospital, verdict.Verdict, verdict.Round, isSource)
		for number := verdict.Round + 1; number <= len(log.rounds); number++ {
			check.checkExclusion(log.rounds[number-1], number, verdict)
		}
	}
}

func (check *checker) checkExclusion(round *roundLog, number int, verdict loggedVerdict) {
	for workstation, hospital := range check.scenario.listHospitals() {
		if formatHospitalName(hospital) == verdict.Hospital {
			_, isCredited := round.credits[formatWorkstationName(workstation)]
			check.require(promiseExclusion, !isCredited, "workstation %d is credited in round %d, but %s is %s",
				workstation, number, verdict.Hospital, verdict.Verdict)
		}
	}
}

// hasInvalidProof reports whether garbage from hospital comes with true commitments in round.
func (round *roundLog) hasInvalidProof(hospital int) bool {
	return round.maskLayerCount == 2 && hospital%2 == 1
}

// checkGarbage checks the result and the verdicts of a published round.
func (check *checker) checkGarbage(log *replayedLog, number int) {
	round := log.rounds[number-1]
	sources := check.listGarbageSources(log, number)
	check.require(promiseSkip, round.result.IsModelApplied == (len(sources) == 0),
		"round %d has model_applied=%t, with garbage from %v", number, round.result.IsModelApplied, sources)
	check.require(promiseLayers, round.maskLayerCount != 1 || !round.isInvestigated,
		"round %d has one mask layer and is investigated", number)
	if len(sources) > 0 && number < len(log.rounds) {
		check.require(promiseLayers, log.rounds[number].maskLayerCount == 2,
			"round %d has garbage, but the next one lacks a second mask layer", number)
	}
	for hospital := range check.scenario.Hospitals {
		name := formatHospitalName(hospital)
		if sources[name] == nil {
			continue
		}
		check.require(promiseProof, !round.hasInvalidProof(hospital),
			"round %d credits the garbage of %s", number, name)
		if round.maskLayerCount == 2 && hospital%4 == 0 {
			isGuilty := slices.ContainsFunc(log.verdicts, func(verdict loggedVerdict) bool {
				return verdict.Round == number && verdict.Hospital == name
			})
			check.require(promiseVerdict, isGuilty, "%s has no verdict for round %d", name, number)
		}
	}
}
