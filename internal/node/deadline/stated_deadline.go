package deadline

// IsDeadlineConfirmed reports whether the gateway may state the upload deadline of GetWindow to a workstation. The end
// of a period is read from the local clock, and only the peers' deadlines correct one that is behind. If it is, at
// most f−1 peers are faulty, so 2f statements include f+1 right ones. Silent peers delay the answer, within a bound.
func (timer *Timer) IsDeadlineConfirmed() bool {
	state := timer.state
	if state.Study.Settings.RoundPeriod == 0 {
		return true
	}
	if timer.startedAt.IsZero() {
		return false
	}
	timeout := min(timer.peers.GetContactTimeout(), timer.deadline.Sub(timer.createdAt)/4)
	statedCount := timer.peers.CountDeadlines(state.Committee, state.Domain.Round, timer.phase)
	return statedCount >= 2*(state.Committee.GetThreshold()-1) || timer.updatedAt.Sub(timer.createdAt) >= timeout
}
