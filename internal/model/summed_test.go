package model

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/secagg/layerproof"
)

func newSummedManifest(dtype safetensors.DType, rowCount uint32, elementCount int, bounds ...float64) *Manifest {
	manifest := &Manifest{MaxRowCount: rowCount}
	for index, bound := range bounds {
		manifest.Tensors = append(manifest.Tensors, TensorSpec{
			Name: string(rune('a' + index)), DType: dtype, Shape: []int{elementCount}, Bound: bound, Rule: Summed,
		})
	}
	if dtype == safetensors.F64 {
		manifest.Tensors = append(manifest.Tensors, TensorSpec{Name: NoiseTensorName, DType: dtype, Rule: Summed})
	}
	return requireValue(manifest, manifest.Validate())
}

func buildSums(sums ...[]int64) []byte {
	var tensors []safetensors.Tensor
	for index, values := range sums {
		tensors = append(tensors, safetensors.Tensor{
			Name: string(rune('a' + index)), DType: safetensors.I64, Shape: []int{len(values)},
			Data: requireValue(binary.Append(nil, binary.LittleEndian, values)),
		})
	}
	return buildFile(nil, tensors...)
}

// runSummedRound returns the aggregate and the result of workstations that send files, each within its budget.
func runSummedRound(
	t *testing.T, manifest *Manifest, encoding Encoding, variance uint64, files ...[]byte,
) (aggregate []int32, result []byte) {
	t.Helper()
	count := uint64(len(files))
	encoding.MemberCount = len(files)
	weight := Weight{SampleCount: 1, TotalSampleCount: count, NoiseVariance: variance}
	budgets := manifest.NewBudgets(encoding)
	aggregate = make([]int32, manifest.GetUpdateLength(nil))
	update := slices.Clone(aggregate)
	for _, file := range files {
		if encoding.HasNoise() {
			requireValue(manifest.EncodeNoisyUpdate(update, nil, file, encoding, weight, 1, cryptorand.Reader))
		} else {
			requireValue(manifest.EncodeUpdate(update, nil, file, encoding, weight, cryptorand.Reader))
		}
		if err := budgets.CheckEncoded(update, weight); err != nil {
			t.Fatal(err)
		}
		for index, value := range update {
			aggregate[index] += value
		}
	}
	test := NewNormTest(ComputeNorm(aggregate), count*budgets.ComputeBudget(weight), 1)
	result, isApplied := manifest.ApplyAggregate(manifest.NewZeroFile(), aggregate, encoding,
		Weight{count, count, count * variance}, test)
	if !isApplied {
		t.Fatalf("the aggregate was not applied: %+v", test)
	}
	return aggregate, result
}

func readSums(file []byte, name string) []int64 {
	data := requireValue(safetensors.Parse(file)).IndexByName()[name].Data
	values := make([]int64, len(data)/8)
	requireValue(binary.Decode(data, binary.LittleEndian, values))
	return values
}

func TestSumsAreExact(t *testing.T) {
	const elementCount = 16
	manifest := newSummedManifest(safetensors.I64, MaxRowCount, elementCount, 1, MaxRowBound)
	random := rand.New(rand.NewPCG(1, 2))
	expected := [][]int64{make([]int64, elementCount), make([]int64, elementCount)}
	var files [][]byte
	for range 2400 {
		sums := [][]int64{make([]int64, elementCount), make([]int64, elementCount)}
		for index := range elementCount {
			sums[0][index] = random.Int64N(1 << index)
			sums[1][index] = random.Int64N(1<<(40+index)) - 1<<(39+index)
			expected[0][index] += sums[0][index]
			expected[1][index] += sums[1][index]
		}
		files = append(files, buildSums(sums...))
	}
	_, result := runSummedRound(t, manifest, Encoding{}, 0, files...)
	for index, name := range []string{"a", "b"} {
		if actual := readSums(result, name); !slices.Equal(actual, expected[index]) {
			t.Errorf("tensor %s: actual %v, expected %v", name, actual, expected[index])
		}
	}
}

func TestSumsAtTheBoundAreExactOrMarked(t *testing.T) {
	manifest := newSummedManifest(safetensors.I64, MaxRowCount, 1, MaxRowBound, MaxRowBound)
	largest := buildSums([]int64{1 << 62}, []int64{1 << 62})
	_, result := runSummedRound(t, manifest, Encoding{}, 0, largest, largest, buildSums([]int64{-1}, []int64{1}))
	if actual := readSums(result, "a")[0]; actual != math.MaxInt64 {
		t.Errorf("total is %d, expected %d", actual, math.MaxInt64)
	}
	if actual := readSums(result, "b")[0]; actual != OverflowedSum {
		t.Errorf("total is %d, expected OverflowedSum", actual)
	}
}

func TestSumsBeyondTheBoundAreRefused(t *testing.T) {
	weight := Weight{1, 4, differential.MinVariance}
	for _, values := range [][]int64{{51, 0}, {-26, 25}, {math.MinInt64, 0}} {
		manifest := newSummedManifest(safetensors.I64, 10, 2, 5)
		_, err := encodeUpdate(manifest, nil, buildSums(values), Encoding{}, weight)
		checkError(t, err, "exceed those of 10 rows with bound 5")
	}
}

// Both neighbors get the same noise, so their difference is that of the projected sums.
func TestRowBeyondMaxRowsMovesNoisySumsByAtMostOneRow(t *testing.T) {
	const clipScale, bound = 1000, 5
	manifest := newSummedManifest(safetensors.F64, 10, 2, bound)
	encoding := Encoding{PrivacyUnit: differential.Patient, ClipScale: clipScale << differential.ScaleBits}
	encode := func(values ...int64) []int32 {
		update := make([]int32, manifest.GetUpdateLength(nil))
		requireValue(manifest.EncodeNoisyUpdate(update, nil, buildSums(values), encoding,
			Weight{1, 4, differential.MinVariance}, 1, rand.NewChaCha8([32]byte{})))
		return update
	}
	for _, values := range [][]int64{{45, 0}, {50, 0}, {-25, 25}, {0, 500}, {math.MinInt64, math.MaxInt64}} {
		first := encode(values...)
		second := encode(values[0]+bound, values[1])
		distance := math.Hypot(float64(first[0]-second[0]), float64(first[1]-second[1]))
		if norm := math.Hypot(float64(second[0]), float64(second[1])); distance > clipScale+2 || norm > 10.1*clipScale {
			t.Errorf("%v: one row moves the update by %g to the norm %g, expected at most %d and 10 times that",
				values, distance, norm, clipScale)
		}
	}
}

func TestSumsNeedTheirPolicy(t *testing.T) {
	file := buildSums([]int64{1})
	weight := Weight{1, 4, differential.MinVariance}
	_, err := encodeUpdate(newSummedManifest(safetensors.F64, 1, 1, 1), nil, file, Encoding{}, weight)
	checkError(t, err, "summed tensors need")
	_, err = newSummedManifest(safetensors.F64, 1, 1, 1).EncodeNoisyUpdate(make([]int32, 2), nil, file,
		Encoding{PrivacyUnit: differential.Workstation}, weight, 1, nil)
	checkError(t, err, "summed tensors need")
}

// With plain carries, the lowest digits of 7 + 7 + 7 would add up to 21, and those of 21 + 0 + 0 to 5.
func TestSummedDigitsHideHowTheTotalIsDivided(t *testing.T) {
	const elementCount = 20_000
	manifest := newSummedManifest(safetensors.I64, MaxRowCount, elementCount, 1)
	digitCount := manifest.countSummedDigits(manifest.Tensors[0])
	for _, values := range [][]int64{{7, 7, 7}, {21, 0, 0}} {
		var files [][]byte
		for _, value := range values {
			files = append(files, buildSums(slices.Repeat([]int64{value}, elementCount)))
		}
		aggregate, _ := runSummedRound(t, manifest, Encoding{}, 0, files...)
		mean := 0.0
		for digits := range slices.Chunk(aggregate, digitCount) {
			mean += float64(digits[0]) / elementCount
		}
		if math.Abs(mean) > 2 { // The standard error is 0.3.
			t.Errorf("values %v: the mean sum of the lowest digits is %g, expected 0", values, mean)
		}
	}
}

func TestLargestSummedUpdatesFitOneBatch(t *testing.T) {
	const maxBatchSize = 1024
	manifest := newSummedManifest(safetensors.I64, 1, maxSummedLength, 1)
	budget := manifest.NewBudgets(Encoding{}).ComputeBudget(Weight{SampleCount: 1, TotalSampleCount: 2})
	if maxBatchSize*(budget+1) > layerproof.MaxBatchBudget {
		t.Errorf("budget is %d, expected at most %d", budget, layerproof.MaxBatchBudget/maxBatchSize)
	}
	manifest.Tensors[0].Shape[0]++
	checkError(t, manifest.Validate(), "expected at most 524288")
}

// One row at its bound in each of three tensors must move the integers by the clip scale, which the noise covers, and
// the result must state the deviation that it has.
func TestNoisySumsHaveTheStatedSensitivityAndDeviation(t *testing.T) {
	const elementCount, clipScale = 20_000, 1000
	bounds := []float64{1, 60, 3600}
	manifest := newSummedManifest(safetensors.F64, elementCount, elementCount, bounds...)
	encoding := Encoding{PrivacyUnit: differential.Patient, ClipScale: clipScale << differential.ScaleBits}
	var sums [][]int64
	for _, bound := range bounds {
		sums = append(sums, slices.Repeat([]int64{int64(bound)}, elementCount))
	}
	file := buildSums(sums...)
	aggregate, result := runSummedRound(t, manifest, encoding, 100<<differential.VarianceBits, file, file)
	squaredNorm := 0.0
	for tensorIndex, bound := range bounds {
		var mean, variance float64
		for index, value := range readValues(result, manifest.Tensors[tensorIndex].Name) {
			mean += float64(aggregate[tensorIndex*elementCount+index]) / 2 / elementCount
			variance += (value - 2*bound) * (value - 2*bound) / elementCount
		}
		squaredNorm += mean * mean
		if stated := bound * readValues(result, NoiseTensorName)[0]; math.Abs(math.Sqrt(variance)/stated-1) > 0.03 {
			t.Errorf("bound %g: the deviation is %g, expected %g", bound, math.Sqrt(variance), stated)
		}
	}
	if norm := math.Sqrt(squaredNorm); math.Abs(norm-clipScale) > 1 {
		t.Errorf("a row has the norm %g, expected %d", norm, clipScale)
	}
}

func TestInvalidSummedManifestsAreRefused(t *testing.T) {
	for expected, change := range map[string]func(*Manifest){
		"with max_row_count=0":   func(manifest *Manifest) { manifest.MaxRowCount = 0 },
		"expected at most":       func(manifest *Manifest) { manifest.MaxRowCount = MaxRowCount + 1 },
		`has rule "kept"`:        func(manifest *Manifest) { manifest.Tensors[1].Rule = Kept },
		"expected I64 in all":    func(manifest *Manifest) { manifest.Tensors[1].DType = safetensors.I64 },
		"has bound=0.5":          func(manifest *Manifest) { manifest.Tensors[0].Bound = 0.5 },
		"the last tensor is \"b": func(manifest *Manifest) { manifest.Tensors = manifest.Tensors[:2] },
	} {
		manifest := newSummedManifest(safetensors.F64, 10, 2, 1, 1)
		change(manifest)
		checkError(t, manifest.Validate(), expected)
	}
}
