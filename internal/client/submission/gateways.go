package submission

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

// GetKnownGateways returns the value of protocol.Request.KnownGateways.
func (trust *Trust) GetKnownGateways() *protocol.KnownGateways {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	return &protocol.KnownGateways{
		Round:  max(trust.latestRound, trust.adoptedRound),
		Digest: protocol.ComputeGatewayDigest(trust.validators, trust.standbys),
	}
}

// setGateways needs the mutex.
func (trust *Trust) setGateways(validators, standbys []auditlog.EpochValidator) (hasChanged bool) {
	if slices.Equal(validators, trust.validators) && slices.Equal(standbys, trust.standbys) {
		return false
	}
	trust.setValidators(validators)
	trust.standbys = standbys
	trust.revision++
	return true
}

// AdoptGateways takes the later epochs of related, a trust in the same ledger, and its gateways if those are from a
// later opening.
func (trust *Trust) AdoptGateways(related *Trust) (hasChanged bool, err error) {
	related.mutex.RLock()
	verifier, validators, standbys, opening := related.verifier, related.validators, related.standbys, related.opening
	related.mutex.RUnlock()
	if verifier.GetEpoch() > trust.GetEpoch() {
		if err := trust.FollowEpochs(verifier.ListEpochProofs(0)); err != nil {
			return false, err
		}
		hasChanged = true
	}
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	if opening.round > trust.opening.round && verifier.GetEpoch() == trust.verifier.GetEpoch() &&
		trust.setGateways(validators, standbys) {
		trust.opening = opening
		trust.adoptedRound = opening.round
		hasChanged = true
	}
	return hasChanged, nil
}
