package normproof

import (
	"crypto/sha3"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/secagg/field"
)

type (
	scalar = edwards25519.Scalar
	point  = edwards25519.Point
)

const (
	// encodingLength is the length of a point or a scalar in bytes.
	encodingLength = 32
	// wideLength bytes reduce to a uniform scalar.
	wideLength = 64
)

// getGenerators returns H, G₀, G₁ and so on. Nobody knows a relation between them, because they come from a hash.
var getGenerators = sync.OnceValue(func() (generators []*point) {
	stream := newStream("generators")
	for len(generators) < 1+witnessLength+projectionCount {
		if candidate, err := new(point).SetBytes(stream.readBytes(encodingLength)); err == nil {
			generators = append(generators, candidate.MultByCofactor(candidate))
		}
	}
	return generators
})

// stream is the output of cSHAKE256.
type stream struct{ hash *sha3.SHAKE }

// newStream hashes the concatenation of inputs. Each caller has at most one input of variable length.
func newStream(name string, inputs ...[]byte) stream {
	hash := sha3.NewCSHAKE256(nil, []byte("fedledger/norm-proof/"+name))
	_, _ = hash.Write(slices.Concat(inputs...))
	return stream{hash}
}

func (stream stream) readBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = stream.hash.Read(data)
	return data
}

func (stream stream) readScalars(count int) []*scalar {
	scalars := make([]*scalar, count)
	for index := range scalars {
		scalars[index] = reduceBytes(stream.readBytes(wideLength))
	}
	return scalars
}

// reduceBytes returns a little-endian integer of at most wideLength bytes as a scalar.
func reduceBytes(data []byte) *scalar {
	var wide [wideLength]byte
	copy(wide[:], data)
	result, _ := new(scalar).SetUniformBytes(wide[:]) // Only another length is an error.
	return result
}

const bias = 1 << 63

var biasScalar = reduceBytes(binary.LittleEndian.AppendUint64(nil, bias))

// convertInteger does not branch on the sign of value, which may be secret.
func convertInteger(value int64) *scalar {
	result := reduceBytes(binary.LittleEndian.AppendUint64(nil, uint64(value)^bias))
	return result.Subtract(result, biasScalar)
}

func convertIntegers[T int64 | uint32](values []T) []*scalar {
	scalars := make([]*scalar, len(values))
	for index, value := range values {
		scalars[index] = convertInteger(int64(value))
	}
	return scalars
}

func computeDotProduct(left, right []*scalar) *scalar {
	sum := new(scalar)
	for index := range left {
		sum.MultiplyAdd(left[index], right[index], sum)
	}
	return sum
}

// commitSecret returns Commit(values; blinding) in constant time.
func commitSecret(values []*scalar, blinding *scalar) *point {
	scalars := slices.Concat([]*scalar{blinding}, values)
	return edwards25519.NewIdentityPoint().MultiScalarMult(scalars, getGenerators()[:len(scalars)])
}

// commitElements is commitSecret for elements of GF(p). It skips their 222 leading zero bits.
func commitElements(elements []uint32, blinding *scalar) *point {
	generators := getGenerators()
	identity := edwards25519.NewIdentityPoint()
	sum := edwards25519.NewIdentityPoint()
	var addend point
	for bit := bits.Len32(field.Modulus) - 1; bit >= 0; bit-- {
		sum.Double(sum)
		for index, element := range elements {
			sum.Add(sum, addend.Select(generators[1+index], identity, int(element>>bit&1)))
		}
	}
	return sum.Add(sum, addend.ScalarMult(blinding, generators[0]))
}
