package query_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/query"
	"tavora.example/fedledger/internal/testing/golden"
	"tavora.example/fedledger/internal/testing/querytest"
)

// Python's tests read these vectors too, and must get the same sums from the same rows.
func TestGoldenVectors(t *testing.T) {
	definition := querytest.Parse(querytest.Exact + querytest.AllKinds)
	rows := querytest.DrawRows(rand.New(rand.NewPCG(1, 1)), 60)
	encode := func(value any) string { return string(querytest.RequireValue(json.Marshal(value))) }
	golden.Compare(t, golden.Vectors{
		"definition":     string(definition.Encode()),
		"manifest":       encode(definition.NewManifest()),
		"noisy-manifest": encode(querytest.Parse(querytest.Differential + querytest.AllKinds).NewManifest()),
		"rows":           encode(querytest.FormatCSV(rows)),
		"sums":           encode(querytest.ComputeSums(definition, rows)),
	})
}

func TestInvalidFilesNameTheirCause(t *testing.T) {
	const valid = querytest.Exact
	for _, test := range []struct{ original, replacement, expected string }{
		{valid, "", `privacy is "", expected "exact"`},
		{valid, valid + "epsilon = 1\n", "epsilon and delta need"},
		{valid, "privacy = 'differential'\nepsilon = 1\n", "and max_rows"},
		{valid, "privacy = 'differential'\nepsilon = nan\nmax_rows = 5\n", "a positive epsilon"},
		{valid, valid + "max_rows = 20_000_000\n", "max_rows is 20000000"},
		{valid, valid + "min_cell_size = 0\n", "min_cell_size is 0"},
		{"bin_width = 10", "bins = 10", `query.toml:3: unknown key "columns.`},
		{"max = 200, decimals = 1", "max = 200", `column "weight": expected categories, or all of`},
		{"max = 200,", "max = 200.25,", "max is 200.25, expected a number with at most 1 decimals"},
		{"max = 200,", "max = inf,", "max is +Inf"},
		{"max = 200,", "max = nan,", "max is NaN"},
		{"max = 200,", "max = 30,", "expected min below max"},
		{"max = 200,", "max = 200_000,", `column "weight" has more than 1048576 steps`},
		{"max = 200, decimals = 1", "max = 200, decimals = 400", "decimals is 400"},
		{"[50, 65]", "[65, 50]", "expected ascending edges"},
		{"[50, 65]", "[18, 50]", "expected ascending edges"},
		{"[50, 65]", "[50], bin_width = 5", "expected either edges"},
		{"bin_width = 10", "bin_width = -10", "a positive bin_width"},
		{`["F", "M"]`, `["F", "F"]`, `category "F" occurs twice`},
		{`["F", "M"]`, `["F", "\u001b[2J"]`, "printable text"},
		{`["F", "M"]`, `["F", "(missing)"]`, `other than "(missing)"`},
		{`["F", "M"]`, `["F"], max = 1`, "categories excludes"},
		{`"count"`, `"median"`, `kind is "median"`},
		{`"count"`, `"summary"`, `question "summary" occurs twice`},
		{`["sex", "age_group"]`, `["weight"]`, "needs a table [columns.weight] with categories, bin_width or edges"},
		{`["sex", "age_group"]`, `["height"]`, "needs a table [columns.height]"},
		{`["sex", "age_group"]`, `["sex", "sex"]`, `column "sex" occurs twice`},
		{`["sex", "age_group"]`, `["risk", "days", "age"]`, "more than 500 groups"},
		{`["days", "died"]`, `["days"]`, "expected [TIME, EVENT]"},
		{"positive = 1", "positive = 2", `positive is "2", expected one of`},
		{"positive = 1", "positive = 1\nquantiles = [0.5]", "quantiles is set"},
		{`columns = ["age"]`, `columns = ["age"]` + "\nquantiles = [50]", "each above 0 and below 1"},
		{`["died", "predicted"]`, `["died", "sex"]`, "expected the same categories"},
		{"decimals = 0, bin_width = 150", "decimals = 6, bin_width = 0.000001", "more than 50000 sums"},
		{valid, valid + strings.Repeat("#\n", 1<<20), "expected at most 1048576"},
	} {
		content := strings.Replace(valid+querytest.AllKinds, test.original, test.replacement, 1)
		_, _, err := query.ParseFile("query.toml", []byte(content))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%.50q: error is %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestLargestQueriesAreAccepted(t *testing.T) {
	var columns, names []string
	for index := range 40 {
		names = append(names, fmt.Sprintf("'c%d'", index))
		columns = append(columns, fmt.Sprintf("c%d = {min = 0, max = 1048576, decimals = 0}", index))
	}
	querytest.Parse(fmt.Sprintf("%squestions = [{kind = 'covariance', columns = [%s]}]\n[columns]\n%s",
		querytest.Exact, strings.Join(names, ","), strings.Join(columns, "\n")))
	// The values from 0 to 49,998 and the missing ones have 50,000 counts.
	const histogram = querytest.Exact + "questions = [{kind = 'histogram', columns = ['x']}]\n" +
		"columns.x = {min = 0, max = %d, decimals = 0, bin_width = 1}"
	querytest.Parse(fmt.Sprintf(histogram, 49_998))
	_, _, err := query.ParseFile("query.toml", fmt.Appendf(nil, histogram, 49_999))
	if expected := "more than 50000 sums"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v for one more bin, expected %q", err, expected)
	}
}

// A table of other columns than its question's would release what no approver has read.
func TestDecodeRefusesTablesOfOtherQuestions(t *testing.T) {
	definition := querytest.Parse(querytest.Exact + querytest.AllKinds)
	querytest.RequireValue(query.Decode(definition.Encode()))
	definition.Tables[0].Axes = append(definition.Tables[0].Axes, 0)
	if _, err := query.Decode(definition.Encode()); err == nil {
		t.Error("Decode accepted an additional axis")
	}
}

func FuzzParseFile(f *testing.F) {
	f.Add(querytest.Exact + querytest.AllKinds)
	f.Add(querytest.Differential + querytest.AllKinds)
	f.Fuzz(func(t *testing.T, content string) {
		if _, definition, err := query.ParseFile("query.toml", []byte(content)); err == nil {
			if _, err := query.Decode(definition.Encode()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(querytest.Parse(querytest.Exact + querytest.AllKinds).Encode())
	f.Fuzz(func(t *testing.T, encoding []byte) {
		if definition, err := query.Decode(encoding); err == nil && !bytes.Equal(definition.Encode(), encoding) {
			t.Fatal("the accepted encoding is not canonical")
		}
	})
}
