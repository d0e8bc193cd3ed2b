package round

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/escrow"
)

func TestFalseReportsDoNotMoveTheNormLimitAwayFromTheHonestRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		faultLimit := rapid.IntRange(1, 19).Draw(t, "faultLimit")
		drawLevels := func(name string, lowest uint8, minCount, maxCount int) []model.NormLevel {
			level := rapid.Map(rapid.Uint8Range(lowest, uint8(model.MaxNormLevel)),
				func(value uint8) model.NormLevel { return model.NormLevel(value) })
			return rapid.SliceOfN(level, minCount, maxCount).Draw(t, name)
		}
		current := drawLevels("current", 1, 1, 1)[0]
		honest := drawLevels("honest", 1, 1, 2*faultLimit+2)
		next := adaptNormLevel(current, slices.Concat(honest, drawLevels("faulty", 0, 0, faultLimit)), faultLimit+1)
		low, high := slices.Min(honest), slices.Max(honest)
		isOutward := next < min(current, low) || next > max(current, high)
		isStuck := len(honest) > faultLimit && next == current && (current < low || current > high)
		if isOutward || isStuck || next > current+1 || next < current-1 {
			t.Fatalf("level %d is followed by %d, with honest reports from %d to %d", current, next, low, high)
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
