package light

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// unlistedTaskLifetime is for how long the validators' answer about an ended or unjoined study holds.
const unlistedTaskLifetime = 10 * time.Second

// study is what a certified opening or task says about its study. It is immutable.
type study struct {
	session.Study
	opening *protocol.Opening
	// entryIndex and digest are those of the task entry, and zero for an opening.
	entryIndex int64
	digest     wire.Digest
	// getFileSize returns that of the model. It needs an opening that is not the public one.
	getFileSize func() int
}

func newStudy(opening *protocol.Opening) *study {
	return &study{
		Study:   session.Study{Record: &opening.GetMembership().Study, Model: opening.Model, Task: opening.Task},
		opening: opening, getFileSize: sync.OnceValue(opening.Manifest.GetFileSize),
	}
}

// listInputs returns the artifacts that the study's workstations need before they train. An absent one is zero.
func (study *study) listInputs() []wire.Digest {
	inputs := []wire.Digest{study.Model}
	if terms := study.opening.Terms; terms != nil {
		inputs = append(inputs, terms.Trainer)
		if terms.Query != nil {
			inputs = append(inputs, terms.Query.EvaluatedModel)
		}
	}
	return inputs
}

// namesArtifact reports whether digest is that of an input or of a step's aggregate. study may be unknown.
func (study *study) namesArtifact(digest wire.Digest) bool {
	return study != nil && study.opening != nil &&
		(slices.Contains(study.listInputs(), digest) || study.opening.IsAggregate(digest))
}

// studyTracker follows the studies that the hospital has joined, and that have not ended.
type studyTracker struct {
	light *Node
	// references is from the round's first event. It is empty in a ledger without tasks.
	references []round.TaskReference
	// tasks holds the latest answer of readTask for each of references, which may precede it.
	tasks map[membership.StudyID]*answer
	// shown is the study of the round's opening, which is study 0 if that is the public one.
	shown *study
	clock *core.TaskClock
}

// enterRound takes the opening and the first event of a round.
func (tracker *studyTracker) enterRound(opening *protocol.Opening, first *round.Event, committee *identity.Committee) {
	tracker.references = first.Tasks
	tracker.shown = newStudy(opening)
	tracker.clock.RecordTasks(committee, first.Tasks)
	maps.DeleteFunc(tracker.tasks, func(id membership.StudyID, _ *answer) bool {
		return tracker.findReference(id) == nil
	})
}

func (tracker *studyTracker) findReference(id membership.StudyID) *round.TaskReference {
	index := slices.IndexFunc(tracker.references, func(task round.TaskReference) bool { return task.Study == id })
	if index < 0 {
		return nil
	}
	return &tracker.references[index]
}

// findTask returns the current task of study id or a refusal, or nil while it is fetched.
func (tracker *studyTracker) findTask(id membership.StudyID) *answer {
	light := tracker.light
	request := protocol.Request{Operation: protocol.GetTask, Study: id}
	reference := tracker.findReference(id)
	if reference == nil {
		request.Round = uint64(light.Host.Now().Truncate(unlistedTaskLifetime).Unix())
		return light.reader.readTask(request)
	}
	// A client that knows an epoch refuses the checkpoints of earlier ones.
	if held := tracker.tasks[id]; held != nil && held.value.(*study).entryIndex >= reference.EntryIndex &&
		held.epoch == light.trust.verifier.GetEpoch() {
		return held
	}
	request.Start = reference.EntryIndex
	fetched := light.reader.readTask(request)
	if fetched != nil {
		tracker.tasks[id] = fetched
	}
	return fetched
}

// fetchTasks reads the tasks that have changed.
func (tracker *studyTracker) fetchTasks() {
	for _, reference := range tracker.references {
		tracker.findTask(reference.Study)
	}
}

// listStudies returns the latest known state of each joined study. isComplete is false while nothing is known of one.
func (tracker *studyTracker) listStudies() (studies []*study, isComplete bool) {
	studies = []*study{tracker.shown}
	isComplete = true
	for _, reference := range tracker.references {
		switch held := tracker.tasks[reference.Study]; {
		case reference.Study == tracker.shown.Record.GetID():
		case held == nil:
			isComplete = false
		default:
			studies = append(studies, held.value.(*study))
		}
	}
	return studies, isComplete
}

// readTask reads the task that request names. The value is a *study. Without request.Start, the study must have ended,
// and the answer may be a refusal on which f+1 validators agree.
func (reader *reader) readTask(request protocol.Request) *answer {
	return reader.readShared(request, func(trust *submission.Trust, response *protocol.Response) (any, error) {
		if response.Refusal != nil && response.Refusal.Code == protocol.RefusalNotJoined && request.Start == 0 {
			return &study{}, errUnproven
		}
		if response.Proof == nil {
			return nil, errors.New("the answer has no proof, expected that of a task entry")
		}
		entry, err := auditlog.VerifyEntry[auditlog.Task](trust.GetVerifier(), *response.Proof, auditlog.TypeTask)
		if err != nil {
			return nil, err
		}
		if err := submission.VerifyContent("task", response.Task, entry.TaskDigest); err != nil {
			return nil, err
		}
		opening, err := wire.Decode[protocol.Opening](response.Task)
		if err != nil {
			return nil, err
		}
		task := newStudy(opening)
		task.digest = entry.TaskDigest
		task.entryIndex, _, _ = response.Proof.VerifyInclusion() // It cannot fail for a verified proof.
		if entry.Study != request.Study || task.entryIndex < request.Start || request.Start == 0 && !opening.IsEnded {
			return nil, fmt.Errorf("entry %d is a task of study %d, expected the latest of study %d",
				task.entryIndex, entry.Study, request.Study)
		}
		response.Refusal = nil
		return task, nil
	})
}

func (source readerSource) GetOpenStudy() (membership.StudyID, *membership.Study) {
	roles := source.light.roles
	if roles.view.Opening.IsPublic {
		return roles.study, nil
	}
	return roles.study, roles.view.Study
}

// findStudy returns the requested study, or nil while it is fetched.
func (source readerSource) findStudy() *study {
	tracker := &source.light.studies
	if source.request.Study == tracker.shown.Record.GetID() {
		return tracker.shown
	}
	if fetched := tracker.findTask(source.request.Study); fetched != nil {
		return fetched.value.(*study)
	}
	return nil
}

func (source readerSource) FindStudy() *session.Study {
	if found := source.findStudy(); found != nil {
		return &found.Study
	}
	return nil
}

func (source readerSource) AnswerTask() {
	tracker := &source.light.studies
	request := source.request
	if len(tracker.references) == 0 {
		request.AcceptsTask(0, wire.Digest{})
		return
	}
	fetched := tracker.findTask(request.Study)
	if fetched == nil {
		return
	}
	// A validator that is ahead may send the next round's task, whose due time the process does not know yet.
	task := fetched.value.(*study)
	reference := tracker.findReference(request.Study)
	if fetched.Refusal != nil {
		source.respond(protocol.Response{Refusal: fetched.Refusal})
		return
	}
	if reference != nil && task.entryIndex != reference.EntryIndex ||
		!request.AcceptsTask(task.entryIndex, task.digest) {
		return
	}
	if remaining, isFound := request.FindTrainingTime(tracker.clock); isFound {
		source.respond(protocol.Response{
			Proof: fetched.Proof, Task: fetched.Task, Enrollment: request.FindEnrollment(), Remaining: remaining,
		})
	}
}

func (source readerSource) AnswerStudyList() {
	request := protocol.Request{Operation: protocol.ListStudies, StudyName: source.request.StudyName}
	if fetched := source.light.reader.readAgreed(request); fetched != nil {
		source.respond(protocol.Response{
			Refusal: fetched.Refusal, Studies: fetched.Studies,
			MayBeOutdated: request.StudyName != "" && (fetched.MayBeOutdated || !source.light.IsReady()),
		})
	}
}
