package core

import (
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
)

// TaskClock holds the due time of each task on the monotonic clock. The agreed time of a task precedes the recovery
// phase of the round that has issued it, so it alone would shorten the training by that phase.
type TaskClock struct {
	dueTimes map[membership.StudyID]localDueTime
}

type localDueTime struct {
	agreed round.DueTime
	local  time.Time
}

// RecordTasks takes the tasks of a round that opens now. With isLive, the previous round has just issued the new ones.
// Otherwise the wall clock estimates their age, and an error of it costs at most the training time.
func (clock *TaskClock) RecordTasks(now time.Time, tasks []round.TaskReference, isLive bool) {
	previous := clock.dueTimes
	clock.dueTimes = map[membership.StudyID]localDueTime{}
	for _, task := range tasks {
		due, isKnown := previous[task.Study]
		if !isKnown || due.agreed != task.Due {
			remaining := time.Duration(task.Due.Delay)
			if !isLive || !isKnown {
				remaining = task.Due.GetRemaining(max(now.UnixMilli(), task.Due.SinceUnixMillis))
			}
			due = localDueTime{task.Due, now.Add(remaining)}
		}
		clock.dueTimes[task.Study] = due
	}
}

// GetDueTime returns the end of the training time of study, or zero.
func (clock *TaskClock) GetDueTime(study membership.StudyID) time.Time {
	return clock.dueTimes[study].local
}
