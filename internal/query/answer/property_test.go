package answer

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/query"
	"tavora.example/fedledger/internal/testing/querytest"
)

// figure is a value as a reader gets it. An absent number is NaN.
type figure struct {
	estimate, low, high float64
	// tolerance is the relative error of the format's digits in a value without an interval.
	tolerance float64
}

func (figure figure) isWithheld() bool { return math.IsNaN(figure.estimate) && !figure.hasInterval() }

func (figure figure) hasInterval() bool { return !math.IsNaN(figure.low) || !math.IsNaN(figure.high) }

func (figure figure) isTrueFor(expected float64) bool {
	if !figure.hasInterval() {
		return figure.isWithheld() || math.Abs(figure.estimate-expected) <= figure.tolerance*math.Abs(expected)+1e-9
	}
	margin := 1e-9 * min(1e9, max(1, math.Abs(expected)))
	return !(figure.low > expected+margin) && !(figure.high < expected-margin)
}

func parseFigure(estimate, low, high string, tolerance float64) figure {
	parse := func(text string) float64 {
		if text == "" || text == "-" || text == "null" || text == "suppressed" {
			return math.NaN()
		}
		return querytest.ParseNumber(text)
	}
	return figure{parse(estimate), parse(low), parse(high), tolerance}
}

var textPattern = regexp.MustCompile(`^(\S+)(?: \((\S+) to (\S+)\))?$`)

// readExports returns the values of answer in their order, by format. The dashboard gets the JSON.
func readExports(answer *Answer) map[string][]figure {
	figures := map[string][]figure{}
	var decoded struct {
		Tables []struct {
			Rows []struct {
				Values []map[string]json.RawMessage
			}
		}
	}
	querytest.RequireValue(0, json.Unmarshal(querytest.RequireValue(json.Marshal(answer)), &decoded))
	for _, table := range decoded.Tables {
		for _, row := range table.Rows {
			for _, fields := range row.Values {
				figures["JSON"] = append(figures["JSON"],
					parseFigure(string(fields["value"]), string(fields["low"]), string(fields["high"]), 1e-9))
			}
		}
	}
	records := querytest.RequireValue(csv.NewReader(strings.NewReader(string(answer.FormatCSV()))).ReadAll())
	for _, record := range records[1:] {
		figures["CSV"] = append(figures["CSV"], parseFigure(record[5], record[6], record[7], 1e-9))
	}
	for _, value := range listValues(answer.Tables) {
		parts := textPattern.FindStringSubmatch(value.String())
		figures["text"] = append(figures["text"], parseFigure(parts[1], parts[2], parts[3], 5.1e-5))
	}
	return figures
}

// truth is the value of one statistic in the rows.
type truth struct {
	kind, labels string
	expected     float64
}

// listTruths has the order of listValues.
func listTruths(definition *query.Definition, rows []querytest.Row, answer *Answer) (truths []truth) {
	for _, table := range answer.Tables {
		index := slices.IndexFunc(definition.Questions, func(question query.Question) bool {
			return question.Name == table.Question
		})
		for _, row := range table.Rows {
			values := oracle{definition, definition.Questions[index], rows}.computeStatistics(table, row.Labels)
			for _, name := range table.Statistics {
				expected, isKnown := values[name]
				if !isKnown {
					panic("the oracle lacks " + name + " in " + table.Name)
				}
				truths = append(truths, truth{table.Name + "/" + name, fmt.Sprint(row.Labels), expected})
			}
		}
	}
	return truths
}

// drawCohort may give most rows one value in some columns, so that groups are small or empty and values are at bounds.
func drawCohort(random *rand.Rand, rowCount int) []querytest.Row {
	rows := querytest.DrawRows(random, rowCount)
	for _, constant := range [][2]string{
		{"age", "100"}, {"arm", "A"}, {"died", "0"}, {"died", "1"}, {"days", "0"}, {"days", ""}, {"predicted", "1"},
		{"risk", "1.000"}, {"weight", ""}, {"sex", "F"}, {"overlap", "0"},
	} {
		share := []float64{0.7, 0.97, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0}[random.IntN(12)]
		for _, row := range rows {
			if random.Float64() < share {
				row[constant[0]] = constant[1]
			}
		}
	}
	return rows
}

func TestEachFigureWithoutNoiseIsExactBoundedOrWithheld(t *testing.T) {
	shownKinds := map[string]bool{}
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 7))
		rows := drawCohort(random, int(math.Exp(6.5*random.Float64()))-1)
		minCellSize := []int{2, 5, 10, 10, 25}[random.IntN(5)]
		definition := querytest.Parse(
			fmt.Sprint(querytest.Exact, "min_cell_size=", minCellSize, "\n", querytest.AllKinds))
		result := querytest.NewResult(definition, querytest.ComputeSums(definition, rows))
		for _, isProtected := range []bool{false, true} {
			answer := querytest.RequireValue(Compute(definition, result, isProtected))
			truths := listTruths(definition, rows, answer)
			for format, figures := range readExports(answer) {
				for index, truth := range truths {
					actual := figures[index]
					isEstimateOutside := actual.estimate < actual.low || actual.estimate > actual.high
					isLost := !isProtected && actual.isWithheld() && IsKnown(truth.expected)
					if !actual.isTrueFor(truth.expected) || isEstimateOutside || isLost {
						t.Errorf("seed %d, protected %t, %s: %s %s is %v, expected %g",
							seed, isProtected, format, truth.kind, truth.labels, actual, truth.expected)
					}
					if isProtected && answer.MinCellSize > 0 && !actual.isWithheld() {
						shownKinds[truth.kind] = true
					}
				}
			}
		}
	}
	if len(shownKinds) != statisticCount {
		t.Errorf("protected exports show %d kinds of statistics, expected all %d", len(shownKinds), statisticCount)
	}
}

// statisticCount counts the statistics of all tables.
const statisticCount = 44

// The values of one release are correlated, so the limit of the misses follows from the number of releases.
func TestEachNoisyFigureHasAnIntervalWithItsCoverageOrIsWithheld(t *testing.T) {
	const cohortCount, releaseCount = 20, 4
	definition := querytest.Parse(querytest.Differential + querytest.AllKinds)
	valueCounts, missCounts, shownCounts := map[string]float64{}, map[string]float64{}, map[string]float64{}
	for seed := range uint64(cohortCount) {
		random := rand.New(rand.NewPCG(seed, 8))
		rows := drawCohort(random, int(math.Exp(3+4.5*random.Float64())))
		sums := querytest.ComputeSums(definition, rows)
		var truths []truth
		for range releaseCount {
			result := querytest.NewNoisyResult(definition, sums, math.Exp(3*random.Float64()), random)
			answer := querytest.RequireValue(Compute(definition, result, true))
			if truths == nil {
				truths = listTruths(definition, rows, answer)
			}
			for format, figures := range readExports(answer) {
				for index, truth := range truths {
					actual := figures[index]
					isPoint := actual.low == actual.high && strings.HasSuffix(truth.kind, "/count")
					if !actual.isWithheld() && !actual.hasInterval() || isPoint {
						t.Fatalf("seed %d, %s: %s %s is %v, expected an interval for %g",
							seed, format, truth.kind, truth.labels, actual, truth.expected)
					}
					valueCounts[truth.kind]++
					shownCounts[truth.kind] += map[bool]float64{false: 1}[actual.isWithheld()]
					missCounts[truth.kind] += map[bool]float64{false: 1}[actual.isTrueFor(truth.expected)]
				}
			}
		}
	}
	limit := 0.05 + 3*math.Sqrt(0.05*0.95/(cohortCount*releaseCount))
	for kind, valueCount := range valueCounts {
		t.Logf("%s: shown %.3f, missed %.3f", kind, shownCounts[kind]/valueCount, missCounts[kind]/valueCount)
		if missCounts[kind] > limit*cmp.Or(shownCounts[kind], -1) {
			t.Errorf("%s: %g of %g intervals miss, expected 5%%", kind, missCounts[kind], shownCounts[kind])
		}
	}
}

// The inverse of 49, times 49, is not 1 in float64.
func TestLogRankTestOfOneGroupIsUndefined(t *testing.T) {
	for rowCount := 13; rowCount < 200; rowCount++ {
		rows := slices.Concat(slices.Repeat([]querytest.Row{{"arm": "A", "days": "6", "died": "1"}}, 12),
			slices.Repeat([]querytest.Row{{"arm": "A", "days": "12", "died": "0"}}, rowCount-12))
		values := indexValues(answerExactly(survivalQuery, rows, false))
		pValue := values["log-rank test/p_value"]
		if values["log-rank test/degrees_of_freedom"].Estimate != 0 || IsKnown(pValue.Estimate) {
			t.Errorf("%d rows: p is %v, expected no value", rowCount, pValue)
		}
	}
}

func TestNoisyValueFarBeyondItsLimitKeepsAnInterval(t *testing.T) {
	const deviation = 5
	definition := querytest.Parse(querytest.Differential + `questions = [{kind = "summary", columns = ["x"]}]
columns.x = {min = 0, max = 2, decimals = 0}`)
	// The noise has made the missing rows and the variance negative, and has raised the mean above 2.
	sums := [][]int64{{1000, -4 * deviation}, {1000 + 6*deviation}, {1000}}
	result := querytest.NewNoisyResult(definition, sums, deviation, rand.New(zeroSource{}))
	values := indexValues(querytest.RequireValue(Compute(definition, result, true)))
	for name, limit := range map[string]float64{"missing": 0, "mean": 2, "variance": 0, "standard_deviation": 0} {
		actual := values["summary/x/"+name]
		if actual.Estimate != limit || actual.Low != limit && actual.High != limit || !(actual.High-actual.Low > 0.01) {
			t.Errorf("%s is %v, expected an interval that ends at %g", name, actual, limit)
		}
	}
}

func TestImpossibleDiceIsWithheld(t *testing.T) {
	rows := drawRows(1, 1)
	rows[0]["overlap"] = "20000"
	if actual := indexValues(answerExactly(querytest.AllKinds, rows, false))["Dice/dice"]; IsKnown(actual.Estimate) {
		t.Errorf("Dice is %v, expected no value", actual)
	}
}

func TestNoisyLogRankTestOfLargeArmsHasANarrowInterval(t *testing.T) {
	rows := drawRows(1, 5000)
	exact := indexValues(answerExactly(querytest.AllKinds, rows, false))["log-rank test/chi_square"].Estimate
	definition := querytest.Parse(querytest.Differential + querytest.AllKinds)
	result := querytest.NewNoisyResult(definition, querytest.ComputeSums(definition, rows), 5, newRandom(-1))
	tables := querytest.RequireValue(readTotals(definition, result)).computeTables(0, true)
	actual := indexValues(&Answer{Tables: tables})["log-rank test/chi_square"]
	if !(exact/2 < actual.Low && actual.Low <= exact && exact <= actual.High && actual.High < 2*exact) {
		t.Errorf("the statistic is %v, expected an interval around %g within a factor of 2", actual, exact)
	}
}
