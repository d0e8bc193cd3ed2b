package audit

import (
	"bytes"
	"fmt"
	"slices"
)

// detectConversion names what an editor or a transfer has done to line, or returns "". No validator does these.
func detectConversion(line []byte) string {
	switch {
	case bytes.HasPrefix(line, []byte("\xff\xfe")) || bytes.HasPrefix(line, []byte("\xfe\xff")):
		return "the encoding is UTF-16, expected UTF-8"
	case bytes.HasPrefix(line, []byte("\ufeff")):
		return "it starts with a byte order mark"
	case bytes.HasSuffix(line, []byte("\r\n")):
		return "the line ends are CRLF, expected LF"
	case !bytes.HasSuffix(line, []byte("\n")) && bytes.IndexByte(line, '\r') >= 0:
		return "the line ends are CR, expected LF"
	case bytes.HasSuffix(line, []byte(" \n")) || bytes.HasSuffix(line, []byte("\t\n")):
		return "the line ends with white space"
	case string(line) == "\n":
		return "the line is empty"
	default:
		return ""
	}
}

func newConversionError(location, conversion string) error {
	return fmt.Errorf("%s: %s: %w; the validators signed the exact bytes, so copy it again in binary mode "+
		"(in Git, without core.autocrlf) or undo the change, for example with dos2unix",
		location, conversion, ErrConvertedFile)
}

// checkUnconverted examines the first and the last line of a file, which a conversion of the whole file changes.
func checkUnconverted(name string, content []byte) error {
	lines := slices.Collect(bytes.Lines(content))
	for index, line := range lines {
		if conversion := detectConversion(line); conversion != "" && (index == 0 || index == len(lines)-1) {
			return newConversionError(fmt.Sprintf("%s, line %d", name, index+1), conversion)
		}
	}
	return nil
}
