// Package textfile reads the text files that people supply.
package textfile

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxSizeBytes holds a genesis file or a receipt with thousands of epochs, and refuses a log given by mistake.
const MaxSizeBytes = 128 << 20

// NewReader returns source as UTF-8 without a byte order mark. Windows PowerShell redirects output as UTF-16.
func NewReader(source io.Reader) io.Reader {
	return transform.NewReader(source, unicode.BOMOverride(transform.Nop))
}

// ReadFile reads path through NewReader.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(NewReader(file), MaxSizeBytes+1))
	if len(content) > MaxSizeBytes {
		err = fmt.Errorf("%s has more than %d bytes", path, MaxSizeBytes)
	}
	return content, errors.Join(err, file.Close())
}

// ParseFile passes the result of ReadFile to parse, and adds path to its error.
func ParseFile[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	content, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}
