// Package differential calibrates the noise of privacy=differential, and accounts for its budget in zero-concentrated
// differential privacy (zCDP). journal/differential-privacy.md has the proof.
//
// All that the ledger replicates is integer arithmetic, rounded toward more noise. Epsilon is only displayed.
// The package has no I/O or clock.
package differential

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// Decimal is a non-negative number in units of 10⁻⁹. Its text form is like "0.00030556".
type Decimal uint64

// One is the Decimal 1.
const One Decimal = 1_000_000_000

const fractionDigitCount = 9

var decimalPattern = regexp.MustCompile(`^(0|[1-9][0-9]{0,8})(?:\.([0-9]{1,9}))?$`)

func (decimal Decimal) String() string {
	text := fmt.Sprintf("%d.%09d", decimal/One, decimal%One)
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}

// GetValue returns the nearest float64.
func (decimal Decimal) GetValue() float64 { return float64(decimal) / float64(One) }

// MarshalText implements encoding.TextMarshaler.
func (decimal Decimal) MarshalText() ([]byte, error) { return []byte(decimal.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (decimal *Decimal) UnmarshalText(text []byte) error {
	match := decimalPattern.FindStringSubmatch(string(text))
	if match == nil {
		return fmt.Errorf("decimal is %.32q, expected a value like 0.25, with at most 9 digits on each side", text)
	}
	value, err := strconv.ParseUint(match[1]+match[2]+strings.Repeat("0", fractionDigitCount-len(match[2])), 10, 64)
	*decimal = Decimal(value)
	return err
}
