package workstation

// AnswerState states what a workstation owes to the investigation of a round.
type AnswerState string

// Answer states.
const (
	// AnswerOpen means that the investigation waits for the answer, and the client is working on it.
	AnswerOpen AnswerState = "open"
	// AnswerOverdue means that a validator has refused a check-in while the answer was open and could be overdue.
	AnswerOverdue AnswerState = "overdue"
	// AnswerFailed means that the update is unreadable or validators refuse the answer. Each round causes a retry.
	AnswerFailed AnswerState = "failed"
	// AnswerReleased means that a certified entry shows that nothing is owed. It is the last state of every update.
	AnswerReleased AnswerState = "released"
)

// AnswerStatus is the argument of Config.OnAnswerChange.
type AnswerStatus struct {
	Round  uint64      `json:"round"`
	State  AnswerState `json:"state"`
	Reason string      `json:"reason,omitempty"`
}

// reportAnswer logs and reports the state of owed. It returns false, and does nothing, once owed is released.
func (client *Client) reportAnswer(owed *obligation, state AnswerState, reason string) bool {
	owed.statusMutex.Lock()
	defer owed.statusMutex.Unlock()
	switch {
	case owed.state == AnswerReleased:
		return false
	case state == AnswerOpen && (owed.state == AnswerOpen || owed.state == AnswerOverdue):
		return true
	case state == AnswerOpen:
		client.logger.Info("answering an investigation", "round", owed.round)
	case state == AnswerOverdue:
		// The answer is in progress and the check-in follows it, so the operator has nothing to do.
		client.logger.Warn("the check-in waits for an overdue answer", "round", owed.round, "reason", reason)
	case state == AnswerFailed:
		client.logger.Error("an investigation lacks its answer", "round", owed.round, "state", state, "reason", reason)
	case owed.state != "":
		client.logger.Info("the investigation needs no further answer", "round", owed.round)
	}
	owed.state = state
	if client.answers.onChange != nil {
		client.answers.onChange(AnswerStatus{Round: owed.round, State: state, Reason: reason})
	}
	return true
}
