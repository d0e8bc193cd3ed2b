package operator

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

const (
	nameColumn  = "name"
	keyColumn   = "public_key"
	countColumn = "max_sample_count"
	proofColumn = "possession_proof"
	saveAdvice  = `save the file as "CSV UTF-8"`
)

var (
	// defaultColumns is the order in a file without a header. Only proofColumn is optional.
	defaultColumns   = []string{nameColumn, keyColumn, countColumn, proofColumn}
	headerSeparators = strings.NewReplacer("_", "", "-", "", " ", "", "\u00a0", "")
	keyPattern       = regexp.MustCompile(`[[:xdigit:]]{32}`)
	// countPattern admits no comma or period before three digits, which means 1000 or 1 depending on the locale.
	countPattern    = regexp.MustCompile(`^(\d+|\d{1,3}(?:[ '’\x{a0}\x{202f}]\d{3})+)(?:[.,]00?)?$`)
	nonDigitPattern = regexp.MustCompile(`\D`)
)

// LoadWorkstationList reads a table whose delimiter is a comma, a semicolon, a tab or a vertical bar. With a header,
// the columns have any order, and other columns and title rows are ignored. Errors name path and the line.
func LoadWorkstationList(path string) ([]governance.Enrollment, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseWorkstationList(path, content)
}

func parseWorkstationList(path string, content []byte) (enrollments []governance.Enrollment, err error) {
	if bytes.ContainsRune(content, 0) {
		return nil, fmt.Errorf("%s:1: the file is binary, such as a workbook; %s", path, saveAdvice)
	}
	rows, err := parseTable(path, content)
	if err != nil {
		return nil, err
	}
	// A row with anything like a key is never a title, so no workstation is skipped silently.
	firstIndex := slices.IndexFunc(rows, func(row tableRow) bool {
		return parseHeader(row.fields) != nil || slices.ContainsFunc(row.fields, keyPattern.MatchString)
	})
	if firstIndex > 0 && parseHeader(rows[firstIndex].fields) != nil {
		rows = rows[firstIndex:]
	}
	columns := defaultColumns
	linesByName, linesByKey := map[string]int{}, map[identity.PublicKey]int{}
	for _, row := range rows {
		if header := parseHeader(row.fields); header != nil {
			if err := validateHeader(header); err != nil {
				return nil, fmt.Errorf("%s:%d: %w", path, row.line, err)
			}
			columns = header
			continue
		}
		if index := slices.Index(columns, countColumn); index < len(row.fields) && row.groupedNumbers[index] != "" {
			return nil, fmt.Errorf("%s:%d: %s may be %s, or %s before another column; remove the thousands separator, "+
				"or put the count in double quotes",
				path, row.line, countColumn, row.groupedNumbers[index], row.fields[index])
		}
		enrollment, err := parseEnrollment(columns, row.fields)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, row.line, err)
		}
		if earlier := max(linesByName[enrollment.Name], linesByKey[enrollment.Key]); earlier != 0 {
			return nil, fmt.Errorf("%s:%d: workstation %q repeats the name or the key of line %d",
				path, row.line, enrollment.Name, earlier)
		}
		linesByName[enrollment.Name] = row.line
		linesByKey[enrollment.Key] = row.line
		enrollments = append(enrollments, enrollment)
	}
	if len(enrollments) == 0 {
		return nil, fmt.Errorf("%s:1: the file lists no workstation", path)
	}
	return enrollments, nil
}

// NormalizeName returns one form (NFC) for the accented letters of a typed name, which systems encode differently.
func NormalizeName(name string) string { return norm.NFC.String(name) }

// parseHeader returns the column of each field, with "" for an unknown one, or nil if fields is not a header.
func parseHeader(fields []string) []string {
	columns := make([]string, len(fields))
	for index, field := range fields {
		for _, column := range defaultColumns {
			if strings.EqualFold(headerSeparators.Replace(field), headerSeparators.Replace(column)) {
				columns[index] = column
			}
		}
	}
	if !slices.Contains(columns, keyColumn) || slices.ContainsFunc(fields, keyPattern.MatchString) {
		return nil
	}
	return columns
}

func validateHeader(columns []string) error {
	for _, column := range defaultColumns {
		index := slices.Index(columns, column)
		if index < 0 && column != proofColumn {
			return fmt.Errorf("the header lacks the column %s", column)
		}
		if slices.Contains(columns[index+1:], column) {
			return fmt.Errorf("the header repeats the column %s", column)
		}
	}
	return nil
}

func parseEnrollment(columns, fields []string) (enrollment governance.Enrollment, err error) {
	if len(fields) < len(defaultColumns)-1 || len(fields) > len(columns) {
		return enrollment, fmt.Errorf("the line has %d values, expected %s,%s,%s, or a header that names each column",
			len(fields), nameColumn, keyColumn, countColumn)
	}
	values := map[string]string{}
	for index, field := range fields {
		values[columns[index]] = field
	}
	if proof := values[proofColumn]; proof != "" && enrollment.PossessionProof.UnmarshalText([]byte(proof)) != nil {
		return enrollment, fmt.Errorf("the line has %d values and %s is %.80q, expected 128 hexadecimal digits",
			len(fields), proofColumn, proof)
	}
	if !utf8.ValidString(values[nameColumn]) {
		return enrollment, fmt.Errorf("name is %.80q, which is not UTF-8; %s", values[nameColumn], saveAdvice)
	}
	enrollment.Name = NormalizeName(values[nameColumn])
	if err := membership.ValidateName(enrollment.Name); err != nil {
		return enrollment, err
	}
	enrollment.Key, err = identity.ParsePublicKey(values[keyColumn])
	if err != nil {
		return enrollment, fmt.Errorf("%s is invalid: %w", keyColumn, err)
	}
	enrollment.MaxSampleCount, err = parseSampleCount(values[countColumn])
	return enrollment, err
}

func parseSampleCount(text string) (uint32, error) {
	if match := countPattern.FindStringSubmatch(text); match != nil {
		count, err := strconv.ParseUint(nonDigitPattern.ReplaceAllString(match[1], ""), 10, 32)
		if err == nil && count >= 1 && count <= membership.MaxSampleCount {
			return uint32(count), nil
		}
	}
	return 0, fmt.Errorf("%s is %.80q, expected 1 to %d without a comma or period",
		countColumn, text, membership.MaxSampleCount)
}
