package main

import (
	"cmp"
	"slices"
	"time"
)

const (
	promiseRoster = "a roster follows the previous round within the bound"
	// sealInterval is the longest time for which a gateway holds the first check-in.
	sealInterval = 5250 * time.Millisecond
	// minBatchTime is the least value of B in the bound of a gateway.
	minBatchTime = 3 * time.Second
)

// checkRosterTimes relies on workstations that check in as soon as a round opens. It leaves out the first round, which
// waits for their start, and the term Q.
func (check *checker) checkRosterTimes(log *replayedLog) {
	settings := check.genesis.Membership.Settings
	losses := check.listQuorumLosses(isAnyFault)
	for index := 1; index < min(len(log.rounds), check.scenario.Rounds); index++ {
		previous, round := log.rounds[index-1], log.rounds[index]
		if previous.result == nil || round.roster == nil || !round.hasGenesisSettings || round.isReopened {
			continue
		}
		stepCount := 3
		if previous.isInvestigated {
			stepCount += 3
		}
		span := interval{check.getEndTime(log, index-1), round.roster.Time}
		hold := time.Duration(settings.GracePeriod)
		if check.hasFaultyGateway(index, span) {
			hold += 3 * minBatchTime
		}
		bound := cmp.Or(check.maxRosterTime, sealInterval+time.Duration(settings.CheckInTimeout)+hold+
			time.Duration(stepCount)*computeOrderingBound(len(round.validators)))
		// A loss of the quorum restarts the bound.
		start := span.start
		for _, loss := range losses {
			if loss.overlaps(span) && loss.end.After(start) {
				start = loss.end
			}
		}
		check.require(promiseRoster, span.end.Sub(start) <= bound,
			"the roster of round %d takes %v with a quorum, expected at most %v", index+1, span.end.Sub(start), bound)
	}
}

// hasFaultyGateway reports whether any has a fault during span, in the round at index. Only such a gateway may hold a
// phase for its whole bound H, so any other round must keep to the grace period and the time of its links.
func (check *checker) hasFaultyGateway(index int, span interval) bool {
	isActive := func(period faultPeriod) bool { return period.getInterval().overlaps(span) }
	for _, faults := range check.report.Faults {
		if slices.ContainsFunc(faults.Periods, isActive) {
			return true
		}
	}
	round := check.report.Rounds[index]
	return len(check.assumedFaulty)+len(round.FaultyValidators)+len(round.FaultyStandbys) > 0
}

// getEndTime returns when the round at index, which has a result, had ended at the latest.
func (check *checker) getEndTime(log *replayedLog, index int) time.Time {
	closedAt := log.rounds[index].result.Time
	if index >= len(check.report.Rounds) {
		return closedAt
	}
	return closedAt.Add(time.Duration(check.report.Rounds[index].CloseSeconds * float64(time.Second)))
}
