package prg

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"sync"

	"tavora.example/fedledger/internal/secagg/field"
)

const (
	keySize   = 16
	nonceSize = 12
	// blockLength is the number of words in an AES block.
	blockLength = aes.BlockSize / field.ElementSize
	// wordLimit is the smallest rejected word.
	wordLimit = 2 * field.Modulus
)

// stream reads the key streams of one seed through the standard library.
type stream struct {
	block cipher.Block
	nonce [nonceSize]byte
}

// zeros is the plaintext that turns encryption into reading the key stream.
var zeros [chunkLength * field.ElementSize]byte

func newStream(seed Seed) stream {
	block, err := aes.NewCipher(seed[:keySize])
	if err != nil {
		panic(err) // keySize is a valid AES key size.
	}
	return stream{block, [nonceSize]byte(seed[keySize:])}
}

// readWords fills words from the key stream of attempt, starting at word offset, a multiple of blockLength.
func (stream stream) readWords(words []uint32, offset int, attempt byte) {
	var counter [aes.BlockSize]byte
	copy(counter[:], stream.nonce[:])
	counter[nonceSize-1] ^= attempt
	binary.BigEndian.PutUint32(counter[nonceSize:], uint32(offset/blockLength))
	data := field.AsBytes(words)
	cipher.NewCTR(stream.block, counter[:]).XORKeyStream(data, zeros[:len(data)])
}

// getAcceptedWord returns the first word at index, over all attempts, that is below wordLimit.
func (stream stream) getAcceptedWord(index int) uint32 {
	var words [blockLength]uint32
	for attempt := byte(0); ; attempt++ {
		stream.readWords(words[:], index-index%blockLength, attempt)
		if word := words[index%blockLength]; word < wordLimit {
			return word
		}
	}
}

// wideChunk holds sums of words, which are reduced once for a whole group.
type wideChunk [chunkLength]uint64

var wideChunkPool = sync.Pool{New: func() any { return new(wideChunk) }}

// addWords adds words[:length], and up to three more, to sums. It reports whether any of them is rejected.
func addWords(sums *wideChunk, words *chunk, length int) (hasRejection bool) {
	var carries uint64
	for index := 0; index < length && index <= chunkLength-4; index += 4 {
		word0 := uint64(words[index])
		word1 := uint64(words[index+1])
		word2 := uint64(words[index+2])
		word3 := uint64(words[index+3])
		sums[index] += word0
		sums[index+1] += word1
		sums[index+2] += word2
		sums[index+3] += word3
		const rejectedCount = 1<<32 - wordLimit
		carries |= (word0 + rejectedCount) | (word1 + rejectedCount) | (word2 + rejectedCount) | (word3 + rejectedCount)
	}
	return carries>>32 != 0
}

func newPortableSumFunction(seeds []Seed) sumFunction {
	streams := make([]stream, len(seeds))
	for index, seed := range seeds {
		streams[index] = newStream(seed)
	}
	return func(words *chunk, offset, length int) {
		sums := wideChunkPool.Get().(*wideChunk)
		defer wideChunkPool.Put(sums)
		clear(sums[:length])
		for _, stream := range streams {
			stream.readWords(words[:length], offset, 0)
			if !addWords(sums, words, length) {
				continue
			}
			for index, word := range words[:length] {
				if word >= wordLimit {
					sums[index] += uint64(stream.getAcceptedWord(offset+index)) - uint64(word)
				}
			}
		}
		for index, sum := range sums[:length] {
			words[index] = field.ReduceWide(sum)
		}
	}
}
