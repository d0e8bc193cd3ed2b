package query

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
)

const (
	maxCellCount = 50_000
	// maxNoisyCellCount bounds the simulation that gives the intervals. More cells would hold little but noise.
	maxNoisyCellCount = 5000
	maxGroupCount     = 500
	maxValueCount     = 50
)

// Table is a set of tensors with one element for each combination of the indexes of Axes, in row-major order. Its
// fields hold indexes of Definition.Columns. Each row of the data belongs to one combination.
//
// The first tensor counts the rows. With Values, it has a further axis: index 0 counts the rows that have all Values,
// and index 1 the others. One tensor follows for each of Terms. It sums, over the rows that have all Values, the
// product of the term's columns, each in steps from its Center.
type Table struct {
	// Question is an index of Definition.Questions.
	Question int     `json:"question"`
	Axes     []int   `json:"axes,omitempty"`
	Values   []int   `json:"values,omitempty"`
	Terms    [][]int `json:"terms,omitempty"`
}

// appendTables adds the tables of a valid question.
func (definition *Definition) appendTables(questionIndex int) error {
	question := definition.Questions[questionIndex]
	columns := definition.findColumnIndexes(question.Columns)
	table := Table{Question: questionIndex, Axes: definition.findColumnIndexes(question.By)}
	if definition.countCells(table.Axes) > maxGroupCount {
		return fmt.Errorf("by gives more than %d groups, with those of missing values", maxGroupCount)
	}
	if err := checkRange("the number of columns", len(columns), 0, maxValueCount); err != nil {
		return err
	}
	switch question.Kind {
	case Summary:
		for _, column := range columns {
			definition.Tables = append(definition.Tables, table.addMoments([]int{column}, true))
		}
	case Covariance, Dice:
		definition.Tables = append(definition.Tables, table.addMoments(columns, question.Kind == Covariance))
	default:
		table.Axes = append(table.Axes, columns...)
		definition.Tables = append(definition.Tables, table)
	}
	return definition.checkTables()
}

// addMoments returns table with the sum of each of values, and then the products of the upper triangle, by rows.
func (table Table) addMoments(values []int, hasProducts bool) Table {
	table.Values = values
	for _, value := range values {
		table.Terms = append(table.Terms, []int{value})
	}
	for index := 0; hasProducts && index < len(values); index++ {
		for _, second := range values[index:] {
			table.Terms = append(table.Terms, []int{values[index], second})
		}
	}
	return table
}

func (definition *Definition) checkTables() error {
	limit := maxCellCount
	if definition.IsDifferential {
		limit = maxNoisyCellCount
	}
	cellCount := 0
	for _, table := range definition.Tables {
		cellCount += definition.countCells(table.Axes) * (1 + min(1, len(table.Values)) + len(table.Terms))
		if cellCount > limit {
			return fmt.Errorf("the query needs more than %d sums; use fewer bins or groups", limit)
		}
		for _, term := range table.Terms {
			if definition.computeBound(term) > model.MaxRowBound {
				return fmt.Errorf("column %q has more than 1048576 steps from min to max, so its squares could "+
					"overflow; use fewer decimals or a larger unit", definition.Columns[slices.MaxFunc(term,
					definition.compareBounds)].Name)
			}
		}
	}
	return nil
}

func (definition *Definition) compareBounds(left, right int) int {
	return int(definition.computeBound([]int{left}) - definition.computeBound([]int{right}))
}

func (definition *Definition) findColumnIndexes(names []string) (indexes []int) {
	for _, name := range names {
		indexes = append(indexes, definition.findColumnIndex(name))
	}
	return indexes
}

// countCells returns the product of the lengths of axes, or any value above maxCellCount if it is larger.
func (definition *Definition) countCells(axes []int) int {
	count := 1
	for _, axis := range axes {
		count = min(maxCellCount+1, count*(1+min(maxCellCount, definition.Columns[axis].CountLevels())))
	}
	return count
}

// computeBound returns the largest magnitude of term in one row.
func (definition *Definition) computeBound(term []int) float64 {
	bound := 1.0
	for _, index := range term {
		bound *= float64(definition.Columns[index].Max - definition.Columns[index].Center)
	}
	return bound
}

// NewManifest returns the tensors of all Tables, in order. That of the noise or of the salt follows.
func (definition *Definition) NewManifest() *model.Manifest {
	manifest := &model.Manifest{MaxRowCount: definition.MaxRowCount}
	dtype := safetensors.I64
	if definition.IsDifferential {
		dtype = safetensors.F64
	}
	addTensor := func(name string, shape []int, bound float64) {
		manifest.Tensors = append(manifest.Tensors,
			model.TensorSpec{Name: name, DType: dtype, Shape: shape, Bound: bound, Rule: model.Summed})
	}
	for tableIndex, table := range definition.Tables {
		shape := []int{}
		for _, axis := range table.Axes {
			shape = append(shape, 1+definition.Columns[axis].CountLevels())
		}
		countShape := shape
		if len(table.Values) > 0 {
			countShape = slices.Concat(shape, []int{2})
		}
		addTensor(fmt.Sprintf("table%d.count", tableIndex), countShape, 1)
		for termIndex, term := range table.Terms {
			addTensor(fmt.Sprintf("table%d.term%d", tableIndex, termIndex), shape, definition.computeBound(term))
		}
	}
	if definition.IsDifferential {
		addTensor(model.NoiseTensorName, []int{}, 0)
	} else {
		addTensor(model.SaltTensorName, []int{model.SaltLength}, 0)
	}
	return manifest
}
