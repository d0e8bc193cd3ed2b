package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"tavora.example/fedledger/workstation"
)

var errNoSlot = errors.New("while the trainers of other studies ran")

// trainerSlots limits the running trainers, which wait in the order of their arrival. Nil is no limit.
type trainerSlots struct {
	// running has one element for each, except for those that overlap.
	running chan struct{}
	// allowsOverlap ends each wait before it costs a round. No slow, hung or exited trainer then affects another study.
	allowsOverlap bool

	mutex sync.Mutex
	// trainingTimes holds those of the studies that compete for a slot, from their first request until withdraw.
	// Queries run only once, and are left out.
	trainingTimes map[string]time.Duration
}

func newTrainerSlots(count int, allowsOverlap bool) *trainerSlots {
	return &trainerSlots{
		running: make(chan struct{}, count), allowsOverlap: allowsOverlap, trainingTimes: map[string]time.Duration{},
	}
}

// isNeededBy is false for statistics. They need no GPU, and their one round would miss each workstation that trains at
// that time.
func (slots *trainerSlots) isNeededBy(source *workstation.Task) bool {
	return slots != nil && (source.GetQuery() == nil || source.GetEvaluatedModelDigest() != "")
}

// acquire returns once the caller may run, which with allowsOverlap is at latestStart even without a slot. hasWaited
// reports that none was free. Unless it fails, the caller must call release once.
func (slots *trainerSlots) acquire(
	ctx context.Context, logger *slog.Logger, latestStart time.Time,
) (release func(), hasWaited bool, err error) {
	release = func() { <-slots.running }
	select {
	case slots.running <- struct{}{}:
		return release, false, nil
	default:
	}
	var timeout <-chan time.Time
	if slots.allowsOverlap {
		timeout = time.After(time.Until(latestStart))
	}
	select {
	case slots.running <- struct{}{}:
		return release, true, nil
	case <-timeout:
		logger.Info("the trainer starts beside that of another study, because it would otherwise miss its round",
			"max_running_trainers", cap(slots.running), "allow_trainer_overlap", true)
		return func() {}, true, nil
	case <-ctx.Done():
		return nil, false, fmt.Errorf("%w %w; config.toml has max_running_trainers=%d and allow_trainer_overlap=%t",
			context.Cause(ctx), errNoSlot, cap(slots.running), slots.allowsOverlap)
	}
}

// computeTurn makes the study of source compete. It returns the longest run with which the turns of all studies fit the
// shortest training time, and whether any turn is needed.
func (slots *trainerSlots) computeTurn(source *workstation.Task) (turn time.Duration, isShared bool) {
	slots.mutex.Lock()
	defer slots.mutex.Unlock()
	minTrainingTime := source.GetTrainingTime()
	if source.GetQuery() != nil {
		return minTrainingTime / 2, false
	}
	slots.trainingTimes[source.GetStudy()] = minTrainingTime
	for _, trainingTime := range slots.trainingTimes {
		minTrainingTime = min(minTrainingTime, trainingTime)
	}
	turnCount := (len(slots.trainingTimes) + cap(slots.running) - 1) / cap(slots.running)
	return minTrainingTime / time.Duration(max(2, turnCount)), turnCount > 1
}

// withdraw ends the share of a study that has no task to train, or no trainer.
func (slots *trainerSlots) withdraw(study string) {
	if slots != nil {
		slots.mutex.Lock()
		defer slots.mutex.Unlock()
		delete(slots.trainingTimes, study)
	}
}

// reserveTrainer waits until the trainer is available and may run source. The caller must call release at least once.
func (agent *agent) reserveTrainer(
	ctx context.Context, source *workstation.Round,
) (hasReturned bool, release func(), err error) {
	hasReturned, err = agent.trainer.waitUntilAvailable(ctx)
	if err != nil || !agent.slots.isNeededBy(source.Task) {
		return hasReturned, func() {}, err
	}
	// The wait precedes the check-in and shortens the run, so it covers little more than the end of a previous run.
	const waitDivisor = 4
	submitTimeout, _ := source.GetSchedule()
	latestStart := time.Now().Add(min(source.GetCheckInTimeout(), submitTimeout) / waitDivisor)
	releaseSlot, hasWaited, err := agent.slots.acquire(ctx, agent.logger, latestStart)
	if err != nil {
		return false, func() {}, err
	}
	// The roster may be sealed during the wait.
	return hasReturned || hasWaited, sync.OnceFunc(func() {
		agent.trainer.waitUntilIdle()
		releaseSlot()
	}), nil
}

// slotRequest lets a trainer take its slot only once it is ready to run.
type slotRequest struct {
	slots  *trainerSlots
	source *workstation.Task
	logger *slog.Logger
	dueAt  time.Time
	// runDuration is runTimer.fixedDuration.
	runDuration time.Duration
}

// acquire returns the task's due time, or the end of its turn if that is earlier, because a trainer may use all the
// time that it gets. Unless it fails, the caller must call release once.
func (request *slotRequest) acquire(ctx context.Context) (deadline time.Time, release func(), err error) {
	slots, source := request.slots, request.source
	turn, _ := slots.computeTurn(source)
	neededTime := turn
	if duration := request.runDuration; duration > 0 {
		neededTime = max(duration, min(turn, 2*duration))
	}
	// Check-in outlasts the due time. A part of it lets the previous turn end, and the rest covers a slower run.
	latestStart := request.dueAt.Add(min(source.GetCheckInTimeout(), neededTime)/4 - neededTime)
	release, _, err = slots.acquire(ctx, request.logger, latestStart)
	deadline = request.dueAt
	if turn, isShared := slots.computeTurn(source); isShared && turn < time.Until(deadline) {
		deadline = time.Now().Add(turn)
	}
	return deadline, release, err
}
