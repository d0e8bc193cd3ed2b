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

// UnmarshalBinary implements encoding.BinaryUnmarshaler for a zero Immutable.
func (immutable *Immutable[T]) UnmarshalBinary(data []byte) error {
	immutable.once.Do(func() { immutable.encoding = bytes.Clone(data) })
	return decodingMode.Unmarshal(data, &immutable.value)
}
