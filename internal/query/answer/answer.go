// Package answer computes the statistics of a query from the totals that its round has released.
package answer

import (
	"slices"

	"tavora.example/fedledger/internal/query"
)

// Answer holds the statistics of all questions of a query.
type Answer struct {
	// Note states what the values and their intervals mean.
	Note string `json:"note"`
	// NoiseDeviation is the standard deviation of the noise in one count, or 0 if the query is exact.
	NoiseDeviation float64 `json:"noise_deviation,omitempty"`
	// MinCellSize is 0 unless the query has a smaller count, and all values are therefore protected.
	MinCellSize int      `json:"min_cell_size,omitempty"`
	Tables      []*Table `json:"tables"`
}

// Table holds one part of the answer to a question.
type Table struct {
	Question string `json:"question"`
	Name     string `json:"name"`
	// Keys names the Labels of a row. The first GroupKeyCount are the question's groups.
	Keys          []string `json:"keys"`
	GroupKeyCount int      `json:"group_key_count"`
	// Statistics names the Values of a row.
	Statistics []string `json:"statistics"`
	Rows       []Row    `json:"rows"`
}

// Row holds the statistics of one cell.
type Row struct {
	Labels []string `json:"labels"`
	Values []Value  `json:"values"`
}

// Names of the tables that have one row for each bin.
const (
	HistogramTable = "histogram"
	SurvivalTable  = "survival curve"
	ROCTable       = "ROC curve"
)

// Compute answers definition from file, the model that its round has released. With suppressesSmallCells, the
// answer to an exact query shows no positive count below the definition's MinCellSize.
func Compute(definition *query.Definition, file []byte, suppressesSmallCells bool) (*Answer, error) {
	totals, err := readTotals(definition, file)
	if err != nil {
		return nil, err
	}
	answer := &Answer{NoiseDeviation: totals.noiseDeviation}
	if suppressesSmallCells && !definition.IsDifferential && totals.hasCountBelow(definition.MinCellSize) {
		answer.MinCellSize = definition.MinCellSize
	}
	answer.Note = answer.describe()
	answer.Tables = totals.computeTables(protection(answer.MinCellSize), true)
	if answer.MinCellSize > 0 {
		deriveMargins(answer.Tables, answer.MinCellSize)
	}
	if definition.IsDifferential {
		totals.simulateIntervals(answer.Tables)
	}
	return answer, nil
}

// group is one combination of the values of a question's columns By.
type group struct {
	protection
	question *query.Question
	// columns are those of question.Columns.
	columns []*query.Column
	labels  []string
	// tables holds the group's part of each table of the question.
	tables  []tableTotals
	isExact bool
	output  *[]*Table
	// noiseDeviation is that of one count.
	noiseDeviation float64
}

var statisticsByKind = map[query.Kind]func(*group){
	query.Count:       func(group *group) { group.addCells("count") },
	query.Summary:     (*group).addSummaries,
	query.Covariance:  (*group).addCovariances,
	query.Histogram:   (*group).addHistogram,
	query.Contingency: (*group).addContingency,
	query.Survival:    (*group).addSurvival,
	query.Confusion:   (*group).addConfusion,
	query.ROC:         (*group).addROC,
	query.Dice:        (*group).addDice,
}

// computeTables gives the same rows for any noisy totals. The tables of tests come last, and only with hasTests.
func (totals *totals) computeTables(protection protection, hasTests bool) (tables []*Table) {
	var tests []*Table
	for questionIndex, question := range totals.definition.Questions {
		groups := totals.listGroups(questionIndex)
		for _, group := range groups {
			group.protection = protection
			group.output = &tables
			statisticsByKind[question.Kind](group)
		}
		if hasTests && question.Kind == query.Survival && len(question.By) > 0 {
			tests = append(tests, testLogRank(question.Name, groups, totals.noiseDeviation, totals.fileDigest))
		}
	}
	return append(tables, tests...)
}

// listGroups omits an empty group of missing values if the query is exact.
func (totals *totals) listGroups(questionIndex int) (groups []*group) {
	definition := totals.definition
	question := &definition.Questions[questionIndex]
	combinations := listLabels(findColumns(definition, question.By))
	for index, labels := range combinations {
		group := &group{
			question: question, columns: findColumns(definition, question.Columns), labels: labels,
			isExact: !definition.IsDifferential, noiseDeviation: totals.noiseDeviation,
		}
		for tableIndex, table := range definition.Tables {
			if table.Question == questionIndex {
				group.tables = append(group.tables, totals.tables[tableIndex].selectGroup(index, len(combinations)))
			}
		}
		if !group.isOmitted(labels, sumValues(group.getCounts())) {
			groups = append(groups, group)
		}
	}
	return groups
}

func (group *group) isOmitted(labels []string, count float64) bool {
	return group.isExact && count == 0 && slices.Contains(labels, query.MissingLabel)
}

// getCounts returns the first tensor of the first table.
func (group *group) getCounts() []float64 { return group.tables[0][0].values }

func findColumns(definition *query.Definition, names []string) (columns []*query.Column) {
	for _, name := range names {
		columns = append(columns, definition.FindColumn(name))
	}
	return columns
}

// listLabels returns the labels of each cell of the axes of columns, in row-major order.
func listLabels(columns []*query.Column) [][]string {
	combinations := [][]string{{}}
	for _, column := range columns {
		var extended [][]string
		for _, labels := range combinations {
			for index := range 1 + column.CountLevels() {
				extended = append(extended, append(slices.Clip(labels), column.GetLabel(index)))
			}
		}
		combinations = extended
	}
	return combinations
}

// openTable returns a function that adds a row of the group to the question's table with name.
func (group *group) openTable(name string, keys []string, statistics ...string) func([]string, ...Value) {
	question := group.question
	index := slices.IndexFunc(*group.output, func(table *Table) bool {
		return table.Question == question.Name && table.Name == name
	})
	if index < 0 {
		index = len(*group.output)
		*group.output = append(*group.output, &Table{
			Question: question.Name, Name: name, Statistics: statistics, Rows: []Row{},
			Keys: append(append([]string{}, question.By...), keys...), GroupKeyCount: len(question.By),
		})
	}
	table := (*group.output)[index]
	return func(labels []string, values ...Value) {
		table.Rows = append(table.Rows, Row{append(slices.Clip(group.labels), labels...), values})
	}
}
