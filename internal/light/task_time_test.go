package light_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const (
	trainingTime = 5 * time.Minute
	// maxTimeError covers the polls for a task's time and the steps of the ledger.
	maxTimeError = time.Second
)

// taskFixture has a study of all hospitals with trainingTime, whose first round has all but its uploads.
type taskFixture struct {
	*fixture
	t      *testing.T
	joined []*nodetest.Workstation
	// issuedAt is when validator 0 ended that round.
	issuedAt time.Duration
}

func newTaskFixture(t *testing.T) *taskFixture {
	fixture := &taskFixture{fixture: newStudyFixture(t), t: t}
	hospitals := []int{0, 1, 2, 3, memberIndex}
	id := fixture.CreateStudy(nodetest.StudyOptions{
		Name: "lung", Hospitals: hospitals, ParameterCount: 5, Settings: map[string]string{
			"training_time": trainingTime.String(), "check_in_timeout": nodetest.PhaseTimeout.String(),
		},
	})
	fixture.joined = fixture.JoinStudy(id, hospitals...)
	fixture.prepareRound()
	return fixture
}

// prepareRound leaves only the upload of one workstation.
func (fixture *taskFixture) prepareRound() {
	fixture.CheckIn(fixture.joined...)
	fixture.Mask(fixture.joined...)
	fixture.Upload(fixture.joined[1:]...)
}

// issueTask ends the round, whose recovery takes recoveryTime.
func (fixture *taskFixture) issueTask(recoveryTime time.Duration) {
	intercept, recoveredAt := fixture.Intercept, fixture.Elapsed+recoveryTime
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if intercept != nil {
			intercept(envelope)
		}
		isSum := envelope.Message.Kind == wire.KindShardSum || envelope.Message.Kind == wire.KindStripe
		if isSum {
			envelope.Delay = max(envelope.Delay, recoveredAt-fixture.Elapsed)
		}
	}
	fixture.Upload(fixture.joined[0])
	fixture.WaitForResult(fixture.joined[0])
	fixture.issuedAt = fixture.Elapsed
}

// getStatedTime returns the due time that the gateway of hospital states, since the issue of the task.
func (fixture *taskFixture) getStatedTime(hospital int) time.Duration {
	workstation := fixture.joined[hospital*hospitalSize]
	fixture.WaitUntil("the gateway's round", func() bool {
		status := workstation.Home.Call(workstation.Key, protocol.Request{Operation: protocol.GetStatus}).Status
		return status.IsReady && status.Round == fixture.GetSnapshot().Domain.Round
	})
	return fixture.fetchStatedTime(hospital)
}

// fetchStatedTime is getStatedTime for a gateway that need not be ready.
func (fixture *taskFixture) fetchStatedTime(hospital int) time.Duration {
	workstation := fixture.joined[hospital*hospitalSize]
	response := workstation.Home.Call(workstation.Key,
		protocol.Request{Operation: protocol.GetTask, Study: workstation.Study})
	if response.Refusal != nil {
		fixture.t.Fatal(response.Refusal)
	}
	return fixture.Elapsed + response.Remaining - fixture.issuedAt
}

func (fixture *taskFixture) requireStatedTime(expected time.Duration, hospitals ...int) {
	fixture.t.Helper()
	for _, hospital := range hospitals {
		if actual := fixture.getStatedTime(hospital); (actual - expected).Abs() > maxTimeError {
			fixture.t.Errorf("gateway %d states a training time of %v, expected %v", hospital, actual, expected)
		}
	}
}

// measureCheckInEnd checks in one workstation, and returns the time from the issue of the task to the end of check-in.
func (fixture *taskFixture) measureCheckInEnd() time.Duration {
	fixture.CheckIn(fixture.joined[0])
	for validator := fixture.Validators[0]; fixture.Elapsed < fixture.issuedAt+3*trainingTime; {
		fixture.RunFor(maxTimeError / 10)
		status := validator.Node.GetStatus()
		if status.Round > fixture.joined[0].GetRound() || status.Phase != protocol.PhaseCheckIn {
			break
		}
	}
	return fixture.Elapsed - fixture.issuedAt
}

// requireCheckInEnd requires it check_in_timeout after dueTime, and at most maxDelay later.
func (fixture *taskFixture) requireCheckInEnd(dueTime, maxDelay time.Duration) {
	fixture.t.Helper()
	expected := dueTime + nodetest.PhaseTimeout
	if actual := fixture.measureCheckInEnd(); actual < expected-maxTimeError || actual > expected+maxDelay {
		fixture.t.Errorf("check-in ends after %v, expected %v to %v", actual, expected, expected+maxDelay)
	}
}

func (fixture *taskFixture) restart(downtime time.Duration, indexes ...int) {
	for _, index := range indexes {
		fixture.Validators[index].Stop()
	}
	fixture.RunFor(downtime)
	for _, index := range indexes {
		fixture.Validators[index].Start()
	}
	fixture.WaitForAll("readiness", func(validator *nodetest.Validator) bool { return validator.Node.IsReady() })
	fixture.RunFor(3 * time.Second)
}

func TestGatewayThatLearnsLateOfATaskStatesItsDueTime(t *testing.T) {
	for _, late := range []int{3, memberIndex} {
		for _, isBuffered := range []bool{false, true} {
			t.Run(fmt.Sprintf("gateway %d, isBuffered=%t", late, isBuffered), func(t *testing.T) {
				fixture := newTaskFixture(t)
				returnAt := fixture.Elapsed + 25*time.Second
				fixture.Intercept = func(envelope *nodetest.Envelope) {
					if (envelope.From == late || envelope.To == late) && fixture.Elapsed < returnAt {
						envelope.IsDropped = !isBuffered
						envelope.Delay = returnAt - fixture.Elapsed
					}
				}
				fixture.issueTask(0)
				fixture.RunFor(returnAt - fixture.Elapsed)
				fixture.requireStatedTime(trainingTime, late, 0)
				fixture.requireCheckInEnd(trainingTime, 2*maxTimeError)
			})
		}
	}
}

func TestRollingRestartMovesNoDueTime(t *testing.T) {
	for name, prepare := range map[string]func(*nodetest.Validator){
		"plain":         func(*nodetest.Validator) {},
		"clocks ahead":  func(validator *nodetest.Validator) { validator.ClockOffset = time.Hour },
		"one disk lost": func(validator *nodetest.Validator) { wipeValidator(validator, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newTaskFixture(t)
			fixture.issueTask(25 * time.Second)
			fixture.requireStatedTime(trainingTime, 0, memberIndex)
			for index := range validatorCount {
				fixture.Validators[index].Stop()
				prepare(fixture.Validators[index])
				fixture.restart(20*time.Second, index)
			}
			fixture.requireStatedTime(trainingTime, 0, 1, 2, 3, memberIndex)
			fixture.requireCheckInEnd(trainingTime, 2*maxTimeError)
		})
	}
}

func wipeValidator(validator *nodetest.Validator, index int) {
	if validator.Index == index {
		validator.Disk = memorystore.New()
	}
}

// The training time lasts longer by the downtime, and by what the validators have not saved.
func TestRestartOfAllValidatorsShortensNoTrainingTime(t *testing.T) {
	const downtime, maxUnsavedTime = 30 * time.Second, 10 * time.Second
	for _, clockOffset := range []time.Duration{0, time.Hour, -time.Hour} {
		fixture := newTaskFixture(t)
		fixture.issueTask(25 * time.Second)
		fixture.RunFor(trainingTime / 2)
		for _, validator := range fixture.Validators {
			validator.ClockOffset = clockOffset
		}
		fixture.restart(downtime, 0, 1, 2, 3)
		stated := fixture.getStatedTime(memberIndex)
		if maxTime := trainingTime + downtime + maxUnsavedTime; stated < trainingTime || stated > maxTime {
			t.Errorf("clockOffset=%v: the training time is %v, expected %v to %v",
				clockOffset, stated, trainingTime, maxTime)
		}
		fixture.requireCheckInEnd(stated, 2*maxTimeError)
	}
}

func TestTaskWithoutATrainingTimeNeedsNoPoll(t *testing.T) {
	fixture := newStudyFixture(t)
	id, joined := fixture.startStudy("lung", 5, 0, 1, memberIndex)
	fixture.RunRound(joined...)
	fixture.requireAccess(t, fixture.own[0], id)
	for _, envelope := range fixture.Delivered {
		if envelope.Message.Kind == wire.KindTaskTimeRequest {
			t.Fatalf("validator %d is asked for a due time, expected no request", envelope.To)
		}
	}
}

// The agreed time does not move back by a small step, so consecutive tasks then have the same one.
func TestCorrectionOfClocksShortensNoTrainingTime(t *testing.T) {
	fixture := newTaskFixture(t)
	for _, clockOffset := range []time.Duration{4 * time.Minute, 0, 0} {
		fixture.issueTask(0)
		for _, validator := range fixture.Validators {
			validator.ClockOffset = clockOffset
		}
		fixture.restart(0, 0, 1, 2, 3)
		fixture.RunFor(20 * time.Second)
		fixture.prepareRound()
	}
	fixture.issueTask(0)
	fixture.requireStatedTime(trainingTime, 0, memberIndex)
}

func TestHaltUsesUpNoTrainingTime(t *testing.T) {
	fixture := newTaskFixture(t)
	fixture.issueTask(0)
	fixture.ApproveChange(governance.Change{Kind: governance.HaltLedger})
	fixture.WaitUntil("the halt", func() bool { return fixture.GetSnapshot().IsHalted })
	fixture.RunFor(2 * trainingTime)
	fixture.restart(0, 0, 1, 2, 3)
	fixture.issuedAt = fixture.Elapsed
	fixture.requireStatedTime(trainingTime, 0, memberIndex)
	fixture.RunFor(time.Minute)
	for _, validator := range fixture.Validators[:3] {
		validator.SubmitAction(&governance.Action{EndHalt: true})
	}
	fixture.WaitUntil("the end of the halt", func() bool { return !fixture.GetSnapshot().IsHalted })
	fixture.issuedAt = fixture.Elapsed
	fixture.requireStatedTime(trainingTime, 0, memberIndex)
	fixture.requireCheckInEnd(trainingTime, 2*maxTimeError)
}

// The outage begins after the validators have confirmed their times, and before the member has stated one.
func TestOutageJustAfterATaskUsesUpNoTrainingTime(t *testing.T) {
	for name, isCutOff := range map[string]func(int) bool{
		"quorum":        func(index int) bool { return index == 2 || index == 3 },
		"one validator": func(index int) bool { return index == 3 },
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newTaskFixture(t)
			fixture.issueTask(0)
			fixture.CheckIn(fixture.joined[1]) // It starts the timers.
			fixture.RunFor(2 * time.Second)
			fixture.Intercept = func(envelope *nodetest.Envelope) {
				envelope.IsDropped = isCutOff(envelope.From) || isCutOff(envelope.To)
			}
			fixture.RunFor(time.Minute)
			fixture.Intercept = nil
			if name == "quorum" {
				fixture.issuedAt = fixture.Elapsed
			}
			stated := fixture.getStatedTime(memberIndex)
			if stated < trainingTime-maxTimeError || stated > trainingTime+3*maxTimeError {
				t.Errorf("the training time is %v, expected %v", stated, trainingTime)
			}
			fixture.requireStatedTime(stated, 0, 3)
			fixture.requireCheckInEnd(stated, nodetest.PhaseTimeout)
		})
	}
}

func TestRestartLoopDoesNotProlongATrainingTime(t *testing.T) {
	for _, hasCheckIn := range []bool{false, true} {
		fixture := newTaskFixture(t)
		fixture.issueTask(0)
		number := fixture.GetSnapshot().Domain.Round
		if hasCheckIn {
			fixture.CheckIn(fixture.joined[0])
		}
		// Validator 1 states no deadline, so the restarted ones cannot adopt that of f+1 peers.
		fixture.Intercept = func(envelope *nodetest.Envelope) {
			if envelope.From == 1 && envelope.Message.Kind == wire.KindPeerStatus {
				status := nodetest.Decode[peers.Status](envelope.Message.Header)
				status.Remaining, status.IsDue = 0, false
				envelope.Message = wire.NewMessage(wire.KindPeerStatus, status)
			}
		}
		endAt := fixture.issuedAt + trainingTime + 2*time.Minute
		for fixture.Elapsed < endAt && fixture.GetSnapshot().Domain.Round == number {
			fixture.RunFor(2 * time.Second)
			for _, validator := range fixture.Validators[2:] {
				validator.Stop()
				validator.Start()
			}
		}
		elapsed := fixture.Elapsed - fixture.issuedAt
		if elapsed < trainingTime+nodetest.PhaseTimeout || fixture.GetSnapshot().Domain.Round == number {
			t.Errorf("hasCheckIn=%t: the round lasts %v or more, expected %v and under 2m beyond it",
				hasCheckIn, elapsed, trainingTime+nodetest.PhaseTimeout)
		}
	}
}
