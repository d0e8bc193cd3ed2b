package auditlog

import (
	"cmp"
	"fmt"
	"strings"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// EpochValidator is one validator of an Epoch.
type EpochValidator struct {
	Hospital string             `json:"hospital"`
	Address  string             `json:"address"`
	Key      identity.PublicKey `json:"key"`
}

// ListEpochValidators returns the validators of hospitals, in index order.
func ListEpochValidators(hospitals []membership.Hospital) (validators []EpochValidator) {
	for _, hospital := range membership.ListValidators(hospitals) {
		validators = append(validators, EpochValidator{hospital.Name, hospital.Address, hospital.Key})
	}
	return validators
}

// ParseValidator parses KEY@HOST:PORT, and returns nil for empty text. The result has its address as Hospital.
func ParseValidator(text string) (*EpochValidator, error) {
	if text == "" {
		return nil, nil
	}
	keyText, address, _ := strings.Cut(text, "@")
	key, err := identity.ParsePublicKey(keyText)
	if err == nil {
		err = cmp.Or(membership.ValidateAddress(address), membership.CheckZone(address))
	}
	if err != nil {
		return nil, fmt.Errorf("validator is %q, expected KEY@HOST:PORT: %w", text, err)
	}
	return &EpochValidator{Hospital: address, Address: address, Key: key}, nil
}
