package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// DecodeTOML decodes content into destination, and refuses unknown keys. Its errors start with path and the line.
func DecodeTOML(path string, content []byte, destination any) error {
	err := toml.NewDecoder(NewReader(bytes.NewReader(content))).DisallowUnknownFields().Decode(destination)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, isInvalid := errors.AsType[*toml.DecodeError](err); isInvalid {
		line, _ := invalid.Position()
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
