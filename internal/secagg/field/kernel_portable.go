package field

var portableKernel = kernel{
	"portable", addPortable, subtractPortable, multiplyAddPortable, computeDotProductPortable,
	isCanonicalPortable, reduceSignedPortable,
}

// A pair is two elements in one uint64. The compiler merges its loads and stores.
const (
	pairOne     = 1<<32 | 1
	pairModulus = Modulus * pairOne
)

func loadPair(vector []uint32) uint64 { return uint64(vector[0]) | uint64(vector[1])<<32 }

// addPair adds pair, whose halves are at most Modulus, to the first two elements of dst.
func addPair(dst []uint32, pair uint64) {
	sum := loadPair(dst) + pair
	sum = (sum + (sum+pairOne)>>31&pairOne) & pairModulus
	dst[0], dst[1] = uint32(sum), uint32(sum>>32)
}

func addPortable(dst, src []uint32) {
	for ; len(dst) >= 8 && len(src) >= 8; dst, src = dst[8:], src[8:] {
		addPair(dst, loadPair(src))
		addPair(dst[2:], loadPair(src[2:]))
		addPair(dst[4:], loadPair(src[4:]))
		addPair(dst[6:], loadPair(src[6:]))
	}
	for index, element := range src {
		dst[index] = AddElements(dst[index], element)
	}
}

func subtractPortable(dst, src []uint32) {
	for ; len(dst) >= 8 && len(src) >= 8; dst, src = dst[8:], src[8:] {
		addPair(dst, loadPair(src)^pairModulus)
		addPair(dst[2:], loadPair(src[2:])^pairModulus)
		addPair(dst[4:], loadPair(src[4:])^pairModulus)
		addPair(dst[6:], loadPair(src[6:])^pairModulus)
	}
	for index, element := range src {
		dst[index] = SubtractElements(dst[index], element)
	}
}

func multiplyAddPortable(dst, src []uint32, factor uint32) {
	dst = dst[:len(src)]
	for index, element := range src {
		dst[index] = reduceOnce(uint32(foldWide(uint64(dst[index]) + uint64(element)*uint64(factor))))
	}
}

// multiplyFour returns the dot product of the first four elements, which fits in 64 bits.
func multiplyFour(left, right []uint32) uint64 {
	return uint64(left[0])*uint64(right[0]) + uint64(left[1])*uint64(right[1]) +
		uint64(left[2])*uint64(right[2]) + uint64(left[3])*uint64(right[3])
}

func computeDotProductPortable(left, right []uint32) uint32 {
	var sum uint64
	for ; len(left) >= 8 && len(right) >= 8; left, right = left[8:], right[8:] {
		sum += foldWide(multiplyFour(left, right)) + foldWide(multiplyFour(left[4:], right[4:]))
	}
	for index, element := range left {
		sum += foldWide(uint64(element) * uint64(right[index]))
	}
	return ReduceWide(sum)
}

// markPair returns a number that has a bit outside pairModulus exactly when a half of pair is not canonical.
func markPair(pair uint64) uint64 { return pair | (pair + pairOne) }

func isCanonicalPortable(vector []uint32) bool {
	var marks uint64
	for ; len(vector) >= 8; vector = vector[8:] {
		marks |= markPair(loadPair(vector)) | markPair(loadPair(vector[2:])) | markPair(loadPair(vector[4:])) |
			markPair(loadPair(vector[6:]))
	}
	for _, element := range vector {
		marks |= markPair(uint64(element))
	}
	return marks&^pairModulus == 0
}

func reduceSignedPortable(dst []uint32, src []int32) {
	dst = dst[:len(src)]
	for index, value := range src {
		// Modulo 2³², subtracting 2 from a negative value adds 2·Modulus.
		dst[index] = reduceOnce(uint32(value + value>>31<<1))
	}
}
