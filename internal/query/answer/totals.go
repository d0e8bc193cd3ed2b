package answer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/query"
	"tavora.example/fedledger/internal/wire"
)

// tensor holds the totals of one tensor of a query.Table.
type tensor struct {
	values []float64
	// integers has the values of an exact query, which float64 may have rounded.
	integers []int64
	// bound is the most that one row adds.
	bound float64
}

// tableTotals has the counts of a table, and then the totals of its terms.
type tableTotals []tensor

type totals struct {
	definition *query.Definition
	// tables is in the order of definition.Tables.
	tables         []tableTotals
	noiseDeviation float64
	fileDigest     wire.Digest
}

func readTotals(definition *query.Definition, file []byte) (*totals, error) {
	manifest := definition.NewManifest()
	data, err := manifest.ExtractAveraged(file)
	if err != nil {
		return nil, fmt.Errorf("the query's result: %w", err)
	}
	var tensors []tensor
	for _, spec := range manifest.Tensors {
		next := tensor{bound: spec.Bound}
		for range spec.CountElements() {
			element := binary.LittleEndian.Uint64(data)
			data = data[8:]
			if spec.DType == safetensors.F64 {
				next.values = append(next.values, math.Float64frombits(element))
			} else {
				next.values = append(next.values, float64(int64(element)))
				next.integers = append(next.integers, int64(element))
			}
		}
		tensors = append(tensors, next)
	}
	result := &totals{definition: definition, fileDigest: wire.HashBytes(file)}
	for _, table := range definition.Tables {
		result.tables = append(result.tables, tensors[:1+len(table.Terms)])
		tensors = tensors[1+len(table.Terms):]
	}
	if definition.IsDifferential {
		result.noiseDeviation = tensors[0].values[0]
		return result, nil
	}
	return result, result.checkConsistency()
}

// checkConsistency refuses exact totals that no rows can have given.
func (totals *totals) checkConsistency() error {
	for index, table := range totals.tables {
		counts := table[0].values
		var err error
		if slices.Min(counts) < 0 || sumValues(counts) != sumValues(totals.tables[0][0].values) {
			err = errors.New("a count is negative or the tables count different rows, so a workstation sent wrong sums")
		}
		for _, term := range table[1:] {
			if slices.Contains(term.integers, model.OverflowedSum) {
				err = errors.New("a sum exceeds 64 bits; ask again with fewer decimals")
			}
		}
		if err != nil {
			question := totals.definition.Questions[totals.definition.Tables[index].Question]
			return fmt.Errorf("question %q: %w", question.Name, err)
		}
	}
	return nil
}

// hasCountBelow includes the counts that follow from moments, such as the ones of a column of zeros and ones.
func (totals *totals) hasCountBelow(minCellSize int) bool {
	isSmall := protection(minCellSize).isSmall
	for index, table := range totals.tables {
		if slices.ContainsFunc(table[0].values, isSmall) ||
			slices.ContainsFunc(table.sumBoundDistances(totals.definition, index), isSmall) {
			return true
		}
	}
	return false
}

// sumBoundDistances returns the exact total of each term in each group, with the term's columns in steps from either of
// their bounds. Each is at least the number of rows that differ from those bounds.
func (table tableTotals) sumBoundDistances(definition *query.Definition, tableIndex int) (distances []float64) {
	layout := definition.Tables[tableIndex]
	listBounds := func(index int) []int64 {
		column := definition.Columns[index]
		return []int64{column.Min - column.Center, column.Max - column.Center}
	}
	for termIndex, term := range layout.Terms {
		firstSums := table[1+slices.Index(layout.Values, term[0])].integers
		secondSums := table[1+slices.Index(layout.Values, term[len(term)-1])].integers
		for group, total := range table[1+termIndex].integers {
			for _, firstBound := range listBounds(term[0]) {
				distance := firstSums[group] - firstBound*table[0].integers[2*group]
				if len(term) == 1 {
					distances = append(distances, math.Abs(float64(distance)))
					continue
				}
				for _, secondBound := range listBounds(term[1]) {
					// An overflow cancels out if the result is small.
					product := total - firstBound*secondSums[group] - secondBound*distance
					distances = append(distances, math.Abs(float64(product)))
				}
			}
		}
	}
	return distances
}

// selectGroup returns the part of each tensor that has index among groupCount equal ones.
func (table tableTotals) selectGroup(index, groupCount int) (part tableTotals) {
	for _, whole := range table {
		length := len(whole.values) / groupCount
		whole.values = whole.values[index*length:][:length]
		if whole.integers != nil {
			whole.integers = whole.integers[index*length:][:length]
		}
		part = append(part, whole)
	}
	return part
}

func sumValues(values []float64) float64 { return floats.Sum(values) }
