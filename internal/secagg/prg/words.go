package prg

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"tavora.example/fedledger/internal/secagg/field"
)

// WordStream expands a secret seed to uniform 32-bit words, with AES-256 in counter mode.
type WordStream struct {
	stream cipher.Stream
	words  []uint32
}

// NewWordStream returns the stream of seed, which must serve no other purpose.
func NewWordStream(seed [32]byte) *WordStream {
	block, err := aes.NewCipher(seed[:])
	if err != nil {
		panic(err) // seed has the length of an AES-256 key.
	}
	return &WordStream{stream: cipher.NewCTR(block, make([]byte, aes.BlockSize))}
}

// DrawWords returns the next count words, which are valid until the next call of DrawWords.
func (source *WordStream) DrawWords(count int) []uint32 {
	source.words = slices.Grow(source.words[:0], count)[:count]
	source.FillBytes(field.AsBytes(source.words))
	return source.words
}

// FillBytes overwrites data with the next bytes of the stream.
func (source *WordStream) FillBytes(data []byte) {
	clear(data)
	source.stream.XORKeyStream(data, data)
}
