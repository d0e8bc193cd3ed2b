package round

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/escrow"
)

// drawLevels returns levels from lowest on.
func drawLevels(t *rapid.T, name string, lowest uint16, minCount, maxCount int) []model.NormLevel {
	level := rapid.Map(rapid.Uint16Range(lowest, uint16(model.MaxNormLevel)),
		func(value uint16) model.NormLevel { return model.NormLevel(value) })
	return rapid.SliceOfN(level, minCount, maxCount).Draw(t, name)
}

// listReports returns the reports of hospitals with one workstation on a model of one tensor.
func listReports(levels []model.NormLevel, isClipped func(model.NormLevel) bool) (reports []HospitalReport) {
	for _, level := range levels {
		var report HospitalReport
		if level != 0 {
			report.Levels = model.NormLevels{level}
		}
		report.AddUpdate(1, isClipped(level))
		reports = append(reports, report)
	}
	return reports
}

// decideLevels is DecideNormLevels without formats, and without the limit on the repetitions.
func decideLevels(
	manifest *model.Manifest, current model.NormLevels, reports []HospitalReport, threshold int,
) (model.NormLevels, bool) {
	next, isRepeated := DecideNormLevels(manifest, AdaptiveEncoding{Levels: current}, reports, threshold)
	return next.Levels, isRepeated
}

func isAlwaysClipped(model.NormLevel) bool { return true }

func TestFalseReportsDoNotMoveTheNormLimitAwayFromTheHonestRange(t *testing.T) {
	manifest, _ := model.NewFlatModel(1)
	rapid.Check(t, func(t *rapid.T) {
		faultLimit := rapid.IntRange(1, 19).Draw(t, "faultLimit")
		current := drawLevels(t, "current", 1, 1, 1)[0]
		honest := drawLevels(t, "honest", 1, 1, 2*faultLimit+2)
		isClipped := rapid.Bool().Draw(t, "isClipped")
		reports := listReports(slices.Concat(honest, drawLevels(t, "faulty", 0, 0, faultLimit)),
			func(model.NormLevel) bool { return isClipped })
		levels, isRepeated := decideLevels(manifest, model.NormLevels{current}, reports, faultLimit+1)
		next, low, high := levels[0], slices.Min(honest), slices.Max(honest)
		isOutward := next < min(current, low) || next > max(current, high)
		isStuck := len(honest) > faultLimit && next == current && (current < low || current > high)
		minNext, maxNext := current-1, current+1
		if isRepeated {
			minNext, maxNext = current+2, high
		}
		if isOutward || isStuck || next > maxNext || next < minNext {
			t.Fatalf("level %d is followed by %d, with honest reports from %d to %d", current, next, low, high)
		}
	})
}

func TestLevelSettlesWhereAtMostFHospitalsExceedIt(t *testing.T) {
	manifest, _ := model.NewFlatModel(1)
	reports := listReports([]model.NormLevel{30, 30, 30, 33, 34, 35, 36}, func(model.NormLevel) bool { return false })
	for _, levels := range []model.NormLevels{{25}, {40}, nil} {
		for range 10 {
			levels, _ = decideLevels(manifest, levels, reports, 3)
		}
		if levels[0] != 34 {
			t.Errorf("levels=%v, expected the third largest report, 34", levels)
		}
	}
}

func TestFaultyHospitalsBesideOneOutlierCauseNoRepetition(t *testing.T) {
	manifest, _ := model.NewFlatModel(1)
	rapid.Check(t, func(t *rapid.T) {
		faultLimit := rapid.IntRange(0, 19).Draw(t, "faultLimit")
		current := drawLevels(t, "current", 0, 1, 1)
		outliers := drawLevels(t, "faulty and the outlier", 0, faultLimit+1, faultLimit+1)
		others := drawLevels(t, "others", 0, 0, 2*faultLimit)
		reports := slices.Concat(listReports(outliers, isAlwaysClipped),
			listReports(others, func(model.NormLevel) bool { return false }))
		if next, isRepeated := decideLevels(manifest, current, reports, faultLimit+1); isRepeated {
			t.Fatalf("level %v is repeated with %v", current, next)
		}
	})
}

func TestRepetitionsEndWithLimitsThatFit(t *testing.T) {
	manifest, _ := model.NewFlatModel(1)
	rapid.Check(t, func(t *rapid.T) {
		faultLimit := rapid.IntRange(1, 19).Draw(t, "faultLimit")
		levels := model.NormLevels(drawLevels(t, "current", 0, 1, 1))
		honest := drawLevels(t, "honest", 1, 2*faultLimit+1, 2*faultLimit+1)
		maxRepeatedCount := min(1+int(slices.Max(honest)+3)/4, 2+int(slices.Max(honest)-slices.Min(honest))/2)
		// The updates stay clipped at any limit, and the faulty hospitals report anew in each round.
		for count, isRepeated := 0, true; isRepeated; count++ {
			reports := listReports(slices.Concat(honest, drawLevels(t, "faulty", 0, 0, faultLimit)), isAlwaysClipped)
			var next model.NormLevels
			next, isRepeated = decideLevels(manifest, levels, reports, faultLimit+1)
			median := slices.Sorted(slices.Values(honest))[faultLimit]
			if isRepeated && count == maxRepeatedCount || !isRepeated && levels[0]+1 < median {
				t.Fatalf("after %d repetitions at level %v, isRepeated=%t for reports %v", count, levels, isRepeated,
					honest)
			}
			levels = next
		}
	})
}

func TestSeedDependsOnEachCreditedSecret(t *testing.T) {
	closure := &Closure{Roster: &Roster{}, IsCredited: []bool{true, false, true}}
	original := closure.ComputeSeed(make([]escrow.Scalar, 3))
	for position, isCredited := range closure.IsCredited {
		secrets := make([]escrow.Scalar, 3)
		secrets[position][0] = 1
		if isChanged := closure.ComputeSeed(secrets) != original; isChanged != isCredited {
			t.Errorf("position %d: isChanged=%t, expected %t", position, isChanged, isCredited)
		}
	}
}
