package operator

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

var listColumns = []string{"name", "public_key", "max_sample_count"}

// proofColumn is optional, and follows listColumns.
const proofColumn = "possession_proof"

// LoadWorkstationList reads a UTF-8 CSV file with the columns name, public_key, max_sample_count and, optionally,
// possession_proof. A header is optional. A byte order mark, CRLF, empty rows and space around a value are ignored.
// Errors name path and the line.
func LoadWorkstationList(path string) ([]governance.Enrollment, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseWorkstationList(path, content)
}

func parseWorkstationList(path string, content []byte) (enrollments []governance.Enrollment, err error) {
	reader := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(content, []byte("\ufeff"))))
	reader.FieldsPerRecord, reader.TrimLeadingSpace = -1, true
	linesByName, linesByKey := map[string]int{}, map[identity.PublicKey]int{}
	for {
		fields, err := reader.Read()
		if malformed, isMalformed := errors.AsType[*csv.ParseError](err); isMalformed {
			return nil, fmt.Errorf("%s:%d: %w, expected comma-separated UTF-8 text",
				path, malformed.Line, malformed.Err)
		}
		if errors.Is(err, io.EOF) {
			break
		}
		line, _ := reader.FieldPos(0)
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
		}
		for len(fields) > 0 && fields[len(fields)-1] == "" {
			fields = fields[:len(fields)-1]
		}
		if len(fields) == 0 || isListHeader(fields) {
			continue
		}
		enrollment, err := parseEnrollment(fields)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, line, err)
		}
		if earlier := max(linesByName[enrollment.Name], linesByKey[enrollment.Key]); earlier != 0 {
			return nil, fmt.Errorf("%s:%d: workstation %q repeats the name or the key of line %d",
				path, line, enrollment.Name, earlier)
		}
		linesByName[enrollment.Name] = line
		linesByKey[enrollment.Key] = line
		enrollments = append(enrollments, enrollment)
	}
	if len(enrollments) == 0 {
		return nil, fmt.Errorf("%s:1: the file lists no workstation", path)
	}
	return enrollments, nil
}

// NormalizeName returns one form (NFC) for the accented letters of a typed name, which systems encode differently.
func NormalizeName(name string) string { return norm.NFC.String(name) }

func isListHeader(fields []string) bool {
	return slices.EqualFunc(fields, listColumns, strings.EqualFold) ||
		slices.EqualFunc(fields, slices.Concat(listColumns, []string{proofColumn}), strings.EqualFold)
}

func parseEnrollment(fields []string) (enrollment governance.Enrollment, err error) {
	if proofIndex := len(listColumns); len(fields) == proofIndex+1 {
		if err := enrollment.PossessionProof.UnmarshalText([]byte(fields[proofIndex])); err != nil {
			return enrollment, fmt.Errorf("the line has 4 values and %s is %.80q, expected 128 hexadecimal digits",
				proofColumn, fields[proofIndex])
		}
		fields = fields[:proofIndex]
	}
	if len(fields) != len(listColumns) {
		return enrollment, fmt.Errorf("the line has %d comma-separated values, expected 3 in UTF-8: %s",
			len(fields), strings.Join(listColumns, ","))
	}
	if err := membership.ValidateName(fields[0]); err != nil {
		return enrollment, fmt.Errorf("%w, in UTF-8", err)
	}
	if enrollment.Key.UnmarshalText([]byte(fields[1])) != nil {
		return enrollment, fmt.Errorf("public_key is %.80q, expected 64 hexadecimal digits (a header must be %s)",
			fields[1], strings.Join(listColumns, ","))
	}
	count, err := strconv.ParseUint(fields[2], 10, 32)
	if err != nil || count < 1 || count > membership.MaxSampleCount {
		return enrollment, fmt.Errorf("max_sample_count is %.80q, expected plain digits from 1 to %d",
			fields[2], membership.MaxSampleCount)
	}
	enrollment.Name, enrollment.MaxSampleCount = NormalizeName(fields[0]), uint32(count)
	return enrollment, nil
}
