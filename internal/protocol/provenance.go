package protocol

import (
	"fmt"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// MaxDataVersionBytes holds a SHA-256 digest in hexadecimal, with a prefix.
const MaxDataVersionBytes = 80

// Provenance is what a workstation states about the origin of its update. The ledger records it, and cannot check it.
type Provenance struct {
	// Trainer is the digest of the trainer's archive, or zero for code that has none.
	Trainer     wire.Digest
	DataVersion string
}

// Validate checks DataVersion.
func (provenance Provenance) Validate() error {
	if version := provenance.DataVersion; len(version) > MaxDataVersionBytes || !membership.IsSingleLine(version) {
		return fmt.Errorf("data version is %.100q, expected at most %d bytes of UTF-8 text without control characters",
			version, MaxDataVersionBytes)
	}
	return nil
}

// MarshalBinary implements encoding.BinaryMarshaler. One item for each member keeps a batch within its limits.
func (provenance Provenance) MarshalBinary() ([]byte, error) {
	return append(provenance.Trainer[:], provenance.DataVersion...), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (provenance *Provenance) UnmarshalBinary(data []byte) error {
	if len(data) < len(provenance.Trainer) {
		return fmt.Errorf("provenance has %d bytes, expected at least %d", len(data), len(provenance.Trainer))
	}
	provenance.DataVersion = string(data[copy(provenance.Trainer[:], data):])
	return provenance.Validate()
}

// AddProvenance returns what a workstation signs in a round of study, given the result of AddClippingFlag.
func AddProvenance(
	domain wire.Domain, contribution wire.Digest, study membership.StudyID, provenance Provenance,
) wire.Digest {
	if study == 0 && provenance == (Provenance{}) {
		return contribution
	}
	return domain.Hash("contribution-provenance", contribution, study, provenance.Trainer, provenance.DataVersion)
}

// GetProvenance returns that of the member at index.
func (manifest *BatchManifest) GetProvenance(index int) Provenance {
	if index < len(manifest.Provenances) {
		return manifest.Provenances[index]
	}
	return Provenance{}
}
