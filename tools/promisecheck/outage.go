package main

import (
	"slices"
	"time"
)

// interval is a span of time. The end of a fault that lasted to the end of the run is farFuture.
type interval struct{ start, end time.Time }

var farFuture = time.Unix(1<<32, 0)

func (span interval) overlaps(other interval) bool {
	return span.start.Before(other.end) && other.start.Before(span.end)
}

func (period faultPeriod) getInterval() interval {
	if period.EndedAt.IsZero() {
		return interval{period.StartedAt, farFuture}
	}
	return interval{period.StartedAt, period.EndedAt}
}

// isOutage reports whether the fault makes a validator unavailable but not Byzantine.
func (period faultPeriod) isOutage() bool {
	return slices.Contains([]string{"kill", "pause", "wipe_disk", "rollback_disk", "silent", "partition"}, period.Kind)
}

func (check *checker) hasFault(validator int, isMatch func(faultPeriod) bool) bool {
	for _, faults := range check.report.Faults {
		if faults.Validator == validator && slices.ContainsFunc(faults.Periods, isMatch) {
			return true
		}
	}
	return false
}

// validatorChange is the start of an epoch after the first.
type validatorChange struct {
	startedAt  time.Time
	validators map[string]member
}

func (check *checker) listValidatorChanges(log *replayedLog) (changes []validatorChange) {
	for index := 1; index < len(log.rounds); index++ {
		if previous := log.rounds[index-1]; log.rounds[index].epoch != previous.epoch && previous.result != nil {
			changes = append(changes, validatorChange{check.getEndTime(log, index-1), log.rounds[index].validators})
		}
	}
	return changes
}

func (check *checker) getValidatorsAt(instant time.Time) map[string]member {
	for _, change := range slices.Backward(check.validatorChanges) {
		if !instant.Before(change.startedAt) {
			return change.validators
		}
	}
	return indexByName(check.genesis.validators)
}

func (check *checker) hasQuorum(instant time.Time, isCounted func(faultPeriod) bool) bool {
	return check.countConnected(instant, isCounted) >= getQuorum(len(check.getValidatorsAt(instant)))
}

// countConnected returns the size of the largest group of validators that reach each other at instant, if only the
// faults that satisfy isCounted exist. A hospital that is no founder has no recorded fault, and counts in that group.
func (check *checker) countConnected(instant time.Time, isCounted func(faultPeriod) bool) (largest int) {
	sides := make([]uint64, len(check.genesis.Membership.Hospitals))
	isDown := map[int]bool{}
	for _, faults := range check.report.Faults {
		for _, period := range faults.Periods {
			switch span := period.getInterval(); {
			case faults.Validator >= len(sides):
			case !isCounted(period) || !period.isOutage() || instant.Before(span.start) || !instant.Before(span.end):
			case period.Kind == "partition":
				sides[faults.Validator] ^= hashValues(0, period.ScenarioIndex)
			default:
				isDown[faults.Validator] = true
			}
		}
	}
	sizes := map[uint64]int{}
	validators := check.getValidatorsAt(instant)
	addedCount := len(validators)
	for index, side := range sides {
		if _, isValidator := validators[check.genesis.Membership.Hospitals[index].Name]; !isValidator {
			continue
		}
		addedCount--
		if !isDown[index] {
			sizes[side]++
			largest = max(largest, sizes[side])
		}
	}
	return largest + addedCount
}

// listQuorumLosses returns the intervals in which the faults that satisfy isCounted leave no quorum, followed by the
// outside splits.
func (check *checker) listQuorumLosses(isCounted func(faultPeriod) bool) (losses []interval) {
	var instants []time.Time
	for _, faults := range check.report.Faults {
		for _, period := range faults.Periods {
			instants = append(instants, period.StartedAt, period.getInterval().end)
		}
	}
	for _, change := range check.validatorChanges {
		instants = append(instants, change.startedAt)
	}
	slices.SortFunc(instants, time.Time.Compare)
	wasLost := false
	for _, instant := range instants {
		isLost := !check.hasQuorum(instant, isCounted)
		if isLost && !wasLost {
			losses = append(losses, interval{start: instant})
		} else if wasLost && !isLost {
			losses[len(losses)-1].end = instant
		}
		wasLost = isLost
	}
	return append(losses, check.splits...)
}

func isAnyFault(faultPeriod) bool { return true }
