package sketch

import (
	"crypto/aes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// computeReference follows the definition in the comment of Matrix, one entry at a time.
func computeReference(t *testing.T, seed wire.Digest, vector []uint32, firstColumn int) (sketch Sketch) {
	block, err := aes.NewCipher(seed[:])
	if err != nil {
		t.Fatal(err)
	}
	var sums [RowCount]int64
	column := make([]byte, aes.BlockSize)
	for index, element := range vector {
		clear(column)
		binary.BigEndian.PutUint64(column[8:], uint64(firstColumn+index))
		block.Encrypt(column, column)
		for row := range sums {
			bits := int64(column[row/4] >> (2 * (row % 4)))
			sums[row] += (bits&1 - bits>>1&1) * int64(element)
		}
	}
	for row, sum := range sums {
		sketch[row] = uint32((sum%field.Modulus + field.Modulus) % field.Modulus)
	}
	return sketch
}

func TestSketchesEqualTheReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, test := range []struct{ sourceCount, firstColumn, length int }{
		{1, 0, 0}, {1, 0, 1}, {maxLaneCount, 7, prg.TileLength}, {2*maxLaneCount + 1, 250_001, prg.TileLength + 5},
		{2, 1<<32 - 3, taskLength + prg.TileLength + 1},
	} {
		seed := wire.HashBytes(fmt.Append(nil, test))
		var sources []Source
		var expected []Sketch
		for range test.sourceCount {
			vector := make([]uint32, test.length+3)
			for index := range vector {
				vector[index] = min(random.Uint32(), field.Modulus-1)
			}
			sources = append(sources, NewVectorSource(vector))
			expected = append(expected, computeReference(t, seed, vector[:test.length], test.firstColumn))
		}
		for _, kernel := range kernels {
			matrix := NewMatrix(seed)
			matrix.kernel = kernel
			actual := matrix.ComputeSketches(sources, test.firstColumn, test.length)
			for index := range expected {
				if actual[index] != expected[index] {
					t.Fatalf("%s, %+v: sketch %d is %v, expected %v",
						kernel.name, test, index, actual[index], expected[index])
				}
			}
		}
	}
}

func TestDecodingRefusesMalformedSketches(t *testing.T) {
	valid := Sketch{1, field.Modulus - 1}
	if decoded, err := wire.Decode[Sketch](wire.Encode(valid)); err != nil || *decoded != valid {
		t.Errorf("decoded %v with error %v, expected %v", decoded, err, valid)
	}
	for _, invalid := range []any{Sketch{field.Modulus}, make([]byte, 255), [RowCount]uint32{field.Modulus}} {
		if _, err := wire.Decode[Sketch](wire.Encode(invalid)); err == nil {
			t.Errorf("%T %v was decoded", invalid, invalid)
		}
	}
}

// BenchmarkComputeSketches includes the expansion of one mask for each source. Use -cpu 1 for core-seconds.
func BenchmarkComputeSketches(b *testing.B) {
	for _, size := range [][2]int{{1, 5_000_000}, {60, 5_000_000}, {60, 50_000}, {7, 40}} {
		b.Run(fmt.Sprintf("sources=%d/length=%d", size[0], size[1]), func(b *testing.B) {
			var sources []Source
			for index := range size[0] {
				sources = append(sources, prg.NewMaskSet([]prg.Term{{Seed: prg.Seed{byte(index)}}}).AddTo)
			}
			for b.Loop() {
				NewMatrix(wire.Digest{}).ComputeSketches(sources, 0, size[1])
			}
		})
	}
}
