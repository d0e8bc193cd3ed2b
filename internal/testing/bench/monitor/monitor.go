// Package monitor follows validators through their public status and the operating system. It tells the rest of
// the runner when a phase starts, and records each round's statistics and resource use.
package monitor

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/record"
)

const (
	// pollInterval applies while a validator is unreachable, catching up, or about to serve a result. It delays
	// no measured time, because validators report their own times.
	pollInterval   = 50 * time.Millisecond
	sampleInterval = 200 * time.Millisecond
	statusTimeout  = 3 * time.Second
)

// Position is one phase of one round.
type Position struct {
	Round int
	Phase protocol.Phase
}

func (position Position) isBefore(other Position) bool {
	return position.Round < other.Round || position.Round == other.Round && position.Phase < other.Phase
}

func (position Position) getNext() Position {
	if position.Phase == protocol.PhaseRecovery {
		return Position{position.Round + 1, protocol.PhaseCheckIn}
	}
	return Position{position.Round, position.Phase + 1}
}

// Target is a validator to follow.
type Target struct {
	Index int
	// FetchStatus waits until the validator has reached position. The zero Position never waits.
	FetchStatus func(ctx context.Context, position Position) (*protocol.Status, error)
	// GetPID returns the current process ID. It is nil for an external validator, whose outages count as faults.
	GetPID        func() int
	DataDirectory string
	// IsReference marks another machine's validator. It shows the progress while the local ones are faulty.
	IsReference bool
}

// Monitor is safe for concurrent use.
type Monitor struct {
	watchers []*watcher
	runner   *meter

	mutex sync.Mutex
	// changed is closed and replaced on each status and outage.
	changed     chan struct{}
	position    Position
	advancedAt  time.Time
	phaseStarts map[Position]time.Time
	peakMemory  map[int]int64
}

// New returns a monitor of targets for a run whose first round opens at startedAt.
func New(targets []Target, startedAt time.Time) *Monitor {
	first := Position{1, protocol.PhaseCheckIn}
	monitor := &Monitor{
		runner: newMeter(os.Getpid, ""), changed: make(chan struct{}), position: first, advancedAt: startedAt,
		phaseStarts: map[Position]time.Time{first: startedAt}, peakMemory: map[int]int64{},
	}
	for _, target := range targets {
		monitor.watchers = append(monitor.watchers, newWatcher(monitor, target))
	}
	return monitor
}

// Run follows the validators until ctx ends.
func (monitor *Monitor) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, watcher := range monitor.watchers {
		group.Go(func() { watcher.run(ctx) })
	}
	for runnerRound := 1; Sleep(ctx, sampleInterval) == nil; {
		position, _ := monitor.GetProgress()
		if position.Round > runnerRound {
			monitor.runner.finishRound(runnerRound)
			runnerRound = position.Round
		}
		totalBytes := monitor.runner.sample(runnerRound)
		for _, watcher := range monitor.watchers {
			totalBytes += watcher.meter.sample(watcher.getAccountingRound())
		}
		monitor.peakMemory[runnerRound] = max(monitor.peakMemory[runnerRound], totalBytes)
	}
}

// FillPart stores the observations in part. Run must have returned.
func (monitor *Monitor) FillPart(part *record.Part, roundCount int) {
	if usage := monitor.runner.usage[roundCount]; usage == nil || usage.DescriptorCount == 0 {
		monitor.runner.finishRound(roundCount)
	}
	part.Runner = monitor.runner.usage
	part.PeakMemoryBytes = monitor.peakMemory
	for _, watcher := range monitor.watchers {
		if !watcher.IsReference {
			part.Validators = append(part.Validators, &record.Validator{
				Index: watcher.Index, Rounds: watcher.rounds, Usage: watcher.meter.usage, Faults: watcher.outages,
				IsUnfinished: watcher.servedRound < roundCount,
			})
		}
	}
}

// GetProgress returns the latest position of any validator, and when it was first seen.
func (monitor *Monitor) GetProgress() (Position, time.Time) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return monitor.position, monitor.advancedAt
}

// GetPhaseStart returns the earliest start of position that a validator has reported so far, or else the time now.
func (monitor *Monitor) GetPhaseStart(position Position) time.Time {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if startedAt, isKnown := monitor.phaseStarts[position]; isKnown {
		return startedAt
	}
	return time.Now()
}

// WaitForPhase waits until some validator has reached or passed position.
func (monitor *Monitor) WaitForPhase(ctx context.Context, position Position) error {
	return monitor.waitUntil(ctx, func() bool { return !monitor.position.isBefore(position) })
}

// WaitUntilServed waits until each local validator that isExempt does not excuse serves the result of round.
// isDown tells whether an external validator is in an outage.
func (monitor *Monitor) WaitUntilServed(
	ctx context.Context, round int, isExempt func(validator int, isDown bool) bool,
) error {
	return monitor.waitUntil(ctx, func() bool {
		return !slices.ContainsFunc(monitor.watchers, func(watcher *watcher) bool {
			return watcher.servedRound < round && !watcher.IsReference && !isExempt(watcher.Index, watcher.isDown())
		})
	})
}

// WaitForClose waits until ctx ends, or each local validator that isExempt does not excuse serves the result of round,
// with or without its verdicts. outages are those of an external validator.
func (monitor *Monitor) WaitForClose(
	ctx context.Context, round int, isExempt func(validator int, outages []record.Fault) bool,
) {
	_ = monitor.waitUntil(ctx, func() bool { // Its only error is that of ctx.
		return !slices.ContainsFunc(monitor.watchers, func(watcher *watcher) bool {
			return !watcher.IsReference && !watcher.isServing(round) && !isExempt(watcher.Index, watcher.outages)
		})
	})
}

// notifyWaiters needs the mutex.
func (monitor *Monitor) notifyWaiters() {
	close(monitor.changed)
	monitor.changed = make(chan struct{})
}

func (monitor *Monitor) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	for {
		monitor.mutex.Lock()
		isDone, changed := isSatisfied(), monitor.changed
		monitor.mutex.Unlock()
		if isDone {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// FindLeader returns the leader according to the first validator without a fault that answers.
func (monitor *Monitor) FindLeader(ctx context.Context, isFaulty func(validator int) bool) (int, error) {
	for {
		for _, watcher := range monitor.watchers {
			if !watcher.IsReference && isFaulty(watcher.Index) {
				continue
			}
			if status, err := watcher.fetchCurrentStatus(ctx); err == nil && status.IsReady && !status.IsStandby {
				return status.Leader, nil
			}
		}
		if err := Sleep(ctx, pollInterval); err != nil {
			return 0, err
		}
	}
}

// DescribeValidators returns the current status of each validator as text, with equal lines grouped.
func (monitor *Monitor) DescribeValidators(ctx context.Context) string {
	descriptions := make([]string, len(monitor.watchers))
	var group sync.WaitGroup
	for position, watcher := range monitor.watchers {
		group.Go(func() { descriptions[position] = watcher.describe(ctx) })
	}
	group.Wait()
	indexes := map[string][]int{}
	for position, description := range descriptions {
		indexes[description] = append(indexes[description], monitor.watchers[position].Index)
	}
	var lines []string
	for _, description := range slices.Sorted(maps.Keys(indexes)) {
		lines = append(lines, fmt.Sprintf("validators %v: %s", indexes[description], description))
	}
	return strings.Join(lines, "\n")
}

// Sleep waits for duration, or returns the cause if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return context.Cause(ctx)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
