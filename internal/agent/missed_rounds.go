package agent

// A directory that was restored from a backup lacks rounds that have credited the workstation, and nothing in it shows
// that. So this file checks each round that the agent has missed against the ledger before it counts as absent.

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/workstation"
)

const (
	missedRoundReason = "the agent was stopped or disconnected"
	// A proof of absence holds the round's entries, about 600 bytes for each contribution. checkDelayPerContribution
	// therefore limits the checks to about 12 KB/s, at which an agent that runs 40 hours a week catches up.
	checkDelayPerContribution = 50 * time.Millisecond
	minCheckDelay             = 250 * time.Millisecond
	// checkDurationFactor times the duration of a check is the least delay after it. A check takes longer on a busy
	// link, so the checks of 40 workstations use about a third of what current rounds leave of a slow one.
	checkDurationFactor = 100
	// firstDelayLimit bounds that delay, and doubles for as long as it applies. One slow or timed-out check is more
	// often an outage than a slow link.
	firstDelayLimit = time.Minute
	// checkLatency is the part of that duration that counts as round trips, which use no capacity.
	checkLatency = 100 * time.Millisecond
	// Nothing is known about the link before the first check, so its delay is spread over a longer period.
	firstCheckWindowPerContribution = 2 * time.Second
	maxFirstCheckWindow             = 20 * time.Minute
	// The delay for each contribution halves for each catchUpRoundCount rounds that the oldest unchecked one has
	// waited, so an agent that runs less catches up too, as far as checkDurationFactor allows.
	catchUpRoundCount = 512
	// maxBacklogSizeForCheck is the size of the backlog from which no missed round is added to it.
	maxBacklogSizeForCheck = 8
)

// RoundInterval holds the rounds from First to Last, inclusive.
type RoundInterval struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// missedRounds holds the missed rounds that have no record yet.
type missedRounds struct {
	mutex     sync.Mutex
	intervals []RoundInterval
	// nextCheckAt is zero until a round has ended.
	nextCheckAt time.Time
	// limitedCount counts the consecutive checks whose delay was limited.
	limitedCount int
	// latestRound is that of the latest result that the agent has seen.
	latestRound uint64
}

// findGap returns the interval between two consecutive records, if any. previousRound is 0 before the first record.
func findGap(previousRound, nextRound uint64) []RoundInterval {
	if previousRound == 0 || previousRound+1 >= nextRound {
		return nil
	}
	return []RoundInterval{{previousRound + 1, nextRound - 1}}
}

func (missed *missedRounds) addIntervals(intervals []RoundInterval) {
	missed.mutex.Lock()
	defer missed.mutex.Unlock()
	missed.intervals = append(missed.intervals, intervals...)
}

// addGaps adds the intervals between recordRounds, whose damaged records have lost their UncheckedRounds. It omits
// those that may be in the archive.
func (missed *missedRounds) addGaps(recordRounds []uint64) {
	for index := max(len(recordRounds)-keptRecordCount, 0) + 1; index < len(recordRounds); index++ {
		missed.addIntervals(findGap(recordRounds[index-1], recordRounds[index]))
	}
}

func (missed *missedRounds) listIntervals() []RoundInterval {
	missed.mutex.Lock()
	defer missed.mutex.Unlock()
	return slices.Clone(missed.intervals)
}

// removeRounds removes the rounds from first to last, which is the last of its interval.
func (missed *missedRounds) removeRounds(first, last uint64) {
	missed.mutex.Lock()
	defer missed.mutex.Unlock()
	for index := range missed.intervals {
		if missed.intervals[index].Last == last {
			missed.intervals[index].Last = first - 1
		}
	}
	missed.intervals = slices.DeleteFunc(missed.intervals, func(interval RoundInterval) bool {
		return interval.Last < interval.First
	})
}

// scheduleChecks follows a round with result, which may be nil, and adds intervals. The first check has a random delay,
// because the workstations of a hospital often start together.
func (missed *missedRounds) scheduleChecks(result *workstation.Result, intervals []RoundInterval) {
	missed.mutex.Lock()
	defer missed.mutex.Unlock()
	if missed.nextCheckAt.IsZero() || len(missed.intervals) == 0 && len(intervals) > 0 {
		delay := max(time.Until(missed.nextCheckAt), rand.N(computeFirstCheckWindow(result)))
		missed.nextCheckAt = time.Now().Add(delay)
	}
	missed.intervals = append(missed.intervals, intervals...)
	if result != nil {
		missed.latestRound = max(missed.latestRound, result.Round)
	}
}

// delayNextCheck follows the check of a round with result, which is nil if the ledger has not given it.
func (missed *missedRounds) delayNextCheck(result *workstation.Result, checkDuration time.Duration) {
	missed.mutex.Lock()
	defer missed.mutex.Unlock()
	// Only a suspended process exceeds backlogTimeout.
	delay := checkDurationFactor * (min(checkDuration, backlogTimeout) - checkLatency)
	if limit := firstDelayLimit << missed.limitedCount; delay > limit {
		delay = limit
		missed.limitedCount++
	} else if delay <= firstDelayLimit {
		missed.limitedCount = 0
	}
	oldestRound := missed.latestRound
	for _, interval := range missed.intervals {
		oldestRound = min(oldestRound, interval.First)
	}
	halvingCount := (missed.latestRound - oldestRound) / catchUpRoundCount
	missed.nextCheckAt = time.Now().Add(max(delay, minCheckDelay, computeCheckDelay(result)>>halvingCount))
}

func (missed *missedRounds) isCheckDue() bool {
	missed.mutex.Lock()
	defer missed.mutex.Unlock()
	return !time.Now().Before(missed.nextCheckAt)
}

// getCheckDelay returns the time until the next check, or refusalRetryDelay if none is scheduled.
func (missed *missedRounds) getCheckDelay() time.Duration {
	missed.mutex.Lock()
	defer missed.mutex.Unlock()
	if missed.nextCheckAt.IsZero() || len(missed.intervals) == 0 {
		return refusalRetryDelay
	}
	return time.Until(missed.nextCheckAt)
}

func computeCheckDelay(result *workstation.Result) time.Duration {
	if result == nil {
		return minCheckDelay
	}
	return max(minCheckDelay, time.Duration(result.ContributionCount)*checkDelayPerContribution)
}

func computeFirstCheckWindow(result *workstation.Result) time.Duration {
	if result == nil {
		return minCheckDelay
	}
	window := time.Duration(result.ContributionCount) * firstCheckWindowPerContribution
	return min(max(minCheckDelay, window), maxFirstCheckWindow)
}

func (record *Record) hasUncheckedRound(round uint64) bool {
	return slices.ContainsFunc(record.UncheckedRounds, func(interval RoundInterval) bool {
		return interval.First <= round && round <= interval.Last
	})
}

// getBacklogDelay returns the time until the next pass over the backlog. After a failure, that is refusalRetryDelay.
func (agent *agent) getBacklogDelay() time.Duration {
	if len(agent.backlog.listRounds()) > 0 {
		return refusalRetryDelay
	}
	return min(refusalRetryDelay, agent.missed.getCheckDelay())
}

// startIdleChecks schedules the checks of a study whose next round may never come.
func (agent *agent) startIdleChecks() {
	agent.missed.scheduleChecks(agent.initialResult, nil)
}

// checkRemainingRounds follows the end of the study, after which no later process may run. It returns once all missed
// rounds have their outcome, or a check has failed.
func (agent *agent) checkRemainingRounds(ctx context.Context) error {
	agent.startIdleChecks()
	for len(agent.missed.listIntervals()) > 0 || len(agent.backlog.listRounds()) > 0 {
		agent.missed.mutex.Lock()
		delay := time.Until(agent.missed.nextCheckAt)
		agent.missed.mutex.Unlock()
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := agent.queueMissedRound(); err != nil {
			return err
		}
		pendingCount := len(agent.backlog.listRounds())
		if err := agent.completeBacklog(ctx); err != nil || len(agent.backlog.listRounds()) == pendingCount {
			return err
		}
	}
	return nil
}

// queueLastRound makes the check of LastRound due if that round was missed, so that the agent exits with its outcome.
func (agent *agent) queueLastRound() error {
	intervals := agent.missed.listIntervals()
	if len(intervals) == 0 || intervals[len(intervals)-1].Last != agent.LastRound {
		return nil
	}
	agent.missed.mutex.Lock()
	agent.missed.nextCheckAt = time.Now()
	agent.missed.mutex.Unlock()
	return agent.queueMissedRound()
}

// queueMissedRound moves the latest missed round to the backlog if a check is due. Its error is that of the disk.
func (agent *agent) queueMissedRound() error {
	intervals, pendingRounds := agent.missed.listIntervals(), agent.backlog.listRounds()
	if len(intervals) == 0 || len(pendingRounds) >= maxBacklogSizeForCheck || agent.missed.getCheckDelay() > 0 {
		return nil
	}
	interval := intervals[len(intervals)-1]
	// An earlier process may have written the record after it last saved the intervals.
	_, err := os.Stat(agent.Directory.getRecordPath(interval.Last))
	if errors.Is(err, fs.ErrNotExist) {
		err = agent.Directory.saveRecord(&Record{
			Version: recordVersion, LedgerID: agent.ledgerID, Round: interval.Last, Study: agent.Study,
			Outcome: workstation.OutcomeUnknown, Reason: missedRoundReason, IsMissed: true,
			PreviousRound: interval.First - 1, UncheckedRounds: []RoundInterval{interval},
		})
	}
	if err != nil {
		return err
	}
	// runRound reads the two in the opposite order, so its record has the round in at least one.
	agent.backlog.addRounds(interval.Last)
	agent.missed.removeRounds(interval.Last, interval.Last)
	return nil
}
