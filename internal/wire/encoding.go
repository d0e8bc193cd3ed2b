// Package wire defines the encoding, the hashes and the message envelope that all other packages share.
//
// Values are deterministic CBOR (RFC 8949, section 4.2.1), so equal values have equal bytes and equal hashes.
package wire

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// Version is the protocol version: that of the messages and of the execution rules. Both ends of a connection must
// have the same. Stored hashes and signatures do not depend on it.
const Version = 6

// Decoder limits. Message sizes are limited by the transport.
const (
	maxNestingDepth  = 16
	maxArrayElements = 1 << 18
)

// Major types of CBOR items.
const (
	unsignedType   = 0
	byteStringType = 2
	textStringType = 3
	arrayType      = 4
)

// firstLongArgument is the smallest argument that does not fit in the first byte of an item's head.
const firstLongArgument = 24

var (
	encodingMode = requireValue(newEncodingOptions().UserBufferEncMode())
	decodingMode = requireValue(cbor.DecOptions{
		DupMapKey:         cbor.DupMapKeyEnforcedAPF,
		IndefLength:       cbor.IndefLengthForbidden,
		TagsMd:            cbor.TagsForbidden,
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
		FieldNameMatching: cbor.FieldNameMatchingCaseSensitive,
		MaxNestedLevels:   maxNestingDepth,
		MaxArrayElements:  maxArrayElements,
		MaxMapPairs:       maxArrayElements,
	}.DecMode())
)

func newEncodingOptions() cbor.EncOptions {
	options := cbor.CoreDetEncOptions()
	options.NilContainers = cbor.NilContainerAsEmpty
	options.Time = cbor.TimeRFC3339NanoUTC
	return options
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Encode returns the deterministic encoding of value. It panics if the type of value has no encoding.
// It does not check that strings are valid UTF-8 or that arrays are within the limit, as Decode does.
func Encode(value any) []byte {
	return requireValue(encodingMode.Marshal(value))
}

// IsArray reports whether data starts with the head of an array.
func IsArray(data []byte) bool { return len(data) > 0 && data[0]>>5 == arrayType }

// Decode parses data, which must hold exactly one T and no unknown field. It accepts encodings that Encode does not
// produce, such as null or a missing field for a zero value, so pointers inside the result may be nil. Compare either
// raw bytes or decoded values, never one with the other.
func Decode[T any](data []byte) (*T, error) {
	value := new(T)
	if err := decodingMode.Unmarshal(data, value); err != nil {
		return nil, fmt.Errorf("decode %T from %d bytes: %w", *value, len(data), err)
	}
	return value, nil
}
