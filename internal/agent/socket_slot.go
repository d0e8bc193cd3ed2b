package agent

// The agent does not own the process of a trainer on the socket, and sees only its open requests. This file keeps one
// that has exited from holding a slot for a whole training time.

import (
	"context"
	"time"
)

// exitTimeout is the time without an open request after which a trainer counts as exited.
const exitTimeout = 5 * time.Second

// holdSlotWhilePresent holds a slot for offered while its trainer waits or runs. It returns once ctx has ended, with an
// error if it was still waiting for a slot.
func (trainer *socketTrainer) holdSlotWhilePresent(ctx context.Context, offered *assignment) error {
	request := offered.slotRequest
	for ctx.Err() == nil && trainer.waitUntil(ctx, func() bool { return trainer.isPresent(offered) }) == nil {
		deadline, release, err := request.acquire(ctx)
		if err != nil {
			return err
		}
		trainer.changeState(func() { offered.deadline, offered.needsSlot = deadline, false })
		trainer.waitForExit(ctx, offered)
		release()
		if ctx.Err() == nil {
			request.slots.withdraw(request.source.GetStudy())
		}
	}
	return nil
}

// isPresent needs the mutex. A trainer that has fetched the task and never waits for its end may still be running.
func (trainer *socketTrainer) isPresent(offered *assignment) bool {
	isWaiting := trainer.waitingCount > 0 && !offered.isWithheld
	return isWaiting || offered.watcherCount > 0 || offered.offerState.isFetched && !offered.wasWatched
}

// waitForExit returns once ctx has ended, or the trainer has been absent for exitTimeout. It then sets needsSlot.
func (trainer *socketTrainer) waitForExit(ctx context.Context, offered *assignment) {
	for hasExited := false; !hasExited && ctx.Err() == nil; {
		_ = trainer.waitUntil(ctx, func() bool { return !trainer.isPresent(offered) })
		returnContext, cancel := context.WithTimeout(ctx, exitTimeout)
		_ = trainer.waitUntil(returnContext, func() bool { return trainer.isPresent(offered) })
		cancel()
		trainer.changeState(func() {
			hasExited = !trainer.isPresent(offered)
			offered.needsSlot = hasExited
		})
	}
}
