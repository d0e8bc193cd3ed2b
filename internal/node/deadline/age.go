package deadline

import (
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

var roundAgeKey = store.NewKey("deadline/age")

// roundAge is the time that all processes of this validator have spent in a round that waits for a minimum age.
// Without it, validators that keep restarting would never reach that age. Its loss only costs time.
type roundAge struct {
	Round         uint64
	Age, IdleTime time.Duration
}

// RestoreAge continues the age of the round from earlier processes. This process has opened the round at openedAt.
func (timer *Timer) RestoreAge(openedAt time.Time) {
	timer.openedAt = openedAt
	data, isFound := timer.store.Get(roundAgeKey)
	if !isFound {
		return
	}
	saved, err := wire.Decode[roundAge](data)
	if err != nil || saved.Round != timer.state.Domain.Round {
		return
	}
	timer.openedAt = timer.createdAt.Add(-max(saved.Age, timer.createdAt.Sub(openedAt)))
	if saved.IdleTime > 0 {
		timer.idleSince = timer.createdAt.Add(-saved.IdleTime)
	}
}

// RecordRestart shortens the intervals between saves. The process may be one of many that each run for less than
// minSaveInterval, and so have left no record.
func (timer *Timer) RecordRestart() { timer.saveInterval = minSaveIntervalAfterRestart }

// GetAge returns the time since the round opened, without the downtime of this validator.
func (timer *Timer) GetAge() time.Duration { return timer.host.Now().Sub(timer.openedAt) }

// MeasureIdleTime returns the time since its first call, at which the round had a reason to end without a check-in.
func (timer *Timer) MeasureIdleTime() time.Duration {
	now := timer.host.Now()
	if timer.idleSince.IsZero() {
		timer.idleSince = now
	}
	return now.Sub(timer.idleSince)
}

// saveAge saves the age at growing intervals, while the round has no check-in or must abort.
func (timer *Timer) saveAge(now time.Time) {
	isAgeNeeded := timer.phase == protocol.PhaseCheckIn && (len(timer.state.CheckIns) == 0 || timer.mustAbort)
	if !isAgeNeeded || now.Sub(timer.ageSavedAt) < max(timer.saveInterval, now.Sub(timer.createdAt)/saveDivisor) {
		return
	}
	timer.ageSavedAt = now
	age := roundAge{Round: timer.state.Domain.Round, Age: timer.GetAge()}
	if !timer.idleSince.IsZero() {
		age.IdleTime = now.Sub(timer.idleSince)
	}
	timer.saveRecord(roundAgeKey, wire.Encode(age))
}
