package answer

import (
	"math"
	"math/big"

	"tavora.example/fedledger/internal/query"
)

// moments holds one group's part of a table with values, in the order of query.Table.
type moments struct {
	table   tableTotals
	columns []*query.Column
}

func (moments moments) getCount() float64        { return moments.table[0].values[0] }
func (moments moments) getMissingCount() float64 { return moments.table[0].values[1] }

// getSum returns the total of the column with index.
func (moments moments) getSum(index int) float64 {
	column := moments.columns[index]
	return column.ConvertSteps(moments.table[1+index].values[0] + moments.getCount()*float64(column.Center))
}

// computeCovariance returns the sample covariance of the columns first and second, where first <= second.
func (moments moments) computeCovariance(first, second int) float64 {
	columnCount := len(moments.columns)
	counts := moments.table[0]
	left := moments.table[1+first]
	right := moments.table[1+second]
	products := moments.table[1+columnCount+first*columnCount-first*(first+1)/2+second]
	scatter := counts.values[0]*products.values[0] - left.values[0]*right.values[0]
	if counts.integers != nil {
		// The two products cancel if the values are far from the column's center.
		multiply := func(left, right tensor) *big.Int {
			return new(big.Int).Mul(big.NewInt(left.integers[0]), big.NewInt(right.integers[0]))
		}
		scatter, _ = new(big.Int).Sub(multiply(counts, products), multiply(left, right)).Float64()
	}
	covariance := divide(divide(scatter, moments.getCount()), moments.getCount()-1)
	return moments.columns[first].ConvertSteps(moments.columns[second].ConvertSteps(covariance))
}

// getScale returns the standard deviation, but at least one step. A mean of zeros and ones is a count in disguise.
func (moments moments) getScale(index int) float64 {
	return max(moments.columns[index].ConvertSteps(1), math.Sqrt(moments.computeCovariance(index, index)))
}

func (group *group) showCovariance(moments moments, first, second int) Value {
	return group.showMean(newValue(moments.computeCovariance(first, second)),
		moments.getScale(first)*moments.getScale(second), moments.getCount())
}

func (group *group) showCorrelation(moments moments, first, second int) Value {
	firstDeviation := math.Sqrt(max(0, moments.computeCovariance(first, first)))
	secondDeviation := math.Sqrt(max(0, moments.computeCovariance(second, second)))
	// With a deviation below one step, one row can move the correlation by more than its rounding.
	isBelowOneStep := firstDeviation < moments.getScale(first) || secondDeviation < moments.getScale(second)
	if group.protection > 0 && isBelowOneStep {
		return suppressed
	}
	correlation := divide(moments.computeCovariance(first, second), firstDeviation*secondDeviation)
	return group.showMean(newValue(correlation), 1, moments.getCount()).clamp(-1, 1)
}

func (group *group) addSummaries() {
	addRow := group.openTable("summary", []string{"column"},
		"count", "missing", "mean", "variance", "standard_deviation")
	for index, column := range group.columns {
		moments := moments{group.tables[index], group.columns[index : index+1]}
		count := moments.getCount()
		mean := group.showMean(newValue(divide(moments.getSum(0), count)), moments.getScale(0), count)
		variance := group.showCovariance(moments, 0, 0)
		addRow([]string{column.Name}, group.showCount(count), group.showCount(moments.getMissingCount()),
			mean.clamp(column.GetEdge(0), column.GetEdge(column.CountLevels())),
			variance.clamp(0, math.Inf(1)), variance.transform(computeSignedRoot).clamp(0, math.Inf(1)))
	}
}

// addCovariances uses the rows that have all columns.
func (group *group) addCovariances() {
	moments := moments{group.tables[0], group.columns}
	count := moments.getCount()
	group.openTable("complete rows", nil, "count", "missing")(nil,
		group.showCount(count), group.showCount(moments.getMissingCount()))
	addRow := group.openTable("covariance", []string{"first", "second"}, "covariance", "correlation")
	for first := range group.columns {
		for second := first; second < len(group.columns); second++ {
			addRow([]string{group.columns[first].Name, group.columns[second].Name},
				group.showCovariance(moments, first, second), group.showCorrelation(moments, first, second))
		}
	}
}
