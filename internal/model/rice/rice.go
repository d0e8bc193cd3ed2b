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
	maxBlockBytes        = 1 + blockLength*(31+3)/8
	maxQuotientWordCount = 4 * blockLength / 64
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
	quotientStart := 1 + writeRemainders(output[1:], unsigned, remainderBits)
	return quotientStart + writeQuotients(output[quotientStart:], unsigned, remainderBits)
}

// writeRemainders, writeQuotients and their readers are separate loops, so that each keeps its state in registers.
func writeRemainders(output []byte, values []uint32, remainderBits uint) (sizeBytes int) {
	var word uint64
	var bitCount uint
	mask := uint32(1)<<(remainderBits%32) - 1
	for _, value := range values {
		word |= uint64(value&mask) << (bitCount % 64)
		bitCount += remainderBits
		if bitCount >= 32 {
			binary.LittleEndian.PutUint32(output[sizeBytes:], uint32(word))
			sizeBytes += 4
			word >>= 32
			bitCount -= 32
		}
	}
	binary.LittleEndian.PutUint32(output[sizeBytes:], uint32(word))
	return sizeBytes + int(bitCount+7)/8
}

func writeQuotients(output []byte, values []uint32, remainderBits uint) (sizeBytes int) {
	var words [maxQuotientWordCount]uint64
	var bitIndex uint32
	for _, value := range values {
		bitIndex += value >> (remainderBits % 32)
		words[bitIndex/64%maxQuotientWordCount] |= 1 << (bitIndex % 64)
		bitIndex++
	}
	for index, word := range words[:(bitIndex+63)/64] {
		binary.LittleEndian.PutUint64(output[8*index:], word)
	}
	return int(bitIndex+7) / 8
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
	quotientBytes := readQuotients(values, data[min(quotientStart, len(data)):])
	if quotientBytes == 0 {
		return 0, errTruncated
	}
	addRemainders(values, data[1:], remainderBits)
	return quotientStart + quotientBytes, nil
}

// readQuotients returns 0 if data ends too early.
func readQuotients(quotients []int32, data []byte) (sizeBytes int) {
	index, bitIndex := 0, 0
	for start := 0; start+paddingBytes <= len(data); start += 8 {
		for word := binary.LittleEndian.Uint64(data[start:]); word != 0; word &= word - 1 {
			end := 8*start + bits.TrailingZeros64(word) + 1
			quotients[index] = int32(end - 1 - bitIndex)
			bitIndex = end
			index++
			if index == len(quotients) {
				return (end + 7) / 8
			}
		}
	}
	return 0
}

// addRemainders replaces the quotients in values with the signed values.
func addRemainders(values []int32, data []byte, remainderBits uint) {
	mask := uint32(1)<<(remainderBits%32) - 1
	var bitIndex uint
	for index, quotient := range values {
		start := bitIndex / 8
		remainder := uint32(binary.LittleEndian.Uint64(data[start:start+8:start+8])>>(bitIndex%8)) & mask
		unsigned := uint32(quotient)<<(remainderBits%32) | remainder
		values[index] = int32(unsigned>>1) ^ -int32(unsigned&1)
		bitIndex += remainderBits
	}
}
