package catchup

import (
	"fmt"
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

const (
	snapshotPartDirectory = "snapshot-parts-v1"
	digestBytes           = len(wire.Digest{})
	// An answer ends after the study that reaches minAnswerBytes, which is about what a broken transfer loses.
	minAnswerBytes = 4 << 20
	// Only the parts from minHeldPartBytes on are worth their digest in a request, which has room for maxHeldPartCount.
	minHeldPartBytes, maxHeldPartCount = 1 << 10, 1536
	// maxBlockTimeout bounds snapshotTransfer.blockTimeout.
	maxBlockTimeout = 30 * time.Second
)

// snapshotTransfer gets a snapshot in several answers. Most studies do not change between two of them, so their parts
// stay of use when the rounds move on or the process restarts.
type snapshotTransfer struct {
	parts *artifact.PieceStore
	// receivedBytes counts each incomplete answer as at least minAnswerBytes. start is zero while none is needed.
	receivedBytes int
	start         time.Time
	// blockTimeout is for how long the last installed snapshot has traveled, and 0 once the validator has caught up.
	// Another one would be as old on arrival, so none is requested until no block has arrived for that long.
	blockTimeout time.Duration
	// declinedAt is when declineEarlyShards last sent its messages.
	declinedAt time.Time
	// receivedAt is when bytes of an answer last arrived, and verifiedAt when new parts did or the wait began.
	receivedAt, verifiedAt time.Time
	isAwaited              bool
}

func (transfer *snapshotTransfer) recordInstallation(now time.Time) {
	transfer.parts.Retain(nil)
	if !transfer.start.IsZero() {
		transfer.blockTimeout = min(now.Sub(transfer.start), maxBlockTimeout)
	}
	transfer.receivedBytes = 0
	transfer.start = time.Time{}
	transfer.isAwaited = false
}

func (service *Service) updateSnapshotTransfer() {
	transfer, state := &service.transfer, service.GetState()
	isCurrent := func(status peers.Status) bool { return status.Round == state.Domain.Round }
	if !service.isSnapshotNeeded {
		transfer.start = time.Time{}
	} else if transfer.start.IsZero() {
		transfer.start = service.Host.Now()
	}
	if !service.isSnapshotNeeded && service.Peers.IsConfirmed(state.Committee, isCurrent) {
		transfer.parts.Retain(nil)
		*transfer = snapshotTransfer{parts: transfer.parts}
	}
	transfer.parts.UpdateDisk()
	service.updateAwaited()
}

// IsAwaitingSnapshot reports that the ledger must fetch no blocks, which would bring the snapshot's content again.
func (service *Service) IsAwaitingSnapshot() bool { return service.transfer.isAwaited }

// updateAwaited prefers a snapshot while f+1 validators are two rounds ahead, so that an honest one has it. The blocks
// are fetched too after stallTimeout without a byte, and after maxBlockTimeout without a verified part.
func (service *Service) updateAwaited() {
	transfer, now := &service.transfer, service.Host.Now()
	// A wiped validator does not wait for the first byte, because the payloads of blocks would delay it.
	isWiped := service.GetState().Domain.Round == 1
	transfer.isAwaited = false
	if !isWiped && !service.isSnapshotNeeded || !service.isTwoRoundsBehind() {
		return
	}
	if isWiped && transfer.receivedAt.IsZero() || service.snapshots.IsReceiving(wire.KindSnapshot) {
		transfer.receivedAt = now
	}
	if transfer.verifiedAt.IsZero() {
		transfer.verifiedAt = now
	}
	transfer.isAwaited = now.Sub(transfer.receivedAt) < stallTimeout && now.Sub(transfer.verifiedAt) < maxBlockTimeout
}

// addHeldDigests leaves request one for the whole snapshot if the studies change faster than their parts arrive.
func (service *Service) addHeldDigests(request *SnapshotRequest) {
	request.IsPartial = service.transfer.receivedBytes <= 2*service.GetMaxSnapshotBytes()
	if !request.IsPartial {
		return
	}
	digests := service.transfer.parts.ListHashes()
	own := service.GetState().EncodedSnapshot
	for index, part := range own.Parts {
		if len(part) >= minHeldPartBytes {
			digests = append(digests, own.Digests[index])
		}
	}
	request.HeldDigests = joinDigests(digests[:min(len(digests), maxHeldPartCount)])
}

func joinDigests(digests []wire.Digest) (joined []byte) {
	for _, digest := range digests {
		joined = append(joined, digest[:]...)
	}
	return joined
}

// selectParts returns SnapshotHeader.PartDigests and the body. The first part changes in each round, so it comes last.
func selectParts(encoded *round.EncodedSnapshot, request *SnapshotRequest) (partDigests, body []byte) {
	if !request.IsPartial {
		return nil, encoded.Join()
	}
	isHeld := map[string]bool{}
	for digest := range slices.Chunk(request.HeldDigests, digestBytes) {
		isHeld[string(digest)] = true
	}
	selected := make([][]byte, len(encoded.Parts))
	selectedCount, selectedBytes, holdableBytes := 0, 0, 0
	for index, part := range slices.Backward(encoded.Parts) {
		selected[index] = []byte{}
		if isHeld[string(encoded.Digests[index][:])] || holdableBytes >= minAnswerBytes {
			continue
		}
		selected[index] = part
		selectedCount++
		selectedBytes += len(part)
		if len(part) >= minHeldPartBytes {
			holdableBytes += len(part)
		}
	}
	// All peers share one copy of the whole snapshot, whereas this body is a copy for one.
	if selectedCount == len(selected) || len(selected) == 1 || selectedBytes > round.MaxUnloggedSnapshotBytes {
		return nil, encoded.Join()
	}
	return joinDigests(encoded.Digests), wire.Encode(selected)
}

// setOmittedDigests gives each empty part of encoded its digest from SnapshotHeader.PartDigests.
func setOmittedDigests(encoded *round.EncodedSnapshot, partDigests []byte) error {
	if len(partDigests) != digestBytes*len(encoded.Parts) {
		return fmt.Errorf("the digests of %d parts have %d bytes", len(encoded.Parts), len(partDigests))
	}
	for index, part := range encoded.Parts {
		if len(part) == 0 {
			encoded.Digests[index] = wire.Digest(partDigests[index*digestBytes:])
		}
	}
	return nil
}

// heldParts has a function that reads each part of the own snapshot and of the transfer outside the event loop.
type heldParts map[wire.Digest]func() []byte

func (service *Service) listHeldParts() heldParts {
	held := heldParts{}
	for _, digest := range service.transfer.parts.ListHashes() {
		held[digest] = service.transfer.parts.NewReader(digest)
	}
	own := service.GetState().EncodedSnapshot
	for index, digest := range own.Digests {
		held[digest] = func() []byte { return own.Parts[index] }
	}
	return held
}

// partProgress is what an answer contributes that does not complete its snapshot.
type partProgress struct {
	// intact lists the digests of the snapshot's parts without those that the disk has lost.
	intact []wire.Digest
	// added holds the parts that the validator has lacked, and addedBytes their size.
	added      round.EncodedSnapshot
	addedBytes int
}

// completeParts fills in the omitted parts of encoded. It returns nil if none is missing then.
func (held heldParts) completeParts(encoded *round.EncodedSnapshot) *partProgress {
	progress := &partProgress{intact: slices.Clone(encoded.Digests)}
	isComplete := true
	for index, digest := range encoded.Digests {
		part := encoded.Parts[index]
		isComplete = isComplete && (len(part) > 0 || held[digest] != nil)
		if len(part) >= minHeldPartBytes && held[digest] == nil {
			progress.added.Parts = append(progress.added.Parts, part)
			progress.added.Digests = append(progress.added.Digests, digest)
			progress.addedBytes += len(part)
		}
	}
	if !isComplete {
		return progress
	}
	for index, digest := range encoded.Digests {
		if len(encoded.Parts[index]) > 0 {
			continue
		}
		if encoded.Parts[index] = held[digest](); wire.HashBytes(encoded.Parts[index]) != digest {
			progress.intact[index] = wire.Digest{}
			isComplete = false
		}
	}
	if isComplete {
		return nil
	}
	return progress
}

// newPartsHandler returns the function that stores the parts of progress on the event loop.
func (service *Service) newPartsHandler(progress *partProgress) func() {
	return func() {
		transfer := &service.transfer
		transfer.receivedBytes += max(progress.addedBytes, minAnswerBytes)
		// A peer that sends less than it must is not asked first again, and its snapshot displaces no part.
		if progress.addedBytes < minAnswerBytes {
			service.snapshots.cursor++
		} else if transfer.receivedBytes <= 2*service.GetMaxSnapshotBytes() {
			transfer.verifiedAt = service.Host.Now()
		}
		if progress.addedBytes >= minAnswerBytes || slices.Contains(progress.intact, wire.Digest{}) {
			transfer.parts.Retain(progress.intact)
			for index, part := range progress.added.Parts {
				transfer.parts.AddPiece(wire.Digest{}, progress.added.Digests[index], part, math.MaxInt)
			}
		}
	}
}
