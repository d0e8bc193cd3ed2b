package agent

import (
	"context"
	"fmt"
	"sync"
)

// trainerSlots has one element for each running trainer, which wait in the order of their arrival. Nil is no limit.
type trainerSlots chan struct{}

// reserveTrainer waits until the trainer is available and may run. The caller must call release at least once.
func (agent *agent) reserveTrainer(ctx context.Context) (hasReturned bool, release func(), err error) {
	hasReturned, err = agent.trainer.waitUntilAvailable(ctx)
	if err != nil || agent.slots == nil {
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
