package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

const (
	// The interval between the polls for a task's time doubles from minPollInterval to maxPollInterval.
	minPollInterval = 50 * time.Millisecond
	maxPollInterval = time.Second
	// publicationTime is the part of a training time in which gateways may still lack the answers to state it. It
	// includes the time to detect an outage.
	publicationTime = peers.ContactTimeout + peers.OverdueTimeout
	// reportUpdateDelay lets the reports of one poll share an update.
	reportUpdateDelay = 2 * time.Millisecond
)

// TaskClock finds the end of each task's training time, from durations on monotonic clocks (journal/task-due-time.md).
//
// A validator confirms its own due time once a quorum has the task, and never ends check-in by an earlier one. A
// gateway states a time that the confirmed ones of a quorum reach. Check-in ends only once the timers of a quorum have
// expired, and two quorums share an honest validator, so no stated time is too late.
type TaskClock struct {
	config        *Config
	peers         *peers.Table
	requestUpdate func(delay time.Duration)
	self          identity.PublicKey
	createdAt     time.Time

	committee *identity.Committee
	// tasks holds those with a training time.
	tasks map[membership.StudyID]*taskTime
	// restored holds the own times of an earlier process.
	restored     map[TaskID]ownTime
	savedAt      time.Time
	checkedAt    time.Time
	polledAt     time.Time
	pollInterval time.Duration
}

// TaskID names one training time of a task. Number is needed because the agreed time can stand still.
type TaskID struct {
	_      struct{} `cbor:",toarray"`
	Study  membership.StudyID
	Number uint64
	Due    round.DueTime
	// IsHalted marks a time that does not run. Agents restart during a halt, so the whole time follows its end.
	IsHalted bool
}

// taskTime is what this process knows about the due time of one task.
type taskTime struct {
	id TaskID
	// own and isConfirmed have no meaning at a light gateway.
	own         ownTime
	isConfirmed bool
	// wasReset is set once an outage has started the time again.
	wasReset   bool
	statements map[identity.PublicKey]statement
	// confirming is the estimate for own, and stating that for the workstations.
	confirming, stating estimator
	// statedAt is the latest result of FindStatedTime. isAwaited is set if a call has had none since the last poll.
	statedAt  time.Time
	isAwaited bool
}

// ownTime is zero for a new task until it is confirmed, so that a lack of a quorum uses up no training time.
type ownTime struct {
	// dueAt is late by the downtime of this validator, until it is confirmed.
	dueAt time.Time
	// promisedAt is what an earlier process has confirmed, by the wall clock. It only limits the correction of dueAt,
	// so that a wrong clock shortens nothing.
	promisedAt time.Time
}

// NewTaskClock returns a clock without tasks. requestUpdate must lead to a call of the process's update method.
func NewTaskClock(config *Config, table *peers.Table, requestUpdate func(delay time.Duration)) *TaskClock {
	now := config.Host.Now()
	return &TaskClock{
		config: config, peers: table, requestUpdate: requestUpdate, self: config.Key.GetPublicKey(),
		createdAt: now, savedAt: now, checkedAt: now, restored: loadOwnTimes(config.Store, now),
	}
}

// RecordTasks takes the committee and the tasks of a round that opens.
func (clock *TaskClock) RecordTasks(committee *identity.Committee, references []round.TaskReference) {
	previous := clock.tasks
	clock.committee = committee
	clock.tasks = map[membership.StudyID]*taskTime{}
	for _, reference := range references {
		id := TaskID{Study: reference.Study, Number: reference.Number, Due: reference.Due}
		if reference.IsHalted {
			delete(clock.restored, id)
			id.IsHalted = true
		}
		if known := previous[id.Study]; known != nil && known.id == id {
			clock.tasks[id.Study] = known
		} else if id.Due.Delay > 0 {
			clock.tasks[id.Study] = &taskTime{
				id: id, own: clock.restored[id], statements: map[identity.PublicKey]statement{},
			}
			clock.pollInterval = 0
		}
	}
}

// listTasks returns the tasks in order of study.
func (clock *TaskClock) listTasks() []*taskTime {
	return slices.SortedFunc(maps.Values(clock.tasks), func(left, right *taskTime) int {
		return cmp.Compare(left.id.Study, right.id.Study)
	})
}

// GetOwnTime returns the end of the training time of study at this validator, or zero if the study has none. It is
// never before an earlier result with isConfirmed, unless a halt has ended.
func (clock *TaskClock) GetOwnTime(study membership.StudyID) (dueAt time.Time, isConfirmed bool) {
	task := clock.tasks[study]
	if task == nil {
		return time.Time{}, true
	}
	return cmp.Or(task.own.dueAt, clock.config.Host.Now().Add(time.Duration(task.id.Due.Delay))), task.isConfirmed
}

// UpdateOwnTimes confirms and saves the due times of a validator that has caught up.
func (clock *TaskClock) UpdateOwnTimes() {
	now := clock.config.Host.Now()
	clock.resetUnpublishedTimes(now)
	hasNewTime := false
	for _, task := range clock.tasks {
		if task.isConfirmed {
			continue
		}
		if task.id.IsHalted {
			task.isConfirmed = true
			hasNewTime = true // The record must lose the time from before the halt.
			continue
		}
		_, honestBound, isFound := task.confirming.estimate(clock, clock.listStatements(task, false))
		if !isFound {
			continue
		}
		// The validators that have kept running know the time without this one's downtime.
		if honestBound.Before(task.own.promisedAt) {
			honestBound = task.own.promisedAt
		}
		dueAt, _ := clock.GetOwnTime(task.id.Study)
		dueAt = slices.MinFunc([]time.Time{dueAt, honestBound}, time.Time.Compare)
		task.own = ownTime{dueAt: dueAt, promisedAt: dueAt}
		task.isConfirmed = true
		hasNewTime = true
	}
	clock.saveOwnTimes(now, hasNewTime)
}

// resetUnpublishedTimes starts a time again if an outage begins before all gateways can have stated it. If only this
// validator was cut off, the next confirmation returns to the time of the others.
func (clock *TaskClock) resetUnpublishedTimes(now time.Time) {
	checkedAt := clock.checkedAt
	clock.checkedAt = now
	wasSuspended := now.Sub(checkedAt) > clock.peers.ScaleTimeout(peers.OverdueTimeout)
	for _, task := range clock.tasks {
		remaining := task.own.dueAt.Sub(checkedAt)
		isRecent := remaining > max(0, time.Duration(task.id.Due.Delay)-clock.peers.ScaleTimeout(publicationTime))
		if task.isConfirmed && isRecent && !task.wasReset &&
			(wasSuspended || !clock.peers.HasRecentQuorum(clock.committee)) {
			task.own.dueAt = time.Time{}
			task.isConfirmed = false
			task.wasReset = true
			task.confirming = estimator{}
			clear(task.statements)
		}
	}
}

// FindStatedTime returns the time that workstations may train for the task of study. Without isFound, the caller tries
// again at each update.
func (clock *TaskClock) FindStatedTime(study membership.StudyID) (remaining time.Duration, isFound bool) {
	task := clock.tasks[study]
	if task == nil {
		return 0, true
	}
	dueAt, _, isFound := task.stating.estimate(clock, clock.listStatements(task, true))
	if isFound {
		task.statedAt = dueAt
	}
	// An earlier result is still safe, unless this machine has been suspended, so it serves only in an outage.
	isFound = isFound || !task.statedAt.IsZero() && !clock.peers.HasQuorum(clock.committee)
	task.isAwaited = !isFound
	return max(0, task.statedAt.Sub(clock.config.Host.Now())), isFound
}

// Poll asks the validators for the times that are not confirmed or that a workstation awaits.
func (clock *TaskClock) Poll() {
	now := clock.config.Host.Now()
	isValidator := clock.committee != nil && clock.committee.FindIndex(clock.self) >= 0
	needed := slices.DeleteFunc(clock.listTasks(), func(task *taskTime) bool {
		return !task.isAwaited && (task.isConfirmed || !isValidator)
	})
	if len(needed) == 0 {
		clock.pollInterval = 0
		return
	}
	if delay := clock.pollInterval - now.Sub(clock.polledAt); delay > 0 {
		clock.requestUpdate(delay)
		return
	}
	clock.polledAt = now
	clock.pollInterval = min(max(2*clock.pollInterval, minPollInterval), maxPollInterval)
	clock.requestUpdate(clock.pollInterval)
	request := TaskTimeRequest{SentAt: clock.createdAt.UnixNano() + int64(now.Sub(clock.createdAt))}
	for _, task := range needed {
		request.Tasks = append(request.Tasks, task.id)
		task.isAwaited = false
	}
	message := wire.NewMessage(wire.KindTaskTimeRequest, request)
	for _, key := range clock.committee.Keys {
		isAnswerMissing := slices.ContainsFunc(needed, func(task *taskTime) bool {
			stated := task.statements[key]
			return !stated.isConfirmed || now.Sub(stated.askedAt) >= maxPollInterval
		})
		if isAnswerMissing && key != clock.self {
			clock.config.Host.Send(key, message)
		}
	}
}
