package answer

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"tavora.example/fedledger/internal/wire/canonical"
)

// maxPrintedPointCount limits the rows of a curve in WriteText.
const maxPrintedPointCount = 20

func (answer *Answer) describe() string {
	switch {
	case answer.NoiseDeviation > 0:
		return fmt.Sprintf("The values have noise, with a standard deviation of %.3g in each count. Their 95%% "+
			"intervals cover it and the width of bins, but not sampling error.", answer.NoiseDeviation)
	case answer.MinCellSize > 0:
		return fmt.Sprintf("A count is below %[1]d. Such counts are suppressed, the others are bands of %[1]d or "+
			"sums of bands, and other statistics are rounded. The edges of bands can still narrow a small count down.",
			answer.MinCellSize)
	}
	return "The values are exact. An interval covers the width of bins."
}

// String returns the value to about 5 digits, with its interval, which is rounded outward.
func (value Value) String() string {
	format := func(number float64) string {
		switch {
		case !IsKnown(number):
			return "-"
		case math.Abs(number) >= 10_000:
			return strconv.FormatFloat(number, 'f', 0, 64)
		}
		return strconv.FormatFloat(number, 'g', 5, 64)
	}
	formatBound := func(number, direction float64) string {
		unit := min(1, getLastDigitUnit(number, 5))
		// The margin keeps a bound whose only error is that of float64.
		if rounded := math.Round(number/unit) * unit; direction*(number-rounded) > 1e-9*unit {
			return format(rounded + direction*unit)
		}
		return format(number)
	}
	switch {
	case value.IsSuppressed:
		return "suppressed"
	case value.HasInterval():
		return fmt.Sprintf("%s (%s to %s)", format(value.Estimate), formatBound(value.Low, -1),
			formatBound(value.High, 1))
	}
	return format(value.Estimate)
}

// WriteText prints the tables with tab-separated columns.
func (answer *Answer) WriteText(output io.Writer) {
	for _, table := range answer.Tables {
		stride := 1
		fmt.Fprintf(output, "\n%s: %s", table.Question, table.Name)
		if (table.Name == SurvivalTable || table.Name == ROCTable) && len(table.Rows) > maxPrintedPointCount {
			stride = (len(table.Rows) + maxPrintedPointCount - 1) / maxPrintedPointCount
			fmt.Fprintf(output, " (1 row in %d; --csv and --json have all %d)", stride, len(table.Rows))
		}
		fmt.Fprintf(output, "\n%s\n", strings.Join(slices.Concat(table.Keys, table.Statistics), "\t"))
		for rows := range slices.Chunk(table.Rows, stride) {
			cells := slices.Clone(rows[0].Labels)
			for _, value := range rows[0].Values {
				cells = append(cells, value.String())
			}
			fmt.Fprintln(output, strings.Join(cells, "\t"))
		}
	}
}

// FormatCSV returns one line for each value. No text in it is a formula, a number or a date to a spreadsheet.
func (answer *Answer) FormatCSV() []byte {
	lines := []byte("question,table,group,cell,statistic,value,low,high,suppressed\n")
	for _, table := range answer.Tables {
		for _, row := range table.Rows {
			var labels []string
			for index, key := range table.Keys {
				labels = append(labels, key+"="+row.Labels[index])
			}
			prefix := formatTextCells(table.Question, table.Name,
				cmp.Or(strings.Join(labels[:table.GroupKeyCount], "; "), "all"),
				cmp.Or(strings.Join(labels[table.GroupKeyCount:], "; "), "all"))
			for index, value := range row.Values {
				lines = fmt.Appendf(lines, "%s,%s,%s,%s,%s,%t\n", prefix, table.Statistics[index],
					formatNumberCell(value.Estimate, true), formatNumberCell(value.Low, value.HasInterval()),
					formatNumberCell(value.High, value.HasInterval()), value.IsSuppressed)
			}
		}
	}
	return lines
}

func formatTextCells(texts ...string) string {
	for index, text := range texts {
		texts[index] = canonical.FormatTextCell(text)
	}
	return strings.Join(texts, ",")
}

func formatNumberCell(number float64, isPresent bool) string {
	if isPresent && IsKnown(number) {
		return strconv.FormatFloat(number, 'g', 15, 64) // A spreadsheet keeps no more digits.
	}
	return ""
}
