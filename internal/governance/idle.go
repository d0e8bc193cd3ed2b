package governance

import (
	"slices"
	"time"
)

const (
	// minIdleTimeout bounds the rate of rounds that end only to apply a change.
	minIdleTimeout = time.Second
	// maxIdleDoublings exceeds the longest check_in_timeout.
	maxIdleDoublings = 20
)

// IsChangeWaiting reports whether anything waits for the end of the round.
func (executor *Executor) IsChangeWaiting() bool {
	return executor.next != executor.current || slices.Contains(executor.actionCounts, MaxActionsPerRound) ||
		executor.isQuotaExhausted || len(executor.leadChanges) > 0 ||
		slices.ContainsFunc(executor.state.Open, func(proposal Proposal) bool {
			return proposal.Outcome != "" || executor.isApproved(proposal)
		})
}

// GetIdleTimeout returns the age at which a round without a check-in ends if a change is waiting.
//
// Without an approved proposal it doubles after each such round. One hospital could otherwise end every round before
// the workstations have checked in.
func (executor *Executor) GetIdleTimeout() time.Duration {
	timeout := minIdleTimeout
	if !slices.ContainsFunc(executor.state.Open, executor.isApproved) {
		timeout <<= min(max(executor.state.IdleRoundCount, executor.studies.IdleRoundCount), maxIdleDoublings)
	}
	return min(timeout, time.Duration(executor.current.GetStudy(executor.studies.OpenStudy).Settings.CheckInTimeout))
}

// IsPauseApproved reports whether a quorum has approved a pause or the end of the round's study, which waits for the
// end of the round.
func (executor *Executor) IsPauseApproved() bool {
	return slices.ContainsFunc(executor.state.Open, func(proposal Proposal) bool {
		change := &proposal.Change
		return (change.Kind == PauseTraining || change.Kind == EndStudy) &&
			change.Study == executor.studies.OpenStudy && proposal.Outcome == "" && executor.isApproved(proposal)
	})
}
