package round

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model"
)

// The first tensor is trained by all hospitals. Each of the others has 2¹⁹ elements, and has been trained before.
func TestDigitsOfIntermittentTensorsAreBoundedUnlessAnHonestHospitalNeedsThem(t *testing.T) {
	const level, tensorCount = model.UnitNormLevel, 9
	manifest := newManifest(tensorCount)
	for index := range manifest.Tensors {
		manifest.Tensors[index].Shape = []int{1 << 19}
	}
	for _, test := range []struct {
		// steps has the level at which one hospital each changes the second tensor.
		steps         model.NormLevels
		expectedCount int
	}{
		{nil, 0},
		{model.NormLevels{level - 1, level}, 0},
		{model.NormLevels{level - 20}, 2},
		{model.NormLevels{level - 20, level - 20}, tensorCount - 1},
	} {
		reports := make([]HospitalReport, 4)
		for hospital := range reports {
			reports[hospital].Levels = model.NormLevels{level, test.steps.GetLevel(hospital)}
		}
		next := AdaptiveEncoding{Levels: slices.Repeat(model.NormLevels{level}, tensorCount)}
		for range 5 {
			next, _ = DecideNormLevels(manifest, next, reports, 2)
		}
		marked := slices.DeleteFunc(slices.Clone(next.Formats),
			func(format model.TensorFormat) bool { return format == 0 })
		if len(marked) != test.expectedCount || next.Formats.GetFormat(0) != 0 {
			t.Errorf("%+v: formats=%d", test, next.Formats)
		}
	}
}
