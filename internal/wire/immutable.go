package wire

import (
	"bytes"
	"sync"
)

// Immutable holds a value that is encoded at most once, however often the values that point to it are. Its encoding is
// a byte string. It is safe for concurrent use.
type Immutable[T any] struct {
	value    T
	once     sync.Once
	encoding []byte
	hashOnce sync.Once
	digest   Digest
}

// NewImmutable takes ownership of value.
func NewImmutable[T any](value T) *Immutable[T] { return &Immutable[T]{value: value} }

// Get returns the value. The caller must not modify it.
func (immutable *Immutable[T]) Get() *T { return &immutable.value }

// MarshalBinary implements encoding.BinaryMarshaler.
func (immutable *Immutable[T]) MarshalBinary() ([]byte, error) {
	immutable.once.Do(func() { immutable.encoding = Encode(&immutable.value) })
	return immutable.encoding, nil
}

// GetEncoding returns the value's encoding and its digest, which is computed at most once too.
func (immutable *Immutable[T]) GetEncoding() (encoding []byte, digest Digest) {
	encoding, _ = immutable.MarshalBinary() // It cannot fail.
	immutable.hashOnce.Do(func() { immutable.digest = HashBytes(encoding) })
	return encoding, immutable.digest
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler for a zero Immutable.
func (immutable *Immutable[T]) UnmarshalBinary(data []byte) error {
	immutable.once.Do(func() { immutable.encoding = bytes.Clone(data) })
	return decodingMode.Unmarshal(data, &immutable.value)
}
