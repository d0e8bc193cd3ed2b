package query

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/model"
)

const (
	maxFileSize        = 1 << 20
	defaultMinCellSize = 10
)

// File is the content of a query's TOML file. docs/queries.md describes the keys.
type File struct {
	Name  string `toml:"name"`
	Study string `toml:"study"`
	// Model is text, because a round is a number and a digest is not.
	Model          Category `toml:"model"`
	CollusionLimit int      `toml:"collusion_limit"`
	TrainingTime   string   `toml:"training_time"`
	Privacy        string   `toml:"privacy"`
	Epsilon        float64  `toml:"epsilon"`
	Delta          float64  `toml:"delta"`
	Hospitals      []string `toml:"hospitals"`
	Workstations   []string `toml:"workstations"`

	MaxRowCount uint32                `toml:"max_rows"`
	MinCellSize *int                  `toml:"min_cell_size"`
	Columns     map[string]fileColumn `toml:"columns"`
	Questions   []Question            `toml:"questions"`
}

type fileColumn struct {
	Source     string     `toml:"source"`
	Categories []Category `toml:"categories"`
	Decimals   *int       `toml:"decimals"`
	Min        *float64   `toml:"min"`
	Max        *float64   `toml:"max"`
	BinWidth   float64    `toml:"bin_width"`
	Edges      []float64  `toml:"edges"`
}

// ParseFile returns the keys and the definition of content. Its errors start with path.
func ParseFile(path string, content []byte) (*File, *Definition, error) {
	if len(content) > maxFileSize {
		return nil, nil, fmt.Errorf("%s has %d bytes, expected at most %d", path, len(content), maxFileSize)
	}
	file := &File{}
	if err := textfile.DecodeTOML(path, content, file); err != nil {
		return nil, nil, err
	}
	definition, err := file.newDefinition()
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, definition, nil
}

func (file *File) newDefinition() (*Definition, error) {
	definition := &Definition{
		Version: Version, IsDifferential: file.Privacy == "differential", Questions: slices.Clone(file.Questions),
		MaxRowCount: cmp.Or(file.MaxRowCount, model.MaxRowCount),
		MinCellSize: *cmp.Or(file.MinCellSize, new(defaultMinCellSize)),
	}
	switch {
	case !definition.IsDifferential && file.Privacy != "exact":
		return nil, fmt.Errorf(`privacy is %.32q, expected "exact" for the totals of fixed workstations, or `+
			`"differential" for totals with noise`, file.Privacy)
	case !definition.IsDifferential && (file.Epsilon != 0 || file.Delta != 0):
		return nil, errors.New(`epsilon and delta need privacy = "differential"`)
	case definition.IsDifferential && len(file.Workstations) > 0:
		return nil, errors.New(`workstations needs privacy = "exact"; with noise, each hospital chooses when it joins`)
	case definition.IsDifferential && (!(file.Epsilon > 0) || file.MaxRowCount == 0):
		return nil, errors.New(`privacy = "differential" needs a positive epsilon, and max_rows, the most rows that ` +
			"one workstation has")
	}
	for _, name := range slices.Sorted(maps.Keys(file.Columns)) {
		column, err := file.Columns[name].convert(name)
		if err != nil {
			return nil, fmt.Errorf("column %.100q: %w", name, err)
		}
		definition.Columns = append(definition.Columns, column)
	}
	for index := range definition.Questions {
		question := &definition.Questions[index]
		question.Name = cmp.Or(question.Name, string(question.Kind))
		if question.Kind == Histogram && question.Quantiles == nil {
			question.Quantiles = []float64{0.25, 0.5, 0.75}
		}
	}
	return definition, definition.compile()
}

// convert expresses the numbers of source in steps.
func (source fileColumn) convert(name string) (column Column, err error) {
	column = Column{Name: name, Source: cmp.Or(source.Source, name), Categories: source.Categories}
	if len(source.Categories) == 0 && (source.Decimals == nil || source.Min == nil || source.Max == nil) {
		return column, errors.New("expected categories, or all of min, max and decimals")
	}
	column.Decimals = *cmp.Or(source.Decimals, new(0))
	err = checkRange("decimals", column.Decimals, 0, maxDecimals)
	countSteps := func(key string, value float64) int64 {
		stepCount := math.Round(value * math.Pow10(column.Decimals))
		if math.Abs(stepCount) > maxStepCount || column.ConvertSteps(stepCount) != value {
			err = cmp.Or(err, fmt.Errorf("%s is %g, expected a number with at most %d decimals and 11 digits",
				key, value, column.Decimals))
		}
		return int64(stepCount)
	}
	column.Min = countSteps("min", *cmp.Or(source.Min, new(0.0)))
	column.Max = countSteps("max", *cmp.Or(source.Max, new(0.0)))
	column.BinWidth = countSteps("bin_width", source.BinWidth)
	for _, edge := range source.Edges {
		column.Edges = append(column.Edges, countSteps("an edge", edge))
	}
	return column, err
}
