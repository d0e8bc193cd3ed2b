package field

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

var elementGenerator = rapid.OneOf(rapid.Uint32Range(0, Modulus-1),
	rapid.SampledFrom([]uint32{0, 1, 1<<30 - 1, 1 << 30, Modulus - 1}))

// drawVector returns a vector at an arbitrary alignment.
func drawVector(t *rapid.T, length int) []uint32 {
	offset := rapid.IntRange(0, 3).Draw(t, "offset")
	return rapid.SliceOfN(elementGenerator, offset+length, offset+length).Draw(t, "vector")[offset:]
}

func generateVector(length int) []uint32 {
	source, vector := rand.New(rand.NewPCG(1, uint64(length))), make([]uint32, length)
	for index := range vector {
		vector[index] = source.Uint32N(Modulus)
	}
	return vector
}

func reduceReference(value int64) uint32 { return uint32((value%Modulus + Modulus) % Modulus) }

func requireEqual[T comparable](t rapid.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func runKernels(t *testing.T, test func(t *testing.T, kernel kernel)) {
	for _, kernel := range kernels {
		t.Run(kernel.name, func(t *testing.T) { test(t, kernel) })
	}
}

func TestElementArithmetic(t *testing.T) {
	requireEqual(t, "ReduceWide(maximum)", ReduceWide(math.MaxUint64), math.MaxUint64%Modulus)
	rapid.Check(t, func(t *rapid.T) {
		left := elementGenerator.Draw(t, "left")
		right := elementGenerator.Draw(t, "right")
		wide := rapid.Uint64().Draw(t, "wide")
		requireEqual(t, "sum", AddElements(left, right), reduceReference(int64(left)+int64(right)))
		requireEqual(t, "difference", SubtractElements(left, right), reduceReference(int64(left)-int64(right)))
		requireEqual(t, "product", MultiplyElements(left, right), reduceReference(int64(left)*int64(right)))
		requireEqual(t, "ReduceWide", ReduceWide(wide), uint32(wide%Modulus))
		requireEqual(t, "ReduceWide(multiple)", ReduceWide(wide-wide%Modulus), 0)
		if left != 0 {
			requireEqual(t, "left/left", MultiplyElements(left, InvertElement(left)), 1)
		}
	})
}

func TestKernelsMatchReference(t *testing.T) {
	runKernels(t, func(t *testing.T, kernel kernel) {
		rapid.Check(t, func(t *rapid.T) {
			length, factor := rapid.IntRange(0, 4*BlockLength).Draw(t, "length"), elementGenerator.Draw(t, "factor")
			left, right := drawVector(t, length), drawVector(t, length)
			sum, difference, combination := slices.Clone(left), slices.Clone(left), slices.Clone(left)
			kernel.add(sum, right)
			kernel.subtract(difference, right)
			kernel.multiplyAdd(combination, right, factor)
			var product uint32
			for index := range length {
				leftValue, rightValue := int64(left[index]), int64(right[index])
				requireEqual(t, "sum", sum[index], reduceReference(leftValue+rightValue))
				requireEqual(t, "difference", difference[index], reduceReference(leftValue-rightValue))
				requireEqual(t, "combination", combination[index], reduceReference(leftValue+rightValue*int64(factor)))
				product = reduceReference(int64(product) + leftValue*rightValue)
			}
			requireEqual(t, "dot product", kernel.computeDotProduct(left, right), product)
		})
	})
}

func TestDotProductOfLargestElements(t *testing.T) {
	vector := slices.Repeat([]uint32{Modulus - 1}, 1_000_003)
	runKernels(t, func(t *testing.T, kernel kernel) {
		requireEqual(t, "dot product", kernel.computeDotProduct(vector, vector), uint32(len(vector)))
	})
}

func TestSubtractOverlappingVectors(t *testing.T) {
	const length = 5 * BlockLength
	runKernels(t, func(t *testing.T, kernel kernel) {
		for _, starts := range [][2]int{{0, 0}, {0, BlockLength}, {BlockLength, 0}} {
			actual, expected := generateVector(length+BlockLength), generateVector(length+BlockLength)
			kernel.subtract(actual[starts[0]:][:length], actual[starts[1]:][:length])
			for index := range length {
				expected[starts[0]+index] = SubtractElements(expected[starts[0]+index], expected[starts[1]+index])
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("starts=%v: result differs from the sequential loop", starts)
			}
		}
	})
}

func TestIsCanonicalChecksEveryIndex(t *testing.T) {
	runKernels(t, func(t *testing.T, kernel kernel) {
		for _, filler := range []uint32{0, Modulus - 1} {
			vector := slices.Repeat([]uint32{filler}, 3*BlockLength-1)
			requireEqual(t, "isCanonical", kernel.isCanonical(vector), true)
			for index := range vector {
				for _, invalid := range []uint32{Modulus, Modulus + 1, math.MaxUint32} {
					vector[index] = invalid
					if kernel.isCanonical(vector) {
						t.Fatalf("value %d at index %d is accepted", invalid, index)
					}
				}
				vector[index] = filler
			}
		}
	})
}

func TestSignedConversionsInPlace(t *testing.T) {
	valueGenerator := rapid.OneOf(rapid.Int32(),
		rapid.SampledFrom([]int32{math.MinInt32, -Modulus, -1 << 30, 1 - 1<<30, -1, 1<<30 - 1, 1 << 30, Modulus}))
	runKernels(t, func(t *testing.T, kernel kernel) {
		rapid.Check(t, func(t *rapid.T) {
			values := rapid.SliceOfN(valueGenerator, 33, 100).Draw(t, "values")
			signed := slices.Clone(values)
			elements := AsVector[uint32](AsBytes(signed))
			kernel.reduceSigned(elements, signed)
			for index, value := range values {
				requireEqual(t, "element", elements[index], reduceReference(int64(value)))
			}
			LiftSigned(signed, elements)
			for index, value := range values {
				requireEqual(t, "representative", int64(signed[index]),
					int64(reduceReference(int64(value)+Modulus/2))-Modulus/2)
			}
		})
	})
}

func TestViewsAreLittleEndian(t *testing.T) {
	data := AsBytes([]int32{0x04030201, -2})
	requireEqual(t, "equality of the bytes", bytes.Equal(data, []byte{1, 2, 3, 4, 0xfe, 0xff, 0xff, 0xff}), true)
	requireEqual(t, "element", AsVector[uint32](data)[1], 0xfffffffe)
	requireEqual(t, "empty length", len(AsVector[uint32](AsBytes[uint32](nil))), 0)
}

func TestInvalidArgumentsPanic(t *testing.T) {
	long, short := make([]uint32, 3), make([]uint32, 2)
	for name, call := range map[string]func(){
		"AddVector":         func() { AddVector(long, short) },
		"SubtractVector":    func() { SubtractVector(long, short) },
		"MultiplyAddVector": func() { MultiplyAddVector(long, short, 1) },
		"ComputeDotProduct": func() { ComputeDotProduct(short, long) },
		"ReduceSigned":      func() { ReduceSigned(long, nil) },
		"LiftSigned":        func() { LiftSigned(make([]int32, 3), short) },
		"AsVector length":   func() { AsVector[uint32](AsBytes(long)[:5]) },
		"AsVector address":  func() { AsVector[uint32](AsBytes(long)[1:5]) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() { requireEqual(t, "presence of a panic", recover() != nil, true) }()
			call()
		})
	}
}
