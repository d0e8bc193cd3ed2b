// Package parallel spreads independent computations over the available cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// ForEach calls visit for each index in [0, count) on up to GOMAXPROCS goroutines and returns when all are done.
// Workers yield between indexes, so visits of about a millisecond do not delay consensus messages.
func ForEach(count int, visit func(index int)) {
	var next atomic.Int64
	runWorker := func() {
		for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
			visit(index)
			if index+1 < count {
				runtime.Gosched()
			}
		}
	}
	var group sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) - 1 {
		group.Go(runWorker)
	}
	runWorker()
	group.Wait()
}

// ForEachRange splits [0, length) into ranges of at most rangeLength and visits them as ForEach does.
func ForEachRange(length, rangeLength int, visit func(start, end int)) {
	ForEach((length+rangeLength-1)/rangeLength, func(index int) {
		visit(index*rangeLength, min((index+1)*rangeLength, length))
	})
}
