package monitor

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"tavora.example/fedledger/internal/testing/bench/record"
)

const loadInterval = 100 * time.Millisecond

// SampleLoad reads the machine's counters until ctx ends. On a system without /proc, they are 0.
func SampleLoad(ctx context.Context, getLinkTimes func() map[int]record.LinkTimes) (samples []record.LoadSample) {
	for isRunning := true; isRunning; {
		isRunning = len(samples) == 0 || Sleep(ctx, loadInterval) == nil
		sample := record.LoadSample{At: record.GetUnixSeconds(time.Now()), Links: getLinkTimes()}
		if system, err := procfs.NewDefaultFS(); err == nil {
			readProcessorTimes(system, &sample)
			readNetworkBytes(system, &sample)
			readDiskTime(&sample)
		}
		samples = append(samples, sample)
	}
	return samples
}

func readProcessorTimes(system procfs.FS, sample *record.LoadSample) {
	stat, _ := system.Stat()
	total := stat.CPUTotal
	sample.BusySeconds = total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ
	sample.StealSeconds = total.Steal
	if process, err := system.Self(); err == nil {
		processStat, _ := process.Stat()
		sample.RunnerSeconds = processStat.CPUTime()
	}
}

func readNetworkBytes(system procfs.FS, sample *record.LoadSample) {
	interfaces, _ := system.NetDev()
	delete(interfaces, "lo")
	for _, counters := range interfaces {
		sample.SentBytes = max(sample.SentBytes, counters.TxBytes)
		sample.ReceivedBytes = max(sample.ReceivedBytes, counters.RxBytes)
	}
}

func readDiskTime(sample *record.LoadSample) {
	if system, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := system.ProcDiskstats()
		for _, disk := range disks {
			sample.DiskSeconds = max(sample.DiskSeconds, float64(disk.IOsTotalTicks)/1000)
		}
	}
}
