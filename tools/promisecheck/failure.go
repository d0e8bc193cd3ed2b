package main

import "slices"

const promiseFailure = "a round fails only beyond the fault limit, and publishes nothing"

// checkFailure checks a round that ended as failed. Its shares have been released, so the abort rule applies to it.
func (check *checker) checkFailure(number int, round *roundLog) {
	faulty := slices.Concat(check.report.Rounds[number-1].FaultyValidators, check.assumedFaulty)
	// No number of members can fail a round.
	faulty = slices.DeleteFunc(faulty, func(index int) bool { return index >= len(check.genesis.validators) })
	slices.Sort(faulty)
	faultyCount := len(slices.Compact(faulty))
	faultLimit := getFaultLimit(len(round.validators))
	check.require(promiseFailure, faultyCount > faultLimit && round.result.AggregateDigest == "",
		"round %d fails with %d faulty validators and aggregate %q, expected more than %d and none",
		number, faultyCount, round.result.AggregateDigest, faultLimit)
	check.checkSurvivors(number, round)
}
