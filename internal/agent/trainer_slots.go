package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tavora.example/fedledger/workstation"
)

// nextTaskAllowance is for how long after its due time a study is expected to need a slot again.
const nextTaskAllowance = time.Minute

var errNoSlot = errors.New("while the trainers of other studies ran")

// trainerSlots limits the running trainers, which wait in the order of their arrival. Nil is no limit.
type trainerSlots struct {
	// running has one element for each.
	running chan struct{}

	mutex sync.Mutex
	// contenders holds the studies with a training time, except for queries, which run only once.
	contenders map[string]contender
}

// contender is a study that is expected to compete for a slot until expiresAt.
type contender struct {
	trainingTime time.Duration
	expiresAt    time.Time
}

func newTrainerSlots(count int) *trainerSlots {
	return &trainerSlots{running: make(chan struct{}, count), contenders: map[string]contender{}}
}

// isNeededBy is false for statistics. They need no GPU, and their one round would miss each workstation that trains at
// that time.
func (slots *trainerSlots) isNeededBy(source *workstation.Task) bool {
	return slots != nil && (source.GetQuery() == nil || source.GetEvaluatedModelDigest() != "")
}

// acquire returns once the caller has a slot. hasWaited reports that none was free.
func (slots *trainerSlots) acquire(ctx context.Context) (hasWaited bool, err error) {
	select {
	case slots.running <- struct{}{}:
		return false, nil
	default:
	}
	select {
	case slots.running <- struct{}{}:
		return true, nil
	case <-ctx.Done():
		return false, fmt.Errorf("%w %w; config.toml has max_running_trainers=%d",
			context.Cause(ctx), errNoSlot, cap(slots.running))
	}
}

func (slots *trainerSlots) release() { <-slots.running }

// acquireShare is acquire for a task with a training time. It returns the task's due time, or the end of its turn if
// that is earlier, because a trainer may use all the time that it gets. All turns fit the shortest training time.
func (slots *trainerSlots) acquireShare(ctx context.Context, source *workstation.Task) (deadline time.Time, err error) {
	if source.GetQuery() == nil {
		slots.mutex.Lock()
		slots.contenders[source.GetStudy()] = contender{
			source.GetTrainingTime(), source.GetDueTime().Add(nextTaskAllowance),
		}
		slots.mutex.Unlock()
	}
	if _, err := slots.acquire(ctx); err != nil {
		return time.Time{}, err
	}
	slots.mutex.Lock()
	defer slots.mutex.Unlock()
	now := time.Now()
	contenderCount := 0
	minTrainingTime := source.GetTrainingTime()
	for _, other := range slots.contenders {
		if other.expiresAt.After(now) {
			contenderCount++
			minTrainingTime = min(minTrainingTime, other.trainingTime)
		}
	}
	turnCount := (contenderCount + cap(slots.running) - 1) / cap(slots.running)
	if turnCount <= 1 || source.GetQuery() != nil {
		return source.GetDueTime(), nil
	}
	return now.Add(min(minTrainingTime/time.Duration(turnCount), source.GetDueTime().Sub(now))), nil
}

// withdraw ends the share of a study that has no task to train.
func (slots *trainerSlots) withdraw(study string) {
	if slots != nil {
		slots.mutex.Lock()
		defer slots.mutex.Unlock()
		delete(slots.contenders, study)
	}
}

// reserveTrainer waits until the trainer is available and may run source. The caller must call release at least once.
func (agent *agent) reserveTrainer(
	ctx context.Context, source *workstation.Task,
) (hasReturned bool, release func(), err error) {
	hasReturned, err = agent.trainer.waitUntilAvailable(ctx)
	if err != nil || !agent.slots.isNeededBy(source) {
		return hasReturned, func() {}, err
	}
	hasWaited, err := agent.slots.acquire(ctx)
	if err != nil {
		return false, func() {}, err
	}
	// The roster may be sealed during the wait.
	return hasReturned || hasWaited, sync.OnceFunc(func() {
		agent.trainer.waitUntilIdle()
		agent.slots.release()
	}), nil
}

// slotRequest lets a trainer take its slot only once it is ready to run.
type slotRequest struct {
	slots  *trainerSlots
	source *workstation.Task
}

// acquire returns the deadline of the run. Unless it fails, the caller must release the slot.
func (request *slotRequest) acquire(ctx context.Context) (deadline time.Time, err error) {
	return request.slots.acquireShare(ctx, request.source)
}
