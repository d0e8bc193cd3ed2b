package answer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/querytest"
)

const smallBinColumns = `
columns = {x = {min = 0, max = 5, decimals = 0, bin_width = 1}, died.categories = [0, 1]}`

// exportBins returns the protected CSV of a cohort that has counts[x] deaths at each x.
func exportBins(questions string, counts []int) string {
	var rows []querytest.Row
	for index, count := range counts {
		rows = append(rows, slices.Repeat([]querytest.Row{{"x": fmt.Sprint(index), "died": "1"}}, count)...)
	}
	return string(answerExactly("questions = ["+questions+"]"+smallBinColumns, rows, true).FormatCSV())
}

func TestQuantilesAreTheSameForEachSizeOfASmallBin(t *testing.T) {
	const question = `{kind = "histogram", columns = ["x"], quantiles = [0.1, 0.5, 0.9]}`
	random := rand.New(rand.NewPCG(1, 1))
	for range 60 {
		counts := make([]int, 6)
		maxCount := []int{3, 25, 200}[random.IntN(3)]
		for index := range counts {
			counts[index] = random.IntN(maxCount)
		}
		smallIndex := random.IntN(len(counts))
		counts[smallIndex] = 1
		expected := exportBins(question, counts)
		for counts[smallIndex] = 2; counts[smallIndex] < 10; counts[smallIndex]++ {
			if actual := exportBins(question, counts); actual != expected {
				t.Fatalf("the export of %v is\n%s\nexpected that with 1 row in bin %d:\n%s",
					counts, actual, smallIndex, expected)
			}
		}
	}
}

// With 408 known deaths, only one further death keeps the total below 410.
func TestCurvesAndTotalsDoNotDetermineASmallBin(t *testing.T) {
	for name, questions := range map[string]string{
		"a survival curve":           `{kind = "survival", columns = ["x", "died"], positive = 1}`,
		"a total beside a histogram": `{kind = "count"}, {kind = "histogram", columns = ["x"]}`,
	} {
		knownissue.ExpectFailure(t, name+" can determine a suppressed count", func() error {
			for count := 2; count < 10; count++ {
				if exportBins(questions, []int{count, 408}) == exportBins(questions, []int{1, 408}) {
					return nil
				}
			}
			return errors.New("only the count 1 gives its export")
		})
	}
}
