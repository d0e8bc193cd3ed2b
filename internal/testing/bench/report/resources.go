package report

import (
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// checkMemory compares expect.max_validator_mib with the kernel's high-water mark of each validator's resident size.
func (check *checker) checkMemory() {
	limitMiB := check.scenario.Expect.MaxValidatorMiB
	for _, validator := range check.validators {
		if limitMiB == 0 || check.scenario.MayHaveFault(validator.Index, scenario.ValidatorFaultKind.IsByzantine) {
			continue
		}
		var peakBytes int64
		for _, usage := range validator.Usage {
			peakBytes = max(peakBytes, usage.MaxRSSBytes)
		}
		if peakBytes == 0 || peakBytes > limitMiB<<20 {
			check.addProblem("validator %d has a measured peak of %d MiB, expected 1 to %d (max_validator_mib)",
				validator.Index, peakBytes>>20, limitMiB)
		}
	}
}

// checkSlowdown compares the rounds that had a faulty validator with those that had none.
func (check *checker) checkSlowdown(rounds []Round) {
	limit := check.scenario.Expect.MaxSlowdown
	computeMean := func(hasFault bool) float64 {
		var totalSeconds, count float64
		for _, round := range rounds {
			if (len(round.FaultyValidators) > 0) == hasFault {
				totalSeconds += round.RoundSeconds
				count++
			}
		}
		return totalSeconds / count
	}
	// The mean of no rounds is NaN, which is not within any limit.
	faultySeconds, healthySeconds := computeMean(true), computeMean(false)
	if isWithinLimit := faultySeconds <= limit*healthySeconds; limit != 0 && !isWithinLimit {
		check.addProblem("the mean round_s is %.2f with faults and %.2f without, expected max_slowdown=%v",
			faultySeconds, healthySeconds, limit)
	}
}
