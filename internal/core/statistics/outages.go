package statistics

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
)

const (
	// maxOutageCount bounds the outages of one round that other waits exclude.
	maxOutageCount = 64
	// A quorum that votes ends a view within maxViewDuration, with a block or with the next leader.
	maxViewDuration = 10 * time.Second
	// Within retryDuration after an outage, the hospitals' order reflects their retry timers instead of their speed.
	retryDuration = 5 * time.Second
	// DiskStallTime is the time without a completed sync after which a validator reports a stalled disk.
	DiskStallTime = time.Second
)

type outage struct {
	start, end      time.Time
	silentHospitals []string
	// isLocal reports that this validator was suspended or has lost all others, which makes it the likely cause.
	isLocal bool
}

// outageTracker holds the times of the round in progress at which this validator had no quorum. No hospital's
// workstations and no leader are to blame for them.
type outageTracker struct {
	outages []*outage
	// ongoing is the last of outages, or nil.
	ongoing  *outage
	duration time.Duration
	// settledAt ends the retries after an outage that preceded the round.
	settledAt time.Time
}

// openRound takes a restart or a snapshot, after which the round does not follow the previous one, for an outage.
func (tracker *outageTracker) openRound(now time.Time, followsPrevious bool) {
	settledAt := tracker.settledAt
	if !followsPrevious {
		settledAt = now.Add(retryDuration)
	} else if count := len(tracker.outages); count > 0 {
		settledAt = tracker.outages[count-1].end.Add(retryDuration)
	}
	*tracker = outageTracker{settledAt: settledAt}
}

// WatchQuorum runs several times a second, unless the process is suspended.
func (recorder *Recorder) WatchQuorum() {
	recorder.updateOutage(false)
}

// updateOutage ends an outage only once the ledger has made progress, because the views that expire until then are
// its consequence.
func (recorder *Recorder) updateOutage(hasNewBlock bool) {
	now := recorder.config.Host.Now()
	tracker := &recorder.outages
	committee := recorder.state.Committee
	timeout := max(peers.OverdueTimeout, recorder.config.Peers.ScaleTimeout(peers.OverdueTimeout))
	contactTimes := recorder.config.Peers.ListContactTimes(committee, now)
	hasStalledDisk := recorder.applyDiskStalls(contactTimes, now)
	sortedTimes := slices.SortedFunc(slices.Values(contactTimes), time.Time.Compare)
	quorumAt := sortedTimes[len(sortedTimes)-committee.GetQuorum()]
	openedAt := recorder.getCurrentRecord().OpenedAt
	// Heartbeats that arrived during a suspension are dated at its end, so they do not show it.
	if watchedAt := recorder.watchedAt; now.Sub(watchedAt) > timeout {
		tracker.beginOutage(watchedAt)
		tracker.ongoing.isLocal = true
	}
	recorder.watchedAt = now
	hasQuorum := now.Sub(getLater(quorumAt, openedAt)) <= timeout
	if !hasQuorum {
		if recorder.config.Peers.HasRecentQuorum(committee) && !hasStalledDisk {
			// The peers no longer hear this validator, which they state only after the contact timeout.
			quorumAt = quorumAt.Add(-recorder.config.Peers.GetContactTimeout())
		}
		tracker.beginOutage(getLater(quorumAt, openedAt))
	}
	if tracker.ongoing == nil {
		return
	}
	if !hasQuorum || tracker.ongoing.isLocal {
		recorder.addSilentHospitals(contactTimes, now.Add(-timeout))
	}
	recorder.extendOutage(now)
	if hasQuorum && (hasNewBlock || recorder.config.GetLedgerStatus().PendingCount == 0) {
		tracker.ongoing = nil
	}
}

// applyDiskStalls takes a validator with a stalled disk for silent since then, because it acknowledges nothing.
func (recorder *Recorder) applyDiskStalls(contactTimes []time.Time, now time.Time) (hasStalledDisk bool) {
	for index, key := range recorder.state.Committee.Keys {
		if !recorder.getPeerStatus(key).IsDiskStalled {
			delete(recorder.stallTimes, key)
			continue
		}
		recorder.stallTimes[key] = cmp.Or(recorder.stallTimes[key], now.Add(-DiskStallTime))
		if stalledAt := recorder.stallTimes[key]; stalledAt.Before(contactTimes[index]) {
			contactTimes[index] = stalledAt
			hasStalledDisk = true
		}
	}
	return hasStalledDisk
}

func (tracker *outageTracker) beginOutage(start time.Time) {
	if tracker.ongoing != nil {
		return
	}
	if count := len(tracker.outages); count > 0 {
		start = getLater(start, tracker.outages[count-1].end)
	}
	tracker.ongoing = &outage{start: start, end: start}
	tracker.outages = appendBounded(tracker.outages, tracker.ongoing, maxOutageCount)
}

func (recorder *Recorder) extendOutage(end time.Time) {
	tracker := &recorder.outages
	tracker.duration += end.Sub(tracker.ongoing.end)
	tracker.ongoing.end = end
	var names []string
	for _, outage := range tracker.outages {
		names = append(names, outage.silentHospitals...)
	}
	slices.Sort(names)
	recorder.setWait(protocol.Wait{
		Step: protocol.StepQuorum, SilentHospitals: slices.Compact(names), Duration: tracker.duration,
	})
}

// addSilentHospitals names those without contact after since, or in a local outage only the own one.
func (recorder *Recorder) addSilentHospitals(contactTimes []time.Time, since time.Time) {
	ongoing := recorder.outages.ongoing
	hospitals := recorder.state.Membership.Hospitals
	silentCount := 0
	for index, contactAt := range contactTimes {
		if name := hospitals[index].Name; contactAt.Before(since) {
			silentCount++
			if !slices.Contains(ongoing.silentHospitals, name) {
				ongoing.silentHospitals = append(ongoing.silentHospitals, name)
			}
		}
	}
	ongoing.isLocal = ongoing.isLocal || silentCount >= len(contactTimes)-1
	self := slices.Index(recorder.state.Committee.Keys, recorder.config.Peers.GetSelf())
	if ongoing.isLocal && self >= 0 {
		ongoing.silentHospitals = []string{hospitals[self].Name}
	}
}

// measureWait returns the time from start to end without the outages and the retries after them.
func (tracker *outageTracker) measureWait(start, end time.Time) (duration time.Duration) {
	start = getLater(start, tracker.settledAt)
	for _, outage := range tracker.outages {
		duration += max(0, min(end.Sub(start), outage.start.Sub(start)))
		start = getLater(start, outage.end.Add(retryDuration))
	}
	return duration + max(0, end.Sub(start))
}

func getLater(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}
