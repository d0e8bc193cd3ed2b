package fleet

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/bench/scenario"
)

func TestReserveIsBoundedWithManyWorkstations(t *testing.T) {
	input := &scenario.Scenario{Hospitals: slices.Repeat([]int{400}, 60)}
	for parameterCount, expected := range map[int]int64{
		1000:      24_002 * (maxAllocationReserveBytes / 24_000),
		5_000_000: 1350 * 20_000_000,
	} {
		fleet := &Fleet{
			Options:   Options{Scenario: input, Workstations: input.ListWorkstations()},
			admission: &admission{capacity: computeCapacity(96e9, parameterCount)},
		}
		if actual := fleet.computeReserveBytes(parameterCount); actual != expected {
			t.Errorf("the reserve for %d parameters is %d bytes, expected %d", parameterCount, actual, expected)
		}
	}
}
