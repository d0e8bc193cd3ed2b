package prg

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/secagg/field"
)

func generateTerms(count int) []Term {
	source := rand.NewChaCha8([32]byte{1})
	terms := make([]Term, count)
	for index := range terms {
		_, _ = source.Read(terms[index].Seed[:])
		terms[index].IsNegative = source.Uint64()%2 == 0
	}
	return terms
}

func newCipher(seed Seed) cipher.Block {
	block, _ := aes.NewCipher(seed[:16])
	return block
}

// getReferenceElement follows the package comment, one block at a time.
func getReferenceElement(block cipher.Block, seed Seed, index int) (element uint32, rejectionCount int) {
	for ; ; rejectionCount++ {
		data := binary.BigEndian.AppendUint32(seed[16:28], uint32(index/4))
		data = slices.Clone(data)
		data[11] ^= byte(rejectionCount)
		block.Encrypt(data, data)
		if word := binary.LittleEndian.Uint32(data[index%4*4:]); word < 0xfffffffe {
			return word % field.Modulus, rejectionCount
		}
	}
}

// addReference returns vector plus the masks of terms from offset.
func addReference(terms []Term, vector []uint32, offset int) []uint32 {
	result := slices.Clone(vector)
	for _, term := range terms {
		block := newCipher(term.Seed)
		for index := range result {
			element, _ := getReferenceElement(block, term.Seed, offset+index)
			if term.IsNegative {
				element = field.Modulus - element
			}
			result[index] = (result[index] + element) % field.Modulus
		}
	}
	return result
}

func generateVector(length int) []uint32 {
	source := rand.New(rand.NewPCG(1, 2))
	vector := make([]uint32, length)
	for index := range vector {
		vector[index] = []uint32{0, field.Modulus - 1, source.Uint32N(field.Modulus)}[index%3]
	}
	return vector
}

// checkKernels compares AddTo of every kernel with the reference.
func checkKernels(t rapid.TB, terms []Term, offset, length int) {
	t.Helper()
	initial := generateVector(length)
	expected := addReference(terms, initial, offset)
	for _, kernel := range kernels {
		actual := slices.Clone(initial)
		kernel.newMaskSet(terms).AddTo(actual, offset)
		if !slices.Equal(actual, expected) {
			t.Fatalf("kernel=%s, termCount=%d, offset=%d, length=%d: result differs from the reference",
				kernel.name, len(terms), offset, length)
		}
	}
}

func TestAddToMatchesReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		terms := rapid.SliceOfN(rapid.Make[Term](), 0, 3).Draw(t, "terms")
		length := rapid.IntRange(0, 2*chunkLength+5).Draw(t, "length")
		page := rapid.IntRange(0, (maxMaskLength-length)/OffsetAlignment).Draw(t, "page")
		checkKernels(t, terms, page*OffsetAlignment, length)
	})
}

func TestAddToCrossesCounterBytes(t *testing.T) {
	for _, end := range []int{blockLength<<16 + TileLength, blockLength<<24 + TileLength, maxMaskLength} {
		checkKernels(t, generateTerms(2), end-2*TileLength, 2*TileLength)
	}
}

func TestAddToSumsSeveralGroups(t *testing.T) {
	checkKernels(t, generateTerms(5*maxGroupSize), TileLength, 301)
}

// findSeedWithWords returns a seed whose first attempt has words as one of its blocks, and the index of the first word.
// It decrypts words under the key to get the nonce and block index.
func findSeedWithWords(keyIndex uint64, words [blockLength]uint32) (seed Seed, index int) {
	binary.LittleEndian.PutUint64(seed[:], keyIndex)
	newCipher(seed).Decrypt(seed[16:], field.AsBytes(words[:]))
	return seed, int(binary.BigEndian.Uint32(seed[28:])) * blockLength
}

func TestRejectedWordsAreReplaced(t *testing.T) {
	// The pseudorandom indexes reach all positions of the unrolled loops.
	for _, word := range []uint32{0xffffffff, 0xfffffffe} {
		for keyIndex := range uint64(512) {
			var words [blockLength]uint32
			words[keyIndex%blockLength] = word
			seed, index := findSeedWithWords(keyIndex, words)
			index += int(keyIndex % blockLength)
			element, rejectionCount := getReferenceElement(newCipher(seed), seed, index)
			if rejectionCount != 1 {
				t.Fatalf("keyIndex=%d: rejectionCount=%d, expected 1", keyIndex, rejectionCount)
			}
			for _, kernel := range kernels {
				vector := make([]uint32, index%TileLength+1)
				kernel.newMaskSet([]Term{{Seed: seed}}).AddTo(vector, index-index%TileLength)
				if actual := vector[index%TileLength]; actual != element {
					t.Fatalf("kernel=%s, word=%#x, index=%d: element=%d, expected %d",
						kernel.name, word, index, actual, element)
				}
			}
		}
	}
}

func TestBoundaryWordsAmongOtherTerms(t *testing.T) {
	for _, words := range [][blockLength]uint32{
		{0xffffffff, 0xfffffffe, 0xffffffff, 0xfffffffe},
		{0xfffffffd, field.Modulus, field.Modulus - 1, field.Modulus + 1},
		{0, 1, 0xfffffffd, 0xfffffffe},
	} {
		seed, index := findSeedWithWords(7, words)
		for _, isNegative := range []bool{false, true} {
			term := Term{seed, isNegative}
			terms := slices.Concat([]Term{term, term, term}, generateTerms(4))
			checkKernels(t, terms, index-index%TileLength-chunkLength, chunkLength+TileLength)
		}
	}
}

func TestWordIsRejectedTwice(t *testing.T) {
	// An exhaustive search found this key, whose second attempt is rejected too.
	seed, index := findSeedWithWords(857373242, [blockLength]uint32{0xffffffff, 0xffffffff, 0xffffffff, 0xffffffff})
	if _, rejectionCount := getReferenceElement(newCipher(seed), seed, index+0); rejectionCount != 2 {
		t.Fatalf("rejectionCount=%d, expected 2", rejectionCount)
	}
	checkKernels(t, []Term{{Seed: seed}}, index-index%TileLength, TileLength)
}

func TestCanceledAddToParallelExpandsNothing(t *testing.T) {
	var isCanceled atomic.Bool
	isCanceled.Store(true)
	vector := make([]uint32, 2*chunkLength)
	NewMaskSet(generateTerms(2)).AddToParallel(vector, 0, &isCanceled)
	if maximum := slices.Max(vector); maximum != 0 {
		t.Errorf("the largest element is %d, expected 0", maximum)
	}
}

func TestAddToParallelMatchesAddTo(t *testing.T) {
	for _, size := range []struct{ termCount, length int }{
		{0, 10}, {3, 0}, {3, 9*chunkLength + 7}, {5 * maxGroupSize, 1500},
	} {
		terms := generateTerms(size.termCount)
		expected := generateVector(size.length)
		NewMaskSet(terms).AddTo(expected, 0)
		for _, kernel := range kernels {
			actual := generateVector(size.length)
			kernel.newMaskSet(terms).AddToParallel(actual, 0, new(atomic.Bool))
			if !slices.Equal(actual, expected) {
				t.Errorf("kernel=%s, size=%+v: AddToParallel differs from AddTo", kernel.name, size)
			}
		}
	}
}

func TestExpandMatchesKnownAnswer(t *testing.T) {
	// The key stream is from: openssl enc -aes-128-ctr -K 000102…0f -iv 101112…1b00000000
	keyStream, err := hex.DecodeString("074bce62d98cb9011cec6958ebb4fc360ed7259add1011e159d00e61b1925410")
	if err != nil {
		t.Fatal(err)
	}
	var seed Seed
	for index := range seed {
		seed[index] = byte(index)
	}
	actual := make([]uint32, len(keyStream)/4)
	NewMaskSet([]Term{{Seed: seed}}).AddTo(actual, 0)
	for index, element := range actual {
		if expected := binary.LittleEndian.Uint32(keyStream[4*index:]) % field.Modulus; element != expected {
			t.Errorf("element %d is %d, expected %d", index, element, expected)
		}
	}
}

func TestAddToPanicsOnInvalidOffset(t *testing.T) {
	for _, offset := range []int{-TileLength, 1, maxMaskLength} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("AddTo returned, expected a panic")
				}
			}()
			NewMaskSet(generateTerms(1)).AddTo(make([]uint32, 1), offset)
		})
	}
}
