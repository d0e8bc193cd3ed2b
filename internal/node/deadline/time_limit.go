package deadline

import (
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const (
	// timeLimitFactor times the length of a phase bounds the time that its timer runs in all processes together. A
	// crash of many validators loses the uploads in their memory, so the first restart gives those a whole phase again.
	timeLimitFactor = 2
	// The time limit is saved when the unsaved part exceeds minSaveInterval and the timer's age over saveDivisor.
	minSaveInterval = time.Second
	saveDivisor     = 4
	// minSaveIntervalAfterRestart replaces minSaveInterval, because each further restart loses the unsaved part.
	minSaveIntervalAfterRestart = 200 * time.Millisecond
)

var timeLimitKey = store.NewKey("deadline/budget")

// timeLimit ends a phase when so many validators keep restarting together that fewer than f+1 know its deadline.
// Its loss only costs time.
type timeLimit struct {
	Round uint64
	Phase protocol.Phase
	// Remaining is negative once the time limit is exceeded, so that it covers the grace period too.
	Remaining time.Duration
	// UntilDeadline is the time that was left of the phase.
	UntilDeadline time.Duration `cbor:",omitempty"`
}

// startWithinTimeLimit starts the timer for a whole phase, or for what earlier processes have left of the time limit.
func (timer *Timer) startWithinTimeLimit(now time.Time) {
	_, deadline := timer.GetWindow()
	length := deadline.Sub(now)
	timer.timeLimit = timeLimit{
		Round: timer.state.Domain.Round, Phase: timer.phase, Remaining: timeLimitFactor * length,
	}
	if data, isFound := timer.store.Get(timeLimitKey); isFound {
		saved, err := wire.Decode[timeLimit](data)
		if err == nil && saved.Round == timer.timeLimit.Round && saved.Phase == timer.phase {
			timer.timeLimit = *saved
			timer.saveInterval = minSaveIntervalAfterRestart
			timer.resumption.RecordRestart(now)
		}
	}
	// The record lacks what each process has not saved, which adds up over a training time. TaskDueAt does not.
	if timer.phase == protocol.PhaseCheckIn && !timer.TaskDueAt.IsZero() {
		timeout := time.Duration(timer.state.Study.Settings.CheckInTimeout)
		timer.timeLimit.Remaining = min(timer.timeLimit.Remaining, length+(timeLimitFactor-1)*timeout)
		timer.timeLimit.UntilDeadline = 0
	}
	// A pause may have moved the deadline beyond the end of the period, from which GetWindow computes it.
	length = max(length, timer.timeLimit.UntilDeadline)
	deadline = now.Add(min(length, timer.timeLimit.Remaining))
	if promised := timer.getPromisedDeadline(); timer.TaskDueAt.After(now) && deadline.Before(promised) {
		deadline = promised
	}
	timer.timeLimit.UntilDeadline = deadline.Sub(now)
	timer.startedAt = deadline.Add(-length)
	timer.deadline = deadline
	timer.updatedAt = now
	timer.chargedAt = now
	if !deadline.After(now) {
		timer.dueAt = deadline
	}
}

// chargeTimeLimit subtracts the time for which the timer has run, and saves the rest outside the event loop.
func (timer *Timer) chargeTimeLimit(now time.Time) {
	if !timer.isRunning() {
		timer.chargedAt = now
	}
	elapsed := now.Sub(timer.chargedAt)
	// The start of a pause gives back the time in which its cause was undetected.
	isExtended := timer.isPaused && timer.deadline.Sub(now) > timer.timeLimit.UntilDeadline
	if !isExtended && elapsed < max(timer.saveInterval, now.Sub(timer.createdAt)/saveDivisor) {
		return
	}
	timer.chargedAt = now
	timer.timeLimit.Remaining -= elapsed
	timer.timeLimit.UntilDeadline = timer.deadline.Sub(now)
	timer.saveRecord(timeLimitKey, wire.Encode(timer.timeLimit))
}

func (timer *Timer) saveRecord(key, value []byte) {
	batch := new(store.Batch).Set(key, value)
	timer.host.Go(func() func() {
		timer.store.WriteSynced(batch)
		return nil
	})
}
