package membership

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// MaxConfigurationBytes limits the keys and values of a Configuration, which is part of each round's opening.
const MaxConfigurationBytes = 4 << 10

var identifierPattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_./@-]{0,63}$`)

// Configuration holds the values that every trainer receives, such as a learning rate. The ledger does not interpret
// them. It is immutable.
type Configuration map[string]string

// MergeChanges returns a copy of configuration with changes. An empty value removes its key.
func (configuration Configuration) MergeChanges(changes map[string]string) (Configuration, error) {
	merged := Configuration{}
	maps.Copy(merged, configuration)
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		switch {
		case changes[key] != "":
			merged[key] = changes[key]
		case merged[key] == "":
			return nil, fmt.Errorf("the configuration has no key %q to remove", key)
		default:
			delete(merged, key)
		}
	}
	return merged, nil
}

// Validate checks the keys, the values and their total size.
func (configuration Configuration) Validate() error {
	sizeBytes := 0
	for _, key := range slices.Sorted(maps.Keys(configuration)) {
		if err := validateIdentifier("configuration key", key); err != nil {
			return err
		}
		value := configuration[key]
		if value == "" || !IsSingleLine(value) {
			return fmt.Errorf("configuration value %s=%q, expected UTF-8 text without control characters", key, value)
		}
		sizeBytes += len(key) + len(value)
	}
	return checkRange("the configuration's size in bytes", sizeBytes, 0, MaxConfigurationBytes)
}

// IsSingleLine accepts UTF-8 text without control characters.
func IsSingleLine(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, isControlCharacter)
}

func isControlCharacter(character rune) bool {
	return character < ' ' || character >= 0x7f && character <= 0x9f
}

func validateIdentifier(description, text string) error {
	if identifierPattern.MatchString(text) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected a letter or _, then up to 63 letters, digits or characters of _./@-",
		description, text)
}
