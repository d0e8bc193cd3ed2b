package core

// This file keeps a validator's due times across restarts. Without the record, it adopts those of its peers.

import (
	"time"

	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// The times are saved at intervals of the process's age over taskSaveDivisor, within these limits. A restart of most
// validators repeats the part of a training time that they have not saved.
const (
	minTaskSaveInterval = 200 * time.Millisecond
	maxTaskSaveInterval = 10 * time.Second
	taskSaveDivisor     = 4
)

var taskTimesKey = store.NewKey("deadline/tasks")

// savedTime is the stored form of an ownTime.
type savedTime struct {
	Task               TaskID
	Remaining          time.Duration
	PromisedUnixMillis int64
}

func loadOwnTimes(records store.Store, now time.Time) map[TaskID]ownTime {
	data, _ := records.Get(taskTimesKey)
	record, err := wire.Decode[[]savedTime](data)
	if err != nil {
		return nil
	}
	times := map[TaskID]ownTime{}
	for _, saved := range *record {
		promisedAt := now.Add(time.UnixMilli(saved.PromisedUnixMillis).Sub(now)) // It keeps the monotonic reading.
		times[saved.Task] = ownTime{dueAt: now.Add(saved.Remaining), promisedAt: promisedAt}
	}
	return times
}

// saveOwnTimes writes the record outside the event loop: at once with hasNewTime, and then until all times have passed.
func (clock *TaskClock) saveOwnTimes(now time.Time, hasNewTime bool) {
	interval := min(max(now.Sub(clock.createdAt)/taskSaveDivisor, minTaskSaveInterval), maxTaskSaveInterval)
	if !hasNewTime && now.Sub(clock.savedAt) < interval {
		return
	}
	var record []savedTime
	isSaveNeeded := hasNewTime
	for _, task := range clock.listTasks() {
		if own := task.own; !own.dueAt.IsZero() {
			promisedUnixMillis := now.UnixMilli() + own.promisedAt.Sub(now).Milliseconds()
			record = append(record, savedTime{task.id, own.dueAt.Sub(now), promisedUnixMillis})
			isSaveNeeded = isSaveNeeded || own.dueAt.After(clock.savedAt)
		}
	}
	clock.savedAt = now
	if isSaveNeeded {
		batch := new(store.Batch).Set(taskTimesKey, wire.Encode(record))
		clock.config.Host.Go(func() func() {
			clock.config.Store.WriteSynced(batch)
			return nil
		})
	}
}
