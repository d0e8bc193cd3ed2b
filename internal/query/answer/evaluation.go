package answer

import (
	"math"
	"slices"

	"tavora.example/fedledger/internal/query"
)

func (group *group) addConfusion() {
	group.addCells("confusion matrix")
	matrix, actualCounts, predictedCounts := group.getMatrix()
	total := sumValues(actualCounts)
	correctCount := 0.0
	addRow := group.openTable("classes", []string{"class"}, "sensitivity", "specificity", "precision", "dice")
	for index, category := range group.columns[0].Categories {
		truePositives := matrix[index][index]
		falseNegatives := actualCounts[index] - truePositives
		falsePositives := predictedCounts[index] - truePositives
		correctCount += truePositives
		addRow([]string{string(category)},
			group.showShare(truePositives, falseNegatives, 1),
			group.showShare(total-actualCounts[index]-falsePositives, falsePositives, 1),
			group.showShare(truePositives, falsePositives, 1),
			group.showShare(truePositives, falseNegatives+falsePositives, 0.5))
	}
	group.openTable("accuracy", nil, "count", "accuracy")(nil,
		group.showCount(total), group.showShare(correctCount, total-correctCount, 1))
}

// addROC counts a positive and a negative row in one bin as a tie. The interval of the area covers any order of those.
func (group *group) addROC() {
	positives, negatives, missingCount := group.splitPositives()
	positiveCount := sumValues(positives)
	negativeCount := sumValues(negatives)
	addArea := group.openTable("AUROC", nil, "positives", "negatives", "missing", "auroc")
	addPoint := group.openTable(ROCTable, []string{"threshold"}, "sensitivity", "specificity")
	var falseNegatives, trueNegatives, orderedPairCount, tiedPairCount float64
	var previous []Value
	for index := range positives {
		point := []Value{
			group.showShare(positiveCount-falseNegatives, falseNegatives, 1),
			group.showShare(trueNegatives, negativeCount-trueNegatives, 1),
		}
		if !group.isExact || positiveCount*negativeCount > 0 && !slices.Equal(point, previous) {
			addPoint([]string{query.FormatNumber(group.columns[0].GetEdge(index))}, point...)
		}
		previous = point
		orderedPairCount += positives[index] * trueNegatives
		tiedPairCount += positives[index] * negatives[index]
		falseNegatives += positives[index]
		trueNegatives += negatives[index]
	}
	tiedPairCount = max(0, tiedPairCount)
	area := Value{
		Estimate: orderedPairCount + tiedPairCount/2, Low: orderedPairCount, High: orderedPairCount + tiedPairCount,
	}.transform(func(pairCount float64) float64 { return divide(divide(pairCount, positiveCount), negativeCount) })
	addArea(nil, group.showCount(positiveCount), group.showCount(negativeCount), group.showCount(missingCount),
		group.showMean(area, scoreDeviation, min(positiveCount, negativeCount)).clamp(0, 1))
}

// addDice pools the pixels or voxels of all rows.
func (group *group) addDice() {
	moments := moments{group.tables[0], group.columns}
	dice := newValue(divide(2*moments.getSum(0), moments.getSum(1)+moments.getSum(2)))
	if group.isExact && (dice.Estimate < 0 || dice.Estimate > 1) {
		dice = newValue(math.NaN()) // The overlaps contradict the other columns, which clamping would hide.
	}
	group.openTable("Dice", nil, "count", "missing", "dice")(nil,
		group.showCount(moments.getCount()), group.showCount(moments.getMissingCount()),
		group.showMean(dice, scoreDeviation, moments.getCount()).clamp(0, 1))
}
