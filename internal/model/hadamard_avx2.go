//go:build goexperiment.simd && amd64

package model

import (
	"simd/archsimd"

	"tavora.example/fedledger/internal/secagg/lanes"
)

const integerLaneCount = 8

// For the distances 1, 2 and 4 within a vector, these hold the other lane of each lane's pair, and the lane's own sign.
var (
	partnerLanes = []uint32{1, 0, 3, 2, 5, 4, 7, 6, 2, 3, 0, 1, 6, 7, 4, 5, 4, 5, 6, 7, 0, 1, 2, 3}
	laneSigns    = []int32{1, -1, 1, -1, 1, -1, 1, -1, 1, 1, -1, -1, 1, 1, -1, -1, 1, 1, 1, 1, -1, -1, -1, -1}
)

func multiplySignsAVX2(values, signs []int32) int {
	if !archsimd.X86.AVX2() {
		return 0
	}
	vectors := lanes.Split[archsimd.Int32x8](values)
	for index, sign := range lanes.Split[archsimd.Int32x8](signs)[:len(vectors)] {
		vectors[index] = vectors[index].Mul(sign)
	}
	archsimd.ClearAVXUpperBits()
	return len(vectors) * integerLaneCount
}

// transformHadamardAVX2 returns the first distance that it has left to transformHadamard.
func transformHadamardAVX2(values []int32) int {
	if !archsimd.X86.AVX2() || len(values) < integerLaneCount {
		return 1
	}
	vectors := lanes.Split[archsimd.Int32x8](values)
	partners := [3]archsimd.Uint32x8(lanes.Split[archsimd.Uint32x8](partnerLanes))
	signs := [3]archsimd.Int32x8(lanes.Split[archsimd.Int32x8](laneSigns))
	for index, vector := range vectors {
		vector = vector.Permute(partners[0]).Add(vector.Mul(signs[0]))
		vector = vector.Permute(partners[1]).Add(vector.Mul(signs[1]))
		vectors[index] = vector.Permute(partners[2]).Add(vector.Mul(signs[2]))
	}
	distance := 1
	// Each pass covers two distances, which halves the loads and stores. An odd one comes first.
	if len(vectors)&0x5555_5555 == 0 {
		for index := 1; index < len(vectors); index += 2 {
			left, right := vectors[index-1], vectors[index]
			vectors[index-1] = left.Add(right)
			vectors[index] = left.Sub(right)
		}
		distance = 2
	}
	for ; distance < len(vectors); distance *= 4 {
		for start := 0; start < len(vectors); start += 4 * distance {
			first := vectors[start:][:distance]
			second := vectors[start+distance:][:distance]
			third := vectors[start+2*distance:][:distance]
			fourth := vectors[start+3*distance:][:distance]
			for index := range first {
				lowSum, lowDifference := first[index].Add(second[index]), first[index].Sub(second[index])
				highSum, highDifference := third[index].Add(fourth[index]), third[index].Sub(fourth[index])
				first[index] = lowSum.Add(highSum)
				second[index] = lowDifference.Add(highDifference)
				third[index] = lowSum.Sub(highSum)
				fourth[index] = lowDifference.Sub(highDifference)
			}
		}
	}
	archsimd.ClearAVXUpperBits()
	return len(values)
}
