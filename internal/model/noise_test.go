package model

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/model/safetensors"
)

const (
	testClipNorm     = 0.5
	testPatientCount = 100
)

// noisyRound is one workstation of weight 80 or 1 in a roster of 4.
type noisyRound struct {
	manifest *Manifest
	global   []byte
	encoding Encoding
	weight   Weight
}

func newNoisyRound(unit differential.Unit, parameterCount int, clipScale uint64) *noisyRound {
	manifest, global := inferModel(buildFile(nil, newF32("w", make([]float64, parameterCount)...)))
	weight := Weight{SampleCount: 1, TotalSampleCount: 320, NoiseVariance: 100 << differential.VarianceBits}
	if unit == differential.Patient {
		weight.SampleCount = 80
	}
	return &noisyRound{manifest, global, Encoding{
		NormLimit: testClipNorm, MemberCount: 4, PrivacyUnit: unit, ClipScale: clipScale << differential.ScaleBits,
	}, weight}
}

func (round *noisyRound) buildContribution(values []float64) []byte {
	if round.encoding.PrivacyUnit == differential.Workstation {
		return buildFile(nil, newF32("w", values...))
	}
	sum := safetensors.Tensor{Name: "w", DType: safetensors.F64, Shape: []int{len(values)}}
	sum.Data = requireValue(binary.Append(nil, binary.LittleEndian, values))
	return buildFile(map[string]string{PatientClipNormKey: "0.5"}, sum)
}

// encodeFile draws the same noise for the same seed.
func (round *noisyRound) encodeFile(file []byte, seed byte) ([]int32, error) {
	update := slices.Repeat([]int32{7}, round.manifest.GetUpdateLength(nil))
	_, err := round.manifest.EncodeNoisyUpdate(update, round.global, file, round.encoding, round.weight,
		testPatientCount, rand.NewChaCha8([32]byte{seed}))
	return update, err
}

func (round *noisyRound) encodeValues(values []float64, seed byte) []int32 {
	return requireValue(round.encodeFile(round.buildContribution(values), seed))
}

func measureIntegerDistance(left, right []int32) float64 {
	squaredNorm := 0.0
	for index := range left {
		squaredNorm += math.Pow(float64(left[index]-right[index]), 2)
	}
	return math.Sqrt(squaredNorm)
}

func TestOneUnitMovesTheUpdateByAtMostTheClipScale(t *testing.T) {
	const parameterCount, clipScale = 100, 100_000
	roundingError := math.Sqrt(parameterCount)
	fill := func(norm float64) []float64 { return slices.Repeat([]float64{norm / 10}, parameterCount) }
	for name, test := range map[string]struct {
		unit                     differential.Unit
		before, after, moveRatio float64
	}{
		"workstation within the limit": {differential.Workstation, 0, testClipNorm / 2, 0.5},
		"outlier workstation":          {differential.Workstation, 0, 1e30, 1},
		"patient":                      {differential.Patient, 20, 20 + testClipNorm, 0.8},
		"patient beyond the count":     {differential.Patient, 60, 60 + testClipNorm, 0},
	} {
		round := newNoisyRound(test.unit, parameterCount, clipScale)
		before := round.encodeValues(fill(test.before), 1)
		distance := measureIntegerDistance(before, round.encodeValues(fill(test.after), 1))
		if math.Abs(distance-test.moveRatio*clipScale) > roundingError {
			t.Errorf("%s: the update moves by %.0f, expected %.0f", name, distance, test.moveRatio*clipScale)
		}
	}
}

// Rounding first would move each of these coordinates by a whole unit, whatever the noise.
func TestNoisePrecedesTheRounding(t *testing.T) {
	const parameterCount = 10_000
	round := newNoisyRound(differential.Workstation, parameterCount, 2)
	below := round.encodeValues(slices.Repeat([]float64{-0.005 * testClipNorm}, parameterCount), 1)
	above := round.encodeValues(slices.Repeat([]float64{0.005 * testClipNorm}, parameterCount), 1)
	// Each value moves by 0.02 units, so that share of the integers changes.
	if changedCount := math.Pow(measureIntegerDistance(below, above), 2); changedCount < 140 || changedCount > 260 {
		t.Errorf("%.0f integers have changed, expected about 200", changedCount)
	}
}

func TestEveryContributionGetsTheSameNoiseAndFitsItsBudget(t *testing.T) {
	const parameterCount = 20_000
	for _, unit := range []differential.Unit{differential.Patient, differential.Workstation} {
		round := newNoisyRound(unit, parameterCount, 50)
		budgets := round.manifest.NewBudgets(round.encoding)
		noise := round.encodeValues(make([]float64, parameterCount), 1)
		if deviation := float64(ComputeNorm(noise)) / math.Sqrt(parameterCount); math.Abs(deviation-10) > 0.2 {
			t.Errorf("%s: zeros get the deviation %.2f, expected 10", unit, deviation)
		}
		if measureIntegerDistance(noise, round.encodeValues(make([]float64, parameterCount), 2)) < 1900 {
			t.Errorf("%s: two seeds give correlated noise", unit)
		}
		for _, value := range []float64{math.NaN(), math.Inf(-1), 1e30} {
			values := make([]float64, parameterCount)
			values[0] = value
			update := round.encodeValues(values, 1)
			expected := slices.Clone(noise)
			if isFinite(value) {
				expected[0] += 50 * int32(round.weight.SampleCount)
			}
			err := budgets.CheckEncoded(update, round.weight)
			if err != nil || measureIntegerDistance(update, expected) > 1 {
				t.Errorf("%s: the value %g has err=%v and the distance %g from the noise and its clipped value",
					unit, value, err, measureIntegerDistance(update, expected))
			}
		}
	}
}

func TestFileMustMatchThePrivacyUnit(t *testing.T) {
	patient := newNoisyRound(differential.Patient, 2, 50)
	values := []float64{1, 2}
	sum := newTensor("w", safetensors.F64, values...)
	for expected, file := range map[string][]byte{
		"no trained model": buildFile(nil, sum),
		"expected 0.5":     buildFile(map[string]string{PatientClipNormKey: "1"}, sum),
		"expected F64 [2]": buildFile(map[string]string{PatientClipNormKey: "0.5"}, newF32("w", values...)),
	} {
		_, err := patient.encodeFile(file, 1)
		checkError(t, err, expected)
	}
	_, err := newNoisyRound(differential.Workstation, 2, 50).encodeFile(patient.buildContribution(values), 1)
	checkError(t, err, "needs privacy_unit=patient")
	_, err = encodeUpdate(patient.manifest, patient.global, patient.global, patient.encoding, patient.weight)
	checkError(t, err, "needs EncodeNoisyUpdate")
	patient.weight.NoiseVariance = 0
	_, err = patient.encodeFile(patient.buildContribution(values), 1)
	checkError(t, err, "the roster's noise")
	patient.weight = Weight{testPatientCount + 1, 320, differential.MinVariance}
	_, err = patient.encodeFile(patient.buildContribution(values), 1)
	checkError(t, err, "the roster's weight")
}

func TestNoisyAggregateIsTheMeanStepWithinTheHonestNorm(t *testing.T) {
	round := newNoisyRound(differential.Patient, 4, 1000)
	credited := Weight{SampleCount: 320, TotalSampleCount: 320, NoiseVariance: 400 << differential.VarianceBits}
	// The bound is 320·1000 for the signal, and ⌈14·√(1.001·404)⌉ + 3 for the noise.
	for sum, expected := range map[int32]float64{160_000: 0.25, 640_000: testClipNorm * 320_285 / 320_000} {
		aggregate := make([]int32, round.manifest.GetUpdateLength(nil))
		aggregate[0] = sum
		next, _ := round.manifest.ApplyAggregate(round.global, aggregate, round.encoding, credited,
			NewNormTest(uint64(sum), 1_000_000, 1))
		if actual := readValues(next, "w")[0]; math.Abs(actual-expected) > 1e-7 {
			t.Errorf("the sum %d moves the model by %.8f, expected %.8f", sum, actual, expected)
		}
	}
}

// BenchmarkNoise compares with the encoding without noise. Run it with -cpu 1.
func BenchmarkNoise(b *testing.B) {
	const parameterCount = 5_000_000
	values := make([]float64, parameterCount)
	for index := range values {
		values[index] = 1e-4 * rand.NormFloat64()
	}
	for _, unit := range []differential.Unit{"", differential.Patient, differential.Workstation} {
		b.Run("unit="+string(unit), func(b *testing.B) {
			round := newNoisyRound(unit, parameterCount, 140)
			round.weight.NoiseVariance = 1024 << differential.VarianceBits
			file := round.buildContribution(values)
			if unit == "" {
				file = buildFile(nil, newF32("w", values...))
			}
			update := make([]int32, round.manifest.GetUpdateLength(nil))
			for b.Loop() {
				if unit == "" {
					requireValue(round.manifest.EncodeUpdate(update, round.global, file, newPlainEncoding(1, 4),
						round.weight, cryptorand.Reader))
				} else {
					requireValue(round.manifest.EncodeNoisyUpdate(update, round.global, file, round.encoding,
						round.weight, testPatientCount, cryptorand.Reader))
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/parameterCount, "ns/element")
		})
	}
}

func TestSumOfStepsIsDividedByItsOwnPatientCount(t *testing.T) {
	const clipScale, step = 100_000, testClipNorm / 4
	round := newNoisyRound(differential.Patient, 1, clipScale)
	noise := round.encodeValues([]float64{0}, 1)[0]
	// The check-in has 100 patients, and the roster's weight is 80.
	for patientCount, expectedWeight := range map[int]float64{400: 80, 100: 80, 90: 80, 20: 20} {
		file := requireValue(safetensors.Parse(round.buildContribution([]float64{step * float64(patientCount)})))
		file.Metadata[SampleCountKey] = strconv.Itoa(patientCount)
		update := requireValue(round.encodeFile(requireValue(safetensors.Encode(file)), 1))
		weight := float64(update[0]-noise) / clipScale * testClipNorm / step
		if math.Abs(weight-expectedWeight) > 0.01 {
			t.Errorf("patientCount=%d: weight=%.2f, expected %g", patientCount, weight, expectedWeight)
		}
	}
}
