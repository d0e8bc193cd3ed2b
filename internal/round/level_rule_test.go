package round

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/testing/knownissue"
)

func newManifest(tensorCount int) *model.Manifest {
	manifest := &model.Manifest{}
	for index := range tensorCount {
		spec := model.NewFlatManifest(1).Tensors[0]
		spec.Name = strconv.Itoa(index)
		manifest.Tensors = append(manifest.Tensors, spec)
	}
	return manifest
}

// drawReports returns arbitrary reports of count hospitals on two tensors.
func drawReports(t *rapid.T, name string, count int) (reports []HospitalReport) {
	for range count {
		report := HospitalReport{Levels: drawLevels(t, name, 0, 2, 2)}
		for range report.Levels {
			// Integers are drawn with a bias toward small ones, which would rarely have a flag.
			flags := rapid.SampledFrom([]model.TensorFormat{model.FormatInexact, 0, model.FormatSigned}).Draw(t, name)
			report.Formats = append(report.Formats, flags|model.TensorFormat(rapid.Uint8().Draw(t, name)))
		}
		report.AddUpdate(1, rapid.Bool().Draw(t, name))
		reports = append(reports, report)
	}
	return reports
}

// The honest hospitals leave the second tensor frozen, so only that one can be marked as intermittent.
func TestFaultyHospitalsAloneChangeNoFormatAndRepeatNoRound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		faultLimit := rapid.IntRange(1, 5).Draw(t, "faultLimit")
		current := AdaptiveEncoding{Levels: append(drawLevels(t, "current", 0, 1, 1), 0)}
		reports := drawReports(t, "faulty", faultLimit)
		for _, level := range drawLevels(t, "honest", 1, faultLimit+1, 2*faultLimit+1) {
			reports = append(reports, HospitalReport{Levels: model.NormLevels{level}})
		}
		next, isRepeated := DecideNormLevels(newManifest(2), current, reports, faultLimit+1)
		hasFormat := next.Formats.GetFormat(0) != 0 || next.Formats.GetFormat(1)&^model.FormatIntermittent != 0
		if isRepeated || hasFormat || next.Levels.GetLevel(1) != 0 {
			t.Fatalf("%+v is followed by %+v with isRepeated=%t", current, next, isRepeated)
		}
	})
}

func TestEqualReportsRepeatARoundOnceAndAnyReportsUpToTheLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		faultLimit := rapid.IntRange(0, 3).Draw(t, "faultLimit")
		current := AdaptiveEncoding{Levels: drawLevels(t, "current", 0, 2, 2)}
		areEqual := rapid.Bool().Draw(t, "areEqual")
		reports := drawReports(t, "first", 3*faultLimit+1)
		for count, isRepeated := 0, true; isRepeated; count++ {
			current, isRepeated = DecideNormLevels(newManifest(2), current, reports, faultLimit+1)
			if isRepeated && (count == MaxRepetitionCount || areEqual && count == 2) {
				t.Fatalf("repetition %d has %+v", count+1, current)
			}
			if !areEqual {
				reports = drawReports(t, "later", len(reports))
			}
		}
	})
}

func TestInexactTensorRepeatsTheRoundAtTheReportedLevelOrDigits(t *testing.T) {
	const level = model.UnitNormLevel
	for _, test := range []struct {
		current, reported model.NormLevel
		format            model.TensorFormat
		isExpected        bool
	}{
		{0, level - 80, model.FormatInexact, true},
		{level, level - 20, model.FormatInexact, true},
		{level, level, model.FormatInexact | 5, true},
		{level, level, model.FormatInexact | model.FormatSigned, true},
		{level, level - 1, model.FormatInexact, false},
		{level, level, 5, false},
	} {
		report := HospitalReport{Levels: model.NormLevels{test.reported}, Formats: model.TensorFormats{test.format}}
		next, isRepeated := DecideNormLevels(newManifest(1), AdaptiveEncoding{Levels: model.NormLevels{test.current}},
			slices.Repeat([]HospitalReport{report}, 4), 2)
		if isRepeated != test.isExpected || next.Levels.GetLevel(0) != test.reported ||
			next.Formats.GetFormat(0) != test.format&^model.FormatInexact {
			t.Errorf("%+v: next=%+v with isRepeated=%t", test, next, isRepeated)
		}
	}
}

// Three sites have nearly converged, and the fourth, which the current level fits, has not.
func TestFallingLevelLeavesRoomForTheLargestUpdate(t *testing.T) {
	const level = model.UnitNormLevel
	for _, test := range []struct {
		others, largest, expected model.NormLevel
		isExpected                bool
	}{
		{level - 8, level, level - 1, false},
		{level - 12, level - 7, level - 7, true},
		{level - 30, level + 100, level - 30 + maxOutlierLevelExcess, true},
	} {
		report := HospitalReport{Levels: model.NormLevels{test.others}}
		report.Formats = model.TensorFormats{model.FormatInexact}
		reports := []HospitalReport{report, report, report, {Levels: model.NormLevels{test.largest}}}
		current := AdaptiveEncoding{Levels: model.NormLevels{level}}
		next, isRepeated := DecideNormLevels(newManifest(1), current, reports, 2)
		if isRepeated != test.isExpected || next.Levels.GetLevel(0) != test.expected {
			t.Errorf("%+v: next=%+v with isRepeated=%t", test, next, isRepeated)
		}
	}
}

// Each of four hospitals trains a body and its own head, and one overstates its step.
func TestHeadsOfSingleHospitalsGetALevelInTheHonestRange(t *testing.T) {
	var reports []HospitalReport
	for hospital, level := range []model.NormLevel{400, 401, 402, 700} {
		levels := model.NormLevels{390, 0, 0, 0, 0, 0}
		levels[1+hospital] = level
		reports = append(reports, HospitalReport{Levels: levels})
	}
	next, _ := DecideNormLevels(newManifest(6), AdaptiveEncoding{}, reports, 2)
	if expected := (model.NormLevels{390, 402, 402, 402, 402, 0}); !slices.Equal(next.Levels, expected) {
		t.Errorf("levels=%d, expected %d", next.Levels, expected)
	}
}

// One honest hospital of three has far larger updates of the second tensor, and needs digits for the first. The fourth
// hospital is faulty, and copies its report.
func TestOneOutlierAndAFaultyHospitalRaiseALimitAtMost16Times(t *testing.T) {
	const level, maxIncrease = model.UnitNormLevel, 4
	checkIncrease := func(format model.TensorFormat) error {
		current := AdaptiveEncoding{Levels: model.NormLevels{level, level}}
		outlier := HospitalReport{Levels: model.NormLevels{level, level + 20}, Formats: model.TensorFormats{format}}
		reports := []HospitalReport{outlier, outlier, {Levels: current.Levels}, {Levels: current.Levels}}
		next, _ := DecideNormLevels(newManifest(2), current, reports, 2)
		if increase := next.Levels.GetLevel(1) - level; increase > maxIncrease {
			return fmt.Errorf("the level rises by %d in one round, expected at most %d", increase, maxIncrease)
		}
		return nil
	}
	if err := checkIncrease(0); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "a repetition for one inexact tensor moves every level at once",
		func() error { return checkIncrease(model.FormatInexact | 5) })
}
