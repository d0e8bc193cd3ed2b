package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/simulation"
)

const lateRequestTimeout = 40 * time.Second

// sweepGatewayFailures stops the validator of a hospital at each of offsets from the deadline of phase, in each way,
// with and without a standby. Its workstations send their requests of that phase at leads before the deadline.
func sweepGatewayFailures(t *testing.T, phase protocol.Phase, offsets, leads []time.Duration) {
	for _, kind := range []simulation.FaultKind{
		simulation.FaultCrash, simulation.FaultPause, simulation.FaultIsolation, simulation.FaultSendFailure,
	} {
		for _, offset := range offsets {
			for _, hasStandby := range []bool{false, true} {
				t.Run(fmt.Sprint(kind, "/", offset, "/hasStandby=", hasStandby), func(t *testing.T) {
					t.Parallel()
					schedule, hospital := newStandbySchedule(1, 1)
					schedule.Settings.CheckInTimeout = membership.Duration(lateRequestTimeout)
					schedule.Settings.SubmitTimeout = membership.Duration(lateRequestTimeout)
					if !hasStandby {
						hospital.Standby, hospital.IsFirewalled = nil, false
					}
					for _, lead := range leads {
						if phase == protocol.PhaseCheckIn {
							hospital.CheckInDelays = append(hospital.CheckInDelays, lateRequestTimeout-lead)
						} else {
							hospital.UploadLeads = append(hospital.UploadLeads, lead)
						}
					}
					schedule.Faults = []simulation.Fault{{
						Kind: kind, Round: 1, Phase: phase, Targets: []int{standbyHospital},
						Delay: lateRequestTimeout + offset, Duration: 3 * time.Minute,
					}}
					requireCount(t, runSchedule(t, schedule), "receipts", workstationsPerRound)
				})
			}
		}
	}
}

func listSeconds(first, last, step int) (durations []time.Duration) {
	for count := first; count <= last; count += step {
		durations = append(durations, time.Duration(count)*time.Second)
	}
	return durations
}

func TestUploadInTheLastSecondIsCreditedWheneverItsGatewayHasFailed(t *testing.T) {
	t.Parallel()
	leads := []time.Duration{3 * time.Second, 1500 * time.Millisecond, 700 * time.Millisecond}
	sweepGatewayFailures(t, protocol.PhaseSubmit, listSeconds(-26, -2, 3), leads)
}

// A gateway may hold a check-in until the deadline, and reports a lost link after several seconds.
func TestCheckInIsAdmittedWhenItsGatewayFailsAroundTheDeadline(t *testing.T) {
	t.Parallel()
	leads := []time.Duration{6 * time.Second, 5 * time.Second, time.Second}
	sweepGatewayFailures(t, protocol.PhaseCheckIn, listSeconds(-13, 1, 2), leads)
}

// The validator has been silent for longer than its restart could take.
func TestRequestJustBeforeTheDeadlineIsCreditedLongAfterItsGatewayHasFailed(t *testing.T) {
	t.Parallel()
	leads := []time.Duration{2 * time.Second, 300 * time.Millisecond, 10 * time.Millisecond}
	for _, phase := range []protocol.Phase{protocol.PhaseCheckIn, protocol.PhaseSubmit} {
		t.Run(phase.String(), func(t *testing.T) { sweepGatewayFailures(t, phase, listSeconds(-35, -17, 6), leads) })
	}
}

func newRemoteUploadSchedule(validatorCount, workstationCount int) *simulation.Schedule {
	schedule := simulation.NewSchedule(1, validatorCount)
	schedule.UsesClientTimeouts = true
	schedule.ParameterCount, schedule.BodyScale = 100_000, bodyScale
	schedule.Settings.CheckInTimeout = membership.Duration(lateRequestTimeout)
	schedule.Settings.SubmitTimeout = membership.Duration(lateRequestTimeout)
	schedule.Hospitals[0] = simulation.Hospital{
		WorkstationCount: workstationCount, UploadLeads: []time.Duration{time.Second},
		ApprovedMbitPerSecond: 1, LinkBytesPerSecond: bodyScale * 125_000,
	}
	return schedule
}

// checkSecondFailure lets a hospital without a gateway send uploads that need 85 s on its link. The validator that
// takes them has a fault of kind at delay after the deadline.
func checkSecondFailure(t *testing.T, kind simulation.FaultKind, delay time.Duration) error {
	const validatorCount, workstationCount = 7, 24
	for second := 1; second < validatorCount; second++ {
		schedule := newRemoteUploadSchedule(validatorCount, workstationCount)
		fault := simulation.Fault{
			Kind: simulation.FaultCrash, Round: 1, Phase: protocol.PhaseSubmit, Targets: []int{0},
			Duration: 3 * time.Minute,
		}
		secondFault := fault
		secondFault.Kind, secondFault.Targets, secondFault.Delay = kind, []int{second}, lateRequestTimeout+delay
		schedule.Faults = []simulation.Fault{fault, secondFault}
		const expected = workstationCount + validatorCount - 1
		if actual := runSchedule(t, schedule).Counts["receipts"]; actual != expected {
			return fmt.Errorf("validator %d fails: %d receipts, expected %d", second, actual, expected)
		}
	}
	return nil
}

func TestUploadsToAFailedRemoteGatewayDoNotShareTheLinkWithTheirRepetitions(t *testing.T) {
	t.Parallel()
	if err := checkSecondFailure(t, simulation.FaultSendFailure, 0); err != nil {
		t.Error(err)
	}
}

func TestRemoteUploadsAreRepeatedAfterALateSecondFailure(t *testing.T) {
	t.Parallel()
	if err := checkSecondFailure(t, simulation.FaultCrash, 70*time.Second); err != nil {
		t.Error(err)
	}
}

// The uploads need 85 s, and the first bound is about 2 minutes. Each minute, the validator that takes them fails.
func TestRemoteUploadsAreCreditedAfterFailuresBeyondTheFirstBound(t *testing.T) {
	t.Parallel()
	const validatorCount, workstationCount = 13, 24
	schedule := newRemoteUploadSchedule(validatorCount, workstationCount)
	for index := 1; index < validatorCount; index++ {
		schedule.Hospitals[index].LinkBytesPerSecond = bodyScale * 125_000_000 // Only such links count their bytes.
	}
	fault := simulation.Fault{
		Kind: simulation.FaultCrash, Round: 1, Phase: protocol.PhaseSubmit, Targets: []int{0},
		Duration: 10 * time.Minute,
	}
	schedule.Faults = []simulation.Fault{fault}
	result := runSchedule(t, schedule)
	for _, delay := range listSeconds(60, 180, 60) {
		// Of the validators that still run, the one that has taken the uploads has received most.
		for _, earlier := range schedule.Faults {
			result.DownlinkBytes[earlier.Targets[0]] = -1
		}
		fault.Targets = []int{slices.Index(result.DownlinkBytes, slices.Max(result.DownlinkBytes))}
		fault.Delay = lateRequestTimeout + delay
		schedule.Faults = append(schedule.Faults, fault)
		result = runSchedule(t, schedule)
		requireCount(t, result, "receipts", workstationCount+validatorCount-1)
	}
}

// The workstations cancel their remote uploads, which need 85 s, long after the three batches of their own gateway.
// That gateway does not know for how long the others wait, and must not spend a slot on each update.
func TestPhaseWaitsForAnOwnGatewayThatReturnsLateInRemoteUploads(t *testing.T) {
	t.Parallel()
	const validatorCount, workstationCount = 4, 24
	for _, returning := range []int{0, simulation.GetStandbyIndex(0)} {
		schedule := simulation.NewSchedule(1, validatorCount)
		schedule.UsesClientTimeouts = true
		schedule.ParameterCount, schedule.BodyScale = 100_000, bodyScale
		schedule.Settings.SubmitTimeout = membership.Duration(lateRequestTimeout)
		schedule.Hospitals[0] = simulation.Hospital{
			WorkstationCount: workstationCount, UploadLeads: []time.Duration{time.Second},
			Standby: &simulation.Hospital{}, ApprovedMbitPerSecond: 1, LinkBytesPerSecond: bodyScale * 125_000,
		}
		for _, gateway := range []int{0, simulation.GetStandbyIndex(0)} {
			fault := simulation.Fault{
				Kind: simulation.FaultCrash, Round: 1, Phase: protocol.PhaseSubmit, Targets: []int{gateway},
				Duration: 5 * time.Minute,
			}
			if gateway == returning {
				fault.Duration = lateRequestTimeout + 50*time.Second
			}
			schedule.Faults = append(schedule.Faults, fault)
		}
		result := runSchedule(t, schedule)
		requireCount(t, result, "receipts", workstationCount+validatorCount-1)
		requireCount(t, result, "own child batches", 0)
	}
}
