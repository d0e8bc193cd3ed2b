package main

import "slices"

const promiseStandby = "a workstation gets a receipt while its validator is down and its standby is healthy"

// isServedByStandby reports whether hospital has a healthy standby in round number, and a validator whose only
// faults are crashes.
func (check *checker) isServedByStandby(hospital, number int) bool {
	return check.scenario.HasStandbys && !slices.Contains(check.assumedFaulty, hospital) &&
		!slices.Contains(check.report.Rounds[number-1].FaultyStandbys, hospital) &&
		!check.hasFault(hospital, func(period faultPeriod) bool {
			return !period.isOutage() || period.Kind == "partition"
		}) && check.hasQuorumWithout(check.report.Rounds[number-1].FaultyValidators)
}

func (check *checker) hasQuorumWithout(faultyValidators []int) bool {
	count := len(check.genesis.validators)
	faulty := slices.DeleteFunc(slices.Concat(faultyValidators, check.assumedFaulty),
		func(index int) bool { return index >= count })
	return count-len(faulty) >= getQuorum(count)
}
