package membership

import (
	"bytes"
	"encoding/json"
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// GenesisVersion is the version of new genesis files. It selects the rules under which a ledger starts.
const GenesisVersion = 6

// FirstEpoch is the epoch of the founding validators.
const FirstEpoch = 1

// Charter is the part of a genesis file that the founders sign.
type Charter struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	// FoundedUnixMillis is the ledger's time until the first notices are ordered.
	FoundedUnixMillis int64 `json:"founded_unix_millis"`
	// Model is the digest of the first model's canonical file.
	Model      wire.Digest `json:"model_digest"`
	Membership Membership  `json:"membership"`
}

// Genesis is the root of trust of a ledger.
type Genesis struct {
	Charter
	// Signatures holds each founding hospital's signature of the ledger ID, by hospital name.
	Signatures map[string]identity.Signature `json:"signatures"`
	// Epochs proves the changes of validators up to the export of this copy. The ledger ID does not cover it, and
	// auditlog.NewGenesisVerifier verifies it.
	Epochs []EpochProof `json:"epochs,omitempty"`
}

// EpochProof is an auditlog.Proof of an epoch entry.
type EpochProof struct {
	Entry string `json:"entry"`
	Text  string `json:"proof"`
}

// ComputeLedgerID returns the fingerprint of charter, which every later signature is bound to.
func (charter *Charter) ComputeLedgerID() wire.Digest { return wire.Domain{}.Hash("genesis", charter) }

// Validate checks the content of charter.
func (charter *Charter) Validate() error {
	if charter.Version < 1 || charter.Version > GenesisVersion {
		return fmt.Errorf("version is %d, expected 1 to %d", charter.Version, GenesisVersion)
	}
	if err := ValidateName(charter.Name); err != nil {
		return fmt.Errorf("consortium %w", err)
	}
	if err := charter.Membership.Validate(); err != nil {
		return err
	}
	return charter.validatePolicy()
}

// GetCommittee returns the validators of the first epoch.
func (charter *Charter) GetCommittee() *identity.Committee {
	return NewCommittee(charter.ComputeLedgerID(), FirstEpoch, charter.Membership.Hospitals)
}

// Sign returns a founding hospital's signature of charter.
func (charter *Charter) Sign(key *identity.PrivateKey) identity.Signature {
	return key.Sign(charter.ComputeFoundingDigest())
}

// ComputeFoundingDigest returns what each founder signs.
func (charter *Charter) ComputeFoundingDigest() wire.Digest {
	return wire.Domain{Ledger: charter.ComputeLedgerID()}.Hash("founding")
}

// VerifySignatures requires the signature of every founding hospital.
func (genesis *Genesis) VerifySignatures() error {
	digest := genesis.ComputeFoundingDigest()
	for _, hospital := range genesis.Membership.Hospitals {
		if !hospital.Key.Verify(digest, genesis.Signatures[hospital.Name]) {
			return fmt.Errorf("the signature of hospital %q is missing or is for other content", hospital.Name)
		}
	}
	return nil
}

// Format returns the genesis file.
func (genesis *Genesis) Format() ([]byte, error) {
	data, err := json.MarshalIndent(genesis, "", " ")
	return append(data, '\n'), err
}

// ParseDraft parses a genesis file that may still lack signatures.
func ParseDraft(data []byte) (*Genesis, error) {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	var genesis Genesis
	if err := decoder.Decode(&genesis); err != nil {
		return nil, fmt.Errorf("parse genesis file: %w", err)
	}
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	return &genesis, nil
}

// ParseGenesis parses a genesis file that all founding hospitals have signed.
func ParseGenesis(data []byte) (*Genesis, error) {
	genesis, err := ParseDraft(data)
	if err != nil {
		return nil, err
	}
	if err := genesis.VerifySignatures(); err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	return genesis, nil
}

// RequestVersion is the format version of a hospital's request to found or join a consortium.
const RequestVersion = 1

// ComputeRequestDigest returns what hospital signs in its request. It uses the zero domain, because a founder signs
// before the ledger exists.
func ComputeRequestDigest(version int, hospital Hospital, workstations []Workstation) wire.Digest {
	return wire.Domain{}.Hash("founding-request", version, hospital, workstations)
}
