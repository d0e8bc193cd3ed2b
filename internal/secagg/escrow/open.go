package escrow

import (
	"crypto/subtle"
	"slices"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/curve"
	"tavora.example/fedledger/internal/wire"
)

// SealedShares is the part of a Deal that one validator receives.
type SealedShares struct {
	Workstation uint32
	Commitments Commitments
	Ciphertext  []byte
	// Hints are optional.
	Hints Hints
}

// OpenShares decrypts each entry of sealed and verifies it against its commitments, in parallel.
// The result has nil for each invalid entry.
func OpenShares(
	key *PrivateShareKey, domain wire.Domain, threshold, validatorIndex int, sealed []SealedShares,
) []*Shares {
	opened := make([]*Shares, len(sealed))
	parallel.ForEachRange(len(sealed), batchLength, func(start, end int) {
		var candidates []candidateShares
		for offset, shares := range key.decryptShares(domain, validatorIndex, sealed[start:end]) {
			candidate := candidateShares{index: start + offset, sealed: &sealed[start+offset], shares: shares}
			if candidate.isWellFormed(threshold) {
				candidates = append(candidates, candidate)
			}
		}
		for _, candidate := range selectValidCandidates(validatorIndex, candidates) {
			opened[candidate.index] = candidate.shares
		}
	})
	return opened
}

// candidateShares holds decrypted shares, or nil, and the commitments that they have yet to match.
type candidateShares struct {
	index  int
	sealed *SealedShares
	shares *Shares
}

func (candidate candidateShares) isWellFormed(threshold int) bool {
	commitments := candidate.sealed.Commitments
	if candidate.shares == nil || len(commitments) != GetCommitmentsLength(threshold) {
		return false
	}
	for _, share := range []Scalar{candidate.shares.MaskKey, candidate.shares.SelfMaskSeed} {
		// Zero means "absent" in a recovery message, so a dealer could otherwise make its secret unrecoverable
		// by choosing a polynomial with roots at honest validators.
		_, err := share.Decode()
		if err != nil || subtle.ConstantTimeCompare(share[:], make([]byte, ScalarLength)) == 1 {
			return false
		}
	}
	// A point of small order stands for the identity.
	return !identity.PublicKey(commitments.GetMaskPublicKey()).HasSmallOrder()
}

// selectValidCandidates returns those of the well-formed candidates whose shares match their commitments.
func selectValidCandidates(validatorIndex int, candidates []candidateShares) []candidateShares {
	var values []edwards25519.Scalar
	var polynomials []curve.Polynomial
	for _, candidate := range candidates {
		values = append(values, *requireScalar(candidate.shares.MaskKey), *requireScalar(candidate.shares.SelfMaskSeed))
		for _, isSelfMaskSeed := range []bool{false, true} {
			polynomials = append(polynomials, curve.Polynomial{
				Coefficients: selectPolynomial(candidate.sealed.Commitments, isSelfMaskSeed),
				Hints:        selectPolynomial(candidate.sealed.Hints, isSelfMaskSeed),
			})
		}
	}
	commitments := computeShareCommitments(validatorIndex, polynomials...)
	if !slices.Contains(commitments, nil) && verifyCommitments(values, commitments) {
		return candidates
	}
	var valid []candidateShares
	for index, candidate := range candidates {
		if verifyCommitment(&values[2*index], commitments[2*index]) &&
			verifyCommitment(&values[2*index+1], commitments[2*index+1]) {
			valid = append(valid, candidate)
		}
	}
	return valid
}
