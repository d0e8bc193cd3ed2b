package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/record"
)

// observations holds the statistics of one round from several validators.
type observations []protocol.RoundStatistics

// listTimes returns the times of the validators on which the event happened, in increasing order.
func (rounds observations) listTimes(event record.RoundEvent) (times []time.Time) {
	for _, round := range rounds {
		if instant := event.GetTime(round); !instant.IsZero() {
			times = append(times, instant)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

func (rounds observations) getEarliest(event record.RoundEvent) time.Time {
	return append(rounds.listTimes(event), time.Time{})[0]
}

func (rounds observations) getLatest(event record.RoundEvent) time.Time {
	return slices.MaxFunc(append(rounds.listTimes(event), time.Time{}), time.Time.Compare)
}

// roundTimes holds the instants from which a round's figures are computed.
//
// A replayed event has a later time than the real one. Each interval therefore starts at the earliest time on any
// validator, which replays cannot move and which is never later than the earliest on a healthy one.
type roundTimes struct {
	all, healthy                observations
	faultyValidators            []int
	unfinishedValidators        []int
	openedAt, rosterAt, endedAt time.Time
}

func (run *mergedRun) computeRoundTimes(round int) (*roundTimes, error) {
	times := &roundTimes{faultyValidators: []int{}}
	for _, validator := range run.validators {
		times.all = append(times.all, validator.Rounds[round]...)
	}
	times.openedAt, times.endedAt = times.all.getEarliest(record.OpenedAt), times.all.getEarliest(record.EndedAt)
	if round == 1 {
		times.openedAt = run.startedAt
	}
	if times.openedAt.IsZero() || times.endedAt.IsZero() {
		return nil, fmt.Errorf("no validator reported the opening and the result of round %d", round)
	}
	times.rosterAt = times.all.getEarliest(record.RosterAt)
	var recovered observations
	for _, validator := range run.validators {
		last := getLastObservation(validator, round)
		switch {
		case validator.HasFaultBetween(times.openedAt, times.endedAt):
			times.faultyValidators = append(times.faultyValidators, validator.Index)
			if validator.MustExport() && !validator.HasFaultBetween(times.endedAt, last.ServedAt) {
				recovered = append(recovered, last)
			}
		case last.ServedAt.IsZero() && !validator.HasFaultBetween(times.endedAt, time.Now()):
			last.ServedAt = boundServedTime(validator, round)
			if last.ServedAt.IsZero() {
				times.unfinishedValidators = append(times.unfinishedValidators, validator.Index)
			}
			times.healthy = append(times.healthy, last)
		case !validator.HasFaultBetween(times.openedAt, last.ServedAt):
			times.healthy = append(times.healthy, last)
		}
	}
	if times.healthy.getLatest(record.ServedAt).IsZero() {
		times.healthy = recovered // Every validator had a fault in the round.
	}
	if times.healthy.getLatest(record.ServedAt).IsZero() {
		times.healthy = run.boundServedTimes(round)
	}
	return times, nil
}

// boundServedTimes covers a round whose validators all crashed between its result and serving it, so that their new
// processes report nothing about it. A check-in of the next round needs the certified result, and so bounds that time.
func (run *mergedRun) boundServedTimes(round int) (bounded observations) {
	for _, validator := range run.validators {
		if validator.MustExport() {
			last := getLastObservation(validator, round)
			last.ServedAt = getLastObservation(validator, round+1).LastCheckInAt
			bounded = append(bounded, last)
		}
	}
	return bounded
}

func getLastObservation(validator *record.Validator, round int) (last protocol.RoundStatistics) {
	if statistics := validator.Rounds[round]; len(statistics) > 0 {
		last = statistics[len(statistics)-1]
	}
	return last
}

// boundServedTime returns when validator, which recorded no such time for round, served a later round. If it skipped
// the result through a snapshot, that is its next opening.
func boundServedTime(validator *record.Validator, round int) time.Time {
	var later observations
	for number, statistics := range validator.Rounds {
		if number > round {
			later = append(later, statistics...)
		}
	}
	if getLastObservation(validator, round).EndedAt.IsZero() {
		return later.getEarliest(record.OpenedAt)
	}
	return later.getEarliest(record.ServedAt)
}

// computeCheckInSeconds subtracts only the time in which every validator that followed the phase live was idle.
func (times *roundTimes) computeCheckInSeconds() float64 {
	firstIdleAt := times.all.getEarliest(record.LastCheckInAt)
	live := slices.DeleteFunc(slices.Clone(times.healthy), func(round protocol.RoundStatistics) bool {
		return round.OpenedAt.After(firstIdleAt)
	})
	idleFrom := live.getLatest(record.LastCheckInAt)
	if idleFrom.IsZero() {
		idleFrom = firstIdleAt
	}
	sealedAt := times.rosterAt
	if sealedAt.IsZero() {
		sealedAt = times.endedAt // The round aborted without a roster.
	}
	return sealedAt.Sub(times.openedAt).Seconds() - getSecondsBetween(idleFrom,
		times.all.getEarliest(record.CheckInDueAt))
}

// computeCloseSeconds counts from the earliest upload deadline, or from the last receipt if nobody was missing,
// until percent of the healthy validators serve the result.
func (times *roundTimes) computeCloseSeconds(dropoutCount int, lastReceiptSeconds float64, percent int) float64 {
	servedTimes := times.healthy.listTimes(record.ServedAt)
	if len(servedTimes) == 0 {
		return 0
	}
	dueAt := times.all.getEarliest(record.SubmitDueAt)
	servedAt := servedTimes[getRank(len(servedTimes), percent)]
	isCompleteBeforeDeadline := dropoutCount == 0 && !dueAt.Before(times.all.getEarliest(record.LastCreditAt))
	lastServedSeconds := record.GetUnixSeconds(servedTimes[len(servedTimes)-1])
	if isCompleteBeforeDeadline && lastReceiptSeconds > 0 && lastServedSeconds > lastReceiptSeconds {
		return max(0, record.GetUnixSeconds(servedAt)-lastReceiptSeconds)
	}
	return getSecondsBetween(dueAt, servedAt)
}

// getSecondsBetween returns 0 unless both events happened, in order.
func getSecondsBetween(start, end time.Time) float64 {
	if start.IsZero() || end.Before(start) {
		return 0
	}
	return end.Sub(start).Seconds()
}

// listLongestWaits returns, for each step, the longest wait that a healthy validator reports. The longest is first.
func (times *roundTimes) listLongestWaits() (waits []protocol.Wait) {
	for _, round := range times.healthy {
		waits = append(waits, round.Waits...)
	}
	slices.SortStableFunc(waits, func(first, second protocol.Wait) int {
		return cmp.Compare(second.Duration, first.Duration)
	})
	isListed := map[protocol.Step]bool{}
	return slices.DeleteFunc(waits, func(wait protocol.Wait) bool {
		isDuplicate := isListed[wait.Step]
		isListed[wait.Step] = true
		return isDuplicate
	})
}

// Milestone gives the times of one event on the healthy validators, in seconds from the round's opening.
type Milestone struct {
	Event    string  `json:"event"`
	Earliest float64 `json:"earliest_s"`
	Median   float64 `json:"median_s"`
	Latest   float64 `json:"latest_s"`
}

func (times *roundTimes) buildTimeline() (timeline []Milestone) {
	for _, event := range record.RoundEvents {
		var offsets []float64
		for _, instant := range times.healthy.listTimes(event) {
			offsets = append(offsets, getSecondsBetween(times.openedAt, instant))
		}
		timeline = appendMilestone(timeline, event.Name, offsets)
	}
	return timeline
}

func appendMilestone(timeline []Milestone, event string, offsets []float64) []Milestone {
	if len(offsets) == 0 {
		return timeline
	}
	return append(timeline, Milestone{
		event, getPercentile(offsets, 0), getPercentile(offsets, 50), getPercentile(offsets, 100),
	})
}

// getPercentile returns the nearest-rank percentile of values, or 0 if there are none.
func getPercentile(values []float64, percent int) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[getRank(len(values), percent)]
}

func getRank(count, percent int) int { return max(0, (count*percent+99)/100-1) }
