// Package heap keeps a process's working set resident while rounds follow each other, and within its memory limit.
//
// A round allocates and drops its large buffers in a burst. Go's default returns that memory to the operating system
// and faults it in again on the critical path, which under a hypervisor costs more than masking it.
// journal/update-spool.md has the figures.
package heap

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"tavora.example/fedledger/internal/parallel"
)

const (
	// The heap may hold the reserve or the live heap plus 1/garbageDivisor, whichever is more, and a slack besides.
	garbageDivisor = 4
	minSlackBytes  = 32 << 20
	maxSlackBytes  = 128 << 20
	// touchSizeBytes is the share of the reserve that one worker faults in at a time.
	touchSizeBytes = 16 << 20
)

var (
	isManaged    atomic.Bool
	reserveBytes atomic.Int64
	// limitMutex keeps a collection's update, computed from the previous reserve, from overwriting that of Reserve.
	limitMutex sync.Mutex
)

// getAvailableBytes returns the least of the machine's memory, the control group's limits and RLIMIT_DATA.
var getAvailableBytes = sync.OnceValue(func() int64 {
	availableBytes := uint64(math.MaxInt64)
	for _, readLimit := range []memlimit.Provider{
		memlimit.FromCgroup, memlimit.FromSystem, readDataLimit,
		func() (uint64, error) { return readThrottleLimit(os.DirFS("/")) },
	} {
		// An error means that the system has no such limit.
		limitBytes, err := readLimit()
		if err == nil {
			availableBytes = min(availableBytes, limitBytes)
		}
	}
	return int64(availableBytes)
})

// GetMaxReserveBytes returns half of the memory that the process may use. The rest is for garbage and the kernel.
func GetMaxReserveBytes() int64 { return getAvailableBytes() / 2 }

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
	limitBytes := overheadBytes + addSlack(max(reserveBytes.Load(), AddGarbage(liveBytes)))
	// A control group also counts the program's code, its socket buffers and its unwritten file pages.
	debug.SetMemoryLimit(min(limitBytes, getAvailableBytes()/5*4))
}

// addSlack lets a small heap triple between collections, and a large one grow by maxSlackBytes.
func addSlack(sizeBytes int64) int64 {
	return sizeBytes + min(max(2*sizeBytes, minSlackBytes), maxSlackBytes)
}

// AddGarbage returns the size that a heap with liveBytes reaches before a collection, apart from the slack. A heap
// beyond a gigabyte consists of vectors, which a collection does not scan, so they earn no further garbage.
func AddGarbage(liveBytes int64) int64 { return liveBytes + min(liveBytes, 1<<30)/garbageDivisor }

// Reserve lets the heap keep sizeBytes. The first call also faults that memory and most of the slack in, and takes
// up to a few seconds for each gigabyte. Without Manage it does nothing.
func Reserve(sizeBytes int64) {
	if !isManaged.Load() {
		return
	}
	sizeBytes = min(sizeBytes, GetMaxReserveBytes())
	isFirst := reserveBytes.Swap(sizeBytes) == 0
	updateLimit()
	if isFirst {
		touchReserve()
	}
}

func touchReserve() {
	if sizeBytes := reserveBytes.Load(); sizeBytes >= touchSizeBytes {
		// What the heap already holds, such as the first model, becomes part of the reserve.
		heldBytes := readMetric("/memory/classes/heap/objects:bytes")
		touchMemory(int(max(min(addSlack(sizeBytes)-touchSizeBytes, GetMaxReserveBytes())-heldBytes, touchSizeBytes)))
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
