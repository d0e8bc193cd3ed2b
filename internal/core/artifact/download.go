package artifact

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// answerHeaderBytes covers the header and the frames of an answer.
const answerHeaderBytes = 1 << 10

// download is the state of one missing artifact. It verifies each piece against an index that f+1 validators have
// sent, so the pieces can come from any validator and a wrong one costs only its own time. If fewer have the artifact,
// it tries the index with the most votes. The artifact's digest decides in both cases.
type download struct {
	// request is that for the index.
	request Request
	votes   map[identity.PublicKey]*pieceIndex
	// denials holds the last denial of each source, and isSkipped marks those that the current pass no longer asks.
	denials   map[identity.PublicKey]*Answer
	isSkipped map[identity.PublicKey]bool
	// isRejected marks the sources that have sent wrong data, or have not supplied the pieces of their own index.
	isRejected map[identity.PublicKey]bool
	// checking holds the numbers that each source has answered, while workers verify them.
	checking map[identity.PublicKey][]int
	// assembly is nil until an index is selected.
	assembly *assembly
	// passCount counts how often all sources have failed since the last piece, and sentCount the requests since then.
	passCount, sentCount int
	isPassEnded          bool
	// deniedPassCount counts the passes after which the artifact seemed lost, and not only out of reach.
	deniedPassCount int
	// Until arrivalDeadline, a source is believed if it states that the artifact is arriving.
	arrivalDeadline time.Time
}

// isAwaitingArrival reports whether a source is believed to have the artifact soon.
func (download *download) isAwaitingArrival(now time.Time) bool {
	for _, denial := range download.denials {
		if denial.IsArriving && now.Before(download.arrivalDeadline) {
			return true
		}
	}
	return false
}

// assembly collects the pieces of one index.
type assembly struct {
	*pieceIndex
	// getContent allocates outside the event loop. A worker writes only the range of the piece that it checks.
	getContent func() []byte
	isReceived []bool
	// No piece is requested while isNew is set or restoration is not nil.
	isNew       bool
	restoration *restoration
	// receivedBytes of the artifact have traveled as packedBytes.
	receivedBytes, packedBytes int
	// hasher has the first hashedCount pieces. It belongs to a worker while isHashing.
	hasher      hash.Hash
	hashedCount int
	isHashing   bool
}

func newDownload(digest wire.Digest, isPacked bool) *download {
	return &download{
		request: Request{Digest: digest, IsPacked: isPacked, Number: IndexNumber},
		votes:   map[identity.PublicKey]*pieceIndex{}, denials: map[identity.PublicKey]*Answer{},
		isSkipped: map[identity.PublicKey]bool{}, isRejected: map[identity.PublicKey]bool{},
		checking: map[identity.PublicKey][]int{},
	}
}

func (download *download) selectIndex(index *pieceIndex) {
	download.assembly = &assembly{
		pieceIndex: index, getContent: sync.OnceValue(func() []byte { return allocateAligned(index.sizeBytes) }),
		isReceived: make([]bool, index.countPieces()), hasher: sha256.New(), isNew: true,
	}
}

// findBestIndex returns the index for which most of sources have voted, or nil.
func (download *download) findBestIndex(sources []identity.PublicKey) (best *pieceIndex, bestCount int) {
	for _, key := range sources {
		if index := download.votes[key]; index != nil && index != best {
			if count := download.countVotes(index); count > bestCount {
				best, bestCount = index, count
			}
		}
	}
	return best, bestCount
}

func (download *download) countVotes(index *pieceIndex) (count int) {
	for _, other := range download.votes {
		if other == index {
			count++
		}
	}
	return count
}

// addVote makes equal indexes share one pointer.
func (download *download) addVote(from identity.PublicKey, index *pieceIndex) {
	for _, other := range download.votes {
		if index.equals(other) {
			index = other
		}
	}
	download.votes[from] = index
}

// abandonIndex drops the selected index with its pieces, and rejects the sources that have voted for it.
func (download *download) abandonIndex() {
	for key, index := range download.votes {
		if index == download.assembly.pieceIndex {
			download.isRejected[key] = true
			delete(download.votes, key)
		}
	}
	download.assembly = nil
}

// listItems returns the next pieceCount pieces that are missing, and the index unless it is proven.
func (download *download) listItems(plan *Plan, pieceCount int) (items []transfer.Item) {
	var voters, others []identity.PublicKey
	assembly := download.assembly
	for _, key := range plan.Sources {
		switch {
		case download.isSkipped[key] || download.isRejected[key] || len(download.checking[key]) >= windowSize:
		case download.votes[key] == nil:
			others = append(others, key)
		case assembly != nil && download.votes[key] == assembly.pieceIndex:
			voters = append(voters, key)
		}
	}
	_, voteCount := download.findBestIndex(plan.Sources)
	if assembly != nil && download.countVotes(assembly.pieceIndex) >= plan.Threshold {
		voters = append(voters, others...)
	} else {
		item := download.newItem(IndexNumber, minPieceBytes, others)
		if plan.MaxSizeBytes > minPieceBytes {
			// With 2f+1 requests, no silent validator delays the vote.
			item.NeededCount = plan.Threshold
			item.RedundantCount = plan.Threshold - 1
			item.ReceivedCount = voteCount
		}
		items = append(items, item)
	}
	if assembly == nil || assembly.isRestoring() {
		return items
	}
	var numbers []int
	for number := assembly.hashedCount; number < len(assembly.isReceived) && len(numbers) < pieceCount; number++ {
		if !assembly.isReceived[number] && !download.isChecking(number) {
			numbers = append(numbers, number)
		}
	}
	for _, number := range numbers {
		item := download.newItem(number, getPieceSize(assembly.sizeBytes), voters)
		// No request times out while the link is full, so a withheld piece would otherwise wait for all others.
		if numbers[len(numbers)-1]-number >= maxLagPieceCount {
			item.RedundantCount = 1
		}
		items = append(items, item)
	}
	return items
}

func (download *download) newItem(number, pieceBytes int, sources []identity.PublicKey) transfer.Item {
	request := download.request
	request.Number = number
	sizeBytes := GetMaxPieceSize(pieceBytes) + answerHeaderBytes
	item := transfer.Item{
		ID: request, Request: wire.NewMessage(wire.KindArtifactRequest, request).WithMaxAnswerBytes(sizeBytes),
		SizeBytes: sizeBytes, NeededCount: 1, Sources: sources,
	}
	if download.isChecking(number) {
		item.ReceivedCount = 1
	}
	return item
}

func (download *download) isChecking(number int) bool {
	for _, numbers := range download.checking {
		if slices.Contains(numbers, number) {
			return true
		}
	}
	return false
}

// endPass is called when no source delivers. The index with the most votes is then selected, or replaced by another.
func (download *download) endPass(plan *Plan, now time.Time) (isChanged bool) {
	download.sentCount = 0
	if assembly := download.assembly; assembly != nil {
		voteCount := download.countVotes(assembly.pieceIndex)
		if voteCount < plan.Threshold && voteCount < len(download.votes) {
			download.abandonIndex()
		} else if len(download.isRejected) >= plan.Threshold {
			// An honest source has another index by now, because it no longer knows which tensors are kept.
			clear(download.votes)
			download.assembly = nil
		}
	}
	if best, _ := download.findBestIndex(plan.Sources); best != nil && download.assembly == nil {
		download.selectIndex(best)
		return true
	}
	if download.isPassEnded {
		return false
	}
	denialCount := 0
	for _, denial := range download.denials {
		// A single source is the hospital's other gateway, which another route would not relieve.
		if !denial.IsArriving || len(plan.Sources) > 1 && !now.Before(download.arrivalDeadline) {
			denialCount++
		}
	}
	if denialCount > max(len(plan.Sources)-plan.Threshold, 0) {
		download.deniedPassCount++
	}
	download.passCount++
	download.isPassEnded = true
	return true
}

// beginPass asks again the sources that have denied, and those that were rejected, since an honest one may be among
// them.
func (download *download) beginPass() {
	download.isPassEnded = false
	clear(download.isSkipped)
	clear(download.isRejected)
}

// checkPiece stores a valid piece. It runs outside the event loop.
func (assembly *assembly) checkPiece(request Request, piece []byte) error {
	if hashPiece(piece) != assembly.getHash(request.Number) {
		return fmt.Errorf("piece %d of artifact %v does not match the index", request.Number, request.Digest)
	}
	return assembly.placePiece(assembly.getContent(), request.Number, piece, request.IsPacked)
}

// sharesKeptTensors takes nil on either side.
func (assembly *assembly) sharesKeptTensors(other *assembly) bool {
	return assembly != nil && other != nil && assembly.runs != nil && assembly.getHash(0) == other.getHash(0)
}

func (assembly *assembly) isRestoring() bool { return assembly.isNew || assembly.restoration != nil }

// countContiguousBytes returns the length of the artifact's start that the first pieceCount pieces cover.
func (assembly *assembly) countContiguousBytes(pieceCount int) int {
	switch {
	case pieceCount == len(assembly.isReceived):
		return assembly.sizeBytes
	case assembly.runs != nil:
		return 0
	}
	return pieceCount * getPieceSize(assembly.sizeBytes)
}

// countContiguousPieces returns the number of the first missing piece.
func (assembly *assembly) countContiguousPieces() int {
	if number := slices.Index(assembly.isReceived, false); number >= 0 {
		return number
	}
	return len(assembly.isReceived)
}
