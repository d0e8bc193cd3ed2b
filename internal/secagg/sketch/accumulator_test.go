package sketch

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/secagg/field"
)

// Random vectors almost never have a partial sum of exactly field.Modulus, which must be reduced to 0.
func TestAccumulatorsReduceSumsAroundTheModulus(t *testing.T) {
	values := []uint32{0, 1, 2, field.Modulus - 2, field.Modulus - 1}
	for _, kernel := range kernels {
		for _, first := range values {
			for _, second := range values {
				tiles := new(tileGroup)
				expected := make([]uint32, patternCount*kernel.laneCount)
				for lane := range kernel.laneCount {
					tiles[lane][0] = first
					tiles[lane][1] = second
					expected[lane] = (first + second) % field.Modulus
				}
				sums := kernel.newAccumulator()
				sums.addColumns(make([]column, 2), tiles)
				for tableIndex := range tableCount {
					if actual := sums.readTable(tableIndex); !slices.Equal(actual, expected) {
						t.Fatalf("%s: table %d is %v after %d + %d, expected only %d in bucket 0",
							kernel.name, tableIndex, actual, first, second, expected[0])
					}
				}
			}
		}
	}
}
