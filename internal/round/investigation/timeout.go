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

// Progress holds times since the result of the investigated round.
type Progress struct {
	// LastAnswerTime is that of the latest answer to this or an earlier pending investigation.
	LastAnswerTime time.Duration
	// HonestPendingTime is the latest at which more than f hospitals were pending, and therefore an honest one.
	HonestPendingTime time.Duration
}

// CountPendingHospitals returns the number of hospitals that have neither a clearance nor a verdict.
func (investigation *Investigation) CountPendingHospitals() (count int) {
	for index := range investigation.Cases {
		if investigation.Cases[index].Status == StatusPending {
			count++
		}
	}
	return count
}

// ComputeTimeout returns how long after its result investigation waits for answers. Only a pending investigation has
// a timeout.
func (investigation *Investigation) ComputeTimeout(
	currentRound uint64, submitTimeout time.Duration, progress Progress,
) time.Duration {
	var answerMaskCount, hospitalMaskCount int
	for index := range investigation.Cases {
		hospital := &investigation.Cases[index]
		answerMaskCount = max(answerMaskCount, hospital.MaxNeighborCount)
		hospitalMaskCount = max(hospitalMaskCount, hospital.MaxNeighborCount*len(hospital.Items))
	}
	maskTime := time.Duration(investigation.Scope.Subject.ParameterCount) * maskElementTime
	timeout := submitTimeout + time.Duration(answerMaskCount)*maskTime
	answerTime := progress.LastAnswerTime
	if investigation.Trigger == auditlog.TriggerSkipped {
		// A skipped round blocks a roster, and the last f hospitals may all be faulty. Their answers therefore count
		// only for as long as the largest of them needs to compute all of its answers on one core.
		hospitalTime := submitTimeout + time.Duration(hospitalMaskCount)*maskTime
		answerTime = min(answerTime, max(hospitalTime, progress.HonestPendingTime))
	}
	// Hospitals can cause a round over its budget without any penalty, and it blocks a roster. With an extension,
	// they could answer one by one and delay every second round by maxExtendedTimeout.
	isExtensible := investigation.Trigger != auditlog.TriggerOverBudget
	if isExtensible && currentRound <= investigation.Round+maxExtendedRoundCount {
		timeout = max(timeout, ProgressFactor*answerTime)
	}
	return max(submitTimeout, min(timeout, maxExtendedTimeout))
}
