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
func (session *Session) IsChangeWaiting() bool {
	return session.next != session.current || slices.Contains(session.actionCounts, MaxActionsPerRound) ||
		slices.ContainsFunc(session.state.Open, func(proposal Proposal) bool {
			return proposal.Outcome != "" || session.isApproved(proposal)
		})
}

// GetIdleTimeout returns the age at which a round without a check-in ends if a change is waiting.
//
// Without an approved proposal it doubles after each such round. One hospital could otherwise end every round before
// the workstations have checked in.
func (session *Session) GetIdleTimeout() time.Duration {
	timeout := minIdleTimeout
	if !slices.ContainsFunc(session.state.Open, session.isApproved) {
		timeout <<= min(session.state.IdleRoundCount, maxIdleDoublings)
	}
	return min(timeout, time.Duration(session.current.Settings.CheckInTimeout))
}

// IsPauseApproved reports whether a quorum has approved a pause of the training, which waits for the end of the round.
func (session *Session) IsPauseApproved() bool {
	return slices.ContainsFunc(session.state.Open, func(proposal Proposal) bool {
		return proposal.Change.Kind == PauseTraining && proposal.Outcome == "" && session.isApproved(proposal)
	})
}
