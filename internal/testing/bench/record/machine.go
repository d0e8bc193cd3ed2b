package record

import (
	"os"
	"regexp"
	"runtime"
	"runtime/debug"

	"github.com/prometheus/procfs"
)

// Machine describes the hardware and the build.
type Machine struct {
	CPU         string `json:"cpu"`
	CoreCount   int    `json:"cores"`
	MemoryBytes int64  `json:"memory_bytes"`
	Platform    string `json:"platform"`
	GoVersion   string `json:"go_version"`
	Commit      string `json:"commit"`
}

// DescribeMachine leaves the fields empty that the system or the build does not provide.
func DescribeMachine() Machine {
	machine := Machine{
		CoreCount: runtime.NumCPU(), Platform: runtime.GOOS + "/" + runtime.GOARCH, GoVersion: runtime.Version(),
	}
	cpuInfo, _ := os.ReadFile("/proc/cpuinfo") // procfs parses this file only when built for Linux.
	if match := regexp.MustCompile(`model name\s*: (.*)`).FindSubmatch(cpuInfo); match != nil {
		machine.CPU = string(match[1])
	}
	if system, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := system.Meminfo(); err == nil && memory.MemTotal != nil {
			machine.MemoryBytes = int64(*memory.MemTotal) * 1024
		}
	}
	if build, isFound := debug.ReadBuildInfo(); isFound {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				machine.Commit = setting.Value + machine.Commit
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				machine.Commit += "-modified"
			}
		}
	}
	return machine
}
