package workstation

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/durable"
)

// answerSet holds the rounds for which an investigation may still ask the workstation for an answer.
type answerSet struct {
	store      updateStore
	onChange   func(AnswerStatus)
	resumeOnce sync.Once
	workers    sync.WaitGroup

	// mutex also guards the task of each obligation.
	mutex       sync.Mutex
	obligations map[uint64]*obligation
}

// obligation lasts from the masking of an update until a certified entry shows that no answer is owed for it.
type obligation struct {
	round uint64
	// update is nil if it is in the file at path.
	update *storedUpdate
	path   string
	// task is the latest try to answer, or nil.
	task *answerTask

	// statusMutex orders the reports of state.
	statusMutex sync.Mutex
	state       AnswerState
}

// answerTask is one goroutine that answers. err is set when done is closed.
type answerTask struct {
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

func (task *answerTask) isRunning() bool {
	if task == nil {
		return false
	}
	select {
	case <-task.done:
		return false
	default:
		return true
	}
}

func (task *answerTask) waitForEnd(ctx context.Context) error {
	select {
	case <-task.done:
		return task.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func loadAnswerSet(config Config) (*answerSet, error) {
	store, err := newUpdateStore(config)
	if err != nil {
		return nil, err
	}
	obligations, err := store.listObligations()
	return &answerSet{store: store, onChange: config.OnAnswerChange, obligations: obligations}, err
}

func (answers *answerSet) listObligations() []*obligation {
	answers.mutex.Lock()
	defer answers.mutex.Unlock()
	return slices.Collect(maps.Values(answers.obligations))
}

func (answers *answerSet) getRunningTasks() map[*obligation]*answerTask {
	answers.mutex.Lock()
	defer answers.mutex.Unlock()
	tasks := map[*obligation]*answerTask{}
	for _, owed := range answers.obligations {
		if owed.task.isRunning() {
			tasks[owed] = owed.task
		}
	}
	return tasks
}

// addObligation must succeed before any byte of encoded is uploaded.
func (client *Client) addObligation(secrets *submission.Obligation, encoded []int32) error {
	owed, err := client.answers.store.saveUpdate(secrets, encoded)
	if err != nil {
		return err
	}
	client.answers.mutex.Lock()
	defer client.answers.mutex.Unlock()
	client.answers.obligations[owed.round] = owed
	return nil
}

// resumeAnswers starts on the updates of an earlier process. It does not wait for an opening, because the one that the
// caller asks for may follow the deadline of an answer.
func (client *Client) resumeAnswers() {
	client.answers.resumeOnce.Do(func() {
		for _, owed := range client.answers.listObligations() {
			client.startAnswer(owed)
		}
	})
}

// applyOpening answers or releases the obligations of all earlier rounds.
func (client *Client) applyOpening(opening *submission.Opening) {
	for _, owed := range client.answers.listObligations() {
		if owed.round < opening.Domain.Round {
			client.applyRoundEnd(owed.round, slices.Contains(opening.InvestigatedRounds, owed.round))
		}
	}
}

// applyRoundEnd takes its arguments from a certified entry.
func (client *Client) applyRoundEnd(round uint64, isInvestigated bool) {
	client.answers.mutex.Lock()
	owed := client.answers.obligations[round]
	client.answers.mutex.Unlock()
	switch {
	case owed == nil:
	case isInvestigated:
		client.startAnswer(owed)
	default:
		client.releaseObligation(owed)
	}
}

// startAnswer returns the running task of owed. A task that has failed is replaced, so each opening causes a retry.
func (client *Client) startAnswer(owed *obligation) *answerTask {
	answers := client.answers
	answers.mutex.Lock()
	defer answers.mutex.Unlock()
	if owed.task.isRunning() {
		return owed.task
	}
	task := &answerTask{done: make(chan struct{})}
	if client.pool.ctx.Err() != nil {
		task.err = ErrClosed
	}
	if task.err != nil || answers.obligations[owed.round] != owed {
		close(task.done)
		return task
	}
	ctx, cancel := client.pool.bindContext(context.Background())
	task.cancel = cancel
	owed.task = task
	answers.workers.Go(func() {
		defer close(task.done)
		defer cancel()
		task.err = client.settleObligation(ctx, owed)
	})
	return task
}

// releaseObligation deletes the update. It reports first, so that a crash repeats the report instead of losing it.
func (client *Client) releaseObligation(owed *obligation) {
	answers := client.answers
	client.reportAnswer(owed, AnswerReleased, "")
	if owed.update == nil {
		err := durable.RemoveFile(owed.path)
		if err != nil {
			client.logger.Warn("cannot delete a stored update", "round", owed.round, "error", err)
		}
	}
	answers.mutex.Lock()
	defer answers.mutex.Unlock()
	delete(answers.obligations, owed.round)
	if owed.task != nil {
		owed.task.cancel()
	}
}

// WaitForAnswers waits until every round for which the workstation has masked an update has ended, and every
// investigation of those rounds has its answer. Call it before the last Close: a hospital's credit for an investigated
// round stays unverified until all its workstations have answered.
func (client *Client) WaitForAnswers(ctx context.Context) error {
	var tasks []*answerTask
	for _, owed := range client.answers.listObligations() {
		tasks = append(tasks, client.startAnswer(owed))
	}
	var failures []error
	for _, task := range tasks {
		failures = append(failures, task.waitForEnd(ctx))
	}
	return errors.Join(failures...)
}
