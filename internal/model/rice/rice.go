// Package rice compresses the integers of an aggregate with a Rice code. Normally distributed values take about
// 0.2 bits more than their entropy (journal/aggregate-downloads.md).
//
// Each block of 256 values has its own parameter k. A value is mapped to an unsigned one (0, -1, 1, -2, ...), of which
// the lowest k bits are its remainder and the others its quotient. Bits fill each byte from the least significant one.
//
//	block = | 0 |                                 if all values are zero
//	      | | k+1 | remainders | quotients |      each quotient q is q zeros and a one; both parts end on a byte
//	data  = | blocks | 8 zero bytes |             the zero bytes let each value be read as part of a 64-bit word
package rice

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

const (
	blockLength  = 256
	paddingBytes = 8
	// maxBlockBytes follows from k ≤ 31, and from quotients that average at most 2.
	maxBlockBytes = 1 + blockLength*(31+3)/8
)

var errTruncated = errors.New("the data ends within the block")

// GetMaxSize returns the largest size in bytes of the encoding of valueCount values.
func GetMaxSize(valueCount int) int {
	return (valueCount+blockLength-1)/blockLength*maxBlockBytes + paddingBytes
}

// EstimateSize returns about the size in bytes of the encoding of valueCount normally distributed values with the L2
// norm. Values of any other distribution need less.
func EstimateSize(valueCount int, norm uint64) int {
	deviation := float64(norm) / math.Sqrt(float64(max(valueCount, 1)))
	// The logarithm is in quarters of a bit, and 9 quarters are the entropy and the loss at a deviation of 1.
	_, quarterBitCount := math.Frexp(max(deviation*deviation*deviation*deviation, 1))
	return valueCount * (quarterBitCount + 9) / 32
}

// Encode returns the encoding of values. Equal values have equal encodings on every CPU.
func Encode(values []int32) []byte {
	var buffer [maxBlockBytes + paddingBytes]byte
	var data []byte
	for start := 0; start < len(values); start += blockLength {
		block := buffer[:encodeBlock(&buffer, values[start:min(start+blockLength, len(values))])]
		if cap(data)-len(data) < len(block)+paddingBytes {
			// Later blocks are usually about as large, so this is mostly the only allocation.
			data = slices.Grow(data, len(block)*((len(values)-start)/blockLength+1)*17/16+paddingBytes)
		}
		data = append(data, block...)
	}
	return append(data, make([]byte, paddingBytes)...)
}

func encodeBlock(output *[maxBlockBytes + paddingBytes]byte, values []int32) (sizeBytes int) {
	var unsignedBuffer [blockLength]uint32
	unsigned := unsignedBuffer[:len(values)]
	var sum uint64
	for index, value := range values {
		unsigned[index] = uint32(value<<1 ^ value>>31)
		sum += uint64(unsigned[index])
	}
	if sum == 0 {
		output[0] = 0
		return 1
	}
	// A further bit of the remainders would cost more than it saves of the quotients.
	remainderBits := uint(bits.Len64((sum-1)/uint64(2*len(values)))) % 32
	output[0] = byte(remainderBits + 1)
	var word uint64
	bitIndex := uint(8)
	for _, value := range unsigned {
		word |= uint64(value&(1<<remainderBits-1)) << (bitIndex % 8)
		binary.LittleEndian.PutUint64(output[bitIndex/8:], word)
		// Only the incomplete byte stays in word.
		word >>= (bitIndex%8 + remainderBits) & 56
		bitIndex += remainderBits
	}
	quotients := output[(bitIndex+7)/8:]
	clear(quotients[:3*blockLength/8])
	bitIndex = 0
	word = 0
	for _, value := range unsigned {
		oneIndex := bitIndex + uint(value>>remainderBits)
		if oneIndex/64 != (bitIndex-1)/64 {
			word = 0
		}
		word |= 1 << (oneIndex % 64)
		binary.LittleEndian.PutUint64(quotients[oneIndex/64*8:], word)
		bitIndex = oneIndex + 1
	}
	return len(output) - len(quotients) + int(bitIndex+7)/8
}

// Decode fills values from data, which may be of any source. After an error, values has arbitrary content.
func Decode(values []int32, data []byte) error {
	for start := 0; start < len(values); start += blockLength {
		sizeBytes, err := decodeBlock(values[start:min(start+blockLength, len(values))], data)
		if err != nil {
			return fmt.Errorf("packed values from index %d of %d: %w", start, len(values), err)
		}
		data = data[sizeBytes:]
	}
	if len(data) != paddingBytes {
		return fmt.Errorf("%d bytes follow %d packed values, expected %d", len(data), len(values), paddingBytes)
	}
	return nil
}

func decodeBlock(values []int32, data []byte) (sizeBytes int, err error) {
	switch {
	case len(data) == 0:
		return 0, errTruncated
	case data[0] == 0:
		clear(values)
		return 1, nil
	case data[0] > 32:
		return 0, fmt.Errorf("the remainders have %d bits, expected at most 31", data[0]-1)
	}
	remainderBits := uint(data[0]-1) % 32
	quotientStart := 1 + (len(values)*int(remainderBits)+7)/8
	// word holds the unread ones of the 64 bits from wordStart, and the current quotient begins at bitIndex.
	var word uint64
	wordStart := -64
	bitIndex := 0
	remainderIndex := uint(8)
	for index := range values {
		for word == 0 {
			wordStart += 64
			if quotientStart+wordStart/8+paddingBytes > len(data) {
				return 0, errTruncated
			}
			word = binary.LittleEndian.Uint64(data[quotientStart+wordStart/8:])
		}
		oneIndex := wordStart + bits.TrailingZeros64(word)
		word &= word - 1
		remainder := uint32(binary.LittleEndian.Uint64(data[remainderIndex/8:]) >> (remainderIndex % 8))
		unsigned := uint32(oneIndex-bitIndex)<<remainderBits | remainder&(1<<remainderBits-1)
		values[index] = int32(unsigned>>1) ^ -int32(unsigned&1)
		bitIndex = oneIndex + 1
		remainderIndex += remainderBits
	}
	return quotientStart + (bitIndex+7)/8, nil
}
