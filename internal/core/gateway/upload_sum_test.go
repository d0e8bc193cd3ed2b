package gateway

import (
	"os"
	"slices"
	"sync"
	"testing"

	"tavora.example/fedledger/internal/secagg/field"
)

func TestMovesDuringAnUploadLeaveItInTheLastSumAlone(t *testing.T) {
	const chunkCount = 12
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	update := &maskedUpdate{file: file}
	expected := make([]uint32, chunkCount*uploadChunkLength-1)
	for index := range expected {
		expected[index] = field.Modulus - 1 - uint32(index)
	}
	var sums []*runningSum
	var workers sync.WaitGroup
	defer workers.Wait()
	for index := range chunkCount {
		sums = append(sums, newRunningSum(len(expected)))
		workers.Go(update.assignSum(sums[index]))
		if err := update.spoolChunk(getChunk(expected, index)); err != nil {
			t.Fatal(err)
		}
	}
	for index, sum := range slices.Backward(sums) {
		if !sum.finishMoves() || !slices.Equal(sum.getValues(), expected) {
			t.Errorf("sum %d of %d is corrupt or has wrong values", index, len(sums))
		}
		clear(expected)
	}
}
