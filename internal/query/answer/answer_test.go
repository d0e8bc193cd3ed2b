package answer

import (
	cryptorand "crypto/rand"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/querytest"
)

func drawRows(seed uint64, count int) []querytest.Row {
	return querytest.DrawRows(rand.New(rand.NewPCG(seed, 0)), count)
}

func answerExactly(content string, rows []querytest.Row, suppressesSmallCells bool) *Answer {
	definition := querytest.Parse(querytest.Exact + content)
	result := querytest.NewResult(definition, querytest.ComputeSums(definition, rows))
	return querytest.RequireValue(Compute(definition, result, suppressesSmallCells))
}

// indexValues returns the values by "TABLE/LABEL/.../STATISTIC".
func indexValues(answer *Answer) map[string]Value {
	values := map[string]Value{}
	for _, table := range answer.Tables {
		for _, row := range table.Rows {
			for index, value := range row.Values {
				path := slices.Concat([]string{table.Name}, row.Labels, table.Statistics[index:][:1])
				values[strings.Join(path, "/")] = value
			}
		}
	}
	return values
}

func checkEstimates(t *testing.T, answer *Answer, expected map[string]float64, tolerance float64) {
	t.Helper()
	values := indexValues(answer)
	for name, estimate := range expected {
		if actual, isFound := values[name]; !isFound || !(math.Abs(actual.Estimate-estimate) <= tolerance) {
			t.Errorf("%s is %v, expected %g", name, actual.Estimate, estimate)
		}
	}
}

// The log states the digest of a result to members and auditors outside the query, who could try each likely total.
func TestDigestOfAnExactResultDoesNotFollowFromItsTotals(t *testing.T) {
	definition := querytest.Parse(querytest.Exact + querytest.AllKinds)
	manifest := definition.NewManifest()
	sums := querytest.ComputeSums(definition, drawRows(1, 20))
	encoding := model.Encoding{MemberCount: 1}
	weight := model.Weight{SampleCount: 1, TotalSampleCount: 1}
	budgets := manifest.NewBudgets(encoding)
	isSeen := map[string]bool{}
	for range 3 {
		update := make([]int32, manifest.GetUpdateLength(nil))
		querytest.RequireValue(manifest.EncodeUpdate(update, nil, querytest.EncodeSums(definition, sums), encoding,
			weight, cryptorand.Reader))
		querytest.RequireValue(0, budgets.CheckEncoded(update, weight))
		test := model.NewNormTest(model.ComputeNorm(update), budgets.ComputeBudget(weight), 1)
		result, _ := manifest.ApplyAggregate(manifest.NewZeroFile(), update, encoding, weight, test)
		for index, table := range slices.Concat(querytest.RequireValue(readTotals(definition, result)).tables...) {
			if !slices.Equal(table.integers, sums[index]) {
				t.Fatalf("tensor %d is %v, expected %v", index, table.integers, sums[index])
			}
		}
		if isSeen[string(result)] {
			t.Fatal("two rounds with the same totals have the same result")
		}
		isSeen[string(result)] = true
	}
}

func TestStatisticsEqualThoseOfTheRows(t *testing.T) {
	rows := drawRows(1, 700)
	selectRows := func(isSelected func(querytest.Row) bool) []querytest.Row {
		return slices.DeleteFunc(slices.Clone(rows), func(row querytest.Row) bool { return !isSelected(row) })
	}
	readColumn := func(rows []querytest.Row, source string) (values []float64) {
		for _, row := range rows {
			values = append(values, querytest.ParseNumber(row[source]))
		}
		return values
	}
	countRows := func(source, value, otherSource, otherValue string) float64 {
		return float64(len(selectRows(func(row querytest.Row) bool {
			return row[source] == value && row[otherSource] == otherValue
		})))
	}
	complete := selectRows(func(row querytest.Row) bool { return row["weight"] != "" })
	ages := readColumn(complete, "age")
	weights := readColumn(selectRows(func(row querytest.Row) bool { return row["weight"] != "" && row["arm"] == "B" }),
		"weight")
	truePositives := countRows("died", "1", "predicted", "1")
	falseNegatives := countRows("died", "1", "predicted", "0")
	falsePositives := countRows("died", "0", "predicted", "1")
	answer := answerExactly(querytest.AllKinds, rows, false)
	checkEstimates(t, answer, map[string]float64{
		"summary/B/weight/missing":            countRows("arm", "B", "weight", ""),
		"summary/B/weight/mean":               stat.Mean(weights, nil),
		"summary/B/weight/variance":           stat.Variance(weights, nil),
		"covariance/age/weight/covariance":    stat.Covariance(ages, readColumn(complete, "weight"), nil),
		"covariance/age/weight/correlation":   stat.Correlation(ages, readColumn(complete, "weight"), nil),
		"covariance/weight/weight/covariance": stat.Variance(readColumn(complete, "weight"), nil),
		"contingency table/A/1/count":         countRows("arm", "A", "died", "1"),
		"classes/1/sensitivity":               truePositives / (truePositives + falseNegatives),
		"classes/0/specificity":               truePositives / (truePositives + falseNegatives),
		"classes/1/precision":                 truePositives / (truePositives + falsePositives),
		"classes/1/dice":                      2 * truePositives / (2*truePositives + falsePositives + falseNegatives),
		"Dice/dice": 2 * sumValues(readColumn(rows, "overlap")) /
			(sumValues(readColumn(rows, "segmented")) + sumValues(readColumn(rows, "volume"))),
	}, 1e-10)

	orderedPairCount := 0.0
	positives := readColumn(selectRows(func(row querytest.Row) bool { return row["died"] == "1" }), "risk")
	negatives := readColumn(selectRows(func(row querytest.Row) bool { return row["died"] == "0" }), "risk")
	for _, positive := range positives {
		for _, negative := range negatives {
			orderedPairCount += map[bool]float64{true: 1}[positive > negative]
			orderedPairCount += map[bool]float64{true: 0.5}[positive == negative]
		}
	}
	area := orderedPairCount / float64(len(positives)*len(negatives))
	median := stat.Quantile(0.5, stat.Empirical, slices.Sorted(slices.Values(readColumn(rows, "age"))), nil)
	for name, expected := range map[string]float64{"AUROC/auroc": area, "quantiles/0.5/value": median} {
		if actual := indexValues(answer)[name]; !(actual.Low <= expected && expected <= actual.High) {
			t.Errorf("%s is %v, expected an interval around %g", name, actual, expected)
		}
	}
	oneStepBins := strings.NewReplacer("bin_width = 0.05", "bin_width = 0.001", "bin_width = 10 ", "bin_width = 1 ")
	checkEstimates(t, answerExactly(oneStepBins.Replace(querytest.AllKinds), rows, false),
		map[string]float64{"AUROC/auroc": area, "quantiles/0.5/value": median}, 1e-10)
}

func TestVarianceFarFromTheCenterIsExact(t *testing.T) {
	rows := slices.Repeat([]querytest.Row{{"x": "1000000"}}, 99_999)
	answer := answerExactly("questions = [{kind = 'summary', columns = ['x']}]\n"+
		"columns.x = {min = 0, max = 1_000_000, decimals = 0}", append(rows, querytest.Row{"x": "999999"}), false)
	checkEstimates(t, answer, map[string]float64{"summary/x/variance": 1e-5}, 1e-19)
}

const survivalQuery = `questions = [{kind = "survival", columns = ["days", "died"], positive = 1, by = ["arm"]}]
columns.days = {min = 0, max = 12, decimals = 0, bin_width = 1}
columns.died.categories = [0, 1]
columns.arm.categories = ["A", "B", "C"]
`

// Arm A has events at 1 and 3 and a censoring at 2, arm B events at 3 and 4, and arm C nobody. The expected events of A
// are 3/5 and 2/3, with the variances 6/25 and 2/9.
func TestSurvivalOfFivePatients(t *testing.T) {
	var rows []querytest.Row
	for _, text := range []string{"A11", "A20", "A31", "B31", "B41"} {
		rows = append(rows, querytest.Row{"arm": text[:1], "days": text[1:2], "died": text[2:]})
	}
	const score = 2 - 3.0/5 - 2.0/3
	statistic := score * score / (6.0/25 + 2.0/9)
	checkEstimates(t, answerExactly(survivalQuery, rows, false), map[string]float64{
		"survival curve/A/1/survival": 2.0 / 3, "survival curve/A/1/standard_error": 2.0 / 3 * math.Sqrt(1.0/6),
		"survival curve/A/3/at_risk": 1, "survival curve/A/3/survival": 0,
		"survival/A/median": 3, "survival/B/median": 3,
		"log-rank test/chi_square": statistic, "log-rank test/degrees_of_freedom": 1,
		"log-rank test/p_value": math.Erfc(math.Sqrt(statistic / 2)),
	}, 1e-12)
}

func TestFewRowsGiveValidOutput(t *testing.T) {
	noisy := querytest.Parse(querytest.Differential + querytest.AllKinds)
	for _, rowCount := range []int{0, 1, 2, 15} {
		rows := drawRows(2, rowCount)
		result := querytest.NewNoisyResult(noisy, querytest.ComputeSums(noisy, rows), 20, newRandom(1))
		for _, answer := range []*Answer{
			answerExactly(querytest.AllKinds, rows, false), answerExactly(querytest.AllKinds, rows, true),
			querytest.RequireValue(Compute(noisy, result, true)),
		} {
			var text strings.Builder
			answer.WriteText(&text)
			output := text.String() + string(answer.FormatCSV()) + string(querytest.RequireValue(json.Marshal(answer)))
			if strings.Contains(output, "NaN") || strings.Contains(output, "Inf") {
				t.Errorf("%d rows: the output has a number that is not finite:\n%s", rowCount, output)
			}
		}
	}
}

func TestImpossibleTotalsAreRefused(t *testing.T) {
	definition := querytest.Parse(querytest.Exact + querytest.AllKinds)
	for expected, change := range map[string]func(sums [][]int64){
		`"count": a count is negative`:   func(sums [][]int64) { sums[0][0] += 1000; sums[0][1] -= 1000 },
		`"summary": a count is negative`: func(sums [][]int64) { sums[1][0]++ },
		"exceeds 64 bits":                func(sums [][]int64) { sums[3][0] = model.OverflowedSum },
	} {
		sums := querytest.ComputeSums(definition, drawRows(3, 50))
		change(sums)
		_, err := Compute(definition, querytest.NewResult(definition, sums), false)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestCSVHasNoFormula(t *testing.T) {
	answer := answerExactly(`questions = [{name = "=1+1", kind = "count", by = ["@x"]}]
columns."@x".categories = ['-2;=3,"4"']`, []querytest.Row{{"@x": `-2;=3,"4"`}}, false)
	records := querytest.RequireValue(csv.NewReader(strings.NewReader(string(answer.FormatCSV()))).ReadAll())
	expected := []string{"'=1+1", "count", `'@x=-2;=3,"4"`, "all", "count", "1", "", "", "false"}
	if len(records) != 2 || !slices.Equal(records[1], expected) {
		t.Errorf("records are %q, expected the header and %q", records, expected)
	}
}

// smallCellQuery gives a reader every total and mean around the group X.
const smallCellQuery = `questions = [
	{name = "all", kind = "summary", columns = ["age"]},
	{name = "by sex", kind = "summary", columns = ["age"], by = ["sex"]},
	{name = "total", kind = "count"},
	{name = "each sex", kind = "count", by = ["sex"]},
]
columns = {age = {min = 18, max = 100, decimals = 0}, sex.categories = ["F", "M", "X"]}
`

func drawRowsOutsideSmallCell(seed uint64) []querytest.Row {
	rows := drawRows(seed, 400+int(seed))
	for index, row := range rows {
		rows[index] = querytest.Row{"age": row["age"], "sex": map[bool]string{true: "F", false: "M"}[row["sex"] == "F"]}
	}
	return rows
}

// exportWithSmallCell adds count rows of the group X with age to rows.
func exportWithSmallCell(rows []querytest.Row, count, age int) string {
	small := slices.Repeat([]querytest.Row{{"sex": "X", "age": fmt.Sprint(age)}}, count)
	return string(answerExactly(smallCellQuery, slices.Concat(rows, small), true).FormatCSV())
}

// A reader of the export knows no row. Both neighboring counts, and an age at a distance of 10 years, must fit the
// export together with some other rows. The variances can exclude the other age (journal/queries.md).
func TestExportDoesNotGiveASmallCellBack(t *testing.T) {
	for seed := range uint64(40) {
		rows := drawRowsOutsideSmallCell(seed)
		expected := exportWithSmallCell(rows, 3, 70)
		if !strings.Contains(expected, "each sex,count,sex=X,all,count,,1,9,true") {
			t.Fatalf("the small count is not suppressed:\n%s", expected)
		}
		random := rand.New(rand.NewPCG(seed, 1))
		hasEqualExport := func(count, age int) bool {
			for range 2000 {
				// Up to three rows near age offset the cell's change of age, up to three get any age, and the number
				// of rows changes by at most one.
				changed := append(slices.Clone(rows), rows[random.IntN(len(rows))])
				remainingCount := random.IntN(4)
				for _, index := range random.Perm(len(rows)) {
					if rowAge := int(querytest.ParseNumber(rows[index]["age"])); remainingCount > 0 &&
						rowAge >= age-5 && rowAge <= age+5 {
						changed[index] = querytest.Row{"age": fmt.Sprint(rowAge + 70 - age), "sex": rows[index]["sex"]}
						remainingCount--
					}
				}
				for range random.IntN(4) {
					index := random.IntN(len(rows))
					changed[index] = querytest.Row{"age": fmt.Sprint(18 + random.IntN(83)), "sex": rows[index]["sex"]}
				}
				random.Shuffle(len(changed), func(left, right int) {
					changed[left], changed[right] = changed[right], changed[left]
				})
				if exportWithSmallCell(changed[random.IntN(3):], count, age) == expected {
					return true
				}
			}
			return false
		}
		if !hasEqualExport(2, 70) || !hasEqualExport(4, 70) {
			t.Errorf("seed %d: the export excludes the count 2 or 4", seed)
		}
		if !hasEqualExport(3, 60) && !hasEqualExport(3, 80) {
			t.Errorf("seed %d: the export excludes the ages 60 and 80", seed)
		}
	}
}

// A reader who knows all other rows can narrow the cell down, because any rounding has edges. In these cohorts another
// count and another age must still fit.
func TestExportAndAllOtherRowsFitSeveralSmallCells(t *testing.T) {
	for seed := range uint64(10) {
		rows := drawRowsOutsideSmallCell(seed)
		expected := exportWithSmallCell(rows, 3, 70)
		var hasOtherCount, hasOtherAge bool
		for count := 1; count < 10; count++ {
			for age := 20; age <= 100 && (!hasOtherCount || !hasOtherAge); age += 5 {
				if exportWithSmallCell(rows, count, age) == expected {
					hasOtherCount = hasOtherCount || count != 3
					hasOtherAge = hasOtherAge || age != 70
				}
			}
		}
		if !hasOtherCount || !hasOtherAge {
			t.Errorf("seed %d: another count fits: %t, another age fits: %t", seed, hasOtherCount, hasOtherAge)
		}
	}
}

func TestEdgesOfBandsDoNotDetermineASmallCount(t *testing.T) {
	const content = `questions = [{name = "total", kind = "count"}, {name = "each", kind = "count", by = ["x"]}]
columns.x = {min = 0, max = 9, decimals = 0, bin_width = 1}
`
	export := func(counts ...int) string {
		var rows []querytest.Row
		for index, count := range counts {
			rows = append(rows, slices.Repeat([]querytest.Row{{"x": fmt.Sprint(index)}}, count)...)
		}
		return string(answerExactly(content, rows, true).FormatCSV())
	}
	for name, otherCounts := range map[string][]int{
		"408 known rows": {408}, "8 other suppressed cells": slices.Repeat([]int{1}, 8),
	} {
		for count := 2; count < 10; count++ {
			if export(append(otherCounts, count)...) != export(append(otherCounts, 1)...) {
				t.Errorf("with %s, the counts 1 and %d give different exports", name, count)
			}
		}
	}
}

// Nested questions give a reader who knows all other rows nothing about the size of a suppressed cell.
func TestNestedCountsAreTheSameForEachSizeOfASmallCell(t *testing.T) {
	const content = `questions = [
	{name = "total", kind = "count"}, {name = "x", kind = "count", by = ["x"]},
	{name = "both", kind = "count", by = ["y", "x"]}, {name = "y", kind = "count", by = ["y"]},
]
columns = {x.categories = ["0", "1", "2"], y.categories = ["0", "1"]}
`
	random := rand.New(rand.NewPCG(1, 1))
	for range 30 {
		var rows []querytest.Row
		for cell := 1; cell < 6; cell++ {
			row := querytest.Row{"x": fmt.Sprint(cell / 2), "y": fmt.Sprint(cell % 2)}
			rows = append(rows, slices.Repeat([]querytest.Row{row}, random.IntN(25))...)
		}
		export := func(count int) string {
			small := slices.Repeat([]querytest.Row{{"x": "0", "y": "0"}}, count)
			return string(answerExactly(content, slices.Concat(rows, small), true).FormatCSV())
		}
		for count := 2; count < 10; count++ {
			if actual, expected := export(count), export(1); actual != expected {
				t.Fatalf("the export for %d rows is\n%s\nexpected that for 1 row:\n%s", count, actual, expected)
			}
		}
	}
}

func TestSumOfSparseCellsHasNoMisleadingEstimate(t *testing.T) {
	var rows []querytest.Row
	for index := range 60 {
		rows = append(rows, querytest.Row{"x": fmt.Sprint(index % 40)})
	}
	for question, expected := range map[string]string{
		`{kind = "histogram", columns = ["x"]}`: "total,count,all,all,count,65,60,69,false",
		`{kind = "count", by = ["x"]}`:          "total,count,all,all,count,,40,360,true",
	} {
		content := `questions = [{name = "total", kind = "count"}, ` + question + `]
columns.x = {min = 0, max = 39, decimals = 0, bin_width = 1}`
		if actual := string(answerExactly(content, rows, true).FormatCSV()); !strings.Contains(actual, expected) {
			t.Errorf("the export with %s is\n%.200s\nexpected %s", question, actual, expected)
		}
	}
}

// No table shows which sex the patients with the diagnosis have, so the count by sex cannot follow from their band.
func TestCrossedQuestionsDoNotDetermineASmallCount(t *testing.T) {
	const content = `questions = [
	{name = "x", kind = "count", by = ["x"]}, {name = "sex", kind = "count", by = ["sex"]},
]
columns = {x.categories = ["common", "rare"], sex.categories = ["F", "M"]}
`
	known := slices.Concat(slices.Repeat([]querytest.Row{{"x": "common", "sex": "F"}}, 208),
		slices.Repeat([]querytest.Row{{"x": "common", "sex": "M"}}, 209))
	export := func(femaleCount, maleCount int) string {
		rows := slices.Concat(known, slices.Repeat([]querytest.Row{{"x": "rare", "sex": "F"}}, femaleCount),
			slices.Repeat([]querytest.Row{{"x": "rare", "sex": "M"}}, maleCount))
		return string(answerExactly(content, rows, true).FormatCSV())
	}
	knownissue.ExpectFailure(t, "the bands of another question can determine a suppressed count", func() error {
		for count := 2; count < 10; count++ {
			for maleCount := range count + 1 {
				if export(count-maleCount, maleCount) == export(1, 0) {
					return nil
				}
			}
		}
		return errors.New("with 417 known rows, only the count 1 gives its export")
	})
}

func TestBinsOfOneStepKeepTheMaximumApart(t *testing.T) {
	values := indexValues(answerExactly(`questions = [
	{kind = "histogram", columns = ["year"], quantiles = [0.9]},
	{kind = "survival", columns = ["year", "died"], positive = 1},
]
columns = {year = {min = 0, max = 2, decimals = 0, bin_width = 1}, died.categories = [0, 1]}
`, []querytest.Row{{"year": "1", "died": "0"}, {"year": "2", "died": "1"}, {"year": "2", "died": "0"}}, false))
	for name, expected := range map[string]float64{
		"histogram/[2, 2]/count": 2, "quantiles/0.9/value": 2, "survival curve/2/survival": 0.5,
	} {
		if actual := values[name].Estimate; actual != expected {
			t.Errorf("%s is %v, expected %v", name, actual, expected)
		}
	}
}

// No table counts fewer than 100 rows, but the moments of indicators give the cells of their contingency table.
func TestExportDoesNotGiveASmallCountBackFromMoments(t *testing.T) {
	const content = `questions = [{kind = "covariance", columns = ["x", "y"]}, {kind = "summary", columns = ["x", "y"]}]
columns = {x = {min = 0, max = 1, decimals = 0}, y = {min = 1, max = 2, decimals = 0}}
`
	// The counts are those of the four combinations of x and y.
	for smallIndex, counts := range [][]int{{2, 0, 0, 5002}, {5002, 2, 0, 0}, {5002, 102, 2, 102}} {
		export := func() string {
			var rows []querytest.Row
			for index, count := range counts {
				row := querytest.Row{"x": fmt.Sprint(index / 2), "y": fmt.Sprint(1 + index%2)}
				rows = append(rows, slices.Repeat([]querytest.Row{row}, count)...)
			}
			return string(answerExactly(content, rows, true).FormatCSV())
		}
		expected := export()
		counts[smallIndex]++
		if actual := export(); actual != expected {
			t.Errorf("the counts %v give\n%s\nexpected the export of one row less:\n%s", counts, actual, expected)
		}
	}
}

func TestProtectedIntervalsHoldTheExactValues(t *testing.T) {
	for seed := range uint64(30) {
		rows := drawRows(seed, 30+30*int(seed))
		exact := indexValues(answerExactly(querytest.AllKinds, rows, false))
		for name, value := range indexValues(answerExactly(querytest.AllKinds, rows, true)) {
			expected := exact[name]
			isCount := strings.HasSuffix(name, "/count")
			if isCount && protection(10).isSmall(expected.Estimate) != value.IsSuppressed {
				t.Errorf("seed %d: %s is %v for the count %v", seed, name, value, expected)
			}
			isStep := slices.Contains([]string{"at_risk", "events", "censored"}, path.Base(name))
			if (isCount || isStep || value.HasInterval()) && IsKnown(expected.Estimate) &&
				(value.Low > expected.Estimate+1e-9 || value.High < expected.Estimate-1e-9) {
				t.Errorf("seed %d: %s is %v, expected an interval around %v", seed, name, value, expected)
			}
		}
	}
}

func TestExportWithoutSmallCellIsExact(t *testing.T) {
	content := querytest.AllKinds
	rows := slices.Repeat(drawRows(1, 200), 10)
	actual := answerExactly(content, rows, true)
	if !slices.Equal(actual.FormatCSV(), answerExactly(content, rows, false).FormatCSV()) {
		t.Errorf("the export differs from the exact answer: %s", actual.Note)
	}
}

// The deviation is that of this query at epsilon 1 with four hospitals.
func TestNoisyIntervalsCoverTheExactValues(t *testing.T) {
	const trialCount, rowCount, deviation = 30, 20_000, 24
	rows := drawRows(1, rowCount)
	exact := indexValues(answerExactly(querytest.AllKinds, rows, false))
	definition := querytest.Parse(querytest.Differential + querytest.AllKinds)
	sums := querytest.ComputeSums(definition, rows)
	totalCounts := map[string]float64{}
	coveredCounts := map[string]float64{}
	for trial := range trialCount {
		result := querytest.NewNoisyResult(definition, sums, deviation, newRandom(-1-trial))
		for name, value := range indexValues(querytest.RequireValue(Compute(definition, result, true))) {
			if expected := exact[name].Estimate; expected != 0 && expected != 1 && value.HasInterval() {
				kind := name[:strings.Index(name, "/")] + name[strings.LastIndex(name, "/"):]
				totalCounts[kind]++
				if !(expected < value.Low || expected > value.High) {
					coveredCounts[kind]++
				}
			}
		}
	}
	var coveredCount, totalCount float64
	for kind, count := range totalCounts {
		t.Logf("%s: %.3f of %g", kind, coveredCounts[kind]/count, count)
		if coverage := coveredCounts[kind] / count; coverage < 0.95-3.5*math.Sqrt(0.05*0.95/float64(trialCount)) {
			t.Errorf("%s: the coverage is %.3f, expected 0.95", kind, coverage)
		}
		coveredCount += coveredCounts[kind]
		totalCount += count
	}
	if coverage := coveredCount / totalCount; len(totalCounts) < 25 || math.Abs(coverage-0.95) > 0.02 {
		t.Errorf("%d kinds of statistics have the coverage %.3f, expected 0.95", len(totalCounts), coverage)
	}
}

// The noise of a count is normal, so the probability that it lies between two offsets follows without sampling it. The
// replicates' error in that probability, 0.007 in one release, must not repeat itself in every release.
func TestEachNoisyCountHasTheStatedCoverage(t *testing.T) {
	const trialCount, deviation = 100, 24
	definition := querytest.Parse(querytest.Differential + `columns.died.categories = [0, 1]
columns.predicted.categories = [0, 1]
questions = [{kind = "confusion", columns = ["died", "predicted"]}]
`)
	sums := querytest.ComputeSums(definition, drawRows(1, 20_000))
	coverages := map[string]float64{}
	for trial := range trialCount {
		result := querytest.NewNoisyResult(definition, sums, deviation, newRandom(-1-trial))
		values := indexValues(querytest.RequireValue(Compute(definition, result, true)))
		for name, cellCount := range map[string]float64{
			"accuracy/count": 4, "confusion matrix/0/0/count": 1, "confusion matrix/0/1/count": 1,
			"confusion matrix/1/0/count": 1, "confusion matrix/1/1/count": 1,
		} {
			noise := distuv.Normal{Mu: values[name].Estimate, Sigma: deviation * math.Sqrt(cellCount)}
			coverages[name] += (noise.CDF(values[name].High) - noise.CDF(values[name].Low)) / trialCount
		}
	}
	for name, coverage := range coverages {
		if !(math.Abs(coverage-0.95) < 0.003) {
			t.Errorf("%s: the coverage is %.4f, expected 0.95", name, coverage)
		}
	}
}

func newRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

// The test is conservative. 200 trials could not tell its level from the lower limit of 1%.
func TestNoisyLogRankKeepsItsLevelAndHasPower(t *testing.T) {
	t.Parallel()
	const trialCount, rowCount, deviation = 2000, 600, 10
	definition := querytest.Parse(querytest.Differential + strings.NewReplacer(
		"max = 12", "max = 1500", "bin_width = 1", "bin_width = 300", `, "C"`, "").Replace(survivalQuery))
	countRejections := func(trialCount, rowCount int, hasEffect bool) (count int) {
		for trial := range trialCount {
			rows := drawRows(uint64(trial), rowCount)
			for index := 0; index < len(rows) && !hasEffect; index++ {
				rows[index]["arm"] = fmt.Sprintf("%c", 'A'+index%2)
			}
			result := querytest.NewNoisyResult(definition, querytest.ComputeSums(definition, rows), deviation,
				newRandom(-1-trial))
			tables := querytest.RequireValue(readTotals(definition, result)).computeTables(0, true)
			if indexValues(&Answer{Tables: tables})["log-rank test/p_value"].Estimate < 0.05 {
				count++
			}
		}
		return count
	}
	if count := countRejections(trialCount, rowCount, false); count < trialCount/100 || count > trialCount/10 {
		t.Errorf("%d of %d tests reject equal arms, expected 5%%", count, trialCount)
	} else {
		t.Logf("%d of %d tests reject equal arms", count, trialCount)
	}
	if count := countRejections(10, 5*rowCount, true); count < 10 {
		t.Errorf("%d of 10 tests reject a hazard ratio of 2, expected all", count)
	}
}

// Noise hides most ratios of a small group, so the coverage is that of the intervals that remain.
func TestNoisyIntervalsOfASmallGroupKeepTheirCoverage(t *testing.T) {
	const content = `questions = [{kind = "survival", columns = ["days", "died"], positive = 1}]
columns = {days = {min = 0, max = 1500, decimals = 0, bin_width = 150}, died.categories = [0, 1]}
`
	definition := querytest.Parse(querytest.Differential + content)
	for rowCount, trialCount := range map[int]int{5: 300, 150: 100} {
		rows := drawRows(1, rowCount)
		exact := indexValues(answerExactly(content, rows, false))
		sums := querytest.ComputeSums(definition, rows)
		shownCounts := map[string]float64{}
		coveredCounts := map[string]float64{}
		for trial := range trialCount {
			result := querytest.NewNoisyResult(definition, sums, 24, newRandom(-1-trial))
			for name, value := range indexValues(querytest.RequireValue(Compute(definition, result, true))) {
				if expected, isFound := exact[name]; isFound && !math.IsNaN(expected.Estimate+value.Low) {
					shownCounts[path.Base(name)]++
					if value.Low <= expected.Estimate && expected.Estimate <= value.High {
						coveredCounts[path.Base(name)]++
					}
				}
			}
		}
		for _, name := range []string{"survival", "standard_error", "median"} {
			t.Logf("%d rows, %s: %g of %g", rowCount, name, coveredCounts[name], shownCounts[name])
			if shownCounts[name] == 0 || coveredCounts[name] < 0.9*shownCounts[name] {
				t.Errorf("%d rows: %g of %g intervals of %s hold the exact value, expected 95%%", rowCount,
					coveredCounts[name], shownCounts[name], name)
			}
		}
	}
}

// Near the noise, a standard error is shown only if that has raised the number at risk, so an upper bound is too low.
func TestNoisyStandardErrorHasNoUpperBoundNearTheNoise(t *testing.T) {
	definition := querytest.Parse(querytest.Differential + `columns.died.categories = [0, 1]
columns.days = {min = 0, max = 1500, decimals = 0, bin_width = 150}
questions = [{kind = "survival", columns = ["days", "died"], positive = 1}]
`)
	// The number at risk after the first bin has a noise of 105, and is about 3.5 or 7 times that.
	for rowCount, expected := range map[int]bool{480: false, 960: true} {
		sums := querytest.ComputeSums(definition, drawRows(1, rowCount))
		result := querytest.NewNoisyResult(definition, sums, 24, rand.New(zeroSource{}))
		answer := querytest.RequireValue(Compute(definition, result, true))
		if actual := indexValues(answer)["survival curve/0/standard_error"]; IsKnown(actual.High) != expected {
			t.Errorf("%d rows give %v, expected an upper bound: %t", rowCount, actual, expected)
		}
	}
}

// zeroSource makes normal noise zero.
type zeroSource struct{}

func (zeroSource) Uint64() uint64 { return 0 }

func TestMedianOfAnUndefinedCurveHasOnlyALowerBound(t *testing.T) {
	definition := querytest.Parse(querytest.Differential + survivalQuery)
	sums := querytest.ComputeSums(definition, []querytest.Row{{"arm": "A", "days": "0", "died": "1"}})
	sums[0][3] = -100 // The censorings of arm A on day 1 make its number at risk negative.
	result := querytest.NewNoisyResult(definition, sums, 1, newRandom(1))
	answer := querytest.RequireValue(Compute(definition, result, true))
	if actual := indexValues(answer)["survival/A/median"]; actual.Low != 0 || IsKnown(actual.High) {
		t.Errorf("the median is from %g to %g, expected from 0 without an upper bound", actual.Low, actual.High)
	}
}

// Arm B has 50 of 5,000 patients and arm C none, and the noise of their numbers at risk is up to 107.
func TestNoisyLogRankOfASmallGroupKeepsItsLevel(t *testing.T) {
	const trialCount = 200
	definition := querytest.Parse(querytest.Differential +
		strings.NewReplacer("max = 12", "max = 1500", "bin_width = 1", "bin_width = 150").Replace(survivalQuery))
	rows := drawRows(1, 5000)
	rejectionCount := 0
	for trial := range trialCount {
		for index, rank := range newRandom(1000 + trial).Perm(len(rows)) {
			rows[index]["arm"] = map[bool]string{true: "B", false: "A"}[rank < 50]
		}
		result := querytest.NewNoisyResult(definition, querytest.ComputeSums(definition, rows), 24, newRandom(-1-trial))
		tables := querytest.RequireValue(readTotals(definition, result)).computeTables(0, true)
		if !(indexValues(&Answer{Tables: tables})["log-rank test/p_value"].Estimate >= 0.05) {
			rejectionCount++
		}
	}
	t.Logf("%d of %d tests reject equal arms", rejectionCount, trialCount)
	if rejectionCount > trialCount*8/100 {
		t.Errorf("%d of %d tests reject equal arms, expected 5%%", rejectionCount, trialCount)
	}
}

// The rounding step grows as the number at risk falls.
func TestProtectedSurvivalCurveNeverRises(t *testing.T) {
	const content = `questions = [{kind = "survival", columns = ["days", "died"], positive = 1}]
columns = {days = {min = 0, max = 1500, decimals = 0, bin_width = 50}, died.categories = [0, 1]}
`
	for seed := range uint64(20) {
		table := answerExactly(content, drawRows(seed, 300), true).Tables[1]
		previous := 1.0
		for _, row := range table.Rows {
			actual := row.Values[slices.Index(table.Statistics, "survival")]
			if actual.Estimate > previous || actual.Estimate < actual.Low {
				t.Errorf("seed %d: survival at %s is %v, expected at most %g", seed, row.Labels, actual, previous)
			}
			if !actual.IsSuppressed {
				previous = actual.Estimate
			}
		}
	}
}

// 150 censorings leave few patients at risk for the late deaths, whose number the bands distort.
func TestProtectedStandardErrorHoldsTheExactOne(t *testing.T) {
	var rows []querytest.Row
	for _, part := range []struct {
		days, died string
		count      int
	}{{"1", "1", 10}, {"2", "0", 150}, {"3", "1", 11}, {"4", "1", 10}, {"5", "0", 8}} {
		row := querytest.Row{"arm": "A", "days": part.days, "died": part.died}
		rows = append(rows, slices.Repeat([]querytest.Row{row}, part.count)...)
	}
	exact := indexValues(answerExactly(survivalQuery, rows, false))
	exported := indexValues(answerExactly(survivalQuery, rows, true))
	for day := 1; day <= 4; day++ {
		name := fmt.Sprintf("survival curve/A/%d/standard_error", day)
		actual, expected := exported[name], exact[name].Estimate
		isCovered := actual.Low <= expected && expected <= actual.High && actual.High < 2.01*actual.Low
		if hasFewSurvivors := day > 3; actual.IsSuppressed != hasFewSurvivors || !hasFewSurvivors && !isCovered {
			t.Errorf("%s is %v, expected an interval around %g, or suppression after day 3", name, actual, expected)
		}
	}
}
