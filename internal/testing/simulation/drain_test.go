package simulation_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/simulation"
)

var sweepsLargeModel = flag.Bool("large-model-sweep", false, "sweep the failures around the deadline at full size")

// The links carry each body bodyScale times over, so the model's size and the approved rates are divided by it.
const bodyScale, largeParameterCount = 30, 100_000_000 / 30

const slowLinkSubmitTimeout = time.Minute

// newSlowLinkSchedule gives the hospital with the standby 30 Mbit/s, and the others 90, as actual and approved rates.
// One of its batches is in transit at the deadline, and two further uploads end just before it.
func newSlowLinkSchedule(parameterCount int) *simulation.Schedule {
	schedule, hospital := newStandbySchedule(1, 1)
	schedule.ParameterCount = parameterCount
	schedule.BodyScale = bodyScale
	schedule.CancelsTransfersOnCrash = true
	schedule.Settings.SubmitTimeout = membership.Duration(slowLinkSubmitTimeout)
	for index := range schedule.Hospitals {
		schedule.Hospitals[index].ApprovedMbitPerSecond = 3
	}
	hospital.ApprovedMbitPerSecond = 1
	for index := range schedule.Hospitals {
		other := &schedule.Hospitals[index]
		other.LinkBytesPerSecond = bodyScale * 125_000 * int(other.ApprovedMbitPerSecond)
	}
	hospital.UploadLeads = []time.Duration{20 * time.Second, 3 * time.Second, 300 * time.Millisecond}
	return schedule
}

func TestPunctualWorkstationIsCreditedWithALargeModelOnASlowLink(t *testing.T) {
	t.Parallel()
	result := runSchedule(t, newSlowLinkSchedule(largeParameterCount))
	requireCount(t, result, "receipts", workstationsPerRound)
	requireCount(t, result, "standby batches", 0)
}

// A batch takes 10 s on the link, or 160 s at full size. Without the standby, the workstations reach other hospitals.
func TestGatewayFailsAtEachSecondAroundTheDeadline(t *testing.T) {
	t.Parallel()
	parameterCount, durations := 200_000, []time.Duration{3 * time.Minute}
	if *sweepsLargeModel {
		parameterCount, durations = largeParameterCount, []time.Duration{5 * time.Second, 20 * time.Minute}
	} else if testing.Short() {
		t.Skip("the sweep is slow")
	}
	for _, kind := range []simulation.FaultKind{
		simulation.FaultCrash, simulation.FaultPause, simulation.FaultIsolation, simulation.FaultSendFailure,
	} {
		for offset := -15 * time.Second; offset <= 15*time.Second; offset += time.Second {
			for _, duration := range durations {
				t.Run(fmt.Sprint(kind, "/", offset, "/", duration), func(t *testing.T) {
					t.Parallel()
					checkFailureAroundDeadline(t, parameterCount, simulation.Fault{
						Kind: kind, Round: 1, Phase: protocol.PhaseSubmit, Targets: []int{standbyHospital},
						Delay: slowLinkSubmitTimeout + offset, Duration: duration,
					})
				})
			}
		}
	}
}

func checkFailureAroundDeadline(t *testing.T, parameterCount int, fault simulation.Fault) {
	for _, hasStandby := range []bool{true, false} {
		schedule := newSlowLinkSchedule(parameterCount)
		schedule.Faults = []simulation.Fault{fault}
		failoverCount := "standby batches"
		if hospital := &schedule.Hospitals[standbyHospital]; !hasStandby {
			hospital.Standby, hospital.IsFirewalled = nil, false
			failoverCount = "failover: remote uploads"
		}
		counts := runSchedule(t, schedule).Counts
		if actual := counts["receipts"]; actual != workstationsPerRound {
			t.Errorf("hasStandby=%t: %d receipts, expected %d", hasStandby, actual, workstationsPerRound)
		}
		if fault.Delay < slowLinkSubmitTimeout+5*time.Second && fault.Duration > time.Minute &&
			counts[failoverCount] == 0 {
			t.Errorf("hasStandby=%t: the fault causes no failover", hasStandby)
		}
	}
}

// The validator resumes its batch while the standby sends those of the repeated uploads over the same link.
func TestPausedGatewayAndItsStandbyShareASlowLink(t *testing.T) {
	t.Parallel()
	schedule := newSlowLinkSchedule(largeParameterCount)
	schedule.Faults = []simulation.Fault{{
		Kind: simulation.FaultPause, Round: 1, Phase: protocol.PhaseSubmit, Targets: []int{standbyHospital},
		Delay: slowLinkSubmitTimeout - time.Second, Duration: 5 * time.Second,
	}}
	requireCount(t, runSchedule(t, schedule), "receipts", workstationsPerRound)
}

// The workstations cancel their uploads to other hospitals as soon as their validator is ready again, which may be
// before its heartbeat has told that to the others.
func TestPhaseWaitsForAGatewayThatReturnsDuringRemoteUploads(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		schedule := newSlowLinkSchedule(600_000)
		schedule.Seed = seed
		hospital := &schedule.Hospitals[standbyHospital]
		hospital.Standby, hospital.IsFirewalled = nil, false
		schedule.Faults = []simulation.Fault{{
			Kind: simulation.FaultIsolation, Round: 1, Phase: protocol.PhaseSubmit, Targets: []int{standbyHospital},
			Delay: slowLinkSubmitTimeout + time.Duration(seed)*time.Second/2, Duration: 15 * time.Second,
		}}
		requireCount(t, runSchedule(t, schedule), "receipts", workstationsPerRound)
	}
}
