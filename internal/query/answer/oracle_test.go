package answer

import (
	"maps"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"

	"tavora.example/fedledger/internal/query"
	"tavora.example/fedledger/internal/testing/querytest"
)

// oracle computes each statistic of a question from the rows, by its textbook definition and without any totals.
type oracle struct {
	definition *query.Definition
	question   query.Question
	rows       []querytest.Row
}

// getLabel returns the category or bin of row in the column with name.
func (oracle oracle) getLabel(row querytest.Row, name string) string {
	column := oracle.definition.FindColumn(name)
	return column.GetLabel(querytest.FindLevel(column, row[column.Source]))
}

func (oracle oracle) selectRows(isSelected func(querytest.Row) bool) oracle {
	oracle.rows = slices.DeleteFunc(slices.Clone(oracle.rows), func(row querytest.Row) bool { return !isSelected(row) })
	return oracle
}

func (oracle oracle) selectLabel(name, label string, isEqual bool) oracle {
	return oracle.selectRows(func(row querytest.Row) bool { return (oracle.getLabel(row, name) == label) == isEqual })
}

func (oracle oracle) selectComplete(names ...string) oracle {
	for _, name := range names {
		oracle = oracle.selectLabel(name, query.MissingLabel, false)
	}
	return oracle
}

func (oracle oracle) countRows() float64 { return float64(len(oracle.rows)) }

func (oracle oracle) listNumbers(name string) (numbers []float64) {
	for _, row := range oracle.rows {
		numbers = append(numbers, querytest.ParseNumber(row[oracle.definition.FindColumn(name).Source]))
	}
	return numbers
}

// computeStatistics returns the values of the row of table with labels, by statistic. An undefined one is NaN.
func (oracle oracle) computeStatistics(table *Table, labels []string) map[string]float64 {
	columns := oracle.question.Columns
	for index, key := range table.Keys {
		if index < table.GroupKeyCount || slices.Equal(table.Statistics, []string{"count"}) {
			oracle = oracle.selectLabel(key, labels[index], true)
		}
	}
	labels = labels[table.GroupKeyCount:]
	if table.Name == "summary" {
		columns = labels
	}
	complete := oracle.selectComplete(columns...)
	values := map[string]float64{"count": complete.countRows(), "missing": oracle.countRows() - complete.countRows()}
	switch table.Name {
	case "count", HistogramTable, "contingency table", "confusion matrix":
		values["count"] = oracle.countRows()
	case "summary":
		values["mean"], values["variance"] = stat.MeanVariance(complete.listNumbers(labels[0]), nil)
		values["standard_deviation"] = math.Sqrt(values["variance"])
	case "covariance":
		values["covariance"] = stat.Covariance(complete.listNumbers(labels[0]), complete.listNumbers(labels[1]), nil)
		values["correlation"] = stat.Correlation(complete.listNumbers(labels[0]), complete.listNumbers(labels[1]), nil)
	case "quantiles":
		values["value"] = math.NaN()
		if numbers := slices.Sorted(slices.Values(complete.listNumbers(columns[0]))); len(numbers) > 0 {
			values["value"] = stat.Quantile(querytest.ParseNumber(labels[0]), stat.Empirical, numbers, nil)
		}
	case "Dice":
		values["dice"] = 2 * sumValues(complete.listNumbers(columns[0])) /
			(sumValues(complete.listNumbers(columns[1])) + sumValues(complete.listNumbers(columns[2])))
	case "chi-square test":
		values = complete.testIndependence()
	case "log-rank test":
		values = complete.testTwoArms()
	case "survival", SurvivalTable:
		maps.Copy(values, complete.computeSurvival(labels))
	case "classes", "accuracy":
		maps.Copy(values, complete.computeClassification(labels))
	case "AUROC", ROCTable:
		maps.Copy(values, complete.computeROC(labels))
	}
	if complete.countRows() < 2 {
		for _, name := range []string{"variance", "standard_deviation", "covariance", "correlation"} {
			values[name] = math.NaN()
		}
	}
	return values
}

func newTestValues(statistic, degreeCount float64) map[string]float64 {
	values := map[string]float64{"chi_square": statistic, "degrees_of_freedom": degreeCount, "p_value": math.NaN()}
	if degreeCount > 0 {
		values["p_value"] = distuv.ChiSquared{K: degreeCount}.Survival(statistic)
	}
	return values
}

func (oracle oracle) testIndependence() map[string]float64 {
	firstCounts, secondCounts, counts := map[string]float64{}, map[string]float64{}, map[[2]string]float64{}
	for _, row := range oracle.rows {
		first := oracle.getLabel(row, oracle.question.Columns[0])
		second := oracle.getLabel(row, oracle.question.Columns[1])
		firstCounts[first]++
		secondCounts[second]++
		counts[[2]string{first, second}]++
	}
	statistic := 0.0
	for first, firstCount := range firstCounts {
		for second, secondCount := range secondCounts {
			expected := firstCount * secondCount / oracle.countRows()
			difference := counts[[2]string{first, second}] - expected
			statistic += difference * difference / expected
		}
	}
	return newTestValues(statistic, float64(max(0, len(firstCounts)-1)*max(0, len(secondCounts)-1)))
}

// countAtTime returns the rows at risk, the events and the censorings in the bin with index.
func (oracle oracle) countAtTime(index int) (atRisk, eventCount, censoredCount float64) {
	column := oracle.definition.FindColumn(oracle.question.Columns[0])
	for _, row := range oracle.rows {
		level := querytest.FindLevel(column, row[column.Source])
		if level >= index {
			atRisk++
		}
		if level == index && oracle.getLabel(row, oracle.question.Columns[1]) == string(oracle.question.Positive) {
			eventCount++
		} else if level == index {
			censoredCount++
		}
	}
	return atRisk, eventCount, censoredCount
}

// computeSurvival returns the point of the curve at the time in labels, or else the median and the events.
func (oracle oracle) computeSurvival(labels []string) map[string]float64 {
	column := oracle.definition.FindColumn(oracle.question.Columns[0])
	values := map[string]float64{"median": math.Inf(1), "events": 0}
	survival, greenwoodSum := 1.0, 0.0
	for index := range column.CountLevels() {
		atRisk, eventCount, censoredCount := oracle.countAtTime(index)
		if eventCount > 0 {
			survival *= 1 - eventCount/atRisk
			greenwoodSum += eventCount / (atRisk * (atRisk - eventCount))
		}
		if slices.Contains(labels, query.FormatNumber(column.GetEdge(index))) {
			return map[string]float64{
				"at_risk": atRisk, "events": eventCount, "censored": censoredCount, "survival": survival,
				"standard_error": survival * math.Sqrt(greenwoodSum),
			}
		}
		values["events"] += eventCount
		if survival < 0.5+1e-12 {
			values["median"] = min(values["median"], column.GetEdge(index))
		}
	}
	return values
}

func (oracle oracle) testTwoArms() map[string]float64 {
	armA := oracle.selectLabel("arm", "A", true)
	var score, variance float64
	for index := range oracle.definition.FindColumn(oracle.question.Columns[0]).CountLevels() {
		atRisk, eventCount, _ := oracle.countAtTime(index)
		if atRiskInA, eventCountInA, _ := armA.countAtTime(index); atRisk > 1 {
			share := atRiskInA / atRisk
			score += eventCountInA - eventCount*share
			variance += eventCount * share * (1 - share) * (atRisk - eventCount) / (atRisk - 1)
		}
	}
	if variance == 0 {
		return newTestValues(math.NaN(), 0)
	}
	return newTestValues(score*score/variance, 1)
}

func (oracle oracle) computeClassification(labels []string) map[string]float64 {
	label, prediction := oracle.question.Columns[0], oracle.question.Columns[1]
	if len(labels) == 0 {
		correct := oracle.selectRows(func(row querytest.Row) bool {
			return oracle.getLabel(row, label) == oracle.getLabel(row, prediction)
		})
		return map[string]float64{"accuracy": correct.countRows() / oracle.countRows()}
	}
	positives := oracle.selectLabel(label, labels[0], true)
	negatives := oracle.selectLabel(label, labels[0], false)
	truePositives := positives.selectLabel(prediction, labels[0], true).countRows()
	predictedCount := oracle.selectLabel(prediction, labels[0], true).countRows()
	return map[string]float64{
		"sensitivity": truePositives / positives.countRows(), "precision": truePositives / predictedCount,
		"specificity": negatives.selectLabel(prediction, labels[0], false).countRows() / negatives.countRows(),
		"dice":        2 * truePositives / (positives.countRows() + predictedCount),
	}
}

func (oracle oracle) computeROC(labels []string) map[string]float64 {
	listScores := func(isPositive bool) []float64 {
		rows := oracle.selectLabel(oracle.question.Columns[1], string(oracle.question.Positive), isPositive)
		return slices.Sorted(slices.Values(rows.listNumbers(oracle.question.Columns[0])))
	}
	countBelow := func(scores []float64, threshold float64) float64 {
		count, _ := slices.BinarySearch(scores, threshold)
		return float64(count)
	}
	positives, negatives := listScores(true), listScores(false)
	positiveCount, negativeCount := float64(len(positives)), float64(len(negatives))
	if len(labels) > 0 {
		threshold := querytest.ParseNumber(labels[0])
		return map[string]float64{
			"sensitivity": 1 - countBelow(positives, threshold)/positiveCount,
			"specificity": countBelow(negatives, threshold) / negativeCount,
		}
	}
	pairCount := 0.0
	for _, score := range positives {
		pairCount += (countBelow(negatives, score) + countBelow(negatives, math.Nextafter(score, math.Inf(1)))) / 2
	}
	return map[string]float64{
		"positives": positiveCount, "negatives": negativeCount, "auroc": pairCount / (positiveCount * negativeCount),
	}
}
