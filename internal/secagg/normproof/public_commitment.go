package normproof

import (
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"
)

// A scalar has digitCount signed digits, which are at most maxDigit in magnitude.
const (
	digitBits  = 10
	digitCount = 26
	maxDigit   = 1 << (digitBits - 1)
)

// getGeneratorMultiples returns each generator times 2^(j·digitBits) at index j.
var getGeneratorMultiples = sync.OnceValue(func() [][digitCount]point {
	tables := make([][digitCount]point, len(getGenerators()))
	for index, generator := range getGenerators() {
		multiple := *generator
		for position := range digitCount {
			tables[index][position] = multiple
			for range digitBits {
				multiple.Double(&multiple)
			}
		}
	}
	return tables
})

// commitPublic returns the sum of each of scalars times its generator, H first. It takes variable time.
// It adds each multiple to the bucket of its digit, which takes half the additions of the library's method.
func commitPublic(scalars []*scalar) *point {
	buckets := make([]point, maxDigit+1)
	sum := edwards25519.NewIdentityPoint()
	for digit := range buckets {
		buckets[digit] = *sum
	}
	tables := getGeneratorMultiples()
	for index, value := range scalars {
		var encoding [encodingLength + 4]byte
		copy(encoding[:], value.Bytes())
		carry := 0
		for position := range digitCount {
			offset := position * digitBits
			digit := carry + int(binary.LittleEndian.Uint32(encoding[offset/8:])>>(offset%8))%(2*maxDigit)
			carry = 0
			if digit > maxDigit {
				carry = 1
				bucket := &buckets[2*maxDigit-digit]
				bucket.Subtract(bucket, &tables[index][position])
			} else {
				buckets[digit].Add(&buckets[digit], &tables[index][position])
			}
		}
	}
	// The bucket of each digit is in that many of the running sums.
	runningSum := edwards25519.NewIdentityPoint()
	for digit := maxDigit; digit > 0; digit-- {
		sum.Add(sum, runningSum.Add(runningSum, &buckets[digit]))
	}
	return sum
}
