package model

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/secagg/layerproof"
)

var hasFullSizeModels = flag.Bool("full-size", false, "also encode updates of 100 million parameters")

func newSizedManifest(sizes []int) *Manifest {
	manifest := new(Manifest)
	for index, size := range sizes {
		manifest.Tensors = append(manifest.Tensors,
			TensorSpec{Name: strconv.Itoa(index), DType: safetensors.F32, Shape: []int{size}, Rule: Averaged})
	}
	return manifest
}

// networkFamilies give the sizes of the tensors of a network of any width.
var networkFamilies = map[string]func(width int) []int{
	"ViT": func(width int) []int {
		square := width * width
		block := []int{
			width, width, 3 * square, 3 * width, square, width, width, width, 4 * square, 4 * width, 4 * square, width,
		}
		return append(slices.Repeat(block, 12), 768*width, 197*width, width, 2*width, 2)
	},
	"U-Net": func(width int) (sizes []int) {
		for depth := range 5 {
			count := width << depth
			for _, size := range []int{9 * count * count / 2, 9 * count * count, 9 * count * count, 2 * count * count} {
				sizes = append(sizes, size, count, count, count, count)
			}
		}
		return append(sizes, width, 1)
	},
	"ResNet": func(width int) (sizes []int) {
		for stage, blockCount := range []int{3, 4, 6, 3} {
			count := width << stage
			square := count * count
			for _, size := range slices.Repeat([]int{4 * square, 9 * square, 4 * square}, blockCount) {
				sizes = append(sizes, size, count, count, count, count)
			}
		}
		return sizes
	},
	"flat": func(width int) []int { return []int{100 * width * width} },
}

func buildNetwork(family string, minParameterCount int) *Manifest {
	for width := 2; ; width++ {
		manifest := newSizedManifest(networkFamilies[family](width))
		if manifest.CountParameters() >= minParameterCount {
			return manifest
		}
	}
}

// measureRoundingError encodes an update in which each tensor has just over half the norm of its level, and returns the
// squared error of the decoded update over its squared norm.
func measureRoundingError(t *testing.T, manifest *Manifest, encoding Encoding) float64 {
	random := rand.New(rand.NewPCG(1, 1))
	var zeros, tensors []safetensors.Tensor
	for _, spec := range manifest.Tensors {
		values := make([]float64, spec.CountElements())
		zeros = append(zeros, newF32(spec.Name, values...))
		for index := range values {
			values[index] = random.NormFloat64()
		}
		// The norm is near the root of the size, as under Adam.
		norm := math.Sqrt(sumFloatSquares(values))
		factor := 0.501 * ComputeNormLevel(1e-4*norm).getNorm() / norm
		for index := range values {
			values[index] *= factor
		}
		tensors = append(tensors, newF32(spec.Name, values...))
	}
	global, trained := requireValue(manifest.Canonicalize(buildFile(nil, zeros...))), buildFile(nil, tensors...)
	weight := Weight{1, uint64(encoding.MemberCount), 0}
	_, clipping, err := manifest.ReportUpdate(global, trained, encoding, weight)
	encoding.NormLevels = requireValue(clipping, err).Levels
	update := requireValue(encodeUpdate(manifest, global, trained, encoding, weight))
	if err := manifest.NewBudgets(encoding).CheckEncoded(update, weight); err != nil {
		t.Error(err)
	}
	next, _ := manifest.ApplyAggregate(global, update, encoding, weight, passedTest)
	var errorNorm float64
	for _, spec := range manifest.Tensors {
		errorNorm = math.Hypot(errorNorm, computeDistance(readValues(next, spec.Name), readValues(trained, spec.Name)))
	}
	return errorNorm * errorNorm / (clipping.Norm * clipping.Norm)
}

func TestRoundingErrorIsAtMostOnePercentInLargeRosters(t *testing.T) {
	for family := range networkFamilies {
		for _, test := range []struct{ parameterCount, memberCount, hospitalSize int }{
			{5e6, 24_000, 0}, {5e6, 24_000, 400}, {100e6, 2400, 0}, {100e6, 2400, 100},
		} {
			manifest := buildNetwork(family, test.parameterCount)
			encoding := newDefaultEncoding()
			encoding.MemberCount = test.memberCount
			if size := test.hospitalSize; size > 0 { // The round has two mask layers.
				encoding.ScaleLimit = manifest.NewBudgets(encoding).ComputeScaleLimit(
					Weight{uint64(size), uint64(test.memberCount), 0}, size, layerproof.MaxBatchBudget)
			}
			predicted := manifest.ComputeRoundingError(encoding)
			// A smaller error would cost bits of the aggregate.
			if predicted > 0.01 || predicted < 0.004 {
				t.Errorf("%s, %+v: the predicted error is %.3g, expected 0.004 to 0.01", family, test, predicted)
			}
			if test.parameterCount > 5e6 && !*hasFullSizeModels {
				continue
			}
			actual := measureRoundingError(t, manifest, encoding)
			t.Logf("%s, %+v: error=%.3g, predicted %.3g", family, test, actual, predicted)
			if actual > 1.01*predicted || actual < predicted/2 {
				t.Errorf("%s, %+v: error=%.3g, expected up to %.3g", family, test, actual, predicted)
			}
		}
	}
}

func TestSmallTensorOfAHugeModelIsNotClippedInTheLargestRoster(t *testing.T) {
	manifest := newSizedManifest([]int{MaxParameterCount - 1, 1})
	budgets := manifest.NewBudgets(Encoding{MemberCount: 65_000})
	coordinate := limitHeadroom / manifest.listLimitFactors(Encoding{})[1] * float64(budgets.scale)
	if coordinate > float64(budgets.coordinateScale) {
		t.Errorf("a scalar at twice its level is %g, expected at most %d", coordinate, budgets.coordinateScale)
	}
}

// Each site moves two elements by up to the norm 1. The sample counts are unequal, and all are credited.
func TestEachElementIsWithinItsListedBound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, dtype := range floatTypes {
		for _, memberCount := range []int{4, 300} {
			manifest, global := inferModel(buildFile(nil, newTensor("a", dtype, 40, -3), newF32("b", 0, 1e-3)))
			encoding := newDefaultEncoding()
			encoding.MemberCount = memberCount
			bounds := requireValue(manifest.ListErrorBounds(global, encoding, 1))["a"]
			total := uint64(memberCount * (memberCount + 1) / 2)
			for _, bound := range []float64{bounds.Initial, bounds.Settled} {
				// No value is near zero, so the part of the listed bound that covers stopAtZero must stay unused.
				limited := encoding
				limited.NormLimit = requireValue(manifest.ListNormLimits(global, encoding))["a"]
				bound = min(bound, manifest.GetRoundingBound(0, limited, Weight{1, 1, 0}, memberCount, 41))
				aggregate, expected := make([]int32, manifest.GetUpdateLength(nil)), make([]float64, 2)
				for member := range uint64(memberCount) {
					trained := buildFile(nil, newTensor("a", dtype, 40+0.6*random.Float64(), -3-0.6*random.Float64()),
						newF32("b", 0, 1e-3))
					weight := Weight{member + 1, total, 0}
					for index, value := range requireValue(encodeUpdate(manifest, global, trained, encoding, weight)) {
						aggregate[index] += value
					}
					for index, value := range readValues(trained, "a") {
						expected[index] += value * weight.getFraction()
					}
				}
				next, _ := manifest.ApplyAggregate(global, aggregate, encoding, Weight{total, total, 0}, passedTest)
				for index, actual := range readValues(next, "a") {
					if math.Abs(actual-expected[index]) > bound {
						t.Errorf("%s, memberCount=%d: value=%g, expected %g within %g",
							dtype, memberCount, actual, expected[index], bound)
					}
				}
				encoding.NormLevels = NormLevels{UnitNormLevel, UnitNormLevel}
			}
		}
	}
}
