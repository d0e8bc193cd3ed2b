package gateway

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"sync"
	"sync/atomic"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

type chunkBuffer [uploadChunkLength]uint32

func countChunks(parameterCount int) int {
	return (parameterCount + uploadChunkLength - 1) / uploadChunkLength
}

func getChunk(vector []uint32, index int) []uint32 {
	return vector[index*uploadChunkLength : min((index+1)*uploadChunkLength, len(vector))]
}

// maskedUpdate is the content of an upload. That is immutable once its submission is ready, so workers may read it.
type maskedUpdate struct {
	digest wire.Digest
	// The update is either in values or in file.
	values []uint32
	file   SpoolFile
	// isComplete belongs to the event loop, and only that sets assignedSum.
	isComplete  bool
	assignedSum atomic.Pointer[runningSum]

	mutex sync.Mutex
	// file holds spooledLength elements, with the CRC-32 of each chunk in checksums. includingSum, unless it is nil,
	// includes all of them.
	spooledLength int
	checksums     []uint32
	includingSum  *runningSum
}

// spoolChunk appends chunk to the file, and adds it to the running sum while it is still in the cache.
func (update *maskedUpdate) spoolChunk(chunk []uint32) error {
	// Unlike Castagnoli's, this polynomial has a vector implementation.
	checksum := crc32.ChecksumIEEE(field.AsBytes(chunk))
	if _, err := update.file.Write(field.AsBytes(chunk)); err != nil {
		return err
	}
	update.mutex.Lock()
	defer update.mutex.Unlock()
	update.includingSum.applyChunk(len(update.checksums), chunk, field.AddVector)
	update.checksums = append(update.checksums, checksum)
	update.spooledLength += len(chunk)
	return nil
}

// useChunk calls use with the chunk at index. Unless the update is complete, the caller holds its mutex.
func (update *maskedUpdate) useChunk(index int, use func(chunk []uint32)) error {
	if update.file == nil {
		use(getChunk(update.values, index))
		return nil
	}
	buffer := chunkBuffers.Get().(*chunkBuffer)
	defer chunkBuffers.Put(buffer)
	start := index * uploadChunkLength
	chunk := buffer[:min(uploadChunkLength, update.spooledLength-start)]
	if _, err := update.file.ReadAt(field.AsBytes(chunk), int64(start)*field.ElementSize); err != nil {
		return err
	}
	// Without this check, a workstation would be blamed for the wrong fingerprint that a failing disk causes.
	if crc32.ChecksumIEEE(field.AsBytes(chunk)) != update.checksums[index] {
		return fmt.Errorf("chunk %d of a spooled update fails its checksum", index)
	}
	use(chunk)
	return nil
}

// sumUpdates returns the sum of initial, which may be nil, and updates. It runs outside the event loop, and fails only
// if a spool file cannot be read.
func sumUpdates(layout dispersal.Layout, initial []uint32, updates []*maskedUpdate) ([]uint32, error) {
	added, subtracted := listTerms(updates)
	if initial != nil {
		added = append(added, &maskedUpdate{values: initial})
	}
	sum := field.NewAccumulator(layout.ParameterCount)
	chunkErrors := make([]error, countChunks(len(sum)))
	parallel.ForEach(len(chunkErrors), func(index int) {
		destination := getChunk(sum, index)
		applyTerms := func(terms []*maskedUpdate, operation func(destination, source []uint32)) {
			for _, term := range terms {
				err := term.useChunk(index, func(chunk []uint32) { operation(destination, chunk) })
				chunkErrors[index] = cmp.Or(chunkErrors[index], err)
			}
		}
		applyTerms(added, field.AddVector)
		applyTerms(subtracted, field.SubtractVector)
	})
	return sum, cmp.Or(chunkErrors...)
}

// visitUpdates passes visit the values of each of updates. It runs outside the event loop.
func visitUpdates(layout dispersal.Layout, updates []*maskedUpdate, visit func(position int, values []uint32)) error {
	getBuffer := sync.OnceValue(func() []uint32 { return make([]uint32, layout.ParameterCount) })
	for position, update := range updates {
		values := update.values
		if update.file != nil {
			values = getBuffer()
			if err := update.copyValues(values); err != nil {
				return err
			}
		}
		visit(position, values)
	}
	return nil
}

func (update *maskedUpdate) copyValues(vector []uint32) error {
	chunkErrors := make([]error, countChunks(len(vector)))
	parallel.ForEach(len(chunkErrors), func(index int) {
		chunkErrors[index] = update.useChunk(index, func(chunk []uint32) { copy(getChunk(vector, index), chunk) })
	})
	return cmp.Or(chunkErrors...)
}
