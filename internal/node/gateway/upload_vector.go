package gateway

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	chunkBuffers  = sync.Pool{New: func() any { return new(chunkBuffer) }}
)

type chunkBuffer [uploadChunkLength]uint32

func countChunks(parameterCount int) int {
	return (parameterCount + uploadChunkLength - 1) / uploadChunkLength
}

func getChunk(vector []uint32, index int) []uint32 {
	return vector[index*uploadChunkLength : min((index+1)*uploadChunkLength, len(vector))]
}

// maskedUpdate is a complete upload. It is immutable once its member is ready, so workers may read it.
type maskedUpdate struct {
	digest wire.Digest
	// The update is either in values, or in file with the CRC-32C of each chunk in checksums.
	values    []uint32
	file      SpoolFile
	checksums []uint32
	// runningSum, if not nil, includes the update once finishAddition has returned nil.
	runningSum     *runningSum
	finishAddition func() error
}

// useChunk calls use with the chunk at index, which has length elements.
func (update *maskedUpdate) useChunk(index, length int, use func(chunk []uint32)) error {
	if update.file == nil {
		use(getChunk(update.values, index))
		return nil
	}
	buffer := chunkBuffers.Get().(*chunkBuffer)
	defer chunkBuffers.Put(buffer)
	content := field.AsBytes(buffer[:length])
	if _, err := update.file.ReadAt(content, int64(index)*uploadChunkLength*field.ElementSize); err != nil {
		return err
	}
	// Without this check, a workstation would be blamed for the wrong fingerprint that a failing disk causes.
	if crc32.Checksum(content, checksumTable) != update.checksums[index] {
		return fmt.Errorf("chunk %d of update %s fails its checksum", index, update.digest)
	}
	use(buffer[:length])
	return nil
}

// runningSum adds up a hospital's spooled updates as they arrive, so that sealing does not wait for the disk.
type runningSum struct {
	// updates grows on the event loop until one of them is sealed. Only then do workers read it.
	updates      []*maskedUpdate
	getValues    func() []uint32
	chunkMutexes []sync.Mutex
}

func newRunningSum(parameterCount int) *runningSum {
	return &runningSum{
		getValues:    sync.OnceValue(func() []uint32 { return field.NewAccumulator(parameterCount) }),
		chunkMutexes: make([]sync.Mutex, countChunks(parameterCount)),
	}
}

// includeUpdate runs on the event loop. The first worker that calls update.finishAddition does the work.
func (sum *runningSum) includeUpdate(update *maskedUpdate) {
	sum.updates = append(sum.updates, update)
	update.runningSum = sum
	update.finishAddition = sync.OnceValue(func() error {
		for index := range sum.chunkMutexes {
			destination := getChunk(sum.getValues(), index)
			err := update.useChunk(index, len(destination), func(chunk []uint32) {
				sum.chunkMutexes[index].Lock()
				defer sum.chunkMutexes[index].Unlock()
				field.AddVector(destination, chunk)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// listTerms returns few terms whose signed sum is that of updates. A running sum of which most updates are needed
// replaces those, and its others are subtracted.
func listTerms(updates []*maskedUpdate) (added, subtracted []*maskedUpdate, err error) {
	var sums []*runningSum
	updatesBySum := map[*runningSum][]*maskedUpdate{}
	for _, update := range updates {
		if updatesBySum[update.runningSum] == nil {
			sums = append(sums, update.runningSum)
		}
		updatesBySum[update.runningSum] = append(updatesBySum[update.runningSum], update)
	}
	for _, sum := range sums {
		needed := updatesBySum[sum]
		if sum == nil || 2*len(needed) <= len(sum.updates) {
			added = append(added, needed...)
			continue
		}
		for _, update := range sum.updates {
			if err := update.finishAddition(); err != nil {
				return nil, nil, err
			}
			if !slices.Contains(needed, update) {
				subtracted = append(subtracted, update)
			}
		}
		added = append(added, &maskedUpdate{values: sum.getValues()})
	}
	return added, subtracted, nil
}

// sumUpdates returns the sum of initial, which may be nil, and updates. It runs outside the event loop, and fails only
// if a spool file cannot be read.
func sumUpdates(layout dispersal.Layout, initial []uint32, updates []*maskedUpdate) ([]uint32, error) {
	added, subtracted, err := listTerms(updates)
	if err != nil {
		return nil, err
	}
	if initial != nil {
		added = append(added, &maskedUpdate{values: initial})
	}
	sum := field.NewAccumulator(layout.ParameterCount)
	chunkErrors := make([]error, countChunks(len(sum)))
	parallel.ForEach(len(chunkErrors), func(index int) {
		destination := getChunk(sum, index)
		applyTerms := func(terms []*maskedUpdate, operation func(destination, source []uint32)) {
			for _, term := range terms {
				err := term.useChunk(index, len(destination), func(chunk []uint32) { operation(destination, chunk) })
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
		destination := getChunk(vector, index)
		chunkErrors[index] = update.useChunk(index, len(destination), func(chunk []uint32) { copy(destination, chunk) })
	})
	return cmp.Or(chunkErrors...)
}
