package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/testing/simulation"
)

const (
	failingWorkstationCount = 10
	allWorkstationCount     = failingWorkstationCount + 3
)

// newFailoverSchedule has the product's timeouts, and more workstations in hospital 0 than a gateway admits at once.
func newFailoverSchedule(seed uint64) *simulation.Schedule {
	schedule := simulation.NewSchedule(seed, 4)
	schedule.UsesClientTimeouts = true
	schedule.Settings.SubmitTimeout = membership.Duration(40 * time.Second)
	schedule.Hospitals[0].WorkstationCount = failingWorkstationCount
	return schedule
}

func TestHealthyGatewaysCauseNoRemoteUpload(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		schedule := newFailoverSchedule(seed)
		// A validator is not ready until a quorum has echoed its heartbeat, and its workstations rightly leave it.
		schedule.WorkstationStartDelay = time.Second
		result := runSchedule(t, schedule)
		requireCount(t, result, "receipts", allWorkstationCount)
		requireCount(t, result, "failover: remote uploads", 0)
	}
}

func TestHospitalOfAFailedValidatorUploadsOnceElsewhere(t *testing.T) {
	kinds := []simulation.FaultKind{simulation.FaultCrash, simulation.FaultPause}
	for seed := range uint64(4) {
		kind := kinds[seed%2]
		t.Run(fmt.Sprintf("%s/seed=%d", kind, seed), func(t *testing.T) {
			t.Parallel()
			schedule := newFailoverSchedule(seed)
			schedule.Faults = []simulation.Fault{
				{Kind: kind, Round: 1, Phase: protocol.PhaseSubmit, Duration: time.Minute, Targets: []int{0}},
			}
			result := runSchedule(t, schedule)
			requireCount(t, result, "receipts", allWorkstationCount)
			requireCount(t, result, "failover: remote uploads of hospital 0", failingWorkstationCount)

			// Other workstations rightly leave a validator that is still starting, so the total needs a later start.
			delayed := newFailoverSchedule(seed)
			delayed.Faults = schedule.Faults
			delayed.WorkstationStartDelay = time.Second
			result = runSchedule(t, delayed)
			requireCount(t, result, "receipts", allWorkstationCount)
			requireCount(t, result, "failover: remote uploads", failingWorkstationCount)
		})
	}
}

func TestHospitalOfALyingGatewayIsCredited(t *testing.T) {
	for _, kind := range []scenario.ValidatorFaultKind{scenario.WithholdData, scenario.CorruptData} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			schedule := newFailoverSchedule(1)
			schedule.Hospitals[0].Behaviors = []scenario.ValidatorFaultKind{kind}
			requireCount(t, runSchedule(t, schedule), "receipts", allWorkstationCount)
		})
	}
}

func TestGeneratedSchedulesWithClientTimeouts(t *testing.T) {
	t.Parallel()
	const seedCount, workerCount = 10, 2
	generate := func(seed uint64, validatorCount int) *simulation.Schedule {
		schedule := simulation.GenerateSchedule(seed, validatorCount)
		schedule.UsesClientTimeouts = true
		return schedule
	}
	counts := simulation.Sweep(generate, 1, seedCount, []int{4}, workerCount, func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	})
	if counts["failover: remote uploads"] == 0 {
		t.Errorf("no upload went to another hospital in %d schedules", seedCount)
	}
}
