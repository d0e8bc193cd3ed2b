//go:build linux || darwin

package processtree

import (
	"os"
	"syscall"
)

// processKey identifies a process although IDs are reused.
type processKey struct {
	id        int
	startTime uint64
}

type process struct {
	processKey
	parentID, groupID int
}

// descendantTracker finds the descendants of this process. macOS gives orphans to process 1, so there the tracker
// recognizes them by the command's process group or from an earlier listing.
type descendantTracker struct {
	rootID int
	known  map[processKey]bool
}

// sendSignal sends signal to each descendant, and returns their number.
func (tracker descendantTracker) sendSignal(signal syscall.Signal) int {
	children := map[int][]process{}
	var descendants []process
	for _, process := range listProcesses() {
		if process.parentID == os.Getpid() || process.groupID == tracker.rootID || tracker.known[process.processKey] {
			descendants = append(descendants, process)
		} else {
			children[process.parentID] = append(children[process.parentID], process)
		}
	}
	for index := 0; index < len(descendants); index++ {
		process := descendants[index]
		descendants = append(descendants, children[process.id]...)
		tracker.known[process.processKey] = true
		_ = syscall.Kill(process.id, signal) // The process may have ended since the listing.
	}
	return len(descendants)
}
