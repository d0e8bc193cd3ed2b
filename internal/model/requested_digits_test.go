package model

import (
	"testing"

	"tavora.example/fedledger/internal/secagg/field"
)

// f hospitals can mark a tensor, so fewer bits for another one would let them cause a repetition.
func TestIntermittentTensorCostsReportedDigitsNoBit(t *testing.T) {
	manifest, _ := inferModel(buildFile(nil, newF32("moments", make([]float64, 20_000)...),
		newF32("frozen", make([]float64, 1<<20)...)))
	for _, memberCount := range []int{4, 60, 240, 2400, 24_000} {
		encoding := Encoding{MemberCount: memberCount, HasErrorTallies: true, Formats: TensorFormats{4}}
		expected := manifest.listDigits(manifest.NewBudgets(encoding))[0]
		encoding.Formats = TensorFormats{4, FormatIntermittent}
		budgets, weight := manifest.NewBudgets(encoding), Weight{1, uint64(memberCount), 0}
		if actual := manifest.listDigits(budgets)[0]; actual.offset != expected.offset ||
			actual.getFractionBits() < expected.getFractionBits() {
			t.Errorf("%d members: the reported digits are %+v, expected at least %+v", memberCount, actual, expected)
		}
		if uint64(memberCount)*budgets.requestedAllowance > budgets.scale/requestedBudgetDivisor ||
			uint64(memberCount)*budgets.computeMaxCoordinate(weight) > field.Modulus/2 {
			t.Errorf("%d members: the digits take %d of the scale %d, with coordinates up to %d", memberCount,
				budgets.requestedAllowance, budgets.scale, budgets.computeMaxCoordinate(weight))
		}
	}
}
