package simulation

// This file draws long training times, and checks the due times that gateways state.

import (
	"math/rand/v2"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// DrawLongTrainingTimes gives each study of DrawStudies a training time of one minute to maxTime. Study 0 is paused and
// no lead is faulty, since either would fill that time with thousands of rounds.
func (schedule *Schedule) DrawLongTrainingTimes(maxTime time.Duration) {
	const stream = 46
	random := rand.New(rand.NewPCG(schedule.Seed, stream))
	schedule.HasLongTrainingTimes = len(schedule.Studies) > 0
	longest := max(time.Minute, maxTime>>random.IntN(6))
	for index := range schedule.Studies {
		study := &schedule.Studies[index]
		study.TrainingTime = drawDuration(random, longest/2, longest).Truncate(time.Second)
		study.TrainingTime = max(study.TrainingTime, time.Minute)
		study.HasFaultyLead = false
	}
}

// trainingRun is a workstation's training before its check-in.
type trainingRun struct {
	task uint64
	// statedDueAt is the elapsed time that an honest gateway has stated, or 0.
	statedDueAt time.Duration
}

// trainUntilStatedTime trains for as long as a gateway allows, or until the task changes. It sometimes overruns, so
// that check-in ends by its deadline.
func (workstation *workstation) trainUntilStatedTime(actor *actor, task *submission.Opening) {
	study := workstation.study
	var dueAt time.Duration
	workstation.training = trainingRun{task: task.Task}
	workstation.runWithFailover(actor, operation{exchange: func(opened *connection) *protocol.Response {
		askedAt := actor.Elapsed
		response := opened.call(protocol.Request{Operation: protocol.GetTask, Study: study.id}, nil)
		if response.Remaining > 0 && study.taskNumber == task.Task && opened.process.hospital.isHonest() {
			dueAt = askedAt + response.Remaining
		}
		return response
	}})
	workstation.training.statedDueAt = dueAt
	endAt := drawElement(actor.random, actor.Elapsed, (actor.Elapsed+dueAt)/2, dueAt, dueAt)
	if actor.random.IntN(8) == 0 {
		endAt = dueAt + study.TrainingTime
		workstation.timelyTask = timelyTask{number: task.Task, isWithdrawn: true}
	}
	for actor.Elapsed < endAt && study.taskNumber == task.Task {
		actor.sleep(min(endAt-actor.Elapsed, maxTrainingTime/4))
	}
	workstation.training = trainingRun{}
}

// checkTrainingTimes follows the roster of the current round, or a result without one. If a workstation is still
// training, check-in must have lasted check_in_timeout beyond the study's training time and the stated one.
func (history *history) checkTrainingTimes() {
	world, current := history.world, history.getCurrentRound()
	result := current.result
	if result != nil && (current.sealedAt > 0 || round.HasEndedForChange(result.AbortReason)) {
		return
	}
	study := current.study
	dueAt := world.Elapsed - time.Duration(study.settings.CheckInTimeout)
	for _, workstation := range study.workstations {
		run := workstation.training
		isMissing := current.isEligible(workstation) && workstation.enteredRound < current.opening.Round
		if run.task == 0 || run.task != current.opening.Task || !isMissing {
			continue
		}
		world.count("studies: stated deadlines checked")
		if earliest := study.taskChangedAt + study.TrainingTime; dueAt < max(earliest, run.statedDueAt) {
			world.fail("round %d was due at %v without %s, expected at least %v after the task and %v as stated:%s",
				current.opening.Round, dueAt, workstation.name, earliest, run.statedDueAt, world.describeValidators())
		}
	}
}
