package model

import "math"

const (
	// maxUnbiasedDeviation is the largest ratio of a deviation to the trained value at which boundNoise is symmetric.
	// Beyond it, symmetric noise would gather at its two bounds, and repeated updates would show their midpoint.
	maxUnbiasedDeviation = 0.625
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

// drawNonNegativeNoise replaces each of a tile of deviations with a draw of boundNoise.
func (source *noiseSource) drawNonNegativeNoise(deviations, trained []float64) {
	var buffer tile
	noise := buffer[:copy(buffer[:], deviations)]
	source.multiplyByNormals(noise, 1)
	for index, deviation := range deviations {
		deviations[index] = boundNoise(noise[index], deviation, trained[index])
	}
}

// computeBoundedDeviation returns the root mean square of boundNoise, which is at most deviation.
func computeBoundedDeviation(deviation, trained float64) float64 {
	var sum, totalDensity float64
	for normal := -quadratureRange; normal <= quadratureRange; normal += quadratureStep {
		density := math.Exp(-normal * normal / 2)
		noise := boundNoise(float64(normal*deviation), deviation, trained)
		sum += float64(density * noise * noise)
		totalDensity += density
	}
	return math.Sqrt(sum / totalDensity)
}
