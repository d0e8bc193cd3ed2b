// Package canonical holds the text formats and character tables that the ledger's hashes and verdicts depend on.
//
// The standard library's versions change between Go releases: Go 1.27 has other Unicode tables than Go 1.26, and
// another implementation of encoding/json. Validators that disagree on one byte of an entry never agree again, so
// these functions are frozen. Unless stated otherwise, they give the results of Go 1.26, which built version 1.
package canonical

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// runeSet holds, in ascending order, the first rune of each range and the first rune after it.
type runeSet []rune

// parseRuneSet parses ascending, non-adjacent hexadecimal code points and ranges, such as "41-5a aa".
func parseRuneSet(text string) (set runeSet) {
	for item := range strings.FieldsFuncSeq(text, func(character rune) bool { return character <= ' ' }) {
		bounds := strings.Split(item, "-")
		set = append(set, parseRune(bounds[0]), parseRune(bounds[len(bounds)-1])+1)
	}
	return set
}

func parseRune(hexDigits string) rune {
	value, _ := strconv.ParseUint(hexDigits, 16, 32) // Each caller passes 1 to 8 hexadecimal digits.
	return rune(value)
}

func (set runeSet) contains(character rune) bool {
	boundaryCount, _ := slices.BinarySearch(set, character+1)
	return boundaryCount%2 == 1
}

// IsPrintable reports whether character may occur in a name. It refuses control, format and private-use characters
// and all spaces but U+0020. It accepts unassigned code points, so that names may use scripts that Unicode adds later.
func IsPrintable(character rune) bool {
	return utf8.ValidRune(character) && !unprintable.contains(character)
}

// IsPrintableInVersion1 is IsPrintable without the code points that Unicode 15.0 leaves unassigned.
func IsPrintableInVersion1(character rune) bool { return version1Printable.contains(character) }

// IsLetter reports whether character is a letter in Unicode 15.0.
func IsLetter(character rune) bool { return letters.contains(character) }

// escapeOrNonASCII also matches an escaped backslash, so that its second half cannot start another escape.
var escapeOrNonASCII = regexp.MustCompile(`\\\\|\\u[0-9a-f]{4}|\\U00[01][0-9a-f]{5}|[^\x00-\x7f]`)

// FormatError returns the text of err for a log entry. The verb %q escapes the characters that the toolchain's
// Unicode tables do not list as printable, so this function makes that choice again, with IsPrintable.
// err must not contain the text of a library's error.
func FormatError(err error) string {
	return escapeOrNonASCII.ReplaceAllStringFunc(err.Error(), func(match string) string {
		character, _ := utf8.DecodeRuneInString(match)
		if character == '\\' && match != `\\` {
			character = parseRune(match[len(`\u`):])
		}
		switch {
		case character < utf8.RuneSelf:
			return match
		case IsPrintable(character):
			return string(character)
		case character <= 0xffff:
			return fmt.Sprintf(`\u%04x`, character)
		}
		return fmt.Sprintf(`\U%08x`, character)
	})
}
