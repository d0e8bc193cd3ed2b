package escrow

import (
	"crypto/subtle"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/wire"
)

// openRangeLength is the number of entries in one parallel task, about a millisecond of work.
const openRangeLength = 10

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
	key *PrivateShareKey, domain wire.Domain, scheme Scheme, validatorIndex int, sealed []SealedShares,
) []*Shares {
	candidates := make([]*candidateShares, len(sealed))
	parallel.ForEachRange(len(sealed), openRangeLength, func(start, end int) {
		for index := start; index < end; index++ {
			candidates[index] = sealed[index].decryptCandidate(key, domain, scheme, validatorIndex)
		}
	})
	opened := make([]*Shares, len(sealed))
	parallel.ForEachRange(len(sealed), batchLength, func(start, end int) {
		var values []edwards25519.Scalar
		var commitments []*edwards25519.Point
		for _, candidate := range candidates[start:end] {
			if candidate != nil {
				values = append(values, candidate.values...)
				commitments = append(commitments, candidate.commitments...)
			}
		}
		isBatchValid := verifyCommitments(values, commitments)
		for offset, candidate := range candidates[start:end] {
			if candidate != nil && (isBatchValid || verifyCommitments(candidate.values, candidate.commitments)) {
				opened[start+offset] = candidate.shares
			}
		}
	})
	return opened
}

// candidateShares holds decrypted shares, decoded in values, and the commitments that they have yet to match.
type candidateShares struct {
	shares      *Shares
	values      []edwards25519.Scalar
	commitments []*edwards25519.Point
}

// decryptCandidate returns nil if sealed is malformed.
func (sealed SealedShares) decryptCandidate(
	key *PrivateShareKey, domain wire.Domain, scheme Scheme, validatorIndex int,
) *candidateShares {
	if len(sealed.Commitments) != scheme.GetCommitmentsLength() {
		return nil
	}
	shares := key.decryptShares(domain, scheme, validatorIndex, sealed)
	if shares == nil {
		return nil
	}
	candidate := &candidateShares{shares: shares, values: make([]edwards25519.Scalar, scheme.countSecrets())}
	for secret := range scheme.countSecrets() {
		encoding := shares[secret]
		// Zero means "absent" in a recovery message, so a dealer could otherwise make its secret unrecoverable
		// by choosing a polynomial with roots at honest validators.
		if subtle.ConstantTimeCompare(encoding[:], make([]byte, ScalarLength)) == 1 {
			return nil
		}
		if _, err := candidate.values[secret].SetCanonicalBytes(encoding[:]); err != nil {
			return nil
		}
		points, err := decodeCommittedPolynomial(SelectPolynomial(sealed.Commitments, scheme.Threshold, secret),
			SelectPolynomial(sealed.Hints, scheme.Threshold, secret))
		if err != nil || IsIdentity(new(edwards25519.Point).MultByCofactor(&points[0])) {
			return nil
		}
		candidate.commitments = append(candidate.commitments, points.computeShareCommitment(validatorIndex))
	}
	return candidate
}
