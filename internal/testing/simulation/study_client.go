package simulation

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// newStudyClient returns the workstation's client for study, and starts it if the terms may name its hospital.
func (workstation *workstation) newStudyClient(study *studyHistory) *workstation {
	world := workstation.home.world
	added := new(*workstation)
	added.study = study
	added.secretRandom = rand.New(rand.NewPCG(world.random.Uint64(), 0))
	added.drivers = nil
	added.previous = nil
	added.isAlwaysLive = false
	added.prepareClient()
	if !study.IsIdle && study.mayInclude(added.home) {
		world.startActor(added.runStudy)
	}
	return added
}

// runStudy takes part in the rounds of a study other than 0, with the requests of the public client.
func (workstation *workstation) runStudy(actor *actor) {
	study := workstation.study
	for minRound := uint64(1); minRound <= actor.history.getLastRound() && !study.isEnded; {
		var task *submission.Opening
		if study.TrainingTime > 0 {
			if task = workstation.trainTask(actor); task == nil {
				continue
			}
			minRound = max(minRound, task.Task)
		}
		workstation.wait = roundWait{minRound, actor.Elapsed, task}
		response := workstation.readStudy(actor, protocol.Request{Operation: protocol.GetOpening, Round: minRound})
		workstation.wait = roundWait{}
		if response == nil {
			continue
		}
		opening, err := workstation.trust.VerifyOpening(response, minRound)
		requireNoError(err, "verify an opening")
		minRound = opening.Domain.Round + 1
		isOfTask := opening.IsOfStudy(study.Name) && (task == nil || task.IsSameTask(opening))
		if isOfTask && opening.Domain.Round <= actor.history.getLastRound() {
			workstation.enteredRound = opening.Domain.Round
			workstation.runRound(actor, opening, response.Enrollment)
		} else if opening.IsOfStudy(study.Name) {
			minRound-- // The round may still take the result of its own task.
		}
	}
}

// roundWait is a pending request for the opening of a round of at least minRound.
type roundWait struct {
	minRound uint64
	since    time.Duration
	// task is nil without a training time.
	task *submission.Opening
}

// timelyTask is a task that the workstation has received at once, and will therefore have trained when it is due.
type timelyTask struct {
	number      uint64
	issuedAt    time.Duration
	isWithdrawn bool
}

// findPromise returns since when the live workstation has been waiting for round, and since when its hospital must have
// been healthy for a credit.
func (workstation *workstation) findPromise(
	round *roundHistory,
) (waitingSince, healthySince time.Duration, isLive bool) {
	if task := workstation.timelyTask; task.number != 0 && task.number == round.opening.Task && !task.isWithdrawn {
		return task.issuedAt, task.issuedAt, true
	}
	waitingSince, isLive = workstation.liveSince[round.opening.Round]
	return waitingSince, round.openedAt, isLive
}

// withdrawPromise follows a workstation's decision to misbehave or to stay out.
func (current *participation) withdrawPromise() {
	delete(current.liveSince, current.round)
	current.timelyTask = timelyTask{number: current.opening.Task, isWithdrawn: true}
}

// promiseCredit follows the opening of a round of the workstation's study.
func (workstation *workstation) promiseCredit(round *roundHistory) {
	wait, number := workstation.wait, round.opening.Round
	isWaiting := wait.minRound != 0 && wait.minRound <= number
	if isWaiting && (wait.task == nil || wait.task.Task == round.opening.Task) &&
		round.study.isJoinedSince(workstation, wait.since) {
		workstation.liveSince[number] = wait.since
	}
}

// isJoinedSince reports whether the workstation had joined in all rounds from the one that was open some time before
// start, so that no gateway can have refused its request.
func (study *studyHistory) isJoinedSince(workstation *workstation, start time.Duration) bool {
	rounds := workstation.home.world.history.rounds
	for index := len(rounds) - 1; int(study.id) < len(rounds[index].joined); index-- {
		if !rounds[index].joined[study.id][workstation.name] {
			break
		}
		if rounds[index].openedAt <= start-maxTrainingTime {
			return true
		}
	}
	return false
}

// readStudy returns nil after a refusal and a pause.
func (workstation *workstation) readStudy(actor *actor, request protocol.Request) *protocol.Response {
	request.Study = workstation.study.id
	response := workstation.runWithFailover(actor, operation{
		round:    request.Round,
		exchange: func(opened *connection) *protocol.Response { return opened.call(request, nil) },
	})
	if response.Refusal == nil {
		return response
	}
	workstation.wait = roundWait{}
	actor.sleep(drawDuration(actor.random, 4*operatorInterval, 2*time.Second))
	return nil
}

// trainTask waits for a task, and trains for a part of the time until it is due. It returns nil after a refusal.
func (workstation *workstation) trainTask(actor *actor) *submission.Opening {
	study := workstation.study
	latest := &submission.Opening{}
	for request := (protocol.Request{Operation: protocol.GetTask}); !study.isEnded; {
		response := workstation.readStudy(actor, request)
		if response == nil {
			return nil
		}
		task, _, err := workstation.trust.VerifyTask(response, study.Name, latest)
		requireNoError(err, "verify a task")
		request.Digest = &task.Digest
		if task.Task == 0 || task.Task <= workstation.usedTask || task.Task < study.taskNumber {
			continue
		}
		if actor.Elapsed < study.taskChangedAt+maxTrainingTime/2 && task.Task > workstation.timelyTask.number {
			workstation.timelyTask = timelyTask{number: task.Task, issuedAt: study.taskChangedAt}
		}
		workstation.fetchInputs(actor.world, task)
		if actor.schedule.HasLongTrainingTimes {
			workstation.trainUntilStatedTime(actor, task)
		} else {
			remaining := max(0, study.taskChangedAt+study.TrainingTime-actor.Elapsed)
			actor.sleep(drawElement(actor.random, 0, remaining/2, remaining))
		}
		actor.count("studies: tasks trained")
		return task
	}
	return nil
}

// fetchInputs downloads what a trainer needs from the own gateway, beside the training.
func (workstation *workstation) fetchInputs(world *world, task *submission.Opening) {
	digest := drawElement(world.random, task.Model, task.Terms.Trainer)
	if query := task.Terms.Query; query != nil {
		digest = drawElement(world.random, task.Model, query.EvaluatedModel)
	}
	world.startActor(func(reader *actor) {
		opened := reader.connect(&workstation.client, workstation.home, pinnedTimeout)
		if opened == nil || digest == (wire.Digest{}) {
			return
		}
		defer opened.close()
		request := protocol.Request{Operation: protocol.GetArtifact, Study: task.GetStudyID(), Digest: &digest}
		if response := opened.call(request, nil); response.Refusal == nil {
			reader.count("studies: inputs served")
			if !bytes.Equal(response.Body, reader.history.artifacts[digest]) {
				reader.fail("%s gets wrong bytes for the artifact %v", workstation.name, digest)
			}
		}
	})
}

// encodeSums overwrites values with the digits of random sums, which it returns.
func (current *participation) encodeSums(values []int32, weight model.Weight) (sums []int64) {
	study := current.study
	file, err := safetensors.Parse(bytes.Clone(study.initialModel))
	requireNoError(err, "parse the file of a query")
	data := file.Tensors[0].Data
	limit := int64(queryRowCount * queryRowBound / (len(data) / 8))
	for offset := 0; offset < len(data); offset += 8 {
		sums = append(sums, current.secretRandom.Int64N(2*limit+1)-limit)
		binary.LittleEndian.PutUint64(data[offset:], uint64(sums[len(sums)-1]))
	}
	sent, err := safetensors.Encode(file)
	requireNoError(err, "encode the sums")
	_, err = study.manifest.EncodeUpdate(values, study.initialModel, sent, current.participation.GetEncoding(), weight,
		randomReader{current.secretRandom})
	requireNoError(err, "encode the digits of the sums")
	return sums
}

// checkTotals requires that the answer of an exact query is the total of the credited workstations' sums.
func (history *history) checkTotals(round *roundHistory, answer []byte) {
	if round.totals == nil || round.poisoning != nil {
		return
	}
	expected, err := binary.Append(nil, binary.LittleEndian, round.totals)
	requireNoError(err, "encode the totals")
	if !bytes.HasSuffix(answer, expected) {
		history.world.fail("the answer of round %d differs from the totals %v", round.opening.Round, round.totals)
	}
	history.world.count("studies: exact answers")
}
