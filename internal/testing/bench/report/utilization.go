package report

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// defaultMbitPerSecond is the assumed rate of a machine whose hospitals have no emulated link.
const defaultMbitPerSecond = 1000

// Utilization holds the seconds in which a hospital's resources were in use. They overlap, so they add up to more than
// Total. The cores and the disk are those of its machine, and half of the cores for 2 s count as 1 s.
type Utilization struct {
	Total   float64 `json:"total_s"`
	Compute float64 `json:"compute_s"`
	// Runner is the part of Compute that simulates workstations, and Steal is what the hypervisor withheld.
	Runner  float64 `json:"runner_s"`
	Steal   float64 `json:"steal_s"`
	Send    float64 `json:"send_s"`
	Receive float64 `json:"receive_s"`
	Disk    float64 `json:"disk_s"`
	// Wait is the time that the busiest resource of each sample left unused.
	Wait float64 `json:"wait_s"`
}

func (sum *Utilization) add(term Utilization, factor float64) {
	sum.Total += factor * term.Total
	sum.Compute += factor * term.Compute
	sum.Runner += factor * term.Runner
	sum.Steal += factor * term.Steal
	sum.Send += factor * term.Send
	sum.Receive += factor * term.Receive
	sum.Disk += factor * term.Disk
	sum.Wait += factor * term.Wait
}

// measureUtilization covers the Unix times from start to end of a hospital on the machine of part.
func measureUtilization(input *scenario.Scenario, part *record.Part, hospital int, start, end float64) Utilization {
	var sum Utilization
	bytesPerSecond := getMachineRate(input, part) * 1e6 / 8
	coreCount := float64(part.Machine.CoreCount)
	first, _ := slices.BinarySearchFunc(part.Loads, start, func(sample record.LoadSample, at float64) int {
		return cmp.Compare(sample.At, at)
	})
	for index := max(1, first); index < len(part.Loads) && part.Loads[index-1].At < end; index++ {
		before, after := part.Loads[index-1], part.Loads[index]
		term := Utilization{
			Total:   after.At - before.At,
			Compute: (after.BusySeconds - before.BusySeconds) / coreCount,
			Runner:  (after.RunnerSeconds - before.RunnerSeconds) / coreCount,
			Steal:   (after.StealSeconds - before.StealSeconds) / coreCount,
			Disk:    after.DiskSeconds - before.DiskSeconds,
			// The machine that dials emulates both links, so only the interface sees all of a validator's traffic.
			Send: max(after.Links[hospital].Sending-before.Links[hospital].Sending,
				float64(after.SentBytes-before.SentBytes)/bytesPerSecond),
			Receive: max(after.Links[hospital].Receiving-before.Links[hospital].Receiving,
				float64(after.ReceivedBytes-before.ReceivedBytes)/bytesPerSecond),
		}
		term.Wait = max(0, term.Total-max(term.Compute+term.Steal, term.Send, term.Receive, term.Disk))
		if term.Total > 0 {
			sum.add(term, max(0, min(end, after.At)-max(start, before.At))/term.Total)
		}
	}
	return sum
}

// getMachineRate returns the rate in Mbit/s that the network interface of part counts as having.
func getMachineRate(input *scenario.Scenario, part *record.Part) float64 {
	if len(part.Hospitals) == 1 && input.FindLink(part.Hospitals[0]) != nil {
		return input.FindLink(part.Hospitals[0]).MbitPerSecond
	}
	return defaultMbitPerSecond
}
