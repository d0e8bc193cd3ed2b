package wire

import (
	"errors"
	"fmt"
)

// ErrLimit reports an encoding that exceeds its Limits.
var ErrLimit = errors.New("limit exceeded")

// Limits bounds an encoding that another party sent, and so the time and memory that decoding it takes.
type Limits struct {
	MaxBytes int
	// MaxItemCount bounds the CBOR items at all depths: numbers, strings, arrays, maps and their keys. A one-byte
	// item, such as null, decodes to a whole element of a slice, so MaxBytes alone does not bound the memory.
	MaxItemCount int
}

// Check returns the number of items in data, or an error if data exceeds limits. It allocates nothing, and reads at
// most MaxItemCount item heads. Decode reports malformed data.
func (limits Limits) Check(data []byte) (itemCount int, err error) {
	if len(data) > limits.MaxBytes {
		return 0, fmt.Errorf("%w: encoding has %d bytes, expected at most %d", ErrLimit, len(data), limits.MaxBytes)
	}
	for len(data) > 0 {
		if itemCount == limits.MaxItemCount {
			return 0, fmt.Errorf("%w: encoding has more than %d items", ErrLimit, limits.MaxItemCount)
		}
		itemCount++
		data = skipItemHead(data)
	}
	return itemCount, nil
}

// skipItemHead returns data after the head of its first item, and after the content if that item is a string. The
// elements of an array or a map follow its head as items of their own (RFC 8949, section 3).
func skipItemHead(data []byte) []byte {
	majorType := data[0] >> 5
	argument := uint64(data[0] & 31)
	data = data[1:]
	if argument >= firstLongArgument {
		argumentLength := min(1<<(argument-firstLongArgument), len(data))
		argument = 0
		for _, digit := range data[:argumentLength] {
			argument = argument<<8 | uint64(digit)
		}
		data = data[argumentLength:]
	}
	if majorType == byteStringType || majorType == textStringType {
		return data[min(argument, uint64(len(data))):]
	}
	return data
}

// DecodeWithin is Decode for data that must be within limits.
func DecodeWithin[T any](data []byte, limits Limits) (*T, error) {
	if _, err := limits.Check(data); err != nil {
		return nil, fmt.Errorf("decode %T: %w", *new(T), err)
	}
	return Decode[T](data)
}
