// Package escrow shares a workstation's two round secrets among the validators and recovers them.
//
// Each secret is the constant term of a polynomial with threshold coefficients over the scalar field of edwards25519.
// The validators hold the evaluations at 1, -1, 2, -2 and so on. Each gets its own encrypted to its share key, and
// verifies it against Feldman commitments to the coefficients. Any threshold shares that OpenShares accepted are enough
// for RecoverSecrets, whatever the dealer did. The package has no I/O or clock, and all functions are safe for
// concurrent use.
package escrow

import (
	"fmt"
	"io"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/wire"
)

// Lengths of the encodings in bytes.
const (
	ScalarLength = 32
	PointLength  = 32
)

const redactedText = "[redacted]"

// Scalar is the canonical encoding of a secret or a share. Only its binary form contains its bytes.
type Scalar [ScalarLength]byte

// Format implements fmt.Formatter and prints a placeholder for every verb.
func (Scalar) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, redactedText) }

// MarshalText returns a placeholder, so that structured logs do not contain the scalar.
func (Scalar) MarshalText() ([]byte, error) { return []byte(redactedText), nil }

// MarshalBinary implements encoding.BinaryMarshaler.
func (scalar Scalar) MarshalBinary() ([]byte, error) { return scalar[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It checks the length only.
func (scalar *Scalar) UnmarshalBinary(data []byte) error { return wire.CopyExact(scalar[:], data) }

// Decode returns the field element, or an error if the encoding is not canonical.
func (scalar Scalar) Decode() (*edwards25519.Scalar, error) {
	return edwards25519.NewScalar().SetCanonicalBytes(scalar[:])
}

// Secrets are the independent secrets of one workstation in one round. They mask at most one update.
type Secrets struct{ MaskKey, SelfMaskSeed Scalar }

// Shares are one validator's shares of one workstation's Secrets. A valid share is never zero.
type Shares struct{ MaskKey, SelfMaskSeed Scalar }

// Commitments holds threshold points for the mask key and then threshold points for the self-mask seed,
// each list starting with the constant term.
type Commitments []byte

// GetCommitmentsLength returns the length of Commitments in bytes.
func GetCommitmentsLength(threshold int) int { return 2 * threshold * PointLength }

// GetMaskPublicKey returns the commitment to the mask key, or an encoding of the identity if commitments is too short.
func (commitments Commitments) GetMaskPublicKey() Point {
	if len(commitments) < PointLength {
		return Point{}
	}
	return Point(commitments)
}

// selectPolynomial returns the half of Commitments or Hints that belongs to one of the two secrets.
func selectPolynomial(encoding []byte, isSelfMaskSeed bool) []byte {
	if isSelfMaskSeed {
		return encoding[len(encoding)/2:]
	}
	return encoding[:len(encoding)/2]
}
