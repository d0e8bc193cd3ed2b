package model

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/model/safetensors"
)

func TestMeanIsWithinRoundingBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		dtype := rapid.SampledFrom(floatTypes).Draw(t, "dtype")
		valueGenerator := rapid.Float64Range(-1000, 1000)
		manifest, global := inferModel(buildFile(nil, newTensor("a", dtype, valueGenerator.Draw(t, "global"))))
		globalValue := readValues(global, "a")[0]
		sampleCounts := rapid.SliceOfN(rapid.Uint64Range(1, 1<<32), 1, 20).Draw(t, "sampleCounts")
		encoding := newPlainEncoding(MinNormLimit, len(sampleCounts)+1)
		credited := Weight{TotalSampleCount: rapid.Uint64Range(0, 1<<34).Draw(t, "dropoutSampleCount")}
		trainedFiles, weightedSum := make([][]byte, len(sampleCounts)), new(big.Rat)
		for index, count := range sampleCounts {
			trainedFiles[index] = buildFile(nil,
				newTensor("a", dtype, globalValue+valueGenerator.Draw(t, "difference")))
			value := readValues(trainedFiles[index], "a")[0]
			encoding.NormLimit = max(encoding.NormLimit, math.Abs(value-globalValue)) // One is exactly at the limit.
			credited.SampleCount += count
			credited.TotalSampleCount += count
			weightedSum.Add(weightedSum,
				new(big.Rat).Mul(new(big.Rat).SetFloat64(value), new(big.Rat).SetUint64(count)))
		}
		aggregate := make([]int32, manifest.GetUpdateLength(nil))
		for index, count := range sampleCounts {
			weight := Weight{count, credited.TotalSampleCount, 0}
			update := requireValue(encodeUpdate(manifest, global, trainedFiles[index], encoding, weight))
			for position, value := range update {
				aggregate[position] += value
			}
		}
		next, isApplied := manifest.ApplyAggregate(global, aggregate, encoding, credited, passedTest)
		mean := weightedSum.Quo(weightedSum, new(big.Rat).SetUint64(credited.SampleCount))
		expected, _ := mean.Float64()
		distance, _ := mean.Sub(mean, new(big.Rat).SetFloat64(readValues(next, "a")[0])).Float64()
		bound := manifest.GetRoundingBound(0, encoding, credited, len(sampleCounts), math.Abs(expected))
		if !isApplied || math.Abs(distance) > bound {
			t.Fatalf("isApplied=%t, mean=%g, distance=%g, bound=%g", isApplied, expected, distance, bound)
		}
	})
}

func TestKeptTensorIgnoresTheTrainedValue(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newF32("a", 0), newCounter("step", 5)))
	next := applyTrained(manifest, global, buildFile(nil, newF32("a", 1), newCounter("step", 9)))
	if step := requireValue(safetensors.Parse(next)).IndexByName()["step"]; step.Data[0] != 5 || len(step.Shape) != 0 {
		t.Errorf("kept tensor=%+v, expected the scalar 5", step)
	}
}

func TestEncodeUpdateNamesCause(t *testing.T) {
	disableF32Digits(t)
	step := newCounter("step", 0)
	manifest, global := inferModel(buildFile(nil, newF32("a", 0, 1), step))
	encoding := newPlainEncoding(1, 2)
	reshapedStep := step
	reshapedStep.Shape = []int{1}
	for expected, trained := range map[string][]byte{
		`"a", index 1: value NaN is not finite`:  buildFile(nil, newF32("a", 0, math.NaN()), step),
		`"a", index 0: value -Inf is not finite`: buildFile(nil, newF32("a", math.Inf(-1), 9), step),
		`"a" has shape [3], expected [2]`:        buildFile(nil, newF32("a", 0, 1, 2), step),
		`"step" has shape [1], expected []`:      buildFile(nil, newF32("a", 0, 1), reshapedStep),
		`"a" has dtype F64, expected F32`:        buildFile(nil, newTensor("a", safetensors.F64, 0, 1), step),
		`"b" is not in the model`:                buildFile(nil, newF32("b", 0, 1), step),
		`"a" is missing`:                         buildFile(nil, step),
		"trained model: truncated file":          global[:len(global)-1],
	} {
		_, err := encodeUpdate(manifest, global, trained, encoding, Weight{1, 2, 0})
		checkError(t, err, expected)
	}
	_, err := encodeUpdate(manifest, global, global, encoding, Weight{0, 2, 0})
	checkError(t, err, "sample count is 0")
	_, err = manifest.EncodeUpdate([]int32{0}, global, global, encoding, Weight{1, 2, 0}, nil)
	checkError(t, err, "len(destination)=1, expected 2")
	renamed := bytes.ReplaceAll(global, []byte("step"), []byte("stop"))
	_, err = encodeUpdate(manifest, renamed, global, encoding, Weight{1, 2, 0})
	checkError(t, err, "global model: not a canonical")
	manifest, global = inferModel(buildFile(nil, newTensor("a", safetensors.F64, 0)))
	huge := buildFile(nil, newTensor("a", safetensors.F64, 1e200))
	_, err = encodeUpdate(manifest, global, huge, encoding, Weight{1, 2, 0})
	checkError(t, err, "the squared norm of the update is not finite")
}

func TestApplyAggregateKeepsGlobal(t *testing.T) {
	disableF32Digits(t)
	manifest, global := inferModel(buildFile(nil, newF32("a", 0, 1)))
	original := slices.Clone(global)
	for name, test := range map[string]struct {
		aggregate []int32
		credited  Weight
		result    NormTest
	}{
		"failed test": {[]int32{1, 1}, Weight{1, 2, 0}, NormTest{}},
		"length":      {[]int32{1}, Weight{1, 2, 0}, passedTest},
		"no samples":  {[]int32{1, 1}, Weight{0, 2, 0}, passedTest},
	} {
		encoding := newPlainEncoding(1, 2)
		next, isApplied := manifest.ApplyAggregate(global, test.aggregate, encoding, test.credited, test.result)
		if isApplied || !bytes.Equal(next, original) {
			t.Errorf("%s: isApplied=%t, next=%q", name, isApplied, next)
		}
	}
}

// The digest pins the canonical format and the arithmetic on every CPU. The tensors span several chunks.
func TestNextModelIsBitIdentical(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawFile := func() []byte {
		var tensors []safetensors.Tensor
		for _, dtype := range floatTypes {
			values := make([]float64, chunkLength+tileLength+3)
			for index := range values {
				values[index] = float64(int64(random.Uint64()>>44)-1<<19) / 1_000_003
			}
			tensors = append(tensors, newTensor(string(dtype), dtype, values...))
		}
		for _, name := range []string{"z.running_mean", "z.running_var"} {
			tensors = append(tensors, newTensor(name, safetensors.F64, 1+random.Float64(), 1+random.Float64()))
		}
		return buildFile(nil, tensors...)
	}
	manifest, global := inferModel(drawFile())
	trained := drawFile()
	weight := Weight{7, 23, 0}
	encoding := newPlainEncoding(345.6, 3)
	update := requireValue(encodeUpdate(manifest, global, trained, encoding, weight))
	next, _ := manifest.ApplyAggregate(global, update, encoding, weight, passedTest)
	for tensorIndex, spec := range manifest.Tensors[:len(floatTypes)] {
		actual := readValues(next, spec.Name)
		bound := manifest.GetRoundingBound(tensorIndex, encoding, weight, 1, 0.6)
		zeroBound := manifest.GetRoundingBound(tensorIndex, encoding, weight, 1+encoding.MemberCount, 0.6)
		previous := readValues(global, spec.Name)
		for index, expected := range readValues(trained, spec.Name) {
			hasStoppedAtZero := actual[index] == 0 && previous[index]*expected < 0
			if distance := math.Abs(actual[index] - expected); distance > zeroBound ||
				distance > bound && !hasStoppedAtZero {
				t.Fatalf("%s[%d]=%g, expected %g", spec.Name, index, actual[index], expected)
			}
		}
	}
	scaled, _ := manifest.ApplyAggregate(global, update, encoding, weight,
		NormTest{Norm: 13, Budget: 11, IsPassed: true})
	const expected = "36fa4e26559621d99f00e7c48dbbc5ec98e927f63e5c9654f871414a806b445d"
	if actual := fmt.Sprintf("%x", sha256.Sum256(append(next, scaled...))); actual != expected {
		t.Errorf("digest=%s, expected %s", actual, expected)
	}
}

func TestReportUpdate(t *testing.T) {
	disableF32Digits(t)
	manifest, global := inferModel(buildFile(nil, newF32("a", 1, 1, 1), newF32("empty"), newF32("frozen", 2)))
	trained := buildFile(nil, newF32("a", -2.125, 101, math.NaN()), newF32("empty"), newF32("frozen", 2))
	actual, _, err := manifest.ReportUpdate(global, trained, newPlainEncoding(8, 2), Weight{1, 1 << 23, 0})
	checkError(t, err, "value NaN is not finite")
	expected := []TensorReport{
		{
			Name: "a", ElementCount: 3, MinDifference: -3.125, MaxDifference: 100, NormLimit: 8, Resolution: 1,
			NonFiniteCount: 1,
		},
		{Name: "empty", NormLimit: 8, Resolution: 1},
		{Name: "frozen", ElementCount: 1, NormLimit: 8, Resolution: 1, IsUnchanged: true},
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("reports=%+v, expected %+v", actual, expected)
	}
}

func BenchmarkRound(b *testing.B) {
	for _, test := range []struct {
		dtype safetensors.DType
		count int
	}{
		{safetensors.F32, 5e6}, {safetensors.F16, 5e6}, {safetensors.BF16, 5e6}, {safetensors.F64, 5e6},
		{safetensors.F32, 100e6},
	} {
		b.Run(fmt.Sprintf("%s/%d", test.dtype, test.count), func(b *testing.B) {
			drawFile := func() []byte {
				values := make([]float64, test.count)
				for index := range values {
					values[index] = rand.Float64() - 0.5
				}
				return buildFile(nil, newTensor("a", test.dtype, values...))
			}
			manifest, global := inferModel(drawFile())
			trained, weight := drawFile(), Weight{1, 2400, 0}
			encoding := Encoding{NormLimit: 1, StatisticsLimit: 1, MemberCount: 2400}
			random := rand.NewChaCha8([32]byte{})
			update := requireValue(encodeUpdate(manifest, global, trained, encoding, weight))
			b.Run("EncodeUpdate", func(b *testing.B) {
				for b.Loop() {
					requireValue(manifest.EncodeUpdate(update, global, trained, encoding, weight, random))
				}
			})
			b.Run("ApplyAggregate", func(b *testing.B) {
				for b.Loop() {
					result := NewNormTest(ComputeNorm(update), minScale, 1)
					if _, isApplied := manifest.ApplyAggregate(global, update, encoding, weight, result); !isApplied {
						b.Fatal("not applied")
					}
				}
			})
		})
	}
}
