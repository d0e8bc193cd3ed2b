package safetensors

import (
	"encoding/binary"
	"math"
	"unsafe"

	"github.com/x448/float16"
)

// floatFormat holds the parameters of an IEEE 754 binary format.
type floatFormat struct {
	fractionBits, exponentBias int
	overflowThreshold          float64 // the smallest magnitude that rounds to infinity
}

var floatFormats = map[DType]floatFormat{
	F16:  {10, 15, 0x1p16 - 0x1p4},
	BF16: {7, 127, 0x1p128 - 0x1p119},
	F32:  {23, 127, 0x1p128 - 0x1p103},
	F64:  {52, 1023, math.Inf(1)},
}

// IsFloat reports whether dtype is F16, BF16, F32 or F64, the types that the methods in this file accept.
func (dtype DType) IsFloat() bool {
	_, isFloat := floatFormats[dtype]
	return isFloat
}

// GetSpacing returns the distance between adjacent values of dtype at magnitude (one unit in the last place).
func (dtype DType) GetSpacing(magnitude float64) float64 {
	format := floatFormats[dtype]
	return math.Ldexp(1, max(math.Ilogb(magnitude), 1-format.exponentBias)-format.fractionBits)
}

// GetPositiveRange returns the smallest positive and the largest finite value of dtype.
func (dtype DType) GetPositiveRange() (smallest, largest float64) {
	format := floatFormats[dtype]
	smallest = math.Ldexp(1, 1-format.exponentBias-format.fractionBits)
	return smallest, math.Ldexp(2-math.Ldexp(1, -format.fractionBits), format.exponentBias)
}

// SplitElements views the start of data as count elements. Loops over the view need no bounds checks, and byte
// arrays have no alignment or byte order. It panics if data is too short.
func SplitElements[Element [2]byte | [4]byte | [8]byte](data []byte, count int) []Element {
	if count == 0 {
		return nil
	}
	var element Element
	return unsafe.Slice((*Element)(unsafe.Pointer(unsafe.SliceData(data))), len(data)/len(element))[:count]
}

// DecodeFloats widens the first len(values) elements of data, exactly.
func (dtype DType) DecodeFloats(values []float64, data []byte) {
	format := floatFormats[dtype]
	switch dtype {
	case F16:
		elements := SplitElements[[2]byte](data, len(values))[:len(values)]
		for index := format.decode16BitsAVX2(values, elements); index < len(values); index++ {
			values[index] = float64(float16.Frombits(binary.LittleEndian.Uint16(elements[index][:])).Float32())
		}
	case BF16:
		elements := SplitElements[[2]byte](data, len(values))[:len(values)]
		for index := format.decode16BitsAVX2(values, elements); index < len(values); index++ {
			values[index] = float64(math.Float32frombits(uint32(binary.LittleEndian.Uint16(elements[index][:])) << 16))
		}
	case F32:
		elements := SplitElements[[4]byte](data, len(values))[:len(values)]
		for index := range values {
			values[index] = float64(math.Float32frombits(binary.LittleEndian.Uint32(elements[index][:])))
		}
	case F64:
		elements := SplitElements[[8]byte](data, len(values))[:len(values)]
		// All supported architectures are little-endian.
		copy(unsafe.Slice((*[8]byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)), elements)
	default:
		panic("safetensors: DecodeFloats on dtype " + dtype)
	}
}

// EncodeFloats rounds values once, to nearest with ties to even, into the start of data. It returns false, with data
// partly written, if a result would not be finite.
func (dtype DType) EncodeFloats(data []byte, values []float64) (isFinite bool) {
	format := floatFormats[dtype]
	if dtype == F16 || dtype == BF16 {
		count := format.encode16BitsAVX2(SplitElements[[2]byte](data, len(values)), values)
		data = data[2*count:]
		values = values[count:]
	}
	for _, value := range values {
		if !(math.Abs(value) < format.overflowThreshold) {
			return false
		}
	}
	switch dtype {
	case F16, BF16:
		elements := SplitElements[[2]byte](data, len(values))[:len(values)]
		for index, value := range values {
			binary.LittleEndian.PutUint16(elements[index][:], format.roundTo16Bits(value))
		}
	case F32:
		elements := SplitElements[[4]byte](data, len(values))[:len(values)]
		for index, value := range values {
			binary.LittleEndian.PutUint32(elements[index][:], math.Float32bits(float32(value)))
		}
	case F64:
		elements := SplitElements[[8]byte](data, len(values))[:len(values)]
		for index, value := range values {
			binary.LittleEndian.PutUint64(elements[index][:], math.Float64bits(value))
		}
	default:
		panic("safetensors: EncodeFloats on dtype " + dtype)
	}
	return true
}

// roundTo16Bits rounds a value below the overflow threshold. A conversion through float32 would round twice.
func (format floatFormat) roundTo16Bits(value float64) uint16 {
	bits := math.Float64bits(value)
	exponent := max(int(bits>>52&0x7ff)-1023, 1-format.exponentBias)
	// The float64 spacing at addend equals the target spacing at value, so the addition rounds and leaves the
	// significand, with its leading bit, in the low bits. A carry out of the significand increments the exponent.
	addend := math.Float64frombits(uint64(exponent+52-format.fractionBits+1023) << 52)
	significand := uint16(math.Float64bits(math.Abs(value) + addend))
	return uint16(bits>>48)&0x8000 | (uint16(exponent+format.exponentBias-1)<<format.fractionBits + significand)
}
