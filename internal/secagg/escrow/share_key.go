package escrow

import (
	"crypto/hpke"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"io"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/wire"
)

const (
	publicShareKeyLength = 65
	// edwardsKeyPrefix starts no encoding of a P-256 point.
	edwardsKeyPrefix = 0xed
)

// PublicShareKey is a validator's encryption key: edwardsKeyPrefix, a compressed edwards25519 point and 32 zero bytes.
// A key that format version 1 announced is an uncompressed P-256 point. The text form is hexadecimal.
type PublicShareKey [publicShareKeyLength]byte

func (key PublicShareKey) String() string { return hex.EncodeToString(key[:]) }

// MarshalText implements encoding.TextMarshaler.
func (key PublicShareKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, key[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It does not call Validate.
func (key *PublicShareKey) UnmarshalText(text []byte) error { return wire.DecodeHex(key[:], text) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (key PublicShareKey) MarshalBinary() ([]byte, error) { return key[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It does not call Validate.
func (key *PublicShareKey) UnmarshalBinary(data []byte) error { return wire.CopyExact(key[:], data) }

func newPublicShareKey(point Point) PublicShareKey {
	key := PublicShareKey{edwardsKeyPrefix}
	copy(key[1:], point[:])
	return key
}

func (key PublicShareKey) getPoint() Point { return Point(key[1:]) }

func (key PublicShareKey) isEdwards() bool { return key == newPublicShareKey(key.getPoint()) }

// Validate returns an error unless shares can be encrypted to key.
func (key PublicShareKey) Validate() error {
	if !key.isEdwards() {
		return key.ValidateP256()
	}
	element, err := key.getPoint().Decode()
	if err != nil || IsIdentity(element) {
		return fmt.Errorf("share key %s has small order or is not an edwards25519 point", key)
	}
	return nil
}

// PrivateShareKey decrypts a validator's shares.
type PrivateShareKey struct {
	scalar    edwards25519.Scalar
	publicKey PublicShareKey
	p256Key   hpke.PrivateKey
}

// DeriveShareKey returns the key that the secret seed determines.
func DeriveShareKey(seed [32]byte) *PrivateShareKey {
	key := &PrivateShareKey{p256Key: deriveP256Key(seed)}
	uniformBytes := sha512.Sum512(append([]byte("fedledger/share-key"), seed[:]...))
	_, _ = key.scalar.SetUniformBytes(uniformBytes[:]) // Only another length is an error.
	key.publicKey = newPublicShareKey(CommitScalar(&key.scalar))
	return key
}

// GetPublicKey returns the key to which workstations encrypt.
func (key *PrivateShareKey) GetPublicKey() PublicShareKey { return key.publicKey }

// HasPublicKey reports whether publicKey is that of key, now or in format version 1.
func (key *PrivateShareKey) HasPublicKey(publicKey PublicShareKey) bool {
	return publicKey == key.publicKey || publicKey == key.getP256PublicKey()
}

// Format implements fmt.Formatter and prints a placeholder for every verb.
func (PrivateShareKey) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, redactedText) }
