package prg

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"testing"

	"pgregory.net/rapid"
)

func TestWordStreamMatchesTheStandardLibrary(t *testing.T) {
	wholeBlocks := rapid.Map(rapid.IntRange(0, 300), func(count int) int { return count * aes.BlockSize })
	lengths := rapid.SliceOfN(rapid.OneOf(wholeBlocks, wholeBlocks, rapid.IntRange(0, 300)), 1, 20)
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "seed")
		block, _ := aes.NewCipher(seed)
		stream, source := cipher.NewCTR(block, make([]byte, aes.BlockSize)), NewWordStream([32]byte(seed))
		for index, length := range lengths.Draw(t, "lengths") {
			actual, expected := bytes.Repeat([]byte{1}, length+1)[1:], make([]byte, length)
			source.FillBytes(actual)
			stream.XORKeyStream(expected, expected)
			if !bytes.Equal(actual, expected) {
				t.Fatalf("call %d gives %x, expected %x", index, actual, expected)
			}
		}
	})
}
