package model

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/secagg/prg"
)

func buildF64(values ...float64) []byte {
	return buildFile(nil, newTensor("table", safetensors.F64, values...))
}

// The elements span nine decades, as those of a covariance matrix in raw units do. The last one is never changed.
func TestSmallElementsOfAnF64TensorKeepTheirPrecision(t *testing.T) {
	for memberCount, maxError := range map[int]float64{4: 1e-8, 60: 1e-7, 2400: 1e-4} {
		scales := []float64{3e4, 1, -1e-3, 3e-5}
		consortium := newTestConsortium(buildF64(append(slices.Clone(scales), 0.1)...))
		random := rand.New(rand.NewPCG(1, 1))
		expected := make([]float64, len(scales))
		var files [][]byte
		for range memberCount {
			var values []float64
			for index, scale := range scales {
				values = append(values, scale*(1+random.Float64()))
				expected[index] += values[index] / float64(memberCount)
			}
			files = append(files, buildF64(append(values, 0.1)...))
		}
		consortium.applyRound(files...)
		actual := readValues(consortium.global, "table")
		for index, scale := range scales {
			if math.Abs((actual[index]-expected[index])/scale) > maxError || actual[len(scales)] != 0.1 {
				t.Errorf("memberCount=%d: values=%g, expected %g within %g", memberCount, actual, expected, maxError)
			}
		}
	}
}

func TestF64ValuesThatFallToZeroStayNonNegative(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	values := make([]float64, 2000)
	for index := range values {
		values[index] = math.Pow(10, -20*random.Float64())
	}
	consortium := newTestConsortium(buildF64(values...))
	consortium.applyRound(slices.Repeat([][]byte{buildF64(make([]float64, len(values))...)}, 7)...)
	if actual := readValues(consortium.global, "table"); slices.Min(actual) < 0 || slices.Max(actual) > 1e-14 {
		t.Errorf("the values are from %g to %g, expected 0 to 1e-14", slices.Min(actual), slices.Max(actual))
	}
}

// Plain carries would give each digit's sum one value for the first sites, and another for the second.
func TestSumsOfDigitsShowOnlyTheirTotal(t *testing.T) {
	const drawCount, lowDigitCount = 400 * tileLength, minDigitCount
	digits := digitFormat{lowDigitCount, maxDigitBits}
	source := prg.NewWordStream([32]byte{})
	var frequencies [lowDigitCount + 1]map[int32]float64
	for position := range frequencies {
		frequencies[position] = map[int32]float64{}
	}
	for sign, sites := range map[float64][]float64{
		1: {1200.75 + 3.0/4096, 0, 0}, -1: slices.Repeat([]float64{400.25 + 1.0/4096}, 3),
	} {
		for range drawCount / tileLength {
			var sums, update [(lowDigitCount + 1) * tileLength]int32
			for _, value := range sites {
				digits.splitProducts(update[:], update[tileLength:], slices.Repeat([]float64{value}, tileLength),
					1, source, nil, nil)
				for index, digit := range update {
					sums[index] += digit
				}
			}
			for index, high := range sums[:tileLength] {
				low := sums[tileLength+lowDigitCount*index:][:lowDigitCount]
				if total := digits.joinDigits(high, low); total != 1200.75+3.0/4096 {
					t.Fatalf("total=%g, expected %g", total, 1200.75+3.0/4096)
				}
				// The lowest digit's residue follows from the total, and the others are compared in steps of the base.
				for position, digit := range low {
					frequencies[position][digit>>maxDigitBits] += sign / drawCount
				}
				frequencies[lowDigitCount][high] += sign / drawCount
			}
		}
	}
	for position, differences := range frequencies {
		distance := 0.0
		for _, difference := range differences {
			distance += math.Abs(difference) / 2
		}
		if distance > 0.01 {
			t.Errorf("the sums of digit %d have the total variation %g, expected a sampling error of 0.006",
				position, distance)
		}
	}
}

// Without random bits, the low digits of a large value would be zero, and those of the sum would be the small value.
func TestLargeValueHidesASmallOne(t *testing.T) {
	format := digitFormat{maxDigitCount, maxDigitBits}
	source := prg.NewWordStream([32]byte{})
	var high [tileLength]int32
	var low [maxDigitCount * tileLength]int32
	format.splitProducts(high[:], low[:], slices.Repeat([]float64{1 << 20}, tileLength), 1, source, nil, nil)
	// The bit of 2⁻³¹ is the first that has no random part.
	for _, hiddenBitCount := range []int{1, 100, format.getFractionBits() - 31} {
		oneCount := 0
		for index := range tileLength {
			total := new(big.Int)
			for _, digit := range slices.Backward(low[maxDigitCount*index:][:maxDigitCount]) {
				total.Add(total.Lsh(total, maxDigitBits), big.NewInt(int64(digit)))
			}
			oneCount += int(total.Bit(hiddenBitCount - 1))
		}
		if oneCount < tileLength*2/5 || oneCount > tileLength*3/5 {
			t.Errorf("bit %d is set in %d of %d totals, expected half", hiddenBitCount-1, oneCount, tileLength)
		}
	}
}

func TestDigitsFitTheBudgetOfTheLightestMember(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, test := range []struct{ elementCount, memberCount, expectedBitCount int }{
		{1, 4, 288}, {81, 2400, 128}, {maxF64DigitElementCount, 4, 128}, {10_000, 2400, 0},
		{maxF64DigitElementCount + 1, 4, 0},
	} {
		manifest, global := inferModel(buildF64(make([]float64, test.elementCount)...))
		trained := buildF64(slices.Repeat([]float64{1e-9}, test.elementCount)...)
		encoding := newPlainEncoding(1, test.memberCount)
		encoding.Metrics = testMetrics
		budgets := manifest.NewBudgets(encoding)
		update := slices.Repeat([]int32{math.MaxInt32}, manifest.GetUpdateLength(encoding.Metrics))
		weight := Weight{1, 1 << 40, 0}
		clipping := requireValue(manifest.EncodeUpdate(update, global, trained, encoding, weight, random))
		err := budgets.CheckEncoded(update, weight)
		format := budgets.digitFormats[0]
		if err != nil || clipping.Factor != 1 || format.getFractionBits() != test.expectedBitCount {
			t.Errorf("%+v: error=%v, factor=%g and format=%+v", test, err, clipping.Factor, format)
		}
	}
}

func TestSmallestTensorsOfEachClassGetDigits(t *testing.T) {
	manifest := newSizedManifest([]int{maxF64DigitElementCount - 5, 4, 10, 3, maxF32DigitElementCount - 9})
	for _, index := range []int{0, 1, 3} {
		manifest.Tensors[index].DType = safetensors.F64
	}
	start := manifest.CountParameters()
	f64Format, f32Format := digitFormat{32, 6}, digitFormat{32, 4}
	expected := []tensorDigits{{}, {start + 96, f64Format}, {start + 224, f32Format}, {start, f64Format}, {}}
	actual := manifest.listDigits(manifest.NewBudgets(Encoding{MemberCount: 1100}))
	if length := manifest.GetUpdateLength(nil); !slices.Equal(actual, expected) || length != start+544 {
		t.Errorf("digits=%v and length=%d, expected %v and %d", actual, length, expected, start+544)
	}
}

// The values are second moments of raw features, and each site's differ by a tenth.
func TestSmallF32TensorIsAveragedToItsLastBit(t *testing.T) {
	consortium := newTestConsortium(buildTable([]float64{3e4, 1, -1e-3, 3e-5}))
	expected := readValues(consortium.global, "table")
	consortium.trainTable(4, func(workstation, _ int, global float64) float64 {
		return global * (1.1 + 0.1*float64(workstation))
	})
	for index, actual := range readValues(consortium.global, "table") {
		if math.Abs(actual/expected[index]/1.25-1) > 0x1p-23 {
			t.Errorf("values[%d]=%g, expected %g", index, actual, 1.25*expected[index])
		}
	}
}
