package founding

import (
	"bytes"
	"encoding/json"
	"fmt"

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
	return loadGenesisFile(path, membership.ParseDraft)
}

// LoadGenesis reads a genesis file that all founders have signed.
func LoadGenesis(path string) (*membership.Genesis, error) {
	return loadGenesisFile(path, membership.ParseGenesis)
}

func loadGenesisFile(path string, parse func([]byte) (*membership.Genesis, error)) (*membership.Genesis, error) {
	data, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	genesis, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// LoadSignature reads a signature file that is meant for charter. Complete verifies the signature.
func LoadSignature(path string, charter *membership.Charter) (*SignatureFile, error) {
	data, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file := &SignatureFile{}
	if err := decodeJSON(data, file); err != nil {
		return nil, fmt.Errorf("%s: parse signature file (the output of 'fedledger genesis sign'): %w", path, err)
	}
	if expected := charter.ComputeLedgerID(); file.Version != SignatureVersion || file.Fingerprint != expected {
		return nil, fmt.Errorf("%s has version %d and fingerprint %v, expected %d and %v",
			path, file.Version, file.Fingerprint, SignatureVersion, expected)
	}
	return file, nil
}

// decodeJSON refuses unknown fields.
func decodeJSON(data []byte, destination any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(destination)
}
