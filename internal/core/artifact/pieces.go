package artifact

import (
	"fmt"
	"math/bits"

	"tavora.example/fedledger/internal/model/rice"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// An artifact travels in about targetPieceCount pieces. A smaller one than minPieceBytes would not cover the round
// trip and the price of its request, and maxPieceBytes bounds what a faulty source or a broken connection wastes.
const (
	targetPieceCount = 128
	minPieceBytes    = 256 << 10
	maxPieceBytes    = 2 << 20
)

// MaxAnswerBodyBytes holds the largest piece, and the index of an artifact of 128 GiB.
var MaxAnswerBodyBytes = GetMaxPieceSize(maxPieceBytes)

// IndexNumber is the Request.Number that asks for the index of an artifact: the hash of each of its pieces. An artifact
// of one piece has no index, and the answer is that piece.
const IndexNumber = -1

// Request is the header of wire.KindArtifactRequest.
type Request struct {
	_      struct{} `cbor:",toarray"`
	Digest wire.Digest
	// IsPacked asks for the pieces of an aggregate in the encoding of package rice.
	IsPacked bool
	// Number is that of a piece, or IndexNumber.
	Number int
}

// Answer is the header of wire.KindArtifact. Without a body it is a denial: the sender lacks the artifact.
type Answer struct {
	_       struct{} `cbor:",toarray"`
	Request Request
	// SizeBytes is that of the whole artifact.
	SizeBytes int
	// RunCount is the number of ranges of kept and other tensors that precede the hashes of an index.
	RunCount int
	// A denial states that the ledger does not retain the artifact, or that the sender is about to have it.
	IsUnknown, IsArriving bool
}

func getPieceSize(sizeBytes int) int {
	return min(max(1<<bits.Len(uint(sizeBytes/targetPieceCount))/2, minPieceBytes), maxPieceBytes)
}

func countPieces(sizeBytes int) int { return (sizeBytes-1)/getPieceSize(sizeBytes) + 1 }

// getPieceRange returns the bytes of the piece with number in an artifact of sizeBytes.
func getPieceRange(sizeBytes, number int) (start, end int) {
	pieceBytes := getPieceSize(sizeBytes)
	return number * pieceBytes, min((number+1)*pieceBytes, sizeBytes)
}

// hashPiece needs no ledger in its domain, because only the digest of the whole artifact is evidence.
func hashPiece(piece []byte) wire.Digest { return wire.Domain{}.HashBulk("artifact-piece", piece) }

// EncodePiece returns the form in which content travels. Content that is no vector of integers is never packed.
func EncodePiece(content []byte, isPacked bool) []byte {
	if isPacked && len(content)%field.ElementSize == 0 {
		return rice.Encode(field.AsVector[int32](content))
	}
	return content
}

// GetMaxPieceSize bounds the length of the result of EncodePiece for sizeBytes of content.
func GetMaxPieceSize(sizeBytes int) int { return rice.GetMaxSize(sizeBytes/field.ElementSize + 1) }

// DecodePiece fills content, which is 4-byte aligned, from a result of EncodePiece of any source.
func DecodePiece(content, piece []byte, isPacked bool) error {
	if isPacked && len(content)%field.ElementSize == 0 {
		return rice.Decode(field.AsVector[int32](content), piece)
	}
	if len(piece) != len(content) {
		return fmt.Errorf("a piece has %d bytes, expected %d", len(piece), len(content))
	}
	copy(content, piece)
	return nil
}

// allocateAligned relies on the runtime, which aligns each allocation of at least 16 bytes.
func allocateAligned(sizeBytes int) []byte { return make([]byte, sizeBytes, max(sizeBytes, 16)) }
