package round

import (
	"fmt"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/testing/knownissue"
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

// Three honest hospitals leave the second tensor frozen. The fourth reports the same for it, or a tiny step.
func TestFaultyHospitalCannotEndThePackingOfASmallModel(t *testing.T) {
	const level = model.UnitNormLevel
	manifest := newManifest(2)
	for index := range manifest.Tensors {
		manifest.Tensors[index].Shape = []int{1 << 19}
	}
	checkPacking := func(reportedLevel model.NormLevel) error {
		reports := slices.Repeat([]HospitalReport{{Levels: model.NormLevels{level, 0}}}, 4)
		reports[0].Levels = model.NormLevels{level, reportedLevel}
		next, _ := DecideNormLevels(manifest, AdaptiveEncoding{Levels: model.NormLevels{level, 0}}, reports, 2)
		if manifest.NewPacking(model.Encoding{IsPacked: true, Formats: next.Formats}).CountPackedCoordinates() == 0 {
			return fmt.Errorf("nothing is packed with formats=%d", next.Formats)
		}
		return nil
	}
	if err := checkPacking(0); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "one report marks a frozen tensor as intermittent",
		func() error { return checkPacking(level - 20) })
}
