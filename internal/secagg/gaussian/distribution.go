// Package gaussian samples a discrete Gaussian on a fixed-point grid, with integer arithmetic only.
//
// A sample is Σ 32ʲ·zⱼ. Each term zⱼ comes from one alias table of a discrete Gaussian whose deviation is 73 to 146.
// That is over 2.28 steps of the next term, so the sum is a discrete Gaussian too, up to a relative error of
// exp(−2π²·2.28²) < 2⁻¹⁴⁰. The lookups do not take constant time. The package has no I/O or clock.
package gaussian

import (
	"fmt"
	"math"
	"math/big"
)

const (
	// MinDeviation makes the fractional part of a sample uniform within 2⁻²⁵⁰, so that rounding it hides an offset.
	MinDeviation = 3
	// MaxDeviation keeps a sample below 2⁵⁶.
	MaxDeviation = 1 << 30

	columnBits  = 12
	columnCount = 1 << columnBits
	// maxTermDeviation lets the table reach 14 deviations, beyond which the mass is below 2⁻¹⁴⁰.
	maxTermDeviation = 146
	termBits         = 5
	minFractionBits  = 16
	// A word selects a column, and its other bits are the prefix of a height in that column. The suffix is drawn
	// only if the prefix equals that of the column's threshold.
	prefixBits = 32 - columnBits
	suffixBits = 128
	heightBits = prefixBits + suffixBits
	// precisionBits leaves 96 bits for the rounding errors of the masses.
	precisionBits = columnBits + heightBits + 96
)

// Distribution is a discrete Gaussian with mean 0. It is immutable.
type Distribution struct {
	// FractionBits is 16 to 20. A sample divided by 2^FractionBits has the requested deviation.
	FractionBits int
	termCount    int
	// The term of column c is c − columnCount/2 for a height below its threshold, and otherwise that of its alias.
	thresholds [columnCount]*big.Int
	columns    [columnCount]column
	// packedColumns has the layout of a word: the prefix above the alias. It takes half of the L1 cache that columns
	// would. The prefix of a full column wraps to 0, which is harmless, because that column is its own alias.
	packedColumns [columnCount]uint32
}

// column holds the prefix of a threshold and an alias.
type column struct {
	prefix uint32
	alias  int32
}

// NewDistribution returns the distribution whose variance is deviation² or up to 0.1% more.
func NewDistribution(deviation float64) (*Distribution, error) {
	if !(deviation >= MinDeviation && deviation <= MaxDeviation) {
		return nil, fmt.Errorf("deviation=%g, expected %d to %d", deviation, MinDeviation, MaxDeviation)
	}
	// The highest term has deviation·2^(−exponent), and the weight 2^(exponent+FractionBits).
	_, exponent := math.Frexp(deviation / maxTermDeviation)
	lowerTermCount := (exponent + minFractionBits + termBits - 1) / termBits
	distribution := &Distribution{FractionBits: lowerTermCount*termBits - exponent, termCount: lowerTermCount + 1}
	distribution.fillColumns(computeMasses(math.Ldexp(deviation, -exponent)))
	return distribution, nil
}

// computeMasses returns the mass of each column's term. The masses add up to columnCount·2^heightBits.
func computeMasses(deviation float64) (masses [columnCount]*big.Int) {
	const center = columnCount / 2
	convert := func(value float64) *big.Float { return big.NewFloat(value).SetPrec(precisionBits) }
	// base is exp(−1/(2·deviation²)), by Horner's rule on its series. Each further term is 2¹³ times smaller.
	base := convert(1)
	divisor := convert(-2 * deviation)
	divisor.Mul(divisor, convert(deviation))
	for order := precisionBits / 13; order > 0; order-- {
		base.Quo(base, divisor).Quo(base, convert(float64(order))).Add(base, convert(1))
	}
	// The density at z is base^(z²), and consecutive squares differ by consecutive odd numbers.
	densities := []*big.Float{convert(1)}
	sum := convert(1)
	for step := convert(0).Set(base); len(densities) < center; step.Mul(step, base).Mul(step, base) {
		density := convert(0).Mul(densities[len(densities)-1], step)
		densities = append(densities, density)
		sum.Add(sum, density).Add(sum, density)
	}
	sum.SetMantExp(sum, -columnBits-heightBits)
	masses[0] = new(big.Int) // This term has no opposite.
	masses[center] = new(big.Int).Lsh(big.NewInt(1), columnBits+heightBits)
	for term := 1; term < center; term++ {
		mass, _ := densities[term].Quo(densities[term], sum).Int(nil)
		masses[center+term] = mass
		masses[center-term] = new(big.Int).Set(mass)
		masses[center].Sub(masses[center], mass).Sub(masses[center], mass)
	}
	return masses
}

// fillColumns is Walker's alias method in exact integers. It modifies masses.
func (distribution *Distribution) fillColumns(masses [columnCount]*big.Int) {
	height := new(big.Int).Lsh(big.NewInt(1), heightBits)
	var underfull, overfull []int
	for index, mass := range masses {
		distribution.columns[index].alias = int32(index)
		switch mass.Cmp(height) {
		case -1:
			underfull = append(underfull, index)
		case 1:
			overfull = append(overfull, index)
		}
	}
	for ; len(underfull) > 0; underfull = underfull[1:] {
		index, alias := underfull[0], overfull[0]
		distribution.columns[index].alias = int32(alias)
		masses[alias].Sub(masses[alias], height).Add(masses[alias], masses[index])
		if masses[alias].Cmp(height) < 0 {
			underfull = append(underfull, alias)
			overfull = overfull[1:]
		}
	}
	distribution.thresholds = masses
	for index, threshold := range masses {
		column := &distribution.columns[index]
		column.prefix = uint32(new(big.Int).Rsh(threshold, suffixBits).Uint64())
		distribution.packedColumns[index] = column.prefix<<columnBits | uint32(column.alias)
	}
}
