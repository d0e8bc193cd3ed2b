package escrow

import (
	"crypto/rand"

	"filippo.io/edwards25519"
)

const (
	// batchLength is the number of secrets or workstations that one multi-scalar multiplication checks.
	batchLength = 32
	// weightLength is the length in bytes of a random weight; a wrong batch passes with probability 2^-128.
	weightLength = 16
)

// verifyCommitment reports whether commitment is value times the generator. It is constant-time in value.
func verifyCommitment(value *edwards25519.Scalar, commitment *edwards25519.Point) bool {
	return new(edwards25519.Point).ScalarBaseMult(value).Equal(commitment) == 1
}

// verifyCommitments reports whether verifyCommitment holds at every index, by one random linear combination.
// It is constant-time in values.
func verifyCommitments(values []edwards25519.Scalar, commitments []*edwards25519.Point) bool {
	randomBytes := make([]byte, weightLength*len(values))
	_, _ = rand.Read(randomBytes) // Never fails.
	weights := make([]*edwards25519.Scalar, len(values))
	var sum, product edwards25519.Scalar
	for index := range weights {
		var encoding Scalar
		copy(encoding[:weightLength], randomBytes[index*weightLength:])
		weights[index] = requireScalar(encoding)
		sum.Add(&sum, product.Multiply(weights[index], &values[index]))
	}
	return verifyCommitment(&sum, edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(weights, commitments))
}
