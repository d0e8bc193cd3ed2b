package artifact

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

const (
	runLengthBytes = 4
	// maxRunCount keeps an index below minPieceBytes.
	maxRunCount = 48 << 10
)

// pieceIndex says which bytes of an artifact each piece has, and states their hashes. The kept tensors of a model have
// the first pieces to themselves, so all models with those tensors share them.
type pieceIndex struct {
	sizeBytes int
	// runs holds the lengths of the artifact's ranges, of which each second one is kept. It is empty, and keptBytes 0,
	// for any other artifact.
	runs      []uint32
	keptBytes int
	hashes    []byte
}

// byteRange is a range of an artifact.
type byteRange struct{ start, end int }

// newPieceIndex returns one without hashes. It ignores runs that keep less than an eighth of the artifact.
func newPieceIndex(sizeBytes int, runs []uint32) *pieceIndex {
	index := &pieceIndex{sizeBytes: sizeBytes, runs: runs}
	for position := 1; position < len(runs); position += 2 {
		index.keptBytes += int(runs[position])
	}
	if index.keptBytes < max(sizeBytes/8, minPieceBytes) || len(runs) > maxRunCount {
		return &pieceIndex{sizeBytes: sizeBytes}
	}
	return index
}

// listRuns returns pieceIndex.runs of a result of loadFile. One that is stored whole may be a model of manifests.
func (file *storedFile) listRuns(manifests []*model.Manifest) []uint32 {
	runs := []uint32{0}
	addRun := func(sizeBytes uint32, isKept bool) {
		if isKept != (len(runs)%2 == 0) {
			runs = append(runs, 0)
		}
		runs[len(runs)-1] += sizeBytes
	}
	for _, part := range file.Extents {
		addRun(part.SizeBytes, part.IsKept)
	}
	if file.Extents == nil {
		for _, part := range splitFile(file.verified[file.name], manifests) {
			addRun(uint32(len(part.Data)), part.IsKept)
		}
	}
	return runs
}

// encodeIndex returns the body of an answer: each run as a big-endian uint32, and then the hashes.
func (index *pieceIndex) encodeIndex() (body []byte) {
	for _, run := range index.runs {
		body = binary.BigEndian.AppendUint32(body, run)
	}
	return append(body, index.hashes...)
}

// decodeIndex needs a positive answer.SizeBytes.
func decodeIndex(answer *Answer, body []byte) (*pieceIndex, error) {
	if answer.RunCount < 0 || answer.RunCount > len(body)/runLengthBytes {
		return nil, fmt.Errorf("an index of %d bytes has %d runs", len(body), answer.RunCount)
	}
	runs := make([]uint32, answer.RunCount)
	totalBytes := 0
	for position := range runs {
		runs[position] = binary.BigEndian.Uint32(body[position*runLengthBytes:])
		totalBytes += int(runs[position])
	}
	index := newPieceIndex(answer.SizeBytes, runs)
	if len(runs) > 0 && (totalBytes != answer.SizeBytes || index.runs == nil || answer.Request.IsPacked) {
		return nil, fmt.Errorf("the %d runs of an index have %d bytes, expected those of a model of %d",
			len(runs), totalBytes, answer.SizeBytes)
	}
	index.hashes = body[len(runs)*runLengthBytes:]
	if expected := index.countPieces() * digestBytes; len(index.hashes) != expected {
		return nil, fmt.Errorf("an index has %d bytes of hashes, expected %d", len(index.hashes), expected)
	}
	return index, nil
}

func (index *pieceIndex) equals(other *pieceIndex) bool {
	return other != nil && index.sizeBytes == other.sizeBytes && slices.Equal(index.runs, other.runs) &&
		bytes.Equal(index.hashes, other.hashes)
}

func (index *pieceIndex) getHash(number int) wire.Digest {
	return wire.Digest(index.hashes[number*digestBytes:])
}

func (index *pieceIndex) countPiecesOf(partBytes int) int {
	pieceBytes := getPieceSize(index.sizeBytes)
	return (partBytes + pieceBytes - 1) / pieceBytes
}

func (index *pieceIndex) countKeptPieces() int { return index.countPiecesOf(index.keptBytes) }

func (index *pieceIndex) countPieces() int {
	return index.countKeptPieces() + index.countPiecesOf(index.sizeBytes-index.keptBytes)
}

// listRanges returns those whose concatenation is the piece with number, and their bytes.
func (index *pieceIndex) listRanges(number int) (ranges []byteRange, sizeBytes int) {
	if index.runs == nil {
		start, end := getPieceRange(index.sizeBytes, number)
		return []byteRange{{start, end}}, end - start
	}
	isKept := number < index.countKeptPieces()
	if !isKept {
		number -= index.countKeptPieces()
	}
	pieceBytes := getPieceSize(index.sizeBytes)
	skippedBytes, runStart := number*pieceBytes, 0
	for position, run := range index.runs {
		if isKept == (position%2 == 1) {
			if length := min(int(run)-skippedBytes, pieceBytes-sizeBytes); length > 0 {
				ranges = append(ranges, byteRange{runStart + skippedBytes, runStart + skippedBytes + length})
				sizeBytes += length
			}
			skippedBytes = max(skippedBytes-int(run), 0)
		}
		runStart += int(run)
	}
	return ranges, sizeBytes
}

// buildPiece returns the piece with number in the form in which it travels, or nil if readRange does.
func (index *pieceIndex) buildPiece(number int, isPacked bool, readRange func(start, end int) []byte) []byte {
	ranges, _ := index.listRanges(number)
	parts := make([][]byte, len(ranges))
	for position, part := range ranges {
		if parts[position] = readRange(part.start, part.end); parts[position] == nil {
			return nil
		}
	}
	if len(parts) == 1 {
		return EncodePiece(parts[0], isPacked)
	}
	return slices.Concat(parts...)
}

// placePiece is the inverse of buildPiece. content has the whole artifact.
func (index *pieceIndex) placePiece(content []byte, number int, piece []byte, isPacked bool) error {
	ranges, sizeBytes := index.listRanges(number)
	if len(ranges) == 1 {
		return DecodePiece(content[ranges[0].start:ranges[0].end], piece, isPacked)
	}
	if len(piece) != sizeBytes {
		return fmt.Errorf("a piece has %d bytes, expected %d", len(piece), sizeBytes)
	}
	for _, part := range ranges {
		piece = piece[copy(content[part.start:part.end], piece):]
	}
	return nil
}
