//go:build goexperiment.simd && amd64

package prg

import (
	"math/bits"
	"simd/archsimd"
	"slices"
	"sync"
	"unsafe"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/lanes"
)

// The VAES kernels compute 8 of the 10 AES rounds for each block (counter-mode caching). A page is 256 blocks whose
// counters differ only in the last byte. After the first round that byte has reached only one column of the state,
// and the rest of the block index only the other three. The second round is a XOR of one function of each column, so
//
//	state(page, block) = state(0, block) XOR state(page, 0) XOR state(0, 0),
//
// and the states of page 0 serve all pages.
//
// Sums are int32 values that are congruent to the exact sums. Adding a word wraps by 2³² ≡ 2 exactly when the sum
// decreases, and the kernel then adds 2, which cannot wrap again for a word below wordLimit.
const (
	roundKeyCount = 11
	pageLength    = 256 * blockLength
	// registerLength is the number of words in a 512-bit register. The 256-bit kernel reads the first half.
	registerLength = 16
	pagesPerChunk  = chunkLength / pageLength
	// unrollCount independent states hide the latency of AES. The compiler allocates only 15 vector registers, so each
	// round loads its key. The rounds are written out, because an inlined helper makes the compiler spill keys.
	unrollCount = 8
)

type (
	// keySchedule holds the round keys of a seed, with the nonce XORed into the first.
	keySchedule [roundKeyCount][blockLength]uint32
	register    = [registerLength]uint32
)

// workspace holds the operands of a kernel. Its size class aligns it to a cache line, which the stack would not.
type workspace struct {
	// states holds the blocks of page 0 after two rounds.
	states [pageLength]uint32
	// roundKeys holds each round key of the current seed in all lanes.
	roundKeys [roundKeyCount]register
	// pageCounters holds the first counter blocks of each page of the chunk.
	pageCounters [pagesPerChunk]register
	// maximum holds the largest word of each lane so far.
	maximum register
}

var (
	workspacePool     = sync.Pool{New: func() any { return new(workspace) }}
	firstPageCounters = func() *[pageLength]uint32 {
		counters := make([]uint32, pageLength)
		fillCounters(counters, 0)
		return (*[pageLength]uint32)(counters)
	}()
)

// addFunction adds the words of the current seed of workspace to sums, which is whole pages.
type addFunction func(workspace *workspace, sums []int32)

// viewAs reinterprets words as an array of vectors of the same size. A loop that advances a slice of such arrays
// addresses each vector with a constant offset, whereas an index costs two more instructions for each load.
func viewAs[Vectors, Words any](words *Words) *Vectors {
	if unsafe.Sizeof(*new(Vectors)) != unsafe.Sizeof(*words) {
		panic("prg: viewAs requires types of equal size")
	}
	return (*Vectors)(unsafe.Pointer(words))
}

func listSIMDKernels() (kernels []kernel) {
	if archsimd.X86.AVX512() && archsimd.X86.AVX512VAES() {
		kernels = append(kernels, kernel{"vaes512", addFunction(addWords512).newSumFunction})
	}
	if archsimd.X86.AVX2() && archsimd.X86.AVXAES() && archsimd.X86.VAES() {
		kernels = append(kernels, kernel{"vaes256", addFunction(addWords256).newSumFunction})
	}
	return kernels
}

// fillCounters writes the block indexes, from word offset, into the counter blocks of counters.
func fillCounters(counters []uint32, offset int) {
	for index := blockLength - 1; index < len(counters); index += blockLength {
		counters[index] = bits.ReverseBytes32(uint32((offset + index) / blockLength))
	}
}

// expandKey computes the AES-128 key schedule of FIPS 197, which crypto/aes does not export.
func expandKey(seed Seed) (schedule keySchedule) {
	copy(field.AsBytes(schedule[0][:]), seed[:keySize])
	for round, constant := range [...]uint32{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36} {
		word := lanes.ViewUint32x4(schedule[round][:]).AESRoundKeyGenAssist(0).GetElem(3) ^ constant
		for column, previous := range schedule[round] {
			word ^= previous
			schedule[round+1][column] = word
		}
	}
	firstKey := field.AsBytes(schedule[0][:])
	for index, value := range seed[keySize : keySize+nonceSize] {
		firstKey[index] ^= value
	}
	return schedule
}

func (workspace *workspace) setRoundKeys(schedule *keySchedule) {
	for round := range schedule {
		key := *lanes.ViewUint32x4(schedule[round][:])
		pair := archsimd.Uint32x8{}.SetLo(key).SetHi(key)
		*lanes.ViewUint32x8(workspace.roundKeys[round][:]) = pair
		*lanes.ViewUint32x8(workspace.roundKeys[round][registerLength/2:]) = pair
	}
}

func (add addFunction) newSumFunction(seeds []Seed) sumFunction {
	schedules := make([]keySchedule, len(seeds))
	for index, seed := range seeds {
		schedules[index] = expandKey(seed)
	}
	return func(sum *chunk, offset, length int) {
		workspace := workspacePool.Get().(*workspace)
		defer workspacePool.Put(workspace)
		pageCount := (length + pageLength - 1) / pageLength
		for page := range pageCount {
			fillCounters(workspace.pageCounters[page][:], offset+page*pageLength)
		}
		workspace.maximum = register{}
		sums := field.AsVector[int32](field.AsBytes(sum[:pageCount*pageLength]))
		clear(sums)
		for index := range schedules {
			workspace.setRoundKeys(&schedules[index])
			add(workspace, sums)
		}
		archsimd.ClearAVXUpperBits()
		if slices.Max(workspace.maximum[:]) >= wordLimit {
			// A full group has a rejection in one chunk of 1,024.
			newPortableSumFunction(seeds)(sum, offset, length)
			return
		}
		field.ReduceSigned(sum[:length], sums[:length])
	}
}
