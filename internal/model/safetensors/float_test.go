package safetensors

import (
	"encoding/binary"
	"math"
	"testing"
)

func decodeBits(dtype DType, bits uint16) float64 {
	var values [1]float64
	dtype.DecodeFloats(values[:], binary.LittleEndian.AppendUint16(nil, bits))
	return values[0]
}

// A conversion through float32 fails for the neighbors of each midpoint.
func TestEncodeFloatsRoundsOnceAtEveryMidpoint(t *testing.T) {
	for dtype, infinityBits := range map[DType]uint16{F16: 0x7c00, BF16: 0x7f80} {
		for bits := range infinityBits {
			value := decodeBits(dtype, bits)
			spacing := dtype.GetSpacing(value)
			if next := decodeBits(dtype, bits+1); bits+1 < infinityBits && next != value+spacing {
				t.Fatalf("%s: GetSpacing(%g)=%g, but the next value is %g", dtype, value, spacing, next)
			}
			midpoint := value + spacing/2
			for input, expected := range map[float64]uint16{
				value:                                 bits,
				math.Nextafter(midpoint, 0):           bits,
				midpoint:                              bits + bits&1,
				math.Nextafter(midpoint, math.Inf(1)): bits + 1,
			} {
				var data [4]byte
				isFinite := dtype.EncodeFloats(data[:], []float64{input, -input})
				actual := binary.LittleEndian.Uint32(data[:])
				if isFinite != (expected != infinityBits) ||
					isFinite && actual != uint32(expected|0x8000)<<16|uint32(expected) {
					t.Fatalf("%s: ±%g encodes as %#x, isFinite=%t, expected %#x",
						dtype, input, actual, isFinite, expected)
				}
			}
		}
	}
}

func TestEncodeFloatsDetectsNonFiniteResults(t *testing.T) {
	const threshold = math.MaxFloat32 + 0x1p103
	for _, test := range []struct {
		dtype    DType
		value    float64
		expected bool
	}{
		{F32, math.Nextafter(threshold, 0), true}, {F32, -threshold, false}, {F32, math.NaN(), false},
		{F64, math.MaxFloat64, true}, {F64, math.Inf(-1), false}, {F16, math.NaN(), false},
	} {
		if actual := test.dtype.EncodeFloats(make([]byte, 8), []float64{test.value}); actual != test.expected {
			t.Errorf("%s: EncodeFloats(%g)=%t, expected %t", test.dtype, test.value, actual, test.expected)
		}
	}
}

// A single element is less than a vector, so it takes the portable loop.
func TestVectorConversionsMatchPortableLoopsOnAll16BitValues(t *testing.T) {
	var data []byte
	for bits := range 1 << 16 {
		data = binary.LittleEndian.AppendUint16(data, uint16(bits))
	}
	for _, dtype := range []DType{F16, BF16} {
		values := make([]float64, 1<<16)
		dtype.DecodeFloats(values, data)
		_, largest := dtype.GetPositiveRange()
		inputs := []float64{largest, -largest}
		for bits, value := range values {
			expected := decodeBits(dtype, uint16(bits))
			if math.Float64bits(value) != math.Float64bits(expected) {
				t.Fatalf("%s: %#x decodes as %x, expected %x", dtype, bits, value, expected)
			}
			if math.Abs(value) < largest {
				midpoint := value + math.Copysign(dtype.GetSpacing(value)/2, value)
				inputs = append(inputs, value, math.Nextafter(midpoint, 0), midpoint,
					math.Nextafter(midpoint, 2*midpoint))
			}
		}
		encoded := make([]byte, 2*len(inputs))
		dtype.EncodeFloats(encoded, inputs)
		for index, input := range inputs {
			expected := floatFormats[dtype].roundTo16Bits(input)
			if actual := binary.LittleEndian.Uint16(encoded[2*index:]); actual != expected {
				t.Fatalf("%s: %x encodes as %#x, expected %#x", dtype, input, actual, expected)
			}
		}
		for _, input := range []float64{math.NaN(), math.Inf(1), -floatFormats[dtype].overflowThreshold} {
			if dtype.EncodeFloats(encoded, []float64{0, 0, input, 0}) {
				t.Errorf("%s: a vector with %g is encoded, expected failure", dtype, input)
			}
		}
	}
}
