package validator

import (
	"github.com/prometheus/procfs"

	"tavora.example/fedledger/internal/core/statistics"
)

// readCPUTimes returns zeros on a system without /proc.
func readCPUTimes() statistics.CPUTimes {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return statistics.CPUTimes{}
	}
	stat, _ := fileSystem.Stat() // It returns zeros with an error.
	total := stat.CPUTotal
	return statistics.CPUTimes{
		BusySeconds:  total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ,
		StealSeconds: total.Steal,
	}
}
