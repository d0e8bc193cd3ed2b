package query

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"tavora.example/fedledger/internal/model"
)

const (
	// MissingLabel names the last level of an axis.
	MissingLabel = "(missing)"

	maxDecimals = 9
	// maxStepCount limits the magnitude of a bound, in steps, so that float64 resolves a step.
	maxStepCount = model.MaxRowBound
)

// Category is a value of a categorical column.
type Category string

// UnmarshalText lets a file write a category as a string, an integer or a boolean.
func (category *Category) UnmarshalText(text []byte) error {
	*category = Category(text)
	return nil
}

// Column is categorical if it has Categories. Otherwise its numbers are in steps of 10^-Decimals.
type Column struct {
	Name string `json:"name"`
	// Source is the column's name in a workstation's table.
	Source     string     `json:"source"`
	Categories []Category `json:"categories,omitempty"`
	Decimals   int        `json:"decimals,omitempty"`
	Min        int64      `json:"min,omitempty"`
	Max        int64      `json:"max,omitempty"`
	// Center follows from Min and Max. Subtracting it from each value halves the noise of a sum.
	Center int64 `json:"center,omitempty"`
	// A bin starts at Min, and at every BinWidth after it or at each of Edges. Only the last one includes its end, Max.
	BinWidth int64   `json:"bin_width,omitempty"`
	Edges    []int64 `json:"edges,omitempty"`
}

// compile validates column and sets its Center.
func (column *Column) compile() error {
	if err := checkNames("source", []string{column.Source}, func(name string) string { return name }); err != nil {
		return err
	}
	column.Center = column.Min + (column.Max-column.Min)/2
	if len(column.Categories) > 0 {
		if column.Decimals != 0 || column.Min != 0 || column.Max != 0 || column.BinWidth != 0 || len(column.Edges) > 0 {
			return errors.New("categories excludes min, max, decimals, bin_width and edges")
		}
		return checkNames("category", column.Categories, func(category Category) string { return string(category) })
	}
	bounds := slices.Concat([]int64{column.Min}, column.Edges, []int64{column.Max})
	switch {
	case column.Min < -maxStepCount || column.Max > maxStepCount || column.Min >= column.Max:
		return fmt.Errorf("expected min below max, and both within %d steps of zero", maxStepCount)
	case column.BinWidth < 0 || column.BinWidth > column.Max-column.Min || column.BinWidth > 0 && len(column.Edges) > 0:
		return errors.New("expected either edges, or a positive bin_width of at most max - min")
	case !slices.IsSorted(bounds) || len(slices.Compact(bounds)) != len(column.Edges)+2:
		return errors.New("expected ascending edges above min and below max")
	}
	return checkRange("decimals", column.Decimals, 0, maxDecimals)
}

func (column *Column) hasType(expected columnType) bool {
	isCategorical := len(column.Categories) > 0
	isBinned := column.BinWidth > 0 || len(column.Edges) > 0
	return map[columnType]bool{
		numeric: !isCategorical, binned: isBinned, categorical: isCategorical, discrete: isCategorical || isBinned,
	}[expected]
}

// CountLevels returns the number of categories or bins. An axis has one more index, for missing values.
func (column *Column) CountLevels() int {
	switch {
	case len(column.Categories) > 0:
		return len(column.Categories)
	case column.BinWidth == 1:
		// Max has its own bin, because [3, 4] would merge the last two values of a stage or of a time in years.
		return int(min(math.MaxInt32-1, column.Max-column.Min+1))
	case column.BinWidth > 0:
		return int(min(math.MaxInt32-1, (column.Max-column.Min+column.BinWidth-1)/column.BinWidth))
	}
	return len(column.Edges) + 1
}

// GetEdge returns the start of the bin with index, or the maximum for CountLevels.
func (column *Column) GetEdge(index int) float64 {
	stepCount := min(column.Max, column.Min+int64(index)*column.BinWidth)
	switch {
	case index == column.CountLevels():
		stepCount = column.Max
	case index > 0 && len(column.Edges) > 0:
		stepCount = column.Edges[index-1]
	}
	return column.ConvertSteps(float64(stepCount))
}

// ConvertSteps returns the value of stepCount steps.
func (column *Column) ConvertSteps(stepCount float64) float64 {
	return stepCount / math.Pow10(column.Decimals)
}

// GetLabel names an index of the column's axis.
func (column *Column) GetLabel(index int) string {
	closing := ")"
	switch {
	case index == column.CountLevels():
		return MissingLabel
	case len(column.Categories) > 0:
		return string(column.Categories[index])
	case index == column.CountLevels()-1:
		closing = "]"
	}
	return "[" + FormatNumber(column.GetEdge(index)) + ", " + FormatNumber(column.GetEdge(index+1)) + closing
}

// FormatNumber returns the shortest decimal form of value, without an exponent.
func FormatNumber(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }
