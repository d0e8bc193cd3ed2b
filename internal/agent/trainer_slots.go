package agent

import (
	"context"
	"fmt"
	"sync"

	"tavora.example/fedledger/workstation"
)

// trainerSlots has one element for each running trainer, which wait in the order of their arrival. Nil is no limit.
type trainerSlots chan struct{}

// reserveTrainer waits until the trainer is available and may run source. The caller must call release at least once.
func (agent *agent) reserveTrainer(
	ctx context.Context, source *workstation.Task,
) (hasReturned bool, release func(), err error) {
	hasReturned, err = agent.trainer.waitUntilAvailable(ctx)
	// Statistics need no GPU, and their one round would miss each workstation that trains at that time.
	if err != nil || agent.slots == nil || source.GetQuery() != nil && source.GetEvaluatedModelDigest() == "" {
		return hasReturned, func() {}, err
	}
	select {
	case agent.slots <- struct{}{}:
	default:
		hasReturned = true // The roster may be sealed during the wait.
		select {
		case agent.slots <- struct{}{}:
		case <-ctx.Done():
			return false, func() {}, fmt.Errorf("%w while the trainers of other studies ran; config.toml has "+
				"max_running_trainers=%d", context.Cause(ctx), cap(agent.slots))
		}
	}
	return hasReturned, sync.OnceFunc(func() {
		agent.trainer.waitUntilIdle()
		<-agent.slots
	}), nil
}
