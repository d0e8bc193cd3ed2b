package consensus

// IsRecovered reports whether the restart rule is complete. Before that the replica signs nothing.
func (replica *Replica) IsRecovered() bool { return replica.rules.IsRecovered() }

// handleRecoveryRequest answers also while recovering, or validators that start together would wait for each other.
func (replica *Replica) handleRecoveryRequest(from int, nonce *Nonce) error {
	replica.send(from, KindRecoveryResponse, RecoveryResponse{Nonce: *nonce, Certificates: *replica.GetCertificates()})
	return nil
}

func (replica *Replica) handleRecoveryResponse(from int, response *RecoveryResponse) error {
	if err := replica.AdoptCertificates(&response.Certificates); err != nil {
		return err
	}
	if response.Nonce == replica.config.Nonce && !replica.IsRecovered() {
		replica.recordAnswer(from)
	}
	return nil
}

func (replica *Replica) recordAnswer(from int) {
	replica.hasAnswered[from] = true
	answerCount := 0
	for _, hasAnswered := range replica.hasAnswered {
		if hasAnswered {
			answerCount++
		}
	}
	if answerCount >= replica.committee.GetQuorum() {
		replica.rules.FinishRecovery()
		replica.followTimeouts()
	}
}
