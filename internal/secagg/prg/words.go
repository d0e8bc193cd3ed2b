package prg

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"tavora.example/fedledger/internal/secagg/field"
)

// WordStream expands a secret seed to uniform 32-bit words, with AES-256 in counter mode.
type WordStream struct {
	block cipher.Block
	// roundKeys is nil without VAES.
	roundKeys []uint32
	// offset counts the bytes drawn. stream, unless it is nil, continues there.
	offset uint64
	stream cipher.Stream
	words  []uint32
}

// NewWordStream returns the stream of seed, which must serve no other purpose.
func NewWordStream(seed [32]byte) *WordStream {
	block, err := aes.NewCipher(seed[:])
	if err != nil {
		panic(err) // seed has the length of an AES-256 key.
	}
	return &WordStream{block: block, roundKeys: expandWordKey(seed)}
}

// DrawWords returns the next count words, which are valid until the next call of DrawWords.
func (source *WordStream) DrawWords(count int) []uint32 {
	source.words = slices.Grow(source.words[:0], count)[:count]
	source.FillBytes(field.AsBytes(source.words))
	return source.words
}

// FillBytes overwrites data with the next bytes of the stream.
func (source *WordStream) FillBytes(data []byte) {
	if source.roundKeys != nil && source.offset%aes.BlockSize == 0 {
		count := fillBlocksVAES(data, source.roundKeys, source.offset/aes.BlockSize)
		source.offset += uint64(count)
		source.stream = nil
		data = data[count:]
	}
	if len(data) == 0 {
		return
	}
	if source.stream == nil {
		counter := binary.BigEndian.AppendUint64(make([]byte, 8, aes.BlockSize), source.offset/aes.BlockSize)
		source.stream = cipher.NewCTR(source.block, counter)
	}
	source.offset += uint64(len(data))
	clear(data)
	source.stream.XORKeyStream(data, data)
}
