package scenario

import (
	"math"
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

const minValueBits, maxValueBits = 2, 11

// GetValueBits returns the most bits of a value that keep every update within its norm budget in a full roster, where
// budgets are smallest. Each budget carries minValueBits.
func (scenario *Scenario) GetValueBits() int {
	memberCount := 0
	for _, count := range scenario.Hospitals {
		memberCount += count
	}
	weight := model.Weight{SampleCount: 1, TotalSampleCount: uint64(memberCount)}
	study := membership.NewStudy(model.NewFlatManifest(scenario.ParameterCount))
	encoding := study.Settings.GetEncoding(nil, memberCount)
	if scenario.MayHaveTwoLayers() {
		encoding = study.GetTwoLayerEncoding(memberCount, slices.Max(scenario.Hospitals))
	}
	budget := float64(study.Manifest.NewBudgets(encoding).ComputeBudget(weight))
	length := float64(scenario.ParameterCount)
	bitCount := maxValueBits
	for ; bitCount > minValueBits; bitCount-- {
		// The square of a uniform value has a standard deviation of at most 3/8 of its maximum. The sum of the squares
		// gets six standard deviations, because computing the norm of every update would take as long as the run.
		maxSquare := math.Ldexp(1, 2*bitCount-2)
		squaredNorm := length*(maxSquare+0.5)/3 + 6*math.Sqrt(length)*maxSquare*3/8
		if min(squaredNorm, length*maxSquare) <= budget*budget {
			break
		}
	}
	return bitCount
}

// MayHaveTwoLayers reports whether the settings or a garbage update can give a round two mask layers.
func (scenario *Scenario) MayHaveTwoLayers() bool {
	settings, _ := scenario.GetSettings() // Validate reports invalid settings.
	return settings.GetMaskLayerCount() > 1 ||
		slices.ContainsFunc(scenario.WorkstationFaults, func(fault WorkstationFault) bool {
			return fault.Kind == GarbageUpdate
		})
}
