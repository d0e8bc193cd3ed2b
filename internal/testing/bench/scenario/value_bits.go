package scenario

import (
	"fmt"
	"math"
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

const minValueBits, maxValueBits = 2, 11

// maxPackedWorkstationCount is the largest roster whose packed updates carry minValueBits in a model of any size.
const maxPackedWorkstationCount = 6000

// GetValueBits returns the most bits of a value that keep every update within its norm budget in a full roster, where
// budgets are smallest. Each budget carries minValueBits.
func (scenario *Scenario) GetValueBits() int {
	memberCount := 0
	for _, count := range scenario.Hospitals {
		memberCount += count
	}
	weight := model.Weight{SampleCount: 1, TotalSampleCount: uint64(memberCount)}
	study := membership.NewStudy(model.NewFlatManifest(scenario.ParameterCount))
	settings, _ := scenario.GetSettings() // Validate reports invalid settings.
	encoding := settings.GetEncoding(nil, memberCount)
	if scenario.MayHaveTwoLayers() {
		encoding = study.GetTwoLayerEncoding(memberCount, slices.Max(scenario.Hospitals))
	}
	budgets := study.Manifest.NewBudgets(encoding)
	budget := float64(budgets.ComputeBudget(weight))
	length := float64(scenario.ParameterCount)
	bitCount := maxValueBits
	for ; bitCount > minValueBits; bitCount-- {
		// The square of a uniform value has a standard deviation of at most 3/8 of its maximum. The sum of the squares
		// gets six standard deviations, because computing the norm of every update would take as long as the run.
		maxSquare := math.Ldexp(1, 2*bitCount-2)
		squaredNorm := length*(maxSquare+0.5)/3 + 6*math.Sqrt(length)*maxSquare*3/8
		isInRange := 1<<(bitCount-1) <= budgets.ComputePackedLimit(weight)
		if isInRange && min(squaredNorm, length*maxSquare) <= budget*budget {
			break
		}
	}
	return bitCount
}

// MayHaveTwoLayers reports whether the settings or a garbage update can give a round two mask layers.
func (scenario *Scenario) MayHaveTwoLayers() bool {
	settings, _ := scenario.GetSettings() // Validate reports invalid settings.
	return settings.GetMaskLayerCount() > 1 || scenario.hasGarbage()
}

func (scenario *Scenario) hasGarbage() bool {
	return slices.ContainsFunc(scenario.WorkstationFaults, func(fault WorkstationFault) bool {
		return fault.Kind == GarbageUpdate
	})
}

// validatePacking refuses what a packed round cannot carry. The expected sum has no carries between coordinates.
func (scenario *Scenario) validatePacking(settings *membership.Settings, workstationCount int) error {
	if settings.UpdateBits == membership.PackedUpdateBits && scenario.hasGarbage() {
		return fmt.Errorf("workstation_faults has the kind %s, which needs 31 bits, but update_bits is %d",
			GarbageUpdate, settings.UpdateBits)
	}
	if !settings.IsPacked() || workstationCount <= maxPackedWorkstationCount {
		return nil
	}
	return fmt.Errorf("the sum of hospitals is %d, expected at most %d with update_bits=%d, for values of %d bits",
		workstationCount, maxPackedWorkstationCount, settings.UpdateBits, minValueBits)
}
