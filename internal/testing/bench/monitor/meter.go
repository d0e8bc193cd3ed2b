package monitor

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/prometheus/procfs"

	"tavora.example/fedledger/internal/testing/bench/record"
)

// meter attributes the resource use of one process, across its restarts, to rounds. It reads /proc, and records
// nothing for a process that has ended or on a system without /proc.
type meter struct {
	getPID        func() int
	dataDirectory string

	mutex          sync.Mutex
	usage          map[int]*record.Usage
	lastPID        int
	lastCPUSeconds float64
	lastEgress     uint64
}

// newMeter leaves out the CPU time that the process has used so far. getPID may be nil.
func newMeter(getPID func() int, dataDirectory string) *meter {
	meter := &meter{getPID: getPID, dataDirectory: dataDirectory, usage: map[int]*record.Usage{}}
	meter.sample(0)
	delete(meter.usage, 0)
	return meter
}

func (meter *meter) getUsage(round int) *record.Usage {
	if meter.usage[round] == nil {
		meter.usage[round] = &record.Usage{}
	}
	return meter.usage[round]
}

func (meter *meter) findProcess() (procfs.Proc, bool) {
	if meter.getPID == nil {
		return procfs.Proc{}, false
	}
	process, err := procfs.NewProc(meter.getPID())
	return process, err == nil
}

// sample adds the CPU time since the last sample to round, and returns the resident size.
func (meter *meter) sample(round int) (residentBytes int64) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	process, isFound := meter.findProcess()
	if !isFound {
		return 0
	}
	stat, err := process.Stat()
	if err != nil {
		return 0
	}
	if process.PID != meter.lastPID {
		meter.lastPID, meter.lastCPUSeconds = process.PID, 0
	}
	usage, residentBytes := meter.getUsage(round), int64(stat.ResidentMemory())
	usage.CPUSeconds += stat.CPUTime() - meter.lastCPUSeconds
	usage.MaxRSSBytes, meter.lastCPUSeconds = max(usage.MaxRSSBytes, residentBytes), stat.CPUTime()
	return residentBytes
}

// finishRound takes the last sample of round and the measurements that are too costly to repeat.
func (meter *meter) finishRound(round int) {
	meter.sample(round)
	process, isFound := meter.findProcess()
	if !isFound {
		return
	}
	status, _ := process.NewStatus()
	// Writing 5 resets the peak resident size. If that fails, later rounds report the peak since the start.
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", process.PID), []byte("5"), 0)
	descriptorCount, _ := process.FileDescriptorsLen()
	diskBytes := measureDirectory(meter.dataDirectory)
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	usage := meter.getUsage(round)
	usage.MaxRSSBytes = max(usage.MaxRSSBytes, int64(status.VmHWM))
	usage.DescriptorCount = descriptorCount
	usage.DiskBytes = diskBytes
}

// addEgress charges round with the growth of a counter that starts at 0 in each process.
func (meter *meter) addEgress(round int, totalBytes uint64) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if totalBytes < meter.lastEgress {
		meter.lastEgress = 0
	}
	meter.getUsage(round).EgressBytes += int64(totalBytes - meter.lastEgress)
	meter.lastEgress = totalBytes
}

// measureDirectory skips files that are deleted during the walk.
func measureDirectory(directory string) (sizeBytes int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				sizeBytes += info.Size()
			}
		}
		return nil
	})
	return sizeBytes
}
