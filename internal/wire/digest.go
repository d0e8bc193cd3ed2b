package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Digest is a 256-bit hash. Its text form is hexadecimal.
type Digest [32]byte

// HashBytes returns the SHA-256 hash of data. It names content, such as a model file; use Domain.Hash for statements.
func HashBytes(data []byte) Digest { return sha256.Sum256(data) }

func (digest Digest) String() string { return hex.EncodeToString(digest[:]) }

// MarshalText implements encoding.TextMarshaler.
func (digest Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, digest[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (digest *Digest) UnmarshalText(text []byte) error { return DecodeHex(digest[:], text) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (digest Digest) MarshalBinary() ([]byte, error) { return digest[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (digest *Digest) UnmarshalBinary(data []byte) error { return CopyExact(digest[:], data) }

// CopyExact copies source to destination, which must have the same length.
func CopyExact(destination, source []byte) error {
	if len(source) != len(destination) {
		return fmt.Errorf("value has %d bytes, expected %d", len(source), len(destination))
	}
	copy(destination, source)
	return nil
}

// DecodeHex fills destination from hexadecimal text of exactly its length.
func DecodeHex(destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("value has %d hexadecimal digits, expected %d", len(text), 2*len(destination))
	}
	_, err := hex.Decode(destination, text)
	return err
}
