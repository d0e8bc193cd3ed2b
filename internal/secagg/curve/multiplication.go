package curve

import (
	"crypto/subtle"

	"filippo.io/edwards25519"
)

const (
	// A scalar has digitCount digits in base 2^digitWidth, each from −maxDigit to maxDigit.
	digitWidth = 4
	digitCount = 64
	maxDigit   = 8
)

// recodeScalars returns the signed digits of each of scalars, least significant first, and zeros for the other lanes.
func recodeScalars(scalars []edwards25519.Scalar) (digits [digitCount][laneCount]int8) {
	for lane := range scalars {
		encoding := scalars[lane].Bytes()
		// A scalar has 253 bits, so the last digit leaves no carry.
		var carry int8
		for index := range digits {
			digit := int8(encoding[index/2]>>(index%2*digitWidth)&15) + carry
			carry = (digit + maxDigit) >> digitWidth
			digits[index][lane] = digit - carry<<digitWidth
		}
	}
	return digits
}

// multipleTable holds the coordinates x, y, 2z and 2d·t of i times a point at index i.
type multipleTable struct{ x, y, doubledZ, scaledT [maxDigit + 1]element }

// setPoint fills table with the multiples of multiple, which it overwrites.
func (table *multipleTable) setPoint(multiple *point) {
	step := &multiple.operand
	step.setPoint(multiple)
	multiple.setIdentity()
	for index := range maxDigit + 1 {
		if index > 0 {
			multiple.addAddend(step)
		}
		table.x[index] = multiple.x
		table.y[index] = multiple.y
		table.doubledZ[index].add(&multiple.z, &multiple.z)
		table.scaledT[index].multiply(&multiple.t, doubledD)
	}
}

// selectMultiples sets each lane of result to its digit times the point of table. It reads every entry, with a weight
// of 0, 1 or −1, so that neither an address nor a branch depends on a digit.
func (result *addend) selectMultiples(table *multipleTable, digits *[laneCount]int8) {
	var weights, signedWeights [maxDigit + 1]vector
	for lane, digit := range digits {
		signMask := digit >> 7
		magnitude := uint8((digit ^ signMask) - signMask)
		sign := float64(signMask | 1)
		for index := range weights {
			weight := float64(subtle.ConstantTimeByteEq(magnitude, uint8(index)))
			weights[index][lane] = weight
			signedWeights[index][lane] = sign * weight
		}
	}
	x, y := &result.doubledZ, &result.scaledT // These two are free until the sum and the difference are set.
	x.combine(table.x[:], signedWeights[:])
	y.combine(table.y[:], weights[:])
	result.sum.add(y, x)
	result.difference.subtract(y, x)
	result.doubledZ.combine(table.doubledZ[:], weights[:])
	result.scaledT.combine(table.scaledT[:], signedWeights[:])
}

// multiplyByScalars multiplies the first lanes of result by scalars, and the others by 0. It overwrites table.
func (result *point) multiplyByScalars(scalars []edwards25519.Scalar, table *multipleTable) {
	multiple := &result.operand
	table.setPoint(result)
	digits := recodeScalars(scalars)
	result.setIdentity()
	for index := digitCount - 1; index >= 0; index-- {
		multiple.selectMultiples(table, &digits[index])
		result.addAddend(multiple)
		if index > 0 {
			result.doubleRepeatedly(digitWidth)
		}
	}
}
