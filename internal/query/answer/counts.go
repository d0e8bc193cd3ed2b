package answer

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"

	"tavora.example/fedledger/internal/query"
)

// addCells adds the count of each combination of the question's columns.
func (group *group) addCells(tableName string) {
	addRow := group.openTable(tableName, group.question.Columns, "count")
	for index, labels := range listLabels(group.columns) {
		if count := group.getCounts()[index]; !group.isOmitted(labels, count) {
			addRow(labels, group.showCount(count))
		}
	}
}

// getMatrix returns the counts of a question with two columns, without those of missing values, and their margins.
func (group *group) getMatrix() (matrix [][]float64, rowTotals, columnTotals []float64) {
	columnTotals = make([]float64, group.columns[1].CountLevels())
	for index := range group.columns[0].CountLevels() {
		row := group.getCounts()[index*(len(columnTotals)+1):][:len(columnTotals)]
		matrix = append(matrix, row)
		rowTotals = append(rowTotals, sumValues(row))
		floats.Add(columnTotals, row)
	}
	return matrix, rowTotals, columnTotals
}

// splitPositives returns the counts of each bin of the first column, by whether the second has the positive category,
// and the number of rows that lack either value.
func (group *group) splitPositives() (positives, negatives []float64, missingCount float64) {
	matrix, rowTotals, _ := group.getMatrix()
	positiveIndex := slices.Index(group.columns[1].Categories, group.question.Positive)
	for index, row := range matrix {
		positives = append(positives, row[positiveIndex])
		negatives = append(negatives, rowTotals[index]-row[positiveIndex])
	}
	return positives, negatives, sumValues(group.getCounts()) - sumValues(rowTotals)
}

// addContingency includes Pearson's test without a continuity correction, unless noise would invalidate it.
func (group *group) addContingency() {
	group.addCells("contingency table")
	if !group.isExact {
		return
	}
	matrix, rowTotals, columnTotals := group.getMatrix()
	total := sumValues(rowTotals)
	statistic := 0.0
	for rowIndex, row := range matrix {
		for columnIndex, count := range row {
			if expected := rowTotals[rowIndex] * columnTotals[columnIndex] / total; expected > 0 {
				statistic += (count - expected) * (count - expected) / expected
			}
		}
	}
	countFreeLevels := func(totals []float64) int {
		return max(0, floats.Count(func(count float64) bool { return count > 0 }, totals)-1)
	}
	group.openTable("chi-square test", nil, testStatistics...)(nil, group.showChiSquare(statistic,
		countFreeLevels(rowTotals)*countFreeLevels(columnTotals),
		slices.ContainsFunc(slices.Concat(matrix...), group.isSmall))...)
}

var testStatistics = []string{"chi_square", "degrees_of_freedom", "p_value"}

// showChiSquare returns the values of testStatistics.
func (size protection) showChiSquare(statistic float64, degreeCount int, involvesSmallCell bool) []Value {
	pValue := math.NaN()
	if degreeCount > 0 {
		pValue = distuv.ChiSquared{K: float64(degreeCount)}.Survival(statistic)
	}
	return []Value{
		size.showTest(statistic, involvesSmallCell), newValue(float64(degreeCount)),
		size.showTest(pValue, involvesSmallCell).clamp(0, 1),
	}
}

func (group *group) addHistogram() {
	group.addCells(HistogramTable)
	column := group.columns[0]
	counts := group.getCounts()[:column.CountLevels()]
	cumulativeCounts := floats.CumSum(make([]float64, len(counts)), counts)
	addRow := group.openTable("quantiles", []string{"quantile"}, "value")
	for _, quantile := range group.question.Quantiles {
		labels := []string{query.FormatNumber(quantile)}
		if slices.ContainsFunc(counts, group.isSmall) {
			addRow(labels, group.boundQuantile(counts, quantile))
		} else {
			addRow(labels, group.findQuantile(cumulativeCounts, quantile))
		}
	}
}

// boundQuantile replaces findQuantile if a bin is suppressed. It uses only the published bands of counts, because the
// band of a running total has an edge from which a reader can subtract the other rows.
func (group *group) boundQuantile(counts []float64, quantile float64) Value {
	accumulate := func(getCount func(Value) float64) []float64 {
		totals := make([]float64, len(counts))
		for index, count := range counts {
			totals[index] = getCount(group.getBand(count))
		}
		return floats.CumSum(totals, totals)
	}
	lows, highs, middles := accumulate(getLow), accumulate(getHigh), accumulate(getEstimate)
	lastIndex := len(counts) - 1
	if group.isSmall(lows[lastIndex]) {
		return suppressed
	}
	// findBin takes the rows up to a bin from head, and the later ones from tail.
	findBin := func(head, tail []float64) (index int) {
		for index < lastIndex && head[index] < quantile*(head[index]+tail[lastIndex]-tail[index])*(1-0x1p-50) {
			index++
		}
		return index
	}
	unprotected := *group
	unprotected.protection = 0
	value := unprotected.findQuantile(middles, quantile)
	lowIndex, highIndex := findBin(highs, lows), findBin(lows, highs)
	value.Low, value.High = group.columns[0].GetEdge(lowIndex), group.columns[0].GetEdge(highIndex+1)
	// The middles of many sparse bins bias the estimate toward the middle of the range.
	total := bandSum{low: lows[lastIndex], high: highs[lastIndex]}
	if highIndex-lowIndex > 2 && total.getValue().IsSuppressed {
		value.Estimate, value.IsSuppressed = math.NaN(), true
	}
	return value
}

// findQuantile returns the bins that hold the least value with that share of the rows at or below it. The estimate
// assumes that a bin's rows are spread evenly over its steps.
func (group *group) findQuantile(cumulativeCounts []float64, quantile float64) Value {
	column := group.columns[0]
	lastIndex := len(cumulativeCounts) - 1
	switch count := cumulativeCounts[lastIndex]; {
	case group.isSmall(count):
		return suppressed
	case count <= 0:
		return newValue(math.NaN())
	}
	total := group.getBand(cumulativeCounts[lastIndex])
	findBin := func(rank float64, getCount func(Value) float64) (index int) {
		// The factor keeps a rounding error of the rank from selecting the next row.
		for index < lastIndex && getCount(group.getBand(cumulativeCounts[index])) < rank*(1-0x1p-50) {
			index++
		}
		return index
	}
	index := findBin(quantile*total.Estimate, getEstimate)
	before := 0.0
	if index > 0 {
		before = group.getBand(cumulativeCounts[index-1]).Estimate
	}
	share := (quantile*total.Estimate - before) / (group.getBand(cumulativeCounts[index]).Estimate - before)
	width := max(0, column.GetEdge(index+1)-column.GetEdge(index)-column.ConvertSteps(1))
	return Value{
		Estimate: roundToDigits(column.GetEdge(index)+share*width, 12),
		Low:      column.GetEdge(findBin(quantile*total.Low, getHigh)),
		High:     column.GetEdge(1 + findBin(quantile*total.High, getLow)),
	}
}
