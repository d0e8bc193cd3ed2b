package investigation

import (
	"time"

	"tavora.example/fedledger/internal/auditlog"
)

// journal/answer-deadline.md has the measurements behind these constants.
const (
	// maskElementTime exceeds the time that one core without SIMD needs to expand and sketch one element of a mask.
	maskElementTime = 10 * time.Nanosecond
	// ProgressFactor leaves the next answer twice the time that all earlier ones took. A relay's pause uses a quarter
	// of that at most.
	ProgressFactor = 3
	// maxExtendedTimeout is the default round period, so no extension delays a roster with the default settings.
	maxExtendedTimeout = 10 * time.Minute
	// maxExtendedRoundCount is the default investigation interval. A workstation above its budget stays on rosters
	// until its deadline, so extensions at most double the mean number of its rounds.
	maxExtendedRoundCount = 16
)

// ComputeTimeout returns how long after its result investigation waits for answers. lastAnswerTime is the time from
// that result to the latest recorded answer. Only a pending investigation has a timeout.
func (investigation *Investigation) ComputeTimeout(
	currentRound uint64, submitTimeout, lastAnswerTime time.Duration,
) time.Duration {
	neighborCount := 0
	for index := range investigation.Cases {
		neighborCount = max(neighborCount, investigation.Cases[index].MaxNeighborCount)
	}
	elementCount := neighborCount * investigation.Scope.Subject.ParameterCount
	timeout := submitTimeout + time.Duration(elementCount)*maskElementTime
	// Hospitals can cause a round over its budget without any penalty, and it blocks a roster. With an extension,
	// they could answer one by one and delay every second round by maxExtendedTimeout.
	isExtensible := investigation.Trigger != auditlog.TriggerOverBudget
	if isExtensible && currentRound <= investigation.Round+maxExtendedRoundCount {
		timeout = max(timeout, ProgressFactor*lastAnswerTime)
	}
	return max(submitTimeout, min(timeout, maxExtendedTimeout))
}
