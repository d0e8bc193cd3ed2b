// Package escrow shares a workstation's round secrets among the validators and recovers them.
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

// Secret is the index of a secret in Secrets, Shares and Commitments.
type Secret int

// A workstation has a self-mask seed, and one mask key for each mask layer.
const (
	MaskKey Secret = iota
	SelfMaskSeed
	SecondMaskKey
	maxSecretCount
)

// MaxMaskLayerCount is the number of mask layers of a round that can be investigated.
const MaxMaskLayerCount = 2

// SelectMaskKey returns the mask key of layer, which is 0 or 1.
func SelectMaskKey(layer int) Secret { return [...]Secret{MaskKey, SecondMaskKey}[layer] }

// Secrets are the independent secrets of one workstation in one round. They mask at most one update.
// With one mask layer, SecondMaskKey is zero.
type Secrets [maxSecretCount]Scalar

// Shares are one validator's shares of one workstation's Secrets. A valid share is never zero.
type Shares [maxSecretCount]Scalar

// Scheme holds the parameters of all deals of one round.
type Scheme struct{ Threshold, MaskLayerCount int }

func (scheme Scheme) countSecrets() Secret { return Secret(1 + scheme.MaskLayerCount) }

// GetCommitmentsLength returns the length of Commitments in bytes.
func (scheme Scheme) GetCommitmentsLength() int {
	return int(scheme.countSecrets()) * scheme.Threshold * PointLength
}

// Commitments holds threshold points for each secret, each list starting with the constant term. Its length states the
// number of mask layers, so a signature or an encryption context that covers it is valid for no other number.
type Commitments []byte

// GetMaskPublicKey returns the commitment to MaskKey, or an encoding of the identity if commitments is too short.
func (commitments Commitments) GetMaskPublicKey() Point {
	if len(commitments) < PointLength {
		return Point{}
	}
	return Point(commitments)
}

// SelectPolynomial returns the threshold points of secret in Commitments or Hints, or nil if encoding is too short.
func SelectPolynomial(encoding []byte, threshold int, secret Secret) []byte {
	length := threshold * PointLength
	end := int(secret+1) * length
	if len(encoding) < end {
		return nil
	}
	return encoding[end-length : end]
}
