package main

import "slices"

const promiseUpgrade = "an upgrade happens once, and its round keeps its credits and publishes nothing"

func (log *replayedLog) isUpgraded() bool {
	return slices.ContainsFunc(log.rounds, func(round *roundLog) bool {
		return round.isInterrupted || round.isReopened
	})
}

func (check *checker) replayUpgrade(log *replayedLog, round *roundLog, index int) {
	round.isInterrupted = check.require(promiseUpgrade, !log.isUpgraded() && round.result == nil,
		"entry %d is a second upgrade, or follows the result of its round", index)
}

// discardReopenedRound removes the last round if an upgrade has interrupted it and opening starts it again.
func (check *checker) discardReopenedRound(log *replayedLog, opening *entry) (isReopened bool) {
	count := len(log.rounds)
	if count == 0 || opening.Round != count || !log.rounds[count-1].isInterrupted {
		return false
	}
	round := log.rounds[count-1]
	check.require(promiseUpgrade, round.roster == nil && round.result == nil,
		"round %d opens again after its roster or its result", count)
	log.rounds = log.rounds[:count-1]
	return true
}

// getUpdateDigest returns the digest that a contribution signs. Protocol 1 gave the field another name.
func (log *replayedLog) getUpdateDigest(contribution *entry) []byte {
	if contribution.UpdateDigest == nil && !log.isUpgraded() {
		return contribution.Version1UpdateDigest
	}
	return contribution.UpdateDigest
}

func (check *checker) checkInterruption(number int, result *entry) {
	check.require(promiseUpgrade, result.AggregateDigest == "" &&
		(result.Outcome == "failed" || result.Outcome == "aborted" && result.ContributionCount == 0),
		"round %d is %s after the upgrade, with %d credits and aggregate %q",
		number, result.Outcome, result.ContributionCount, result.AggregateDigest)
}
