package canonical

import (
	"strings"
	"unicode/utf8"
)

// FormatTextCell keeps a spreadsheet from reading text as a formula or a number. Unlike encoding/csv it also quotes
// semicolons, at which spreadsheets in many locales would start a new cell.
func FormatTextCell(text string) string {
	if first, _ := utf8.DecodeRuneInString(text); !IsLetter(first) {
		text = "'" + text
	}
	if strings.ContainsAny(text, ",;\"\t\r\n") {
		return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	return text
}
