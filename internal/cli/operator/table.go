package operator

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
)

// tableRow holds the trimmed values of one row, without the empty ones at its end.
type tableRow struct {
	line   int
	fields []string
	// groupedNumbers holds, for each field, the number such as 5,000 whose first digit group it may be, or "".
	groupedNumbers []string
}

// groupedNumberPattern matches the start of a text whose commas can separate either digit groups or values.
var groupedNumberPattern = regexp.MustCompile(`^(\d{1,3}(?:,\d{2}){0,3}(?:,\d{3}){1,3}(?:\.\d+)?)[\s\x{a0}]*(?:,|$)`)

// delimiterPatterns find the delimiter beside the header public_key, or else after the first key. Counting
// delimiters would be misled by titles and names that contain them.
var delimiterPatterns = []*regexp.Regexp{
	regexp.MustCompile(`(?i)public.?key["\x{a0} ]*([,;\t|])|([,;\t|])["\x{a0} ]*public.?key["\x{a0} ]*\n`),
	regexp.MustCompile(`[[:xdigit:]-]{60,}["\x{a0} ]*(?:\t*([,;|])|(\t))`),
}

func detectDelimiter(text string) rune {
	for _, pattern := range delimiterPatterns {
		if match := pattern.FindStringSubmatch(text); match != nil {
			return rune((match[1] + match[2])[0])
		}
	}
	return ','
}

// parseTable returns the rows of content that are not empty.
func parseTable(path string, content []byte) (rows []tableRow, err error) {
	text := strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n", "\ufeff", "").Replace(string(content))
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = detectDelimiter(text)
	reader.FieldsPerRecord = -1
	// With tabs, the option would also skip empty cells.
	reader.TrimLeadingSpace = reader.Comma != '\t'
	lines := strings.Split(text, "\n")
	for {
		fields, err := reader.Read()
		if malformed, isMalformed := errors.AsType[*csv.ParseError](err); isMalformed {
			return nil, fmt.Errorf("%s:%d: %w; %s", path, malformed.Line, malformed.Err, saveAdvice)
		}
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		line, _ := reader.FieldPos(0)
		groupedNumbers := make([]string, len(fields))
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
			if reader.Comma != ',' || fields[index] == "" {
				continue
			}
			fieldLine, column := reader.FieldPos(index)
			if match := groupedNumberPattern.FindStringSubmatch(lines[fieldLine-1][column-1:]); match != nil {
				groupedNumbers[index] = match[1]
			}
		}
		for len(fields) > 0 && fields[len(fields)-1] == "" {
			fields = fields[:len(fields)-1]
		}
		// Excel reads a first line such as "sep=;" as the choice of a delimiter.
		if len(fields) > 1 || len(fields) == 1 && fields[0] != "sep=" {
			rows = append(rows, tableRow{line, fields, groupedNumbers})
		}
	}
}
