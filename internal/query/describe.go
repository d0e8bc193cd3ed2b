package query

import (
	"fmt"
	"strings"
)

// Describe returns a name and a text for each column and question, for those who consent to the query.
func (definition *Definition) Describe() (lines [][2]string) {
	for _, column := range definition.Columns {
		lines = append(lines, [2]string{"column " + column.Name, column.describe()})
	}
	for _, question := range definition.Questions {
		text := string(question.Kind)
		if len(question.Columns) > 0 {
			text += " of " + strings.Join(question.Columns, ", ")
		}
		if question.Positive != "" {
			text += " = " + string(question.Positive)
		}
		if len(question.By) > 0 {
			text += " by " + strings.Join(question.By, ", ")
		}
		lines = append(lines, [2]string{"question " + question.Name, text})
	}
	return append(lines, [2]string{"limits", fmt.Sprintf("max_rows=%d, min_cell_size=%d",
		definition.MaxRowCount, definition.MinCellSize)})
}

func (column *Column) describe() (text string) {
	if column.Source != column.Name {
		text = fmt.Sprintf("from %q: ", column.Source)
	}
	if len(column.Categories) > 0 {
		return fmt.Sprintf("%s%q", text, column.Categories)
	}
	formatSteps := func(stepCount int64) string { return FormatNumber(column.ConvertSteps(float64(stepCount))) }
	text += fmt.Sprintf("%s to %s, %d decimals", formatSteps(column.Min), formatSteps(column.Max), column.Decimals)
	if column.BinWidth > 0 {
		text += ", bins of " + formatSteps(column.BinWidth)
	}
	if len(column.Edges) > 0 {
		text += ", split at"
	}
	for _, edge := range column.Edges {
		text += " " + formatSteps(edge)
	}
	return text
}
