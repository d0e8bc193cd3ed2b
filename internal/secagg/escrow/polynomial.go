package escrow

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"

	"filippo.io/edwards25519"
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

// getEvaluationPoint returns 1, -1, 2, -2 and so on, and never 0. The time to verify a share grows with its magnitude.
func getEvaluationPoint(validatorIndex int) int {
	magnitude := validatorIndex/2 + 1
	if validatorIndex%2 == 1 {
		return -magnitude
	}
	return magnitude
}

func (coefficients polynomial) computeShare(validatorIndex int) Scalar {
	argument := newSmallScalar(getEvaluationPoint(validatorIndex))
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

// committedPolynomial holds the decompressed Point of each coefficient, not yet multiplied by the cofactor.
type committedPolynomial []edwards25519.Point

func decodeCommittedPolynomial(encoding []byte, hints Hints) (committedPolynomial, error) {
	points := make(committedPolynomial, len(encoding)/PointLength)
	for degree := range points {
		start, end := degree*PointLength, (degree+1)*PointLength
		if len(hints) == len(encoding) && decompressWithHint(&points[degree], encoding[start:end], hints[start:end]) {
			continue
		}
		if _, err := points[degree].SetBytes(encoding[start:end]); err != nil {
			return nil, fmt.Errorf("commitment %d: %w", degree, err)
		}
	}
	return points, nil
}

// computeShareCommitment returns the share of validatorIndex times the generator.
func (points committedPolynomial) computeShareCommitment(validatorIndex int) *edwards25519.Point {
	argument := getEvaluationPoint(validatorIndex)
	expected := points[len(points)-1]
	for degree := len(points) - 2; degree >= 0; degree-- {
		multiplyBySmallInteger(&expected, uint(max(argument, -argument)))
		if argument > 0 {
			expected.Add(&points[degree], &expected)
		} else {
			expected.Subtract(&points[degree], &expected)
		}
	}
	return expected.MultByCofactor(&expected)
}

// multiplyBySmallInteger multiplies point in place by a public factor of at least 1, in about 5 additions for a
// factor up to 30. The general multiplication takes over 250 doublings whatever the factor.
func multiplyBySmallInteger(point *edwards25519.Point, factor uint) {
	base := *point
	for bit := bits.Len(factor) - 2; bit >= 0; bit-- {
		point.Double(point)
		if factor>>bit&1 == 1 {
			point.Add(point, &base)
		}
	}
}

func newSmallScalar(value int) *edwards25519.Scalar {
	if value < 0 {
		return edwards25519.NewScalar().Negate(newSmallScalar(-value))
	}
	var encoding Scalar
	binary.LittleEndian.PutUint64(encoding[:], uint64(value))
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
