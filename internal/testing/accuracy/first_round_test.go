package accuracy

import (
	"math"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
)

// The honest sites train the gain by 0.001, and leave the other tensor frozen.
func TestFaultyWorkstationCannotOverwriteASmallTensorInTheFirstRound(t *testing.T) {
	for _, names := range [][]string{{"gain"}, {"gain", "frozen"}} {
		files := modelKind{dtype: safetensors.F32}
		for _, name := range names {
			files.initial = append(files.initial, tensor{name, []int{1}, []float64{1}})
		}
		average := newEncodedAverage(files.encodeFile(files.initial), siteCount)
		files.runSites(average, func(site int, tensors []tensor) {
			tensors[0].values[0] = 1.001
			if site == siteCount-1 {
				tensors[len(names)-1].values[0] = -3
			}
		})
		for _, tensor := range files.decodeFile(average.Model) {
			// Two tensors share the budget, which raises each limit by √2.
			if math.Abs(tensor.values[0]-1) > 0.01*math.Sqrt(float64(len(names))) || !average.IsInexact {
				t.Errorf("%s=%g with inexact=%t, expected about 1 and a flag", tensor.name, tensor.values[0],
					average.IsInexact)
			}
		}
	}
}
