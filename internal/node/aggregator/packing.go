package aggregator

import (
	"encoding/binary"
	"math/bits"
)

// packValues returns values in as few bits each as the largest needs. The norm limit keeps that near 13 of 32 bits.
//
//	| bit count (1 byte) | two's complement values, least significant bit first | 8 zero bytes |
//
// The zero bytes let each value be read and written as part of a 64-bit word.
func packValues(values []int32) []byte {
	var magnitudes int32
	for _, value := range values {
		magnitudes |= value ^ value>>31
	}
	bitCount := uint(bits.Len32(uint32(magnitudes))) + 1
	packed := make([]byte, 1+(uint(len(values))*bitCount+7)/8+8)
	packed[0] = byte(bitCount)
	var word uint64
	bitIndex, valueMask := uint(8), uint64(1)<<bitCount-1
	for _, value := range values {
		word |= uint64(value) & valueMask << (bitIndex % 8)
		binary.LittleEndian.PutUint64(packed[bitIndex/8:], word)
		// Only the incomplete byte stays in word.
		word >>= (bitIndex%8 + bitCount) & 56
		bitIndex += bitCount
	}
	return packed
}

// unpackValues fills values from packed, which is the result of packValues for as many values.
func unpackValues(values []int32, packed []byte) {
	bitCount := uint(packed[0])
	unusedCount := (32 - bitCount) % 32
	for index := range values {
		bitIndex := 8 + uint(index)*bitCount
		word := binary.LittleEndian.Uint64(packed[bitIndex/8:]) >> (bitIndex % 8)
		values[index] = int32(word) << unusedCount >> unusedCount
	}
}
