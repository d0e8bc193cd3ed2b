package dispersal

import (
	"slices"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// SumDecoder finds the correct shard sums among those that validators broadcast. It is safe for concurrent use.
type SumDecoder struct {
	layout       Layout
	coefficients *prg.MaskSet
}

// NewSumDecoder returns a decoder keyed by secret, which must be random and unknown to the senders of the shards.
func (layout Layout) NewSumDecoder(secret wire.Digest) *SumDecoder {
	return &SumDecoder{layout, newCoefficients(wire.Domain{}.Hash("sum-fingerprint-coefficients", secret))}
}

// Fingerprint returns the fingerprint of shard, which must stay secret, or ErrInvalidShard if shard is malformed.
// It has columnCount columns, which must be the same ones in all shards that are compared.
func (decoder *SumDecoder) Fingerprint(shard []uint32, columnCount int) ([]uint32, error) {
	if err := checkElements(shard, columnCount); err != nil {
		return nil, err
	}
	return decoder.layout.projectRows(decoder.coefficients, shard), nil
}

// FindConsistent returns, in increasing order, all indexes whose shards lie on a codeword that requiredCount ≥ k of
// them share. fingerprints holds results of Fingerprint, indexed by validator and nil where absent. If e are wrong, and
// at least k+e and requiredCount are right, it finds exactly the right ones.
func (decoder *SumDecoder) FindConsistent(fingerprints [][]uint32, requiredCount int) (indexes []int, isFound bool) {
	rowCount, projectionCount := decoder.layout.RowCount, decoder.layout.getProjectionCount()
	present := findPresent(fingerprints, projectionCount)
	if len(present) < requiredCount {
		return nil, false
	}
	// With e errors and k+e right values there are k+2e values, so each column has a unique nearest codeword.
	// An error can vanish in some columns, so the errors of all columns are excluded.
	candidates := slices.Clone(present)
	for _, syndromes := range computeSyndromes(newBasis(present), fingerprints, len(present)-rowCount) {
		locator := findErrorLocator(syndromes)
		candidates = slices.DeleteFunc(candidates, func(index int) bool {
			return evaluatePolynomial(locator, getPoint(index)) == 0
		})
	}
	if len(candidates) < requiredCount {
		return nil, false
	}
	// With too many errors the locators are arbitrary, so the result rests on this comparison alone.
	basis := newBasis(candidates[:rowCount])
	indexes = slices.DeleteFunc(present, func(index int) bool {
		return !slices.Equal(basis.interpolateShard(fingerprints, index), fingerprints[index])
	})
	if len(indexes) < requiredCount {
		return nil, false
	}
	return indexes, true
}

// computeSyndromes returns syndromeCount parity checks for each column of the shards of basis.
// Syndrome j is the sum of weight·value·point^j, which is zero for a codeword.
func computeSyndromes(basis basis, shards [][]uint32, syndromeCount int) [][]uint32 {
	syndromes := make([][]uint32, len(shards[basis.indexes[0]]))
	for column := range syndromes {
		syndromes[column] = make([]uint32, syndromeCount)
	}
	powers := make([]uint32, syndromeCount)
	for position, index := range basis.indexes {
		power := basis.weights[position]
		for exponent := range powers {
			powers[exponent], power = power, field.MultiplyElements(power, getPoint(index))
		}
		for column, value := range shards[index] {
			field.MultiplyAddVector(syndromes[column], powers, value)
		}
	}
	return syndromes
}

// findErrorLocator returns the characteristic polynomial of the shortest linear recurrence of syndromes
// (Berlekamp-Massey), highest coefficient first. Its roots are the points of up to len(syndromes)/2 errors.
func findErrorLocator(syndromes []uint32) []uint32 {
	locator := make([]uint32, len(syndromes)+1)
	locator[0] = 1
	previous, previousInverse := slices.Clone(locator), uint32(1)
	degree, shift := 0, 1
	for step := range syndromes {
		var discrepancy uint32
		for lag, coefficient := range locator[:degree+1] {
			discrepancy = field.AddElements(discrepancy, field.MultiplyElements(coefficient, syndromes[step-lag]))
		}
		if discrepancy != 0 {
			original := slices.Clone(locator)
			factor := field.SubtractElements(0, field.MultiplyElements(discrepancy, previousInverse))
			field.MultiplyAddVector(locator[shift:], previous[:len(previous)-shift], factor)
			if 2*degree <= step {
				previous, previousInverse = original, field.InvertElement(discrepancy)
				degree, shift = step+1-degree, 0
			}
		}
		shift++
	}
	return locator[:degree+1]
}

// evaluatePolynomial returns the value at point of the polynomial with coefficients, highest first.
func evaluatePolynomial(coefficients []uint32, point uint32) (value uint32) {
	for _, coefficient := range coefficients {
		value = field.AddElements(field.MultiplyElements(value, point), coefficient)
	}
	return value
}
