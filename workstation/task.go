package workstation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

var (
	// ErrStudyEnded reports that Config.Study has had its last round.
	ErrStudyEnded = errors.New("the study has ended")
	// ErrTaskChanged reports that the study has a later Task. Task.IsSame tells whether a trained result stays valid.
	ErrTaskChanged = errors.New("the study's task has changed")
)

// Task is what a study's workstations train next, as a quorum has certified it. A study with a training time
// publishes it before the round. Each Round has one too.
type Task struct {
	client  *Client
	opening *submission.Opening
	// round is nil unless opening is that of a round. entryIndex and dueAt are then zero.
	round      *Round
	entryIndex int64
	dueAt      time.Time
	// dueTimeError bounds how much earlier dueAt is than the gateway's due time.
	dueTimeError   time.Duration
	privacyRefusal error
}

// WaitForTask returns the current task of Config.Study, once its number is at least minNumber or is 0. To follow a
// study, pass the number of its previous round plus 1. The errors are those of WaitForRound.
func (client *Client) WaitForTask(ctx context.Context, minNumber uint64) (*Task, error) {
	opening, round, err := client.waitForAnyOpening(ctx, minNumber)
	if err != nil {
		return nil, err
	}
	if round != nil && (round.GetTrainingTime() == 0 || round.opening.Task == 0) {
		return round.Task, nil
	}
	return client.waitForTaskEntry(ctx, opening, nil, minNumber)
}

// waitForTaskEntry returns a task that is later than known, unless that is nil. latest is the opening of any round.
func (client *Client) waitForTaskEntry(
	ctx context.Context, latest *submission.Opening, known *Task, minNumber uint64,
) (*Task, error) {
	options := client.newWaitOperation("get the task", minNumber, known)
	task, err := runWithFailover(ctx, client, options, func(ctx context.Context, attempt *attempt) (*Task, error) {
		request := protocol.Request{Operation: protocol.GetTask}
		if known != nil {
			request.Digest = &known.opening.Digest
		}
		for {
			task, err := attempt.fetchTask(ctx, request, latest)
			if err != nil {
				return nil, err
			}
			// An honest gateway may be some blocks behind the one that has supplied an earlier task.
			number := task.GetTaskNumber()
			isCurrent := task.entryIndex >= client.latestTaskIndex.Load() && (number == 0 || number >= minNumber)
			switch {
			case request.Digest != nil && *request.Digest == task.opening.Digest:
				return nil, errors.New("the gateway has repeated the known task")
			case isCurrent && known == nil:
				return attempt.confirmDueTime(ctx, task, latest)
			case isCurrent && task.entryIndex > known.entryIndex:
				return task, nil
			}
			request.Digest = &task.opening.Digest
		}
	})
	if GetOutcome(err) == OutcomeLate || err == nil && task.opening.IsEnded {
		return nil, ErrStudyEnded
	}
	if err == nil {
		client.latestTaskIndex.Store(task.entryIndex)
		client.mutex.Lock()
		client.latestModelDigest = task.opening.Model
		client.mutex.Unlock()
	}
	return task, err
}

func (attempt *attempt) fetchTask(
	ctx context.Context, request protocol.Request, latest *submission.Opening,
) (*Task, error) {
	client := attempt.client
	// The answer may wait in a queue or for a paused process, so its time counts from the request.
	askedAt := time.Now()
	response, err := attempt.callForStudy(ctx, request)
	if err != nil {
		return nil, err
	}
	callTime := time.Since(askedAt)
	opening, entryIndex, err := client.trust.VerifyTask(response, client.study, latest)
	if err != nil {
		return nil, err
	}
	client.studyID.Store(uint32(opening.GetStudyID()))
	// A false time must not let a trainer run beyond the round.
	remaining := min(max(0, response.Remaining), time.Duration(opening.Settings.TrainingTime))
	task := &Task{
		client: client, opening: opening, entryIndex: entryIndex, dueAt: askedAt.Add(remaining),
		privacyRefusal: client.checkPrivacy(opening, client.enrollmentVotes.getConfirmedName()),
	}
	if remaining > 0 {
		task.dueTimeError = callTime
	}
	return task, nil
}

// callForStudy sets request.Study. Until a certified answer has confirmed the ID, it uses the gateway's statement.
func (attempt *attempt) callForStudy(ctx context.Context, request protocol.Request) (*protocol.Response, error) {
	client := attempt.client
	request.Study = membership.StudyID(client.studyID.Load())
	if request.Study != 0 || client.study == membership.FoundingStudyName {
		response, err := attempt.callFollowingGateways(ctx, request)
		if !isNotJoined(err) {
			return response, err
		}
	}
	listRequest := protocol.Request{Operation: protocol.ListStudies, StudyName: client.study}
	list, err := attempt.callFollowingGateways(ctx, listRequest)
	if err != nil {
		return nil, err
	}
	refusal := &protocol.Refusal{Code: protocol.RefusalNotJoined, Reason: fmt.Sprintf("study %q does not exist, or "+
		"hospital %q has left it or not joined its current terms with this workstation; see 'fedledger study list'",
		client.study, client.hospital)}
	index := slices.IndexFunc(list.Studies, func(study protocol.StudyStatus) bool { return study.Name == client.study })
	if index >= 0 {
		request.Study = list.Studies[index].ID
		if attempt.isAtOwnGateway() {
			client.statedStudyID.Store(uint32(request.Study))
		}
		response, err := attempt.callFollowingGateways(ctx, request)
		if !isNotJoined(err) {
			return response, err
		}
		if list.Studies[index].IsEnded {
			refusal.Code = protocol.RefusalLate // It becomes ErrStudyEnded, of which only readers get a proof.
		}
	}
	if list.MayBeOutdated && refusal.Code == protocol.RefusalNotJoined {
		return nil, fmt.Errorf("%w, and may have missed a join of study %q", errNotReady, client.study)
	}
	// The own hospital could leave the study anyway, and is the only one that answers behind a firewall.
	if attempt.isAtOwnGateway() {
		return nil, &OutcomeError{Outcome: finalOutcomes[refusal.Code], Round: request.Round, Reason: refusal.Reason}
	}
	return nil, refusal
}

func isNotJoined(err error) bool {
	refusal := asFinalRefusal(err)
	return refusal != nil && refusal.Code == protocol.RefusalNotJoined
}

// WaitForRound waits for a round of at least minRound that takes the result of task, or returns ErrTaskChanged. If
// that round aborts before its roster for a governance change, a later one may take the result.
func (task *Task) WaitForRound(ctx context.Context, minRound uint64) (*Round, error) {
	if task.round != nil && task.round.GetNumber() >= minRound {
		return task.round, nil
	} else if task.round != nil {
		return nil, ErrTaskChanged
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watcher.Go(func() {
		_, err := task.client.waitForTaskEntry(ctx, task.opening, task, 0)
		cancel(cmp.Or(err, ErrTaskChanged))
	})
	request := protocol.Request{Round: max(minRound, task.GetTaskNumber())}
	_, round, err := task.client.waitForOpening(ctx, request, task)
	switch {
	case err != nil:
		return nil, cmp.Or(context.Cause(ctx), err)
	case !task.IsSame(round.Task):
		return nil, ErrTaskChanged
	}
	return round, nil
}

// GetStudyID returns the ID of Config.Study, as Result.StudyID has it.
func (client *Client) GetStudyID(ctx context.Context) (id uint32, err error) {
	if client.study != membership.FoundingStudyName && client.studyID.Load() == 0 {
		_, err = client.WaitForTask(ctx, 0)
	}
	// No task certifies the ID of a study that the hospital has left, or that is deleted.
	if id = cmp.Or(client.studyID.Load(), client.statedStudyID.Load()); id != 0 {
		return id, nil
	}
	return 0, err
}

// GetTaskNumber returns the number of the first round that could take the task: with one study, that of its round. It
// is 0 while the study cannot train, as during a pause or before enough hospitals have joined.
func (task *Task) GetTaskNumber() uint64 { return task.opening.GetTaskNumber() }

// IsSame reports whether a result of task is one of other too. Submit it in one round only.
func (task *Task) IsSame(other *Task) bool { return task.opening.IsSameTask(other.opening) }

// GetTrainingTime returns the study's training_time. With 0, workstations check in first and train during the round.
func (task *Task) GetTrainingTime() time.Duration {
	return time.Duration(task.opening.Settings.TrainingTime)
}

// GetDueTime returns the local time at which the training time ends. Check-in lasts longer, unless nobody is missing.
// It is zero in a Round.
func (task *Task) GetDueTime() time.Time { return task.dueAt }

// GetStudy returns the study's name, or "" for study 0.
func (task *Task) GetStudy() string { return task.getTerms().Name }

func (task *Task) getTerms() *membership.Terms {
	return cmp.Or(task.opening.Terms, &membership.Terms{})
}

// GetQuery returns the definition of a query, which the caller must not modify, or nil.
func (task *Task) GetQuery() []byte { return task.getQueryTerms().Definition }

func (task *Task) getQueryTerms() *membership.Query {
	return cmp.Or(task.getTerms().Query, &membership.Query{})
}

// GetEvaluatedModelDigest returns the hexadecimal SHA-256 hash of the model that a query evaluates, or "".
func (task *Task) GetEvaluatedModelDigest() string {
	return formatOptionalDigest(task.getQueryTerms().EvaluatedModel)
}

// GetEvaluatedModel downloads and verifies the safetensors file that a query evaluates, or returns nil.
func (task *Task) GetEvaluatedModel(ctx context.Context) ([]byte, error) {
	digest := task.getQueryTerms().EvaluatedModel
	return task.downloadArtifact(ctx, "get the evaluated model", digest, task.getTerms().EvaluatedSizeBytes)
}

// GetTrainerDigest returns the hexadecimal SHA-256 hash of the trainer's archive in the terms, or "".
func (task *Task) GetTrainerDigest() string { return formatOptionalDigest(task.getTerms().Trainer) }

func formatOptionalDigest(digest wire.Digest) string {
	if digest == (wire.Digest{}) {
		return ""
	}
	return digest.String()
}

// GetTrainerArchive downloads and verifies the archive of GetTrainerDigest, or returns nil if there is none. It fails
// unless the hospital has signed the terms with that digest. The caller must not modify the result.
func (task *Task) GetTrainerArchive(ctx context.Context) ([]byte, error) {
	if task.privacyRefusal != nil {
		return nil, newOutcomeError(OutcomeRefused, task.GetTaskNumber(), task.privacyRefusal)
	}
	terms := task.getTerms()
	return task.downloadArtifact(ctx, "get the trainer", terms.Trainer, terms.TrainerSizeBytes)
}
