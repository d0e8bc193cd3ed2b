package monitor

import "github.com/prometheus/procfs"

// stealMeter attributes to rounds the time in which the machine's cores waited for the hypervisor.
type stealMeter struct {
	secondsByRound map[int]float64
	lastSeconds    float64
}

func newStealMeter() *stealMeter {
	return &stealMeter{secondsByRound: map[int]float64{}, lastSeconds: readStealSeconds()}
}

func (meter *stealMeter) sample(round int) {
	seconds := readStealSeconds()
	meter.secondsByRound[round] += seconds - meter.lastSeconds
	meter.lastSeconds = seconds
}

// readStealSeconds returns the sum over all cores since the boot, or 0 on a system without /proc.
func readStealSeconds() float64 {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := system.Stat()
	return stat.CPUTotal.Steal
}
