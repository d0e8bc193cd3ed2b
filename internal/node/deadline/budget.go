package deadline

import (
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const (
	// budgetFactor times the length of a phase bounds the time that its timer runs in all processes together. A crash
	// of many validators loses the uploads in their memory, so the first restart gives those a whole phase again.
	budgetFactor = 2
	// The budget is saved when the unsaved part exceeds minSaveInterval and the timer's age over saveDivisor.
	minSaveInterval = time.Second
	saveDivisor     = 4
)

var budgetKey = store.NewKey("deadline/budget")

// budget ends a phase when so many validators keep restarting together that fewer than f+1 know its deadline.
// Its loss only costs time.
type budget struct {
	Round uint64
	Phase protocol.Phase
	// Remaining is negative once the budget is exceeded, so that it covers the grace period too.
	Remaining time.Duration
}

// startWithinBudget starts the timer for a whole phase, or for what earlier processes have left of the budget.
func (timer *Timer) startWithinBudget(now time.Time) {
	_, deadline := timer.GetWindow()
	length := deadline.Sub(now)
	timer.budget = budget{Round: timer.state.Domain.Round, Phase: timer.phase, Remaining: budgetFactor * length}
	if data, isFound := timer.store.Get(budgetKey); isFound {
		saved, err := wire.Decode[budget](data)
		if err == nil && saved.Round == timer.budget.Round && saved.Phase == timer.phase {
			timer.budget = *saved
		}
	}
	if timer.budget.Remaining < length {
		deadline = now.Add(timer.budget.Remaining)
	}
	timer.startedAt = deadline.Add(-length)
	timer.deadline = deadline
	timer.updatedAt = now
	timer.chargedAt = now
	if !deadline.After(now) {
		timer.dueAt = deadline
	}
}

// chargeBudget subtracts the time for which the timer has run, and saves the rest outside the event loop.
func (timer *Timer) chargeBudget(now time.Time) {
	if !timer.isRunning() {
		timer.chargedAt = now
	}
	elapsed := now.Sub(timer.chargedAt)
	if elapsed < max(minSaveInterval, now.Sub(timer.createdAt)/saveDivisor) {
		return
	}
	timer.chargedAt = now
	timer.budget.Remaining -= elapsed
	batch := new(store.Batch).Set(budgetKey, wire.Encode(timer.budget))
	timer.host.Go(func() func() {
		timer.store.WriteSynced(batch)
		return nil
	})
}
