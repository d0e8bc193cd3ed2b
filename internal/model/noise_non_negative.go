package model

import "math"

const (
	// maxUnbiasedDeviation is the largest ratio of a deviation to the trained value at which boundNoise is symmetric.
	// Beyond it, symmetric noise would gather at its two bounds, and repeated updates would show their midpoint.
	maxUnbiasedDeviation = 0.6875
	// minSumFactor leaves a floor in a block of zeros.
	minSumFactor = 0.625
	// The trapezoid rule integrates over a standard normal value with this range and step.
	quadratureRange = 4.0
	quadratureStep  = 0.5
)

// boundNoise maps normal noise with deviation to noise that keeps the non-negative value trained non-negative. No two
// draws on one side of -trained give the same result, so the distribution is continuous.
func boundNoise(noise, deviation, trained float64) float64 {
	if trained == 0 || deviation > maxUnbiasedDeviation*trained {
		return math.Abs(trained+noise) - trained
	}
	square := (noise / trained) * (noise / trained)
	return noise / math.Sqrt(math.Sqrt(1+float64(square*square)))
}

// computeSumFactor returns the factor on a block's noisy values that removes the bias of boundNoise from their sum.
func computeSumFactor(deviations, differences, trained []float64) float64 {
	var sum, bias float64
	for index, value := range trained {
		sum += min(value, math.Abs(differences[index]))
		if deviation := deviations[index]; deviation > maxUnbiasedDeviation*value {
			ratio := value / deviation / math.Sqrt2
			bias += float64(deviation*math.Sqrt2/math.SqrtPi*math.Exp(-ratio*ratio)) - float64(value*math.Erfc(ratio))
		}
	}
	if bias == 0 {
		return 1
	}
	return max(minSumFactor, sum/(sum+bias))
}

// limitSumFactor applies sumFactor only to the part of trained that has changed, so a large constant absorbs no bias.
func limitSumFactor(sumFactor, difference, trained float64) float64 {
	if math.Abs(difference) >= trained {
		return sumFactor
	}
	return 1 - (1-sumFactor)*math.Abs(difference)/trained
}

// scaleNoisyValue returns the noise that multiplies the sum of trained and noise by sumFactor.
func scaleNoisyValue(noise, trained, sumFactor float64) float64 {
	return float64(sumFactor*noise) - float64((1-sumFactor)*trained)
}

// drawNonNegativeNoise replaces each of a tile of deviations with a draw of boundNoise, scaled by sumFactor.
func (source *noiseSource) drawNonNegativeNoise(deviations, differences, trained []float64, sumFactor float64) {
	var buffer tile
	noise := buffer[:copy(buffer[:], deviations)]
	source.multiplyByNormals(noise, 1)
	for index, deviation := range deviations {
		bounded := boundNoise(noise[index], deviation, trained[index])
		factor := limitSumFactor(sumFactor, differences[index], trained[index])
		deviations[index] = scaleNoisyValue(bounded, trained[index], factor)
	}
}

// computeBoundedDeviation returns the root mean square of one element of drawNonNegativeNoise.
func computeBoundedDeviation(deviation, trained, sumFactor float64) float64 {
	var sum, totalDensity float64
	for normal := -quadratureRange; normal <= quadratureRange; normal += quadratureStep {
		density := math.Exp(-normal * normal / 2)
		noise := scaleNoisyValue(boundNoise(float64(normal*deviation), deviation, trained), trained, sumFactor)
		sum += float64(density * noise * noise)
		totalDensity += density
	}
	return math.Sqrt(sum / totalDensity)
}
