// Package prg expands seeds into vectors that are uniform on the field, and adds sums of such masks to a vector.
//
// A Seed holds an AES-128 key (bytes 0-15) and a secret nonce (bytes 16-27), which prevents a key search from
// attacking many masks at once; bytes 28-31 are unused. Attempt a of a seed is the AES-CTR key stream whose counter
// block is the nonce, with a XORed into its last byte, followed by a big-endian 32-bit block index. Element i of the
// mask is little-endian 32-bit word i, modulo p = 2³¹−1, of the first attempt in which that word is below 2p.
// Each element has exactly two preimages, and a rejection moves no other element, so expansion can start at any tile.
package prg

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/field"
)

const (
	// OffsetAlignment is the granularity of offsets, in elements.
	OffsetAlignment = 1024
	// TileLength elements fit the L1 cache.
	TileLength = 4 * OffsetAlignment
	// maxMaskLength is the number of words that the 32-bit block index addresses.
	maxMaskLength = blockLength << 32
	// chunkLength is the number of elements over which a kernel amortizes the setup of one seed.
	chunkLength = 4 * TileLength
	// maxGroupSize is the number of seeds in one task: about 0.25 ms with VAES and 2 ms without.
	maxGroupSize = 128
)

// Seed determines a mask. It must be uniformly random or the output of a hash function.
type Seed [32]byte

// Term is a mask and its sign.
type Term struct {
	Seed       Seed
	IsNegative bool
}

// chunk is large enough that the allocator aligns it to a page.
type chunk [chunkLength]uint32

var chunkPool = sync.Pool{New: func() any { return new(chunk) }}

// sumFunction sets sum[:length] to the sum of some masks from element offset, and may overwrite the rest of sum.
type sumFunction func(sum *chunk, offset, length int)

// kernel implements expansion for one instruction set. All kernels give identical results.
type kernel struct {
	name           string
	newSumFunction func(seeds []Seed) sumFunction
}

// kernels lists the kernels that this build and CPU support, fastest first.
var kernels = append(listSIMDKernels(), kernel{"portable", newPortableSumFunction})

// GetKernelName returns the instruction set of mask expansion: "vaes512", "vaes256" or "portable".
func GetKernelName() string { return kernels[0].name }

// group is up to maxGroupSize terms of one sign.
type group struct {
	sumMasks sumFunction
	applySum func(dst, sum []uint32)
}

// MaskSet is a sum of signed masks. It is safe for concurrent use.
type MaskSet struct{ groups []group }

// NewMaskSet returns the sum of terms.
func NewMaskSet(terms []Term) *MaskSet { return kernels[0].newMaskSet(terms) }

func (kernel kernel) newMaskSet(terms []Term) *MaskSet {
	var positive, negative []Seed
	for _, term := range terms {
		if term.IsNegative {
			negative = append(negative, term.Seed)
		} else {
			positive = append(positive, term.Seed)
		}
	}
	set := &MaskSet{}
	for seeds := range slices.Chunk(positive, maxGroupSize) {
		set.groups = append(set.groups, group{kernel.newSumFunction(seeds), field.AddVector})
	}
	for seeds := range slices.Chunk(negative, maxGroupSize) {
		set.groups = append(set.groups, group{kernel.newSumFunction(seeds), field.SubtractVector})
	}
	return set
}

// AddTo adds elements [offset, offset+len(vector)) of the sum to vector, which must be canonical.
// It panics unless offset is a multiple of OffsetAlignment.
func (set *MaskSet) AddTo(vector []uint32, offset int) {
	checkRange(offset, len(vector))
	sum := chunkPool.Get().(*chunk)
	defer chunkPool.Put(sum)
	for part := range slices.Chunk(vector, chunkLength) {
		for _, group := range set.groups {
			group.sumMasks(sum, offset, len(part))
			group.applySum(part, sum[:len(part)])
		}
		offset += len(part)
	}
}

func checkRange(offset, length int) {
	if offset < 0 || offset%OffsetAlignment != 0 || offset > maxMaskLength-length {
		panic(fmt.Sprintf("prg: offset=%d, length=%d: expected a multiple of %d and a range within [0, %d)",
			offset, length, OffsetAlignment, maxMaskLength))
	}
}

// AddToParallel is AddTo on all cores. Once isCanceled is set it returns early, and vector is undefined.
// A task is one group on one chunk, so a short vector with many terms uses all cores too.
func (set *MaskSet) AddToParallel(vector []uint32, offset int, isCanceled *atomic.Bool) {
	checkRange(offset, len(vector))
	parts := slices.Collect(slices.Chunk(vector, chunkLength))
	locks := make([]sync.Mutex, len(parts))
	parallel.ForEach(len(parts)*len(set.groups), func(task int) {
		if isCanceled.Load() {
			return
		}
		group, index := set.groups[task/len(parts)], task%len(parts)
		sum := chunkPool.Get().(*chunk)
		defer chunkPool.Put(sum)
		group.sumMasks(sum, offset+index*chunkLength, len(parts[index]))
		locks[index].Lock()
		defer locks[index].Unlock()
		group.applySum(parts[index], sum[:len(parts[index])])
	})
}
