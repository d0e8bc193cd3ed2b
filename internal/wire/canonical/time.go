package canonical

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// FormatTime returns value in RFC 3339 and UTC, without trailing zeros in the fraction of a second.
func FormatTime(value time.Time) string {
	value = value.UTC()
	return fmt.Sprintf("%04d-%02d-%02dT%02d:%02d:%02d%sZ", value.Year(), value.Month(), value.Day(),
		value.Hour(), value.Minute(), value.Second(), formatFraction(uint64(value.Nanosecond()), 9))
}

// formatFraction returns numerator/10^digitCount from the decimal point to the last nonzero digit, or "" for 0.
func formatFraction(numerator uint64, digitCount int) string {
	return strings.TrimRight(fmt.Sprintf(".%0*d", digitCount, numerator), ".0")
}

// FormatDuration returns a text like "1h0m2.5s" or "100ms".
func FormatDuration(duration time.Duration) string {
	text := ""
	nanoseconds := uint64(duration)
	if duration < 0 {
		text = "-"
		nanoseconds = -nanoseconds
	}
	switch {
	case nanoseconds == 0:
		return "0s"
	case nanoseconds < 1e3:
		return fmt.Sprintf("%s%dns", text, nanoseconds)
	case nanoseconds < 1e6:
		return fmt.Sprintf("%s%d%sµs", text, nanoseconds/1e3, formatFraction(nanoseconds%1e3, 3))
	case nanoseconds < 1e9:
		return fmt.Sprintf("%s%d%sms", text, nanoseconds/1e6, formatFraction(nanoseconds%1e6, 6))
	}
	seconds := nanoseconds / 1e9
	if seconds >= 3600 {
		text += fmt.Sprintf("%dh", seconds/3600)
	}
	if seconds >= 60 {
		text += fmt.Sprintf("%dm", seconds/60%60)
	}
	return fmt.Sprintf("%s%d%ss", text, seconds%60, formatFraction(nanoseconds%1e9, 9))
}

var (
	durationTerm  = regexp.MustCompile(`^([0-9]*)(?:\.([0-9]*))?([^0-9.]+)`)
	durationUnits = map[string]uint64{
		"ns": 1, "us": 1e3, "\u00b5s": 1e3, "\u03bcs": 1e3, "ms": 1e6, "s": 1e9, "m": 60e9, "h": 3600e9,
	}
)

// ParseDuration parses an optional sign, followed by "0" or by decimal numbers with units, such as "1m30.5s".
func ParseDuration(text string) (duration time.Duration, isValid bool) {
	text, isNegative := strings.CutPrefix(text, "-")
	if !isNegative {
		text = strings.TrimPrefix(text, "+")
	}
	if text == "" || text == "0" {
		return 0, text == "0"
	}
	var total uint64
	for text != "" {
		match := durationTerm.FindStringSubmatch(text)
		if match == nil {
			return 0, false
		}
		nanoseconds, isValid := parseDurationTerm(match[1], match[2], durationUnits[match[3]])
		total += nanoseconds
		if !isValid || total > 1<<63 {
			return 0, false
		}
		text = text[len(match[0]):]
	}
	if isNegative {
		return -time.Duration(total), true
	}
	return time.Duration(total), total <= math.MaxInt64
}

func parseDurationTerm(integerDigits, fractionDigits string, unit uint64) (nanoseconds uint64, isValid bool) {
	count, err := strconv.ParseUint("0"+integerDigits, 10, 64)
	if err != nil || integerDigits+fractionDigits == "" || unit == 0 || count > 1<<63/unit {
		return 0, false
	}
	// Version 1 ignored the digits after a numerator of 2^63 and scaled in float64. Its proposals depend on that.
	numerator := uint64(0)
	denominator := 1.0
	for _, digit := range fractionDigits {
		next := 10*numerator + uint64(digit-'0')
		if numerator > 1<<63/10 || next > 1<<63 {
			break
		}
		numerator = next
		denominator *= 10
	}
	nanoseconds = count*unit + uint64(float64(numerator)*(float64(unit)/denominator))
	return nanoseconds, nanoseconds <= 1<<63
}
