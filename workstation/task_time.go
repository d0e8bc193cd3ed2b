package workstation

// This file keeps Task.GetDueTime from being late, whatever delays an answer and whichever validator gives it.

import (
	"context"
	"slices"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
)

const (
	// A gateway is asked again, up to maxRemeasurementCount times, while an answer leaves the due time uncertain by
	// more than maxDueTimeError.
	maxDueTimeError       = 250 * time.Millisecond
	maxRemeasurementCount = 2
)

// confirmDueTime returns task, or a later one, with a precise due time. latest is the opening of any round.
func (attempt *attempt) confirmDueTime(ctx context.Context, task *Task, latest *submission.Opening) (*Task, error) {
	task, err := attempt.remeasureDueTime(ctx, task, latest)
	if err == nil && !attempt.isAtOwnGateway() && task.GetTrainingTime() > 0 && task.GetTaskNumber() != 0 {
		task.dueAt = attempt.pollDueTimes(ctx, task, latest)
	}
	return task, err
}

// remeasureDueTime repeats a request that has taken long. Its due time counts from the request, and is therefore early
// by the time for which the gateway has held that.
func (attempt *attempt) remeasureDueTime(ctx context.Context, task *Task, latest *submission.Opening) (*Task, error) {
	for count := 0; count < maxRemeasurementCount && task.dueTimeError > maxDueTimeError; count++ {
		repeated, err := attempt.fetchTask(ctx, protocol.Request{Operation: protocol.GetTask}, latest)
		if err != nil {
			return nil, err
		}
		if repeated.IsSame(task) && repeated.dueAt.Before(task.dueAt) {
			repeated.dueAt = task.dueAt
		}
		if repeated.entryIndex >= task.entryIndex {
			task = repeated
		}
	}
	return task, nil
}

// pollDueTimes returns the median of the due times of 2f+1 validators, with that of task, because the gateway of
// another hospital may lie. With fewer answers, it returns a time that f+1 reach, or else the earliest.
func (attempt *attempt) pollDueTimes(ctx context.Context, task *Task, latest *submission.Opening) time.Time {
	client := attempt.client
	ctx, cancel := context.WithTimeout(ctx, 2*client.pool.silenceTimeout)
	defer cancel()
	validators := client.trust.GetValidators()
	faultLimit := identity.GetFaultLimit(len(validators))
	others := slices.DeleteFunc(slices.Clone(validators), func(other validator) bool {
		return other.Key == attempt.target.Key
	})
	answers := make(chan time.Time, len(others))
	for _, other := range others {
		go func() { answers <- client.fetchDueTime(ctx, other, task, latest) }()
	}
	dueTimes := []time.Time{task.dueAt}
	for range others {
		if dueAt := <-answers; !dueAt.IsZero() {
			dueTimes = append(dueTimes, dueAt)
		}
		if len(dueTimes) > 2*faultLimit {
			cancel()
		}
	}
	slices.SortFunc(dueTimes, time.Time.Compare)
	return dueTimes[max(0, len(dueTimes)-1-faultLimit)]
}

// fetchDueTime returns the due time of task at source, or zero after a failure.
func (client *Client) fetchDueTime(
	ctx context.Context, source validator, task *Task, latest *submission.Opening,
) time.Time {
	single, err := client.dialSingleAttempt(ctx, source)
	if err != nil {
		return time.Time{}
	}
	defer single.connection.Close()
	stated, err := single.fetchTask(ctx, protocol.Request{Operation: protocol.GetTask, Start: task.entryIndex}, latest)
	if err == nil {
		stated, err = single.remeasureDueTime(ctx, stated, latest)
	}
	if err != nil || !stated.IsSame(task) {
		return time.Time{}
	}
	return stated.dueAt
}
