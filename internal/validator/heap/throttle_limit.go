package heap

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// readThrottleLimit returns the least memory.high of the process's control group and its ancestors. Above that limit,
// which systemd calls MemoryHigh=, the kernel stalls the process instead of killing it.
func readThrottleLimit(root fs.FS) (uint64, error) {
	content, err := fs.ReadFile(root, "proc/self/cgroup")
	if err != nil {
		return 0, err
	}
	// The hierarchy of cgroup v2 has the ID 0, and is listed last.
	_, group, _ := strings.Cut("\n"+string(content), "\n0::")
	directory := "sys/fs/cgroup"
	limitBytes := uint64(math.MaxUint64)
	for name := range strings.SplitSeq(strings.TrimSpace(group), "/") {
		directory = path.Join(directory, name)
		// A group without a limit has "max", or no such file.
		text, _ := fs.ReadFile(root, path.Join(directory, "memory.high"))
		if value, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limitBytes = min(limitBytes, value)
		}
	}
	return limitBytes, nil
}
