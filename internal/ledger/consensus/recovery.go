package consensus

// recoveryAnswer is what a validator has stated about its disk in the restart rule.
type recoveryAnswer struct {
	isRestored bool
	height     uint64
}

// IsRecovered reports whether the restart rule is complete. Before that the replica signs nothing.
func (replica *Replica) IsRecovered() bool { return replica.rules.IsRecovered() }

// SetExecutedHeight records the height of the last executed block.
func (replica *Replica) SetExecutedHeight(height uint64) {
	if height != replica.executedHeight {
		replica.executedHeight = height
		replica.updateRecovery()
	}
}

// handleRecoveryRequest answers also while recovering, or validators that start together would wait for each other.
func (replica *Replica) handleRecoveryRequest(from int, nonce *Nonce) error {
	replica.send(from, KindRecoveryResponse, RecoveryResponse{
		Nonce: *nonce, Certificates: *replica.GetCertificates(),
		IsRestored: replica.isRestored, Height: replica.executedHeight,
	})
	return nil
}

func (replica *Replica) handleRecoveryResponse(from int, response *RecoveryResponse) error {
	if err := replica.AdoptCertificates(&response.Certificates); err != nil {
		return err
	}
	if response.Nonce == replica.config.Nonce && !replica.IsRecovered() {
		replica.answers[from] = &recoveryAnswer{isRestored: response.IsRestored, height: response.Height}
		replica.updateRecovery()
	}
	return nil
}

func (replica *Replica) updateRecovery() {
	if replica.IsRecovered() {
		return
	}
	answerCount := replica.countAnswers(func(*recoveryAnswer) bool { return true })
	if answerCount >= replica.committee.GetQuorum() && len(replica.ListAwaited()) == 0 {
		replica.rules.FinishRecovery()
		replica.followTimeouts()
	}
}

func (replica *Replica) countAnswers(isCounted func(*recoveryAnswer) bool) (count int) {
	for _, answer := range replica.answers {
		if answer != nil && isCounted(answer) {
			count++
		}
	}
	return count
}

// needsAnswer reports whether the restart rule must ask peer. A restored validator asks again and again, because a
// peer may since have rejoined or returned to another backup.
func (replica *Replica) needsAnswer(peer int) bool {
	return replica.self >= 0 && !replica.IsRecovered() && (replica.answers[peer] == nil || replica.isRestored)
}
