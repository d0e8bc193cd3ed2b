package report

import "slices"

// addOutages sets unresponsive_s.
func (run *mergedRun) addOutages(round *Round, times *roundTimes) {
	round.UnresponsiveSeconds = map[int]float64{}
	for _, process := range slices.Concat(run.validators, run.members) {
		for _, outage := range process.Outages {
			if outage.StartedAt.Before(times.endedAt) && outage.EndedAt.After(times.openedAt) {
				round.UnresponsiveSeconds[process.Index] = max(round.UnresponsiveSeconds[process.Index],
					getSecondsBetween(outage.StartedAt, outage.EndedAt))
			}
		}
	}
}
