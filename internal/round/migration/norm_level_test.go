package migration

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// Without a level, the first round after the upgrade would have the wide limits of a new model.
func TestAdaptiveLimitSurvivesTheUpgrade(t *testing.T) {
	stored := snapshot{Version: 2, NormLevel: 38, Models: []retainedModel{{NormLevel: 40}}}
	converted := decodeCertified[snapshot](ConvertSnapshot(wire.Encode(stored)))
	actual := slices.Concat(converted.NormLevels, converted.Models[0].NormLevels)
	if !slices.Equal(actual, model.NormLevels{model.UnitNormLevel - 3, model.UnitNormLevel - 1}) ||
		converted.NormLevel != 0 || converted.Models[0].NormLevel != 0 {
		t.Errorf("the snapshot is %+v, expected the norms 1/8 and 1/2 in the current fields only", converted)
	}
}
