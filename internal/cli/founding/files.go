package founding

import (
	"bytes"
	"encoding/json"
	"fmt"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// SignatureVersion is the version of the signature file's format.
const SignatureVersion = 1

// SignatureFile carries one founder's result of SignDraft.
type SignatureFile struct {
	Version     int                `json:"version"`
	Hospital    string             `json:"hospital"`
	Fingerprint wire.Digest        `json:"fingerprint"`
	Signature   identity.Signature `json:"signature"`
}

// LoadDraft reads a genesis file that may still lack signatures.
func LoadDraft(path string) (*membership.Genesis, error) {
	return textfile.ParseFile(path, membership.ParseDraft)
}

// LoadGenesis reads a genesis file that all founders have signed.
func LoadGenesis(path string) (*membership.Genesis, error) {
	return textfile.ParseFile(path, membership.ParseGenesis)
}

// LoadSignature reads a signature file that is meant for charter. CombineSignatures verifies the signature.
func LoadSignature(path string, charter *membership.Charter) (*SignatureFile, error) {
	file, err := textfile.ParseFile(path, func(content []byte) (*SignatureFile, error) {
		return parseJSON[SignatureFile](content, "the output of 'fedledger genesis sign'")
	})
	if err != nil {
		return nil, err
	}
	if expected := charter.ComputeLedgerID(); file.Version != SignatureVersion || file.Fingerprint != expected {
		return nil, fmt.Errorf("%s has version %d and fingerprint %v, expected %d and %v",
			path, file.Version, file.Fingerprint, SignatureVersion, expected)
	}
	return file, nil
}

// parseJSON refuses unknown fields. Its error names the expected content with description.
func parseJSON[T any](content []byte, description string) (*T, error) {
	value := new(T)
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return nil, fmt.Errorf("the file is not %s: %w", description, err)
	}
	return value, nil
}

func saveJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return durable.ReplaceFile(path, append(content, '\n'), 0o644)
}
