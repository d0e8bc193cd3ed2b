package model

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/secagg/prg"
)

// A packed coordinate has too small a range for the outliers of a tensor. So each block of packed coordinates is
// rotated by public pseudorandom signs and a Walsh-Hadamard transform, which makes them nearly normally distributed.
// Validators rotate the sum back in integers, which is exact (journal/packing.md).
const (
	// The length of a block is a power of two. maxBlockLength times any unpacked sum fits an int32.
	minBlockLength, maxBlockLength = 1 << 10, 1 << 16
	// minClampRatio is the least ratio of a member's range to the root mean square of a block. Clamping the coordinates
	// beyond it shortens the block by at most 1.2%, so a tensor with a larger block is clipped as a whole.
	minClampRatio = 2.5
	// minFixedClampRatio replaces it under a fixed limit, where an unclipped update must have its exact weight.
	// A coordinate exceeds it with a probability below 2·e⁻³².
	minFixedClampRatio = 8
	// fixedPointRootMeanSquare is that of a tensor's largest block before the transform, whose results stay below 2³¹.
	fixedPointRootMeanSquare = 1 << 30 / maxBlockLength
)

// getRotationSigns returns 1 or -1 for each coordinate of a block.
var getRotationSigns = sync.OnceValue(func() []int32 {
	signs := make([]int32, 0, maxBlockLength)
	source := prg.NewWordStream([32]byte([]byte("fedledger/model/rotation-signs/1")))
	for len(signs) < maxBlockLength {
		for _, word := range source.DrawWords(tileLength) {
			signs = append(signs, int32(word)>>31|1)
		}
	}
	return signs
})

// nearestWords makes roundProducts round to the nearest integer.
var nearestWords = slices.Repeat([]uint32{1 << 31}, tileLength)

var blockPool = sync.Pool{New: func() any { return new([maxBlockLength]int32) }}

// splitBlocks divides chunks further, so that each is either one block or has no packed coordinate.
func (packing Packing) splitBlocks(chunks []chunk) (parts []chunk) {
	for _, rest := range chunks {
		packedEnd := min(rest.end, packing.GetPackedCount(rest.tensorIndex))
		for rest.start < packedEnd {
			block := rest
			block.end = rest.start + min(maxBlockLength, 1<<(bits.Len(uint(packedEnd-rest.start))-1))
			parts = append(parts, block)
			rest.start = block.end
		}
		if rest.start < rest.end {
			parts = append(parts, rest)
		}
	}
	return parts
}

// isBlock reports whether a result of splitBlocks is packed.
func (packing Packing) isBlock(chunk chunk) bool {
	return chunk.start < packing.GetPackedCount(chunk.tensorIndex)
}

// clipBlocks lowers the factors until each block fits the range of the packed coordinates. Under a fixed limit, all
// weights keep one factor.
func (update *update) clipBlocks() {
	isLimitFixed := update.encoding.NormLimit != 0
	maxShare := float64(update.budgets.packedScale) / float64(update.budgets.scale) / minClampRatio
	if isLimitFixed {
		maxShare *= minClampRatio / minFixedClampRatio
	}
	commonFactor := 1.0
	for index := range update.tensors {
		if tensor := &update.tensors[index]; tensor.maxBlockMeanSquare > 0 {
			tensor.factor = min(tensor.factor, maxShare*tensor.limit/math.Sqrt(tensor.maxBlockMeanSquare))
			commonFactor = min(commonFactor, tensor.factor)
		}
	}
	for index := range update.tensors {
		if tensor := &update.tensors[index]; isLimitFixed && tensor.role == roleWeight {
			tensor.factor = min(tensor.factor, commonFactor)
		}
	}
}

// computeLevelNorm returns the norm that the tensor's level follows. For a packed tensor, that is the norm which it
// would have if all blocks were like the largest. The few rows of an embedding that have changed then fit their range.
func (tensor *tensorUpdate) computeLevelNorm() float64 {
	return math.Sqrt(max(tensor.squaredNorm, tensor.maxBlockMeanSquare*float64(tensor.CountElements())))
}

// roundBlock writes the coordinates of block to integers.
func (update *update) roundBlock(integers []int32, block chunk, source *prg.WordStream) {
	tensor := &update.tensors[block.tensorIndex]
	if tensor.maxBlockMeanSquare == 0 {
		clear(integers)
		return
	}
	fixedPointFactor := fixedPointRootMeanSquare / math.Sqrt(tensor.maxBlockMeanSquare)
	tensor.forEachTile(block.start, block.end, func(start int, differences, _ []float64) {
		roundProducts(integers[start-block.start:], differences, nearestWords, fixedPointFactor)
	})
	multiplySigns(integers, getRotationSigns())
	transformHadamard(integers)
	factor := update.budgets.getScale(update.weight) * tensor.factor / tensor.limit / fixedPointFactor /
		math.Sqrt(float64(len(integers)))
	limit := update.budgets.ComputePackedLimit(update.weight)
	for part := range slices.Chunk(integers, tileLength) {
		var products tile
		addSums(products[:], part, factor, 0, float64(limit))
		roundProducts(part, products[:], source.DrawWords(tileLength), 1)
	}
}

// applyBlock is applyChunk for a block.
func (step tensorStep) applyBlock(block chunk, sums []int32) {
	buffer := blockPool.Get().(*[maxBlockLength]int32)
	defer blockPool.Put(buffer)
	rotated := buffer[:copy(buffer[:], sums)]
	step.resolution /= rotateBack(rotated)
	// The rounding errors of a whole block reach each value, so a change of sign cannot be told from them.
	step.overshoot = 0
	step.applyChunk(block, rotated, nil)
}

// rotateBack replaces the coordinates of a block with their differences, in integer units times the result.
func rotateBack(values []int32) (factor float64) {
	transformHadamard(values)
	multiplySigns(values, getRotationSigns())
	return math.Sqrt(float64(len(values)))
}

// measureBlock is measureTile for a block.
func (tensor *tensorUpdate) measureBlock(step tensorStep, block chunk, integers []int32) (squaredError float64) {
	buffer := blockPool.Get().(*[maxBlockLength]int32)
	defer blockPool.Put(buffer)
	rotated := buffer[:copy(buffer[:], integers)]
	step.resolution /= rotateBack(rotated)
	tensor.forEachTile(block.start, block.end, func(start int, differences, _ []float64) {
		squaredError += step.measureTile(differences, start, rotated[start-block.start:], nil)
	})
	return squaredError
}

func multiplySigns(values, signs []int32) {
	for index := multiplySignsAVX2(values, signs); index < len(values); index++ {
		values[index] *= signs[index]
	}
}

// transformHadamard multiplies values by the Hadamard matrix of their length, which is a power of two. Doing so twice
// multiplies them by that length.
func transformHadamard(values []int32) {
	for distance := transformHadamardAVX2(values); distance < len(values); distance *= 2 {
		for start := 0; start < len(values); start += 2 * distance {
			lefts, rights := values[start:][:distance], values[start+distance:][:distance]
			for index, left := range lefts {
				lefts[index] = left + rights[index]
				rights[index] = left - rights[index]
			}
		}
	}
}
