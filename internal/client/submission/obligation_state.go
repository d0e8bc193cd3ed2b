package submission

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// A stored obligation is: the encoded update, 4 little-endian bytes a parameter; the Obligation in CBOR; the length of
// that in 4 little-endian bytes; and a checksum of all that precedes it.
const (
	obligationLengthBytes = 4
	checksumBytes         = len(wire.Digest{})
	checksumPurpose       = "obligation-checksum"
)

// ErrCorruptState reports a stored obligation that differs from what WriteState wrote. The workstation must not answer
// from it: a valid proof for a changed update would convict its hospital.
var ErrCorruptState = errors.New("the stored update is corrupt")

// WriteState writes obligation and encoded, the update before masking. The output is as secret as the update.
func (obligation *Obligation) WriteState(writer io.Writer, encoded []int32) error {
	trailer := wire.Encode(obligation)
	trailer = binary.LittleEndian.AppendUint32(trailer, uint32(len(trailer)))
	hasher := wire.Domain{}.NewBulkHasher(checksumPurpose)
	_, _ = hasher.Write(field.AsBytes(encoded)) // A hasher never fails.
	_, _ = hasher.Write(trailer)
	checksum := hasher.GetDigest()
	_, err := writer.Write(field.AsBytes(encoded))
	if err != nil {
		return err
	}
	_, err = writer.Write(append(trailer, checksum[:]...))
	return err
}

// ParseState returns the arguments of the WriteState that wrote data, or ErrCorruptState.
func ParseState(data []byte) (obligation *Obligation, encoded []int32, err error) {
	checksumStart := len(data) - checksumBytes
	lengthStart := checksumStart - obligationLengthBytes
	if lengthStart < 0 ||
		(wire.Domain{}).HashBulk(checksumPurpose, data[:checksumStart]) != wire.Digest(data[checksumStart:]) {
		return nil, nil, fmt.Errorf("%w: the checksum of its %d bytes does not match", ErrCorruptState, len(data))
	}
	updateBytes := max(0, lengthStart-int(binary.LittleEndian.Uint32(data[lengthStart:])))
	obligation, err = wire.Decode[Obligation](data[updateBytes:lengthStart])
	if err != nil || updateBytes != field.ElementSize*obligation.ParameterCount {
		return nil, nil, fmt.Errorf("%w: its %d bytes have an unknown format", ErrCorruptState, len(data))
	}
	encoded = make([]int32, obligation.ParameterCount)
	copy(field.AsBytes(encoded), data)
	return obligation, encoded, nil
}
