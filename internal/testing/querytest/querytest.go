// Package querytest has a query of every kind, generated patients for it, and a plain implementation of a trainer.
package querytest

import (
	_ "embed"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/query"
)

// AllKinds is a query's file without the key privacy.
//
//go:embed all_kinds.toml
var AllKinds string

// The keys that precede AllKinds.
const (
	Exact        = "privacy = 'exact'\n"
	Differential = "privacy = 'differential'\nepsilon = 1\nmax_rows = 5000\n"
)

// Row holds a patient's values as text, by source. A missing one is empty.
type Row map[string]string

// Sources lists the keys of the rows of DrawRows.
var Sources = []string{
	"age", "arm", "days", "died", "overlap", "predicted", "risk", "segmented", "sex", "volume", "weight",
}

// RequireValue panics on an error.
func RequireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Parse returns the definition of a valid file.
func Parse(content string) *query.Definition {
	_, definition, err := query.ParseFile("query.toml", []byte(content))
	return RequireValue(definition, err)
}

// DrawRows returns patients for AllKinds. Those of arm B die earlier, and a few lack a sex or a weight.
func DrawRows(random *rand.Rand, count int) []Row {
	format := func(value, lowest, highest float64, decimals int) string {
		return strconv.FormatFloat(min(max(value, lowest), highest), 'f', decimals, 64)
	}
	rows := make([]Row, count)
	for index := range rows {
		age := 60 + 15*random.NormFloat64()
		arm := random.IntN(2)
		death := random.ExpFloat64() * 900 / float64(1+arm)
		censoring := 1500 * random.Float64()
		died := map[bool]float64{true: 1}[death < censoring]
		risk := 0.35 + 0.3*died + 0.2*random.NormFloat64()
		volume := 1000 + 9000*random.Float64()
		rows[index] = Row{
			"age": format(age, 18, 100, 0), "arm": string(rune('A' + arm)), "sex": string("FM"[random.IntN(2)]),
			"weight": format(60+age/4+12*random.NormFloat64(), 30, 200, 1),
			"days":   format(min(death, censoring), 0, 1500, 0), "died": format(died, 0, 1, 0),
			"risk": format(risk, 0, 1, 3), "predicted": format(risk, 0, 1, 0),
			"volume": format(volume, 0, 2e4, 0), "segmented": format(volume*(0.8+0.4*random.Float64()), 0, 2e4, 0),
			"overlap": format(volume*(0.6+0.2*random.Float64()), 0, 2e4, 0),
		}
		for _, source := range []string{"sex", "weight"} {
			if random.IntN(40) == 0 {
				rows[index][source] = ""
			}
		}
	}
	return rows
}

// FormatCSV returns rows of DrawRows with a header.
func FormatCSV(rows []Row) string {
	lines := []string{strings.Join(Sources, ",")}
	for _, row := range rows {
		var cells []string
		for _, source := range Sources {
			cells = append(cells, row[source])
		}
		lines = append(lines, strings.Join(cells, ","))
	}
	return strings.Join(lines, "\n") + "\n"
}

// ComputeSums returns the tensors that query.Table specifies, one row at a time.
func ComputeSums(definition *query.Definition, rows []Row) (sums [][]int64) {
	specs := definition.NewManifest().Tensors
	for _, table := range definition.Tables {
		for range 1 + len(table.Terms) {
			sums = append(sums, make([]int64, specs[len(sums)].CountElements()))
		}
		for _, row := range rows {
			addRow(definition.Columns, table, sums[len(sums)-1-len(table.Terms):], row)
		}
	}
	return sums
}

func addRow(columns []query.Column, table query.Table, tensors [][]int64, row Row) {
	cell := 0
	for _, axis := range table.Axes {
		column := &columns[axis]
		cell = cell*(1+column.CountLevels()) + FindLevel(column, row[column.Source])
	}
	switch {
	case len(table.Values) == 0:
		tensors[0][cell]++
	case slices.ContainsFunc(table.Values, func(index int) bool { return row[columns[index].Source] == "" }):
		tensors[0][2*cell+1]++
	default:
		tensors[0][2*cell]++
		for termIndex, term := range table.Terms {
			product := int64(1)
			for _, index := range term {
				column := &columns[index]
				stepCount := math.Round(ParseNumber(row[column.Source]) * math.Pow10(column.Decimals))
				product *= int64(stepCount) - column.Center
			}
			tensors[1+termIndex][cell] += product
		}
	}
}

// FindLevel returns the index of text on the axis of column.
func FindLevel(column *query.Column, text string) (level int) {
	switch {
	case text == "":
		return column.CountLevels()
	case len(column.Categories) > 0:
		return slices.Index(column.Categories, query.Category(text))
	}
	for number := ParseNumber(text); level+1 < column.CountLevels() && column.GetEdge(level+1) <= number; {
		level++
	}
	return level
}

// ParseNumber returns the value of valid text.
func ParseNumber(text string) float64 { return RequireValue(strconv.ParseFloat(text, 64)) }

// EncodeSums returns the file that a trainer sends.
func EncodeSums(definition *query.Definition, sums [][]int64) []byte {
	var tensors []safetensors.Tensor
	for index, spec := range definition.NewManifest().Tensors[:len(sums)] {
		tensors = append(tensors, safetensors.Tensor{
			Name: spec.Name, DType: safetensors.I64, Shape: spec.Shape,
			Data: RequireValue(binary.Append(nil, binary.LittleEndian, sums[index])),
		})
	}
	return RequireValue(safetensors.Encode(&safetensors.File{
		Tensors: tensors, Metadata: map[string]string{"fedledger.sample_count": "1"},
	}))
}

// NewResult returns the file that the round of an exact query releases for the totals sums, with a salt of zeros.
func NewResult(definition *query.Definition, sums [][]int64) []byte {
	salted := append(slices.Clip(sums), make([]int64, model.SaltLength))
	return RequireValue(definition.NewManifest().Canonicalize(EncodeSums(definition, salted)))
}

// NewNoisyResult is NewResult under differential privacy, with noise that has deviation in a count.
func NewNoisyResult(definition *query.Definition, sums [][]int64, deviation float64, random *rand.Rand) []byte {
	manifest := definition.NewManifest()
	var values []float64
	for index, tensor := range sums {
		for _, sum := range tensor {
			values = append(values, float64(sum)+random.NormFloat64()*deviation*manifest.Tensors[index].Bound)
		}
	}
	return newFile(manifest, append(values, deviation))
}

func newFile(manifest *model.Manifest, values []float64) []byte {
	data := RequireValue(binary.Append(nil, binary.LittleEndian, values))
	return RequireValue(manifest.ReplaceAveraged(manifest.NewZeroFile(), data))
}
