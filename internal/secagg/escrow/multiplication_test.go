package escrow

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519"
)

// Workstations mask with one library and validators unmask with the other, so any difference would corrupt a sum.
func FuzzMultiplicationsAgreeBetweenLibraries(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	drawBytes := func(length int) []byte {
		data := make([]byte, length)
		_, _ = random.Read(data)
		return data
	}
	// These y coordinates, from −20 to 38, include points of order 1, 2 and 4 and all encodings that are not canonical.
	for value := range byte(39) {
		high := Point(bytes.Repeat([]byte{0xff}, PointLength))
		high[0] -= value
		for _, point := range []Point{{value}, high, Point(drawBytes(PointLength))} {
			f.Add(bytes.Clone(point[:]), drawBytes(2*ScalarLength))
			point[PointLength-1] ^= 0x80
			f.Add(point[:], bytes.Repeat([]byte{0x88}, int(value)))
		}
	}
	f.Fuzz(func(t *testing.T, pointBytes, keyBytes []byte) {
		var point Point
		var uniformBytes [2 * ScalarLength]byte
		copy(point[:], pointBytes)
		copy(uniformBytes[:], keyBytes)
		key := requireValue(edwards25519.NewScalar().SetUniformBytes(uniformBytes[:]))
		if !verifyCommitment(key, requireValue(CommitScalar(key).Decode())) {
			t.Error("CommitScalar differs from ScalarBaseMult")
		}
		actual, isValid := point.ComputeSharedPoint(key)
		element, err := point.Decode()
		if isValid != (err == nil && !IsIdentity(element)) {
			t.Fatalf("point %x: isValid=%t, but Decode gives %v", point, isValid, err)
		}
		if isValid && actual != SharedPoint(element.ScalarMult(key, element).Bytes()) {
			t.Errorf("point %x: shared point is %x, expected %x", point, actual, element.Bytes())
		}
	})
}

// The points outnumber the tables, so the second pass finds some tables deleted.
func TestCachedSharedPointEqualsTheUncachedOne(t *testing.T) {
	points := []Point{offCurvePoint, {}, {1}}
	for index := range maxTableCount + 1 {
		points = append(points, DeriveShareKey([32]byte{byte(index), byte(index >> 8)}).GetPublicKey().getPoint())
	}
	for pass := range 2 {
		key := &DeriveShareKey([32]byte{31: byte(pass + 1)}).scalar
		for _, point := range points {
			expected, isExpectedValid := point.ComputeSharedPoint(key)
			actual, isValid := point.computeSharedPointCached(key)
			if actual != expected || isValid != isExpectedValid {
				t.Fatalf("point=%x gives %x, %t, expected %x, %t", point, actual, isValid, expected, isExpectedValid)
			}
		}
	}
	if len(tables) > maxTableCount {
		t.Errorf("len(tables)=%d, expected at most %d", len(tables), maxTableCount)
	}
}
