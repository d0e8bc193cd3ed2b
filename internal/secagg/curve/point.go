package curve

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/bits"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const cofactor = 8

// Constants of RFC 8032, section 5.1.
var (
	scalarD          = parseElement("a3785913ca4deb75abd841414d0a700098e879777940c78c73fe6f2bee6c0352")
	rootOfMinusOne   = broadcastElement(parseElement("b0a00e4a271beec478e42fad0618432fa7d7fb3d99004d2b0bdfc14f8024832b"))
	curveD           = broadcastElement(scalarD)
	doubledD         = broadcastElement(new(field.Element).Add(scalarD, scalarD))
	one              = broadcastElement(new(field.Element).One())
	minusOneEncoding = Encoding(new(field.Element).Negate(new(field.Element).One()).Bytes())
)

func parseElement(littleEndianHex string) *field.Element {
	data, _ := hex.DecodeString(littleEndianHex) // SetBytes rejects a partial result.
	value, err := new(field.Element).SetBytes(data)
	if err != nil {
		panic(err)
	}
	return value
}

// point holds one point in each lane, in extended coordinates of magnitude 1. The formulas are those of RFC 8032,
// section 5.1.4. They are complete: no point of the curve is a special case.
type point struct {
	x, y, z, t element
	// The other fields hold intermediate values. They are not local variables because the stack is not aligned.
	e, f, g, h element
	operand    addend
	pair       [2]element
}

// addend is a point in the form that an addition reads: y+x, y−x, 2z and 2d·t, of magnitude 2 at most.
type addend struct{ sum, difference, doubledZ, scaledT element }

func (result *point) setIdentity() {
	result.x = element{}
	result.y = *one
	result.z = *one
	result.t = element{}
}

func (result *addend) setPoint(source *point) {
	result.sum.add(&source.y, &source.x)
	result.difference.subtract(&source.y, &source.x)
	result.doubledZ.add(&source.z, &source.z)
	result.scaledT.multiply(&source.t, doubledD)
}

func (result *point) addPoint(other *point) {
	result.operand.setPoint(other)
	result.addAddend(&result.operand)
}

func (result *point) addAddend(other *addend) {
	e, f, g, h := &result.e, &result.f, &result.g, &result.h
	a, b, c, d := &result.x, &result.y, &result.t, &result.z
	e.subtract(&result.y, &result.x)
	h.add(&result.y, &result.x)
	a.multiply(e, &other.difference)
	b.multiply(h, &other.sum)
	c.multiply(&result.t, &other.scaledT)
	d.multiply(&result.z, &other.doubledZ)
	e.subtract(b, a)
	f.subtract(d, c)
	g.add(d, c)
	h.add(b, a)
	result.x.multiply(e, f)
	result.y.multiply(g, h)
	result.z.multiply(f, g)
	result.t.multiply(e, h)
}

// doubleRepeatedly multiplies result by 2^count, for a positive count. Only the last doubling computes t.
func (result *point) doubleRepeatedly(count int) {
	e, f, g, h := &result.e, &result.f, &result.g, &result.h
	a, b, c := &result.x, &result.y, &result.z
	for range count {
		e.add(&result.x, &result.y)
		a.square(&result.x)
		b.square(&result.y)
		c.square(&result.z)
		e.square(e)
		h.add(a, b)
		g.subtract(a, b)
		c.add(c, c)
		e.subtract(h, e) // The magnitude is 3.
		f.add(c, g)      // The magnitude is 4.
		result.y.multiply(g, h)
		result.x.multiply(e, f)
		result.z.multiply(f, g)
	}
	result.t.multiply(e, h)
}

// multiplyByInteger multiplies each lane by factor, which is public and positive.
func (result *point) multiplyByInteger(factor uint) {
	base := &result.operand
	base.setPoint(result)
	doublingCount := 0
	for bit := bits.Len(factor) - 2; bit >= 0; bit-- {
		doublingCount++
		if factor>>bit&1 == 1 {
			result.doubleRepeatedly(doublingCount)
			result.addAddend(base)
			doublingCount = 0
		}
	}
	if doublingCount > 0 {
		result.doubleRepeatedly(doublingCount)
	}
}

// decode sets the first lanes to encodings, which are public. Any other lane, and each one whose encoding is not on the
// curve, gets the identity. Like the library, it accepts encodings that are not canonical.
func (result *point) decode(encodings []Encoding) (isOnCurve [laneCount]bool) {
	// x² = u/v, where u = y²−1 and v = d·y²+1 is never 0. With w = (u·v)^((p−5)/8), the square of u·w is u/v times
	// u·v·w². That factor is 1 or −1 if u/v is a nonzero square, and 0 if u is 0.
	u, v, w := &result.e, &result.f, &result.g
	roots := &result.pair
	y := &result.y
	y.decode(encodings)
	u.square(y)
	v.multiply(u, curveD)
	u.subtract(u, one)
	v.add(v, one)
	v.multiply(u, v)
	w.raiseToRootExponent(v, &result.pair)
	roots[0].multiply(u, w)
	roots[1].multiply(&roots[0], rootOfMinusOne)
	w.squareAndMultiply(w, 1, v)

	var rootWeights, ordinateWeights [2]vector
	for lane, factor := range w.encode() {
		switch {
		case lane >= len(encodings):
		case factor == Encoding{1} || factor == Encoding{}:
			rootWeights[0][lane] = 1
		case factor == minusOneEncoding:
			rootWeights[1][lane] = 1
		}
		ordinateWeights[0][lane] = rootWeights[0][lane] + rootWeights[1][lane]
		ordinateWeights[1][lane] = 1 - ordinateWeights[0][lane]
		isOnCurve[lane] = ordinateWeights[0][lane] == 1
	}
	result.x.combine(roots[:], rootWeights[:])
	abscissas := result.x.encode()
	for lane := range encodings {
		sign := 1 - 2*float64(abscissas[lane][0]&1^encodings[lane][EncodingLength-1]>>7)
		rootWeights[0][lane] *= sign
		rootWeights[1][lane] *= sign
	}
	result.x.combine(roots[:], rootWeights[:])
	result.pair = [2]element{*y, *one}
	y.combine(result.pair[:], ordinateWeights[:])
	result.z = *one
	result.t.multiply(&result.x, &result.y)
	return isOnCurve
}

// encode returns the canonical encoding of each lane.
func (result *point) encode() [laneCount]Encoding {
	inverse, x, y := &result.e, &result.f, &result.g
	inverse.invert(&result.z, &result.pair)
	x.multiply(&result.x, inverse)
	y.multiply(&result.y, inverse)
	encodings := y.encode()
	for lane, abscissa := range x.encode() {
		encodings[lane][EncodingLength-1] |= abscissa[0] << 7
	}
	return encodings
}

// decodeWithHints reports whether each of hints is the x coordinate of its encoding, and if so acts as decode.
func (result *point) decodeWithHints(encodings, hints []Encoding) bool {
	var ordinates [laneCount]Encoding
	for lane := copy(ordinates[:], encodings); lane < laneCount; lane++ {
		ordinates[lane] = Identity
	}
	for lane, hint := range hints {
		// The lowest bit is the sign only below the modulus. The test refuses a valid hint with probability 2^-63.
		isCanonical := binary.LittleEndian.Uint64(hint[EncodingLength-8:]) < math.MaxInt64
		if !isCanonical || hint[0]&1 != encodings[lane][EncodingLength-1]>>7 {
			return false
		}
	}
	x, y, e, f := &result.x, &result.y, &result.e, &result.f
	x.decode(hints)
	y.decode(ordinates[:])
	result.z = *one
	result.t.multiply(x, y)
	// The curve's equation is (y−x)·(y+x) − d·t² = 1.
	e.subtract(y, x)
	f.add(y, x)
	e.multiply(e, f)
	f.squareAndMultiply(&result.t, 1, curveD)
	e.subtract(e, f)
	e.carry()
	for _, value := range e.encode() {
		if value != (Encoding{1}) {
			return false
		}
	}
	return true
}

// exportLanes converts each lane to the library's type.
func (result *point) exportLanes() (points [laneCount]*edwards25519.Point) {
	var coordinates [laneCount][4]field.Element
	for index, coordinate := range []*element{&result.x, &result.y, &result.z, &result.t} {
		for lane, encoding := range coordinate.encode() {
			_, _ = coordinates[lane][index].SetBytes(encoding[:]) // Only another length is an error.
		}
	}
	for lane, values := range coordinates {
		exported, err := new(edwards25519.Point).SetExtendedCoordinates(&values[0], &values[1], &values[2], &values[3])
		if err != nil {
			panic(fmt.Errorf("curve: lane %d has left the curve: %w", lane, err))
		}
		points[lane] = exported
	}
	return points
}
