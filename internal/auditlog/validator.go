package auditlog

import (
	"fmt"
	"strings"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// ParseValidator parses KEY@HOST:PORT, and returns nil for empty text. The result has its address as Hospital.
func ParseValidator(text string) (*EpochValidator, error) {
	if text == "" {
		return nil, nil
	}
	keyText, address, _ := strings.Cut(text, "@")
	key, err := identity.ParsePublicKey(keyText)
	if err == nil {
		err = membership.ValidateAddress(address)
	}
	if err != nil {
		return nil, fmt.Errorf("validator is %q, expected KEY@HOST:PORT: %w", text, err)
	}
	return &EpochValidator{Hospital: address, Address: address, Key: key}, nil
}
