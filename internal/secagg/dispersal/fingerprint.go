package dispersal

import (
	"slices"
	"sync"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

const (
	// projectionTileLength is the number of columns whose coefficients are expanded at once.
	projectionTileLength = prg.TileLength
	// projectionRangeLength is the number of columns in one parallel task. The shards of a small model are one task.
	projectionRangeLength = 128 * projectionTileLength
)

// coefficientPool holds the buffers of projectRows, which runs once for each workstation and each received shard.
var coefficientPool = sync.Pool{New: func() any { return new([]uint32) }}

// newCoefficients returns the generator of the t pseudorandom vectors. seed is already bound to a ledger and round.
func newCoefficients(seed wire.Digest) *prg.MaskSet {
	return prg.NewMaskSet([]prg.Term{{Seed: prg.Seed(seed)}})
}

func newChallengeCoefficients(challenge wire.Digest) *prg.MaskSet {
	return newCoefficients(wire.Domain{}.Hash("batch-fingerprint-coefficients", challenge))
}

// projectRows returns, row after row, the dot products of each row with the t vectors of coefficients.
// A short row counts as padded with zeros. For each tile of columns, the stream holds the t vectors in sequence.
func (layout Layout) projectRows(coefficients *prg.MaskSet, rows ...[]uint32) []uint32 {
	products := make([]uint32, len(rows)*layout.getProjectionCount())
	var mutex sync.Mutex
	// No row is longer than the first.
	parallel.ForEachRange(len(rows[0]), projectionRangeLength, func(start, end int) {
		rangeProducts := layout.projectColumns(coefficients, rows, start, end)
		mutex.Lock()
		defer mutex.Unlock()
		field.AddVector(products, rangeProducts)
	})
	return products
}

// projectColumns is projectRows for the columns from first, which starts a tile, up to end.
func (layout Layout) projectColumns(coefficients *prg.MaskSet, rows [][]uint32, first, end int) []uint32 {
	projectionCount := layout.getProjectionCount()
	products := make([]uint32, len(rows)*projectionCount)
	buffer := coefficientPool.Get().(*[]uint32)
	defer coefficientPool.Put(buffer)
	for start := first; start < end; start += projectionTileLength {
		tileLength := min(projectionTileLength, end-start)
		*buffer = append((*buffer)[:0], make([]uint32, projectionCount*tileLength)...)
		coefficients.AddTo(*buffer, start*projectionCount)
		for rowIndex, row := range rows {
			tile := row[min(start, len(row)):min(start+tileLength, len(row))]
			for projection := range projectionCount {
				product := &products[rowIndex*projectionCount+projection]
				*product = field.AddElements(*product,
					field.ComputeDotProduct(tile, (*buffer)[projection*tileLength:][:len(tile)]))
			}
		}
	}
	return products
}

// FingerprintVector returns the fingerprint of vector under challenge: t elements for each row.
func (layout Layout) FingerprintVector(challenge wire.Digest, vector []uint32) []uint32 {
	return layout.projectRows(newChallengeCoefficients(challenge), layout.splitRows(vector)...)
}

// MatchesFingerprint reports whether shard is the shard at index of the vector that has fingerprint under challenge.
// It returns false for a malformed argument.
func (layout Layout) MatchesFingerprint(challenge wire.Digest, index int, shard, fingerprint []uint32) bool {
	if index < 0 || index >= layout.ShardCount ||
		checkElements(fingerprint, layout.GetFingerprintLength()) != nil ||
		checkElements(shard, layout.GetShardLength()) != nil {
		return false
	}
	actual := layout.projectRows(newChallengeCoefficients(challenge), shard)
	return slices.Equal(actual, layout.ExtendImage(fingerprint, index))
}

// ExtendImage returns the image of the shard at index under a linear map. rowImages holds that of each row in sequence.
func (layout Layout) ExtendImage(rowImages []uint32, index int) []uint32 {
	imageLength := len(rowImages) / layout.RowCount
	rows := slices.Collect(slices.Chunk(rowImages, imageLength))
	return newBasis(findPresent(rows, imageLength)).interpolateShard(rows, index)
}
