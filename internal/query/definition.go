// Package query defines the questions of a query, and the layout of the sums that answer them.
//
// A Definition is part of a study's terms. Its Tables tell a trainer which sums to compute, in a form that names no
// statistic, so only this package maps questions to tensors. Package answer computes the statistics from the totals.
package query

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

const (
	// Version is that of the layout. The definitions of earlier versions must still decode.
	Version = 1
	// MaxDefinitionSize lets an encoded definition fit an environment variable on Windows.
	MaxDefinitionSize = 32_000

	maxNameSize      = 100
	maxQuestionCount = 100
	maxQuantileCount = 20
	maxMinCellSize   = 1000
)

// Definition is what the workstations of a query compute.
type Definition struct {
	Version        int  `json:"version"`
	IsDifferential bool `json:"differential"`
	// MaxRowCount limits the rows of one workstation.
	MaxRowCount uint32 `json:"max_rows"`
	// MinCellSize is the least positive count that an export may show.
	MinCellSize int        `json:"min_cell_size"`
	Columns     []Column   `json:"columns"`
	Questions   []Question `json:"questions"`
	// Tables follows from the other fields.
	Tables []Table `json:"tables"`
}

// Kind selects the statistics of a question.
type Kind string

// Values of Kind.
const (
	Count       Kind = "count"
	Summary     Kind = "summary"
	Covariance  Kind = "covariance"
	Histogram   Kind = "histogram"
	Contingency Kind = "contingency"
	Survival    Kind = "survival"
	Confusion   Kind = "confusion"
	ROC         Kind = "roc"
	Dice        Kind = "dice"
)

// Question asks for the statistics of Kind on Columns, in each combination of the values of the columns By.
type Question struct {
	Name    string   `json:"name" toml:"name"`
	Kind    Kind     `json:"kind" toml:"kind"`
	Columns []string `json:"columns,omitempty" toml:"columns"`
	By      []string `json:"by,omitempty" toml:"by"`
	// Positive is the category of the second column that counts as the event of Survival, or as positive in ROC.
	Positive  Category  `json:"positive,omitempty" toml:"positive"`
	Quantiles []float64 `json:"quantiles,omitempty" toml:"quantiles"`
}

// columnType is what a kind needs of a column, in the words of an error message.
type columnType string

const (
	numeric     columnType = "min, max and decimals"
	binned      columnType = "bin_width or edges"
	categorical columnType = "categories"
	discrete    columnType = "categories, bin_width or edges"
)

// signature describes the columns of a kind. With isVariadic, the one type repeats.
type signature struct {
	roles                   string
	types                   []columnType
	isVariadic, hasPositive bool
}

var signatures = map[Kind]signature{
	Count:       {},
	Summary:     {roles: "COLUMN, ...", types: []columnType{numeric}, isVariadic: true},
	Covariance:  {roles: "COLUMN, ...", types: []columnType{numeric}, isVariadic: true},
	Histogram:   {roles: "COLUMN", types: []columnType{binned}},
	Contingency: {roles: "FIRST, SECOND", types: []columnType{discrete, discrete}},
	Survival:    {roles: "TIME, EVENT", types: []columnType{binned, categorical}, hasPositive: true},
	Confusion:   {roles: "LABEL, PREDICTION", types: []columnType{categorical, categorical}},
	ROC:         {roles: "SCORE, LABEL", types: []columnType{binned, categorical}, hasPositive: true},
	Dice:        {roles: "OVERLAP, PREDICTED, ACTUAL", types: []columnType{numeric, numeric, numeric}},
}

// Encode returns the canonical form, which is one line of JSON.
func (definition *Definition) Encode() []byte {
	encoding, err := json.Marshal(definition)
	if err != nil {
		panic(fmt.Errorf("query: invalid definition: %w", err))
	}
	return encoding
}

// Decode accepts only the canonical form of a valid definition, so its Tables are those of its Questions.
func Decode(encoding []byte) (*Definition, error) {
	if len(encoding) > MaxDefinitionSize {
		return nil, fmt.Errorf("the query has %d bytes, expected at most %d", len(encoding), MaxDefinitionSize)
	}
	definition := &Definition{}
	if err := json.Unmarshal(encoding, definition); err != nil {
		return nil, fmt.Errorf("the query's definition: %w", err)
	}
	if err := definition.compile(); err != nil {
		return nil, fmt.Errorf("the query's definition: %w", err)
	}
	if !bytes.Equal(definition.Encode(), encoding) {
		return nil, errors.New("the query's definition is not canonical, or its tables are not those of its questions")
	}
	return definition, nil
}

// DecodeWithManifest also requires that manifest is the digest of the definition's manifest. The ledger does not read a
// definition, so only this check shows that the noise covers a row, and that the sums are those of the questions.
func DecodeWithManifest(encoding []byte, manifest wire.Digest) (*Definition, error) {
	definition, err := Decode(encoding)
	if err == nil && wire.HashBytes(wire.Encode(definition.NewManifest())) != manifest {
		return nil, errors.New("the query's manifest is not that of its definition")
	}
	return definition, err
}

// compile validates definition and sets its derived fields.
func (definition *Definition) compile() error {
	err := errors.Join(
		checkRange("version", definition.Version, Version, Version),
		checkRange("max_rows", definition.MaxRowCount, 1, model.MaxRowCount),
		checkRange("min_cell_size", definition.MinCellSize, 1, maxMinCellSize),
		checkRange("the number of questions", len(definition.Questions), 1, maxQuestionCount),
		checkNames("column", definition.Columns, func(column Column) string { return column.Name }),
		checkNames("question", definition.Questions, func(question Question) string { return question.Name }),
	)
	if err != nil {
		return err
	}
	for index := range definition.Columns {
		column := &definition.Columns[index]
		if err := column.compile(); err != nil {
			return fmt.Errorf("column %q: %w", column.Name, err)
		}
	}
	definition.Tables = nil
	for index, question := range definition.Questions {
		err := definition.validateQuestion(question)
		if err == nil {
			err = definition.appendTables(index)
		}
		if err != nil {
			return fmt.Errorf("question %q: %w", question.Name, err)
		}
	}
	if size := len(definition.Encode()); size > MaxDefinitionSize {
		return fmt.Errorf("the query encodes to %d bytes, expected at most %d; split it", size, MaxDefinitionSize)
	}
	if err := definition.NewManifest().Validate(); err != nil {
		return fmt.Errorf("%w; use fewer bins or groups", err)
	}
	return nil
}

func (definition *Definition) validateQuestion(question Question) error {
	expected, isKnown := signatures[question.Kind]
	types := expected.types
	if expected.isVariadic {
		types = slices.Repeat(types, max(1, len(question.Columns)))
	}
	switch {
	case !isKnown:
		return fmt.Errorf("kind is %q, expected count, summary, covariance, histogram, contingency, survival, "+
			"confusion, roc or dice", question.Kind)
	case len(question.Columns) != len(types):
		return fmt.Errorf("columns has %d names, expected [%s] for kind %q",
			len(question.Columns), expected.roles, question.Kind)
	case !expected.hasPositive && question.Positive != "":
		return fmt.Errorf("positive is set, expected it only with kind %q or %q", Survival, ROC)
	case question.Kind != Histogram && len(question.Quantiles) > 0:
		return fmt.Errorf("quantiles is set, expected it only with kind %q", Histogram)
	case len(question.Quantiles) > maxQuantileCount ||
		slices.ContainsFunc(question.Quantiles, func(quantile float64) bool { return !(quantile > 0 && quantile < 1) }):
		return fmt.Errorf("expected at most %d quantiles, each above 0 and below 1", maxQuantileCount)
	}
	names := slices.Concat(question.Columns, question.By)
	if err := checkNames("column", names, func(name string) string { return name }); err != nil {
		return err
	}
	types = slices.Concat(types, slices.Repeat([]columnType{discrete}, len(question.By)))
	for index, name := range names {
		if column := definition.FindColumn(name); column == nil || !column.hasType(types[index]) {
			return fmt.Errorf("column %q needs a table [columns.%s] with %s", name, name, types[index])
		}
	}
	if expected.hasPositive || question.Kind == Confusion {
		categories := definition.FindColumn(names[1]).Categories
		if expected.hasPositive && !slices.Contains(categories, question.Positive) {
			return fmt.Errorf("positive is %q, expected one of the categories %q of column %q",
				question.Positive, categories, names[1])
		}
		if question.Kind == Confusion && !slices.Equal(definition.FindColumn(names[0]).Categories, categories) {
			return fmt.Errorf("columns %q and %q differ, expected the same categories in the same order",
				names[0], names[1])
		}
	}
	return nil
}

// FindColumn returns the column with name, or nil.
func (definition *Definition) FindColumn(name string) *Column {
	if index := definition.findColumnIndex(name); index >= 0 {
		return &definition.Columns[index]
	}
	return nil
}

func (definition *Definition) findColumnIndex(name string) int {
	return slices.IndexFunc(definition.Columns, func(column Column) bool { return column.Name == name })
}

func checkRange[T int | int64 | uint32](name string, value, lowest, highest T) error {
	if value < lowest || value > highest {
		return fmt.Errorf("%s is %d, expected %d to %d", name, value, lowest, highest)
	}
	return nil
}

// checkNames requires distinct names that are safe to print.
func checkNames[T any](noun string, items []T, getName func(T) string) error {
	isUsed := map[string]bool{}
	for _, item := range items {
		name := getName(item)
		if name == "" || len(name) > maxNameSize || name != strings.TrimSpace(name) || name == MissingLabel ||
			strings.ContainsFunc(name, func(character rune) bool { return !unicode.IsGraphic(character) }) {
			return fmt.Errorf("a %s is named %.100q, expected 1 to %d bytes of printable text without surrounding "+
				"spaces, other than %q", noun, name, maxNameSize, MissingLabel)
		}
		if isUsed[name] {
			return fmt.Errorf("%s %q occurs twice", noun, name)
		}
		isUsed[name] = true
	}
	return nil
}
