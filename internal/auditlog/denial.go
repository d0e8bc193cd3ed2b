package auditlog

import "tavora.example/fedledger/internal/identity"

// GetDenialThreshold returns how many validators of the latest epoch must deny certified entries to prove their loss.
// Fewer may consist of faulty ones and of those outside the quorum, of this epoch or the previous, that has signed.
func (verifier *Verifier) GetDenialThreshold() int {
	countOutside := func(committee *identity.Committee) int { return len(committee.Keys) - committee.GetQuorum() }
	latest := verifier.GetCommittee()
	previous := verifier.Rewind(verifier.GetEpoch() - 1).GetCommittee()
	return max(countOutside(latest), countOutside(previous)) + latest.GetThreshold()
}
