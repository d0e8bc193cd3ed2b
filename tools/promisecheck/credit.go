package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
)

const (
	promiseUncounted = "a withheld, forged, late or absent update is never credited"
	promiseRefusal   = "a final refusal is never followed by a credit"
	promiseCredit    = "a punctual workstation of a healthy hospital gets a receipt"
	promiseSum       = "each validator's aggregate is exactly the sum of the credited updates"
	promiseAbort     = "a round with too few survivors aborts, and releases no share"
	promiseOutcome   = "each round ends with the expected outcome"
)

var finalRefusalPattern = regexp.MustCompile(`round \d+: (late|refused|round_aborted): `)

func formatWorkstationName(index int) string { return fmt.Sprint("workstation-", index) }

func (check *checker) checkHistory(log *replayedLog) {
	hospitals, uncreditedCount := check.scenario.listHospitals(), 0
	check.require(promiseReceipt, len(check.history) == len(hospitals)*check.scenario.Rounds,
		"the history has %d lines, expected %d", len(check.history), len(hospitals)*check.scenario.Rounds)
	uncreditedCounts := map[int]int{}
	penaltyRounds := check.findFirstPenaltyRounds(log)
	for position, line := range check.history {
		if line.Round > min(len(log.rounds), check.scenario.Rounds) ||
			(line.Round-1)*len(hospitals)+line.Workstation != position || line.Workstation < 0 ||
			line.Workstation >= len(hospitals) {
			check.require(promiseReceipt, false,
				"history line %d of round %d is out of order, or the log lacks that round", position+1, line.Round)
			continue
		}
		round := log.rounds[line.Round-1]
		name := formatWorkstationName(line.Workstation)
		hospital := hospitals[line.Workstation]
		fault := check.scenario.getFault(line.Round, line.Workstation, hospital)
		index, isCredited := round.credits[name]
		subject := fmt.Sprintf("round %d, %s of hospital %d (fault %q, outcome %q)",
			line.Round, name, hospital, fault, line.Outcome)
		isCorrect := fault == "" || fault == "replay" || fault == "double_submit" || fault == garbageFault
		if !isCorrect && fault != "drop_after_upload" {
			check.require(promiseUncounted, !isCredited, "%s is credited", subject)
		}
		if isCorrect && finalRefusalPattern.MatchString(line.Outcome) {
			check.require(promiseRefusal, !isCredited, "%s is credited", subject)
		}
		check.checkSettledOutcome(line, hospital, isCredited)
		hasReceipt := line.Outcome == "finalized"
		if hasReceipt && check.require(promiseReceipt, isCredited, "%s has no entry in the final log", subject) {
			err := check.verifyReceipt(log, line.provenEntry, index)
			check.require(promiseReceipt, err == nil, "%s: %v", subject, err)
		}
		penaltyRound, hasPenalty := penaltyRounds[formatHospitalName(hospital)]
		switch {
		case hasPenalty && line.Round >= penaltyRound, fault == garbageFault && round.hasInvalidProof(hospital):
		case !isCorrect || !round.isEligible(name) || round.result == nil || round.result.Outcome != "published":
		case !slices.Contains(check.report.Rounds[line.Round-1].FaultyValidators, hospital) &&
			!slices.Contains(check.assumedFaulty, hospital):
			check.require(promiseCredit, hasReceipt, "%s has no receipt", subject)
		case check.isServedByStandby(hospital, line.Round):
			check.require(promiseStandby, hasReceipt, "%s has no receipt", subject)
		case !hasReceipt:
			uncreditedCount++
			uncreditedCounts[hospital]++
		}
	}
	check.checkUncredited(uncreditedCount, uncreditedCounts)
}

func (check *checker) checkUncredited(uncreditedCount int, uncreditedCounts map[int]int) {
	fmt.Fprintf(check.output, "correct workstations behind faulty validators without a receipt: %d; by hospital: %v\n",
		uncreditedCount, uncreditedCounts)
	if limit := check.scenario.Expect.MaxUncredited; limit != nil {
		check.require(promiseCredit, uncreditedCount <= *limit,
			"%d workstations behind faulty validators have no receipt, expected at most %d", uncreditedCount, *limit)
	}
}

func (check *checker) checkResults(log *replayedLog) {
	for index, expected := range check.scenario.Expect.Outcomes {
		number := index + 1
		if !check.require(promiseOutcome, index < len(log.rounds) && log.rounds[index].result != nil,
			"round %d has no result", number) {
			continue
		}
		round := log.rounds[index]
		result := round.result
		check.require(promiseOutcome, expected == "any" || expected == result.Outcome, "round %d is %s, expected %s",
			number, result.Outcome, expected)
		check.checkResultCounts(number, round)
		switch {
		case round.isInterrupted:
			check.checkInterruption(number, result)
		case result.Outcome == "published":
			check.checkSurvivors(number, round)
			check.checkAggregate(log, number, round)
		default:
			check.checkUnpublishedResult(number, round)
		}
	}
}

func (check *checker) checkResultCounts(number int, round *roundLog) {
	result, rosterCount := round.result, 0
	if round.roster != nil {
		rosterCount = round.roster.WorkstationCount
	}
	check.require(promiseSum, result.ContributionCount == len(round.credits) &&
		result.DropoutCount == rosterCount-len(round.credits) &&
		result.SampleCount == round.sampleCount && round.sampleCount == uint64(sampleCount*len(round.credits)),
		"the counts in the result of round %d differ from its %d credits and its roster of %d",
		number, len(round.credits), rosterCount)
}

func (check *checker) checkUnpublishedResult(number int, round *roundLog) {
	if round.result.Outcome == "failed" {
		check.checkFailure(number, round)
		return
	}
	messageCount := check.report.Rounds[number-1].RecoveryMessageCount
	check.require(promiseAbort, messageCount == 0 && round.result.AggregateDigest == "",
		"aborted round %d has %d recovery messages and aggregate %q",
		number, messageCount, round.result.AggregateDigest)
}

// checkSurvivors applies the part of the abort rule that needs no neighbor graph.
func (check *checker) checkSurvivors(number int, round *roundLog) {
	enrolledCounts, survivorCounts := map[string]int{}, map[string]int{}
	for name, workstation := range round.workstations {
		if round.isEligible(name) {
			enrolledCounts[workstation.Hospital]++
		}
		if _, isCredited := round.credits[name]; isCredited {
			survivorCounts[workstation.Hospital]++
		}
	}
	if plan := check.findPlan(round); plan != nil && round.opening.Study != 0 {
		check.require(promiseAbort, len(survivorCounts) >= plan.CollusionLimit+2,
			"round %d is published with %d hospitals, expected at least %d",
			number, len(survivorCounts), plan.CollusionLimit+2)
		return
	}
	settings, faultLimit := check.genesis.Membership.Settings, getFaultLimit(len(round.validators))
	minSurvivorCount, minNeighborCount := 2, faultLimit+1
	if round.hasGenesisSettings {
		restoredCounts := round.countRestoredWorkstations()
		enrolledCount := maximizeSum(enrolledCounts, restoredCounts, faultLimit, faultLimit)
		reachableCount := maximizeSum(enrolledCounts, restoredCounts, faultLimit, 2*faultLimit)
		configuredCount := int(math.Ceil(settings.MinSurvivorFraction * float64(enrolledCount)))
		minSurvivorCount = max(2, min(configuredCount, reachableCount))
		if minNeighborCount = settings.MinNeighborHospitals; minNeighborCount == 0 {
			minNeighborCount = faultLimit + 1 + faultLimit/4
		}
	}
	survivorCount := sumWithoutLargest(survivorCounts, faultLimit)
	check.require(promiseAbort, survivorCount >= minSurvivorCount && len(survivorCounts) > minNeighborCount,
		"round %d is published with %d survivors outside the f largest of %d hospitals, expected at least %d of %d",
		number, survivorCount, len(survivorCounts), minSurvivorCount, minNeighborCount+1)
}

// countRestoredWorkstations counts each hospital's workstations with the revoked and suspended ones, up to its quota.
// The rules of formats 1 and 2, which have no mask layer count, restored none.
func (round *roundLog) countRestoredWorkstations() map[string]int {
	counts := map[string]int{}
	for _, workstation := range round.workstations {
		if round.maskLayerCount > 0 && counts[workstation.Hospital] < round.hospitals[workstation.Hospital].Quota {
			counts[workstation.Hospital]++
		}
	}
	return counts
}

// maximizeSum returns the largest sumWithoutLargest after restoring the counts of any faultLimit hospitals. Only the
// part of a count below the smallest excluded one adds to the sum, so it tries the best choice for each such cutoff.
func maximizeSum(counts, restoredCounts map[string]int, faultLimit, excludedCount int) int {
	best := sumWithoutLargest(counts, excludedCount)
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(restoredCounts)), func(name string) bool {
		return restoredCounts[name] <= counts[name]
	})
	maxCutoff := 0
	for _, name := range names {
		maxCutoff = max(maxCutoff, restoredCounts[name])
	}
	for cutoff := 1; cutoff <= maxCutoff; cutoff++ {
		computeGain := func(name string) int { return min(restoredCounts[name], cutoff) - min(counts[name], cutoff) }
		slices.SortStableFunc(names, func(left, right string) int { return computeGain(right) - computeGain(left) })
		chosen := maps.Clone(counts)
		for _, name := range names[:min(len(names), faultLimit)] {
			chosen[name] = restoredCounts[name]
		}
		best = max(best, sumWithoutLargest(chosen, excludedCount))
	}
	return best
}

func sumWithoutLargest(countsByHospital map[string]int, excludedCount int) (sum int) {
	counts := slices.Sorted(maps.Values(countsByHospital))
	for _, count := range counts[:max(0, len(counts)-excludedCount)] {
		sum += count
	}
	return sum
}

func (check *checker) checkAggregate(log *replayedLog, number int, round *roundLog) {
	var credited []int
	for workstation := range check.scenario.listHospitals() {
		if _, isCredited := round.credits[formatWorkstationName(workstation)]; isCredited {
			credited = append(credited, workstation)
		}
	}
	expected := check.scenario.computeAggregate(number, credited, check.report.ValueBits)
	check.checkServedAggregate(log, round, expected, len(credited))
}

// checkServedAggregate takes the sum of updateCount updates.
func (check *checker) checkServedAggregate(log *replayedLog, round *roundLog, expected []byte, updateCount int) {
	number := round.result.Round
	digest := sha256.Sum256(expected)
	check.require(promiseSum, round.result.AggregateDigest == hex.EncodeToString(digest[:]) &&
		updateCount == len(round.credits),
		"the aggregate of round %d has digest %s, expected %x", number, round.result.AggregateDigest, digest)
	for validator := range check.exports {
		if _, isMember := log.hospitals[check.genesis.validators[validator].Name]; isMember {
			served, err := os.ReadFile(check.getExportPath(validator, fmt.Sprintf("aggregate-%d.bin", number)))
			check.require(promiseSum, err == nil && bytes.Equal(served, expected),
				"validator %d does not serve the sum of round %d (%v)", validator, number, err)
		}
	}
}
