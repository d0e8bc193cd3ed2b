package failover

import "time"

// The validators wait for a gateway that has failed in the last 15 s of the uploads, so its workstations have the time
// to notice that. They do not wait for an earlier failure, so a workstation that is still training must know of it
// before it uploads. The probes of this file open that gateway's circuit breaker.
const firstProbeLead, earlyProbeInterval = 9 * time.Second, 3 * time.Second

// ListEarlyProbeTimes returns the times after now at which the driver calls StartEarlyProbes, unless its upload has
// begun. phaseEnd is the upload deadline.
func ListEarlyProbeTimes(now, phaseEnd time.Time) (probeTimes []time.Time) {
	for lead := firstProbeLead; lead > 0; lead -= earlyProbeInterval {
		if probeTime := phaseEnd.Add(-lead); probeTime.After(now) {
			probeTimes = append(probeTimes, probeTime)
		}
	}
	return probeTimes
}

// StartEarlyProbes returns the local gateways to probe. The driver treats them like Output.Probes.
func (machine *Machine) StartEarlyProbes(now time.Time) []Gateway {
	var output Output
	for _, gateway := range machine.config.GetTopology().LocalGateways {
		machine.startProbe(now, gateway, &output)
	}
	return output.Probes
}
