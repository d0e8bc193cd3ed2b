package escrow

import (
	"encoding/binary"
	"fmt"
	"io"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/secagg/curve"
)

// polynomial holds secret coefficients, constant term first.
type polynomial []edwards25519.Scalar

func newRandomPolynomial(random io.Reader, coefficientCount int) (polynomial, error) {
	coefficients := make(polynomial, coefficientCount)
	uniformBytes := make([]byte, 2*ScalarLength)
	for degree := range coefficients {
		if _, err := io.ReadFull(random, uniformBytes); err != nil {
			return nil, fmt.Errorf("read randomness for coefficient %d: %w", degree, err)
		}
		if _, err := coefficients[degree].SetUniformBytes(uniformBytes); err != nil {
			return nil, err
		}
	}
	return coefficients, nil
}

func (coefficients polynomial) getSecret() Scalar { return Scalar(coefficients[0].Bytes()) }

func (coefficients polynomial) computeShare(validatorIndex int) Scalar {
	argument := newSmallScalar(uint64(validatorIndex + 1))
	var share edwards25519.Scalar
	for degree := len(coefficients) - 1; degree >= 0; degree-- {
		share.Add(share.Multiply(&share, argument), &coefficients[degree])
	}
	return Scalar(share.Bytes())
}

func (coefficients polynomial) appendCommitments(commitments Commitments) Commitments {
	for degree := range coefficients {
		point := CommitScalar(&coefficients[degree])
		commitments = append(commitments, point[:]...)
	}
	return commitments
}

// computeShareCommitments returns, for each of polynomials, the share of validatorIndex times the generator, or nil if
// a commitment is not on the curve.
func computeShareCommitments(validatorIndex int, polynomials ...curve.Polynomial) []*edwards25519.Point {
	return curve.EvaluatePolynomials(uint(validatorIndex+1), polynomials)
}

func newSmallScalar(value uint64) *edwards25519.Scalar {
	var encoding Scalar
	binary.LittleEndian.PutUint64(encoding[:], value)
	return requireScalar(encoding)
}

// requireScalar decodes an encoding that is known to be canonical.
func requireScalar(encoding Scalar) *edwards25519.Scalar {
	scalar, err := encoding.Decode()
	if err != nil {
		panic(err)
	}
	return scalar
}
