package answer

import (
	"fmt"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/testing/querytest"
)

// The 40 cells of x alone bound the 400 rows by 380 to 700.
func TestTotalBesideASparseTableIsAsNarrowAsTheOtherTablesAllow(t *testing.T) {
	var rows []querytest.Row
	for index := range 400 {
		row := querytest.Row{"x": "0", "sex": []string{"F", "M"}[index%2]}
		if index < 39 {
			row["x"] = fmt.Sprint(1 + index)
		}
		rows = append(rows, row)
	}
	for question, expected := range map[string]string{
		`{kind = "count", by = ["sex"]}`:                  "409,400,418,false",
		`{kind = "summary", columns = ["x"]}`:             "405,400,409,false",
		`{kind = "count", by = ["sex", "x"]}`:             ",399,720,true",
		`{kind = "summary", columns = ["x"], by=["sex"]}`: "409,400,418,false",
	} {
		content := `questions = [{name = "total", kind = "count"}, {name = "each", kind = "count", by = ["x"]},
			` + strings.Replace(question, "{", `{name = "other", `, 1) + `]
columns = {x = {min = 0, max = 39, decimals = 0, bin_width = 1}, sex.categories = ["F", "M"]}`
		expected = "total,count,all,all,count," + expected
		if actual := string(answerExactly(content, rows, true).FormatCSV()); !strings.Contains(actual, expected) {
			t.Errorf("the export with %s is\n%.120s\nexpected %s", question, actual, expected)
		}
	}
}
