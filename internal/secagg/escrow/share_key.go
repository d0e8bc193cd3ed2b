package escrow

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"slices"

	"tavora.example/fedledger/internal/wire"
)

const (
	publicShareKeyLength    = 65
	authenticationTagLength = 16

	// CiphertextLength is the length of one validator's encrypted Shares, encapsulated key included.
	CiphertextLength = publicShareKeyLength + 2*ScalarLength + authenticationTagLength
)

// The HPKE suite. A seal and an open cost 17% less with P-256 than with X25519; see journal/share-escrow.md.
var (
	suiteKEM  = hpke.DHKEM(ecdh.P256())
	suiteKDF  = hpke.HKDFSHA256()
	suiteAEAD = hpke.AES128GCM()
)

// PublicShareKey is a validator's HPKE public key, an uncompressed P-256 point. Its text form is hexadecimal.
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

// Validate returns an error unless shares can be encrypted to key.
func (key PublicShareKey) Validate() error {
	if _, err := suiteKEM.NewPublicKey(key[:]); err != nil {
		// The library's text is left out, because this error can become the reason in a log entry.
		return fmt.Errorf("share key %s is not a P-256 point", key)
	}
	return nil
}

// PrivateShareKey decrypts a validator's shares.
type PrivateShareKey struct{ key hpke.PrivateKey }

// DeriveShareKey returns the key that the secret seed determines (DeriveKeyPair of RFC 9180).
func DeriveShareKey(seed [32]byte) *PrivateShareKey {
	key, err := suiteKEM.DeriveKeyPair(seed[:])
	if err != nil {
		panic(fmt.Errorf("derive share key from a %d-byte seed: %w", len(seed), err))
	}
	return &PrivateShareKey{key}
}

// GetPublicKey returns the key to which workstations encrypt.
func (key *PrivateShareKey) GetPublicKey() PublicShareKey {
	return PublicShareKey(key.key.PublicKey().Bytes())
}

// Format implements fmt.Formatter and prints a placeholder for every verb.
func (PrivateShareKey) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, redactedText) }

// encryptionContext binds a ciphertext to its round, workstation and commitments. Without it, a workstation could
// check in with a copy of another's ciphertexts, drop out, and have the other's mask key published.
type encryptionContext wire.Digest

func newEncryptionContext(domain wire.Domain, workstation uint32, commitments Commitments) encryptionContext {
	return encryptionContext(domain.Hash("share-encryption", workstation, commitments))
}

func (context encryptionContext) getInfo(validatorIndex int) []byte {
	return binary.BigEndian.AppendUint32(context[:], uint32(validatorIndex))
}

// encryptShares returns zero bytes for a malformed recipient, whose owner then holds no share.
func (context encryptionContext) encryptShares(
	recipient PublicShareKey, validatorIndex int, shares Shares,
) ([]byte, error) {
	key, err := suiteKEM.NewPublicKey(recipient[:])
	if err != nil {
		return make([]byte, CiphertextLength), nil
	}
	plaintext := slices.Concat(shares.MaskKey[:], shares.SelfMaskSeed[:])
	return hpke.Seal(key, suiteKDF, suiteAEAD, context.getInfo(validatorIndex), plaintext)
}

// decryptShares returns nil unless ciphertext was made for key, context and validatorIndex.
func (context encryptionContext) decryptShares(key *PrivateShareKey, validatorIndex int, ciphertext []byte) *Shares {
	if len(ciphertext) != CiphertextLength {
		return nil
	}
	plaintext, err := hpke.Open(key.key, suiteKDF, suiteAEAD, context.getInfo(validatorIndex), ciphertext)
	if err != nil {
		return nil
	}
	return &Shares{MaskKey: Scalar(plaintext), SelfMaskSeed: Scalar(plaintext[ScalarLength:])}
}
