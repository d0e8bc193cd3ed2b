// Package heap keeps a process's working set resident between rounds.
//
// A round allocates and drops its large buffers in a burst. Go's default returns that memory to the operating system
// and faults it in again on the critical path, which under a hypervisor costs more than masking it.
// journal/garbage-collection.md has the figures.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"tavora.example/fedledger/internal/parallel"
)

const (
	// The heap may hold the reserve or the live heap plus 1/garbageDivisor, whichever is more, and slackBytes besides.
	garbageDivisor = 4
	slackBytes     = 128 << 20
	// touchSizeBytes is the share of the reserve that one worker faults in at a time.
	touchSizeBytes = 16 << 20
)

var (
	isManaged    atomic.Bool
	reserveBytes atomic.Int64
	// limitMutex keeps a collection's update, computed from the previous reserve, from overwriting that of Reserve.
	limitMutex sync.Mutex
)

// Manage makes the garbage collector run only when the heap is full, and keep what it frees. GOGC and GOMEMLIMIT turn
// it off. It also ends the runtime's collection every two minutes. The main function of a process calls it once.
func Manage() {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" || isManaged.Swap(true) {
		return
	}
	followCollections(struct{}{})
	debug.SetGCPercent(-1)
}

// followCollections adjusts the limit now and after each collection.
func followCollections(struct{}) {
	updateLimit()
	runtime.AddCleanup(new([32]byte), followCollections, struct{}{})
}

func updateLimit() {
	limitMutex.Lock()
	defer limitMutex.Unlock()
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	liveBytes, overheadBytes := getValue(0), getValue(1)-getValue(2)-getValue(3)-getValue(4)
	debug.SetMemoryLimit(overheadBytes + slackBytes + max(reserveBytes.Load(), liveBytes+liveBytes/garbageDivisor))
}

// Reserve lets the heap keep sizeBytes. The first call also faults that memory and most of the slack in, and takes
// up to a few seconds for each gigabyte. Without Manage it does nothing.
func Reserve(sizeBytes int64) {
	if !isManaged.Load() {
		return
	}
	isFirst := reserveBytes.Swap(sizeBytes) == 0
	updateLimit()
	if isFirst && sizeBytes >= touchSizeBytes {
		touchMemory(int(sizeBytes) + slackBytes*7/8)
		runtime.GC()
	}
}

func touchMemory(sizeBytes int) {
	memory, pageSize := make([]byte, sizeBytes), os.Getpagesize()
	adviseHugePages(memory)
	parallel.ForEachRange(sizeBytes, touchSizeBytes, func(start, end int) {
		for offset := start; offset < end; offset += pageSize {
			memory[offset] = 1
		}
	})
}
