package consensus

import "tavora.example/fedledger/internal/ledger/safety"

// lossConfirmation is the operator's statement that a quorum has lost its data.
type lossConfirmation struct {
	// isLost marks the validators for which this one must not wait.
	isLost []bool
	// view is the view in which the operator confirmed.
	view uint64
}

// ListAwaited returns the validators for which a restored one waits beyond the quorum of the restart rule.
//
// More than n-q validators that have kept their data include a voter of each certified block. With fewer, any other
// validator may hold the only copy of the latest blocks, so all must answer, and their heights must be reached.
func (replica *Replica) ListAwaited() (awaited []int) {
	if !replica.isRestored || replica.self < 0 || replica.IsRecovered() {
		return nil
	}
	intactCount := replica.countAnswers(func(answer *recoveryAnswer) bool { return !answer.isRestored })
	if intactCount > len(replica.committee.Keys)-replica.committee.GetQuorum() {
		return nil
	}
	for validator, answer := range replica.answers {
		if !replica.IsConfirmedLost(validator) && (answer == nil || answer.height > replica.executedHeight) {
			awaited = append(awaited, validator)
		}
	}
	return awaited
}

// ConfirmLoss ends the wait for validators, and lets this one vote for a resumption block even if it is not restored.
// It replaces an earlier confirmation.
func (replica *Replica) ConfirmLoss(validators []int) {
	replica.confirmation = &lossConfirmation{isLost: make([]bool, len(replica.answers)), view: replica.current.view}
	for _, validator := range validators {
		replica.confirmation.isLost[validator] = true
	}
	replica.updateRecovery()
}

// IsConfirmedLost reports whether the ConfirmLoss in effect has named validator.
func (replica *Replica) IsConfirmedLost(validator int) bool {
	return replica.confirmation != nil && replica.confirmation.isLost[validator]
}

// HasDataLoss reports whether the validator is restored or its operator has confirmed a loss.
func (replica *Replica) HasDataLoss() bool { return replica.isRestored || replica.confirmation != nil }

// EndDataLoss makes the validator count as intact again if it may, and reports whether it did. The caller holds the
// certified chain and has executed all its payloads.
func (replica *Replica) EndDataLoss() bool {
	if !replica.IsRecovered() {
		return false
	}
	// One operator's confirmation must not count as an intact disk at the other hospitals before a quorum has gone on.
	state := replica.rules.GetState()
	if confirmation := replica.confirmation; confirmation != nil &&
		state.Certificates.Highest.Header.View < max(confirmation.view, state.Floor+1) {
		return false
	}
	replica.isRestored = false
	replica.confirmation = nil
	return true
}

// VoteForResumption votes for the resumption block after parent, and returns it. The caller must store it. If the view
// is closed to this validator's vote, it returns nil.
func (replica *Replica) VoteForResumption(parent safety.Position) *safety.Block {
	block, vote, err := replica.rules.SignResumption(parent)
	if err != nil {
		return nil
	}
	replica.broadcastSigned(KindVote, vote)
	return block
}
