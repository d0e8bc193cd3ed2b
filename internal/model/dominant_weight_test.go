package model

import (
	"math/rand/v2"
	"testing"
)

// With four hospitals, the abort rule admits an honest sum of two updates whose weights differ by a factor of 32.
func TestDominantUpdateIsHiddenByItsOwnNoise(t *testing.T) {
	for _, noiseRatio := range []float64{0.5, 0} {
		source := rand.NewChaCha8([32]byte{})
		random := rand.New(source)
		manifest, global := inferModel(buildNetwork(random, [4]float64{}))
		encoding := newDefaultEncoding()
		encoding.NoiseRatio = noiseRatio
		victim := buildNetwork(random, [4]float64{0.01, 0.07, 0.1, 0.01})
		// The attacker is even given the victim's update alone, without the 3% of the other one.
		update := requireValue(encodeUpdate(manifest, global, victim, encoding, Weight{32, 97}))
		for _, spec := range manifest.Tensors {
			checkRelativeError(t, spec.Name, noiseRatio, computeRelativeError(update, readValues(victim, spec.Name)))
			update = update[spec.CountElements():]
		}
	}
}
