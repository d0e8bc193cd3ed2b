package workstation

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"path/filepath"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
)

// Genesis is the root of trust of a ledger. It is immutable, so any number of clients can share it.
type Genesis struct {
	membership *membership.Membership
	directory  *membership.Directory
	committee  *identity.Committee
	// verifier has followed the epochs that the file proves.
	verifier          *auditlog.Verifier
	foundedUnixMillis int64
}

// ParseGenesis parses a genesis file and verifies the signatures of all founding hospitals. A file from
// `fedledger genesis export` also proves the changes of validators up to its export.
func ParseGenesis(data []byte) (*Genesis, error) {
	parsed, err := membership.ParseGenesis(data)
	if err != nil {
		return nil, err
	}
	verifier, err := auditlog.NewStrictGenesisVerifier(parsed)
	if err != nil {
		return nil, err
	}
	return &Genesis{
		membership: &parsed.Membership, directory: membership.NewDirectory(&parsed.Membership),
		committee: parsed.GetCommittee(), verifier: verifier, foundedUnixMillis: parsed.FoundedUnixMillis,
	}, nil
}

// GetLedgerID returns the hexadecimal fingerprint of the ledger.
func (genesis *Genesis) GetLedgerID() string { return genesis.committee.Ledger.String() }

func (genesis *Genesis) newTrust() *submission.Trust {
	return submission.NewTrustFromVerifier(genesis.verifier, genesis.membership.Hospitals)
}

// Key is the Ed25519 identity key of a workstation.
type Key struct {
	private *identity.PrivateKey
	// directory is empty unless the key is from LoadKey.
	directory string
}

// GenerateKey returns a new random key.
func GenerateKey() (*Key, error) {
	private, err := identity.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	return &Key{private: private}, nil
}

// NewKeyFromSeed returns the key that RFC 8032 derives from the secret seed.
func NewKeyFromSeed(seed [ed25519.SeedSize]byte) *Key {
	return &Key{private: identity.NewKeyFromSeed(seed)}
}

// DeriveSecret returns a symmetric key for the purpose label. It reveals nothing of key.
func (key *Key) DeriveSecret(label string) [sha256.Size]byte {
	mac := hmac.New(sha256.New, key.private.GetEd25519().Seed())
	mac.Write([]byte("fedledger/derived-secret/" + label))
	return [sha256.Size]byte(mac.Sum(nil))
}

// LoadKey reads the file identity.key in keyDirectory.
func LoadKey(keyDirectory string) (*Key, error) {
	private, err := keyfile.LoadIdentity(keyDirectory)
	if err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(keyDirectory)
	if err != nil {
		return nil, err
	}
	return &Key{private: private, directory: directory}, nil
}

// GetPublicKey returns the hexadecimal public key, which the hospital enrolls.
func (key *Key) GetPublicKey() string { return key.private.GetPublicKey().String() }

// String names the key without its secret bytes.
func (key *Key) String() string { return key.private.String() }
