package artifact

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// minRestorationTimeout, with the artifact's time on a slow link, is for how long a download waits for the disk.
const minRestorationTimeout = 5 * time.Second

// restoration fills a new assembly with the pieces that the process holds, before any is requested: those of the
// PieceStore, and the kept tensors of any stored model.
type restoration struct {
	deadline time.Time
	// writes lists the artifacts that were being stored at the start, which may have the kept tensors.
	writes            []wire.Digest
	isRunning, isDone bool
}

func (pending *restoration) isWaiting(cache *Cache) bool {
	return !pending.isRunning && slices.ContainsFunc(pending.writes, cache.IsWriting)
}

// updateRestoration is called for each needed download, and ends its assembly's isRestoring in time.
func (downloader *Downloader) updateRestoration(download *download) {
	assembly := download.assembly
	if assembly == nil {
		return
	}
	cache, now := downloader.Holder.getCache(), downloader.Host.Now()
	if assembly.isNew {
		assembly.isNew = false
		assembly.restoration = downloader.newRestoration(assembly.pieceIndex)
	}
	switch pending := assembly.restoration; {
	case pending == nil:
		return
	case now.After(pending.deadline):
		// The worker may still write to the content.
		downloader.overdueRestoration = pending
		download.selectIndex(assembly.pieceIndex)
		download.assembly.isNew = false
	case !pending.isRunning && !pending.isWaiting(cache):
		downloader.restorePieces(download)
	}
	downloader.progressAt = now
}

// newRestoration returns nil if the disk can have no piece of index, or is hung.
func (downloader *Downloader) newRestoration(index *pieceIndex) *restoration {
	cache := downloader.Holder.getCache()
	if last := downloader.overdueRestoration; last != nil && (last.isWaiting(cache) || last.isRunning && !last.isDone) {
		return nil
	}
	timeout := downloader.TimeoutFactor.Scale(minRestorationTimeout + host.ComputeSlowLinkTime(index.sizeBytes))
	created := &restoration{deadline: downloader.Host.Now().Add(timeout)}
	if index.runs != nil {
		created.writes = slices.Clone(cache.pendingWrites)
	} else if !slices.ContainsFunc(downloader.pieces.findPieces(index), func(piece *storedPiece) bool {
		return piece != nil
	}) {
		return nil
	}
	return created
}

func (downloader *Downloader) restorePieces(download *download) {
	assembly, request := download.assembly, download.request
	pending := assembly.restoration
	pending.isRunning = true
	readers := make([]func() []byte, len(assembly.isReceived))
	for number := range readers {
		readers[number] = downloader.pieces.NewReader(assembly.getHash(number))
	}
	cache := downloader.Holder.getCache()
	var bases []wire.Digest
	if assembly.runs != nil {
		bases = cache.listBases()
	}
	downloader.Host.Go(func() func() {
		// restoredBytes holds the size in which each restored piece would have traveled.
		restoredBytes := make([]int, len(readers))
		restore := func(number int, read func() []byte) bool {
			if restoredBytes[number] == 0 && read != nil {
				numbered := request
				numbered.Number = number
				if piece := read(); piece != nil && assembly.checkPiece(numbered, piece) == nil {
					restoredBytes[number] = len(piece)
				}
			}
			return restoredBytes[number] > 0
		}
		parallel.ForEach(len(readers), func(number int) { restore(number, readers[number]) })
		for _, digest := range bases {
			restoreKeptPieces(cache.store, digest, assembly.pieceIndex, restoredBytes, restore)
		}
		return func() {
			pending.isDone = true
			assembly.restoration = nil
			downloader.RequestUpdate(0)
			for number, sizeBytes := range restoredBytes {
				if sizeBytes > 0 {
					downloader.recordPiece(assembly, number, sizeBytes)
				}
			}
			downloader.hashPieces(download)
		}
	})
}

// restoreKeptPieces tries the stored artifact with digest, if that has the first or last kept piece that is missing.
func restoreKeptPieces(
	blobs store.Store, digest wire.Digest, index *pieceIndex, restoredBytes []int,
	restore func(number int, read func() []byte) bool,
) {
	var missing []int
	for number := range index.countKeptPieces() {
		if restoredBytes[number] == 0 {
			missing = append(missing, number)
		}
	}
	if len(missing) == 0 {
		return
	}
	file := openFile(blobs, digest)
	if file == nil || file.IsPacked {
		return
	}
	// The compact form says where its own kept tensors are, so its other tensors may have any size.
	source := index
	if file.Extents != nil {
		source = &pieceIndex{sizeBytes: index.sizeBytes, runs: file.listRuns(nil), keptBytes: index.keptBytes}
	} else if blobs.ReadBlobRange(file.name, make([]byte, 2), index.sizeBytes-1) != 1 {
		return
	}
	restoreFromFile := func(number int) bool {
		return restore(number, func() []byte { return source.buildPiece(number, false, file.readRange) })
	}
	if restoreFromFile(missing[0]) || restoreFromFile(missing[len(missing)-1]) {
		parallel.ForEach(len(missing), func(position int) { restoreFromFile(missing[position]) })
	}
}

// listBases returns one stored model for each blob of kept tensors, and then each artifact that needs no such blob.
func (cache *Cache) listBases() []wire.Digest {
	var compact, whole []wire.Digest
	isListed := map[string]bool{}
	for _, digest := range cache.ListStored() {
		if keptName := cache.keptNames[digest]; keptName == "" {
			whole = append(whole, digest)
		} else if !isListed[keptName] {
			isListed[keptName] = true
			compact = append(compact, digest)
		}
	}
	return append(compact, whole...)
}

// ListStored returns the digests of the stored artifacts in order.
func (cache *Cache) ListStored() []wire.Digest {
	digests := slices.SortedFunc(maps.Keys(cache.keptNames), func(left, right wire.Digest) int {
		return bytes.Compare(left[:], right[:])
	})
	return slices.DeleteFunc(digests, func(digest wire.Digest) bool { return !cache.Has(digest) })
}

func (cache *Cache) getCache() *Cache { return cache }
