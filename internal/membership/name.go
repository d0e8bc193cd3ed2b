package membership

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"tavora.example/fedledger/internal/wire/canonical"
)

var addressPattern = regexp.MustCompile(`^(?:[0-9A-Za-z._%-]+|\[[0-9A-Za-z.:_%-]+\]):[0-9]+$`)

// ValidateAddress accepts an address that others can dial.
func ValidateAddress(address string) error {
	_, portErr := strconv.ParseUint(address[strings.LastIndexByte(address, ':')+1:], 10, 16)
	if portErr != nil || len(address) > MaxAddressBytes || !addressPattern.MatchString(address) {
		return fmt.Errorf("address is %q, expected HOST:PORT of at most %d ASCII characters", address, MaxAddressBytes)
	}
	return nil
}

// ValidateName accepts printable text without surrounding space.
func ValidateName(name string) error {
	if name == "" || len(name) > MaxNameBytes || !utf8.ValidString(name) || strings.Trim(name, " ") != name ||
		strings.ContainsFunc(name, func(character rune) bool { return !canonical.IsPrintable(character) }) {
		return fmt.Errorf("name is %q, expected 1 to %d bytes of printable text without surrounding space",
			name, MaxNameBytes)
	}
	// An entry that names every hospital must fit the log's limit in JSON.
	if strings.ContainsAny(name, `"\<>&`) && len(canonical.EncodeJSON(name))-len(`""`) > MaxNameBytes {
		return fmt.Errorf("name is %q, which has more than %d bytes with its JSON escapes", name, MaxNameBytes)
	}
	return nil
}
