package simulation_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/testing/simulation"
)

const (
	standbyHospital = 1
	// workstationsPerRound is the number of workstations in a result of newStandbySchedule.
	workstationsPerRound = 6
)

// newStandbySchedule returns four hospitals, of which standbyHospital has a standby and a firewall.
func newStandbySchedule(seed, roundCount uint64) (*simulation.Schedule, *simulation.Hospital) {
	schedule := simulation.NewSchedule(seed, 4)
	schedule.RoundCount = roundCount
	schedule.UsesClientTimeouts = true
	schedule.Settings.CheckInTimeout = membership.Duration(20 * time.Second)
	schedule.Settings.SubmitTimeout = membership.Duration(20 * time.Second)
	hospital := &schedule.Hospitals[standbyHospital]
	*hospital = simulation.Hospital{WorkstationCount: 3, IsFirewalled: true, Standby: &simulation.Hospital{}}
	return schedule, hospital
}

func TestWorkstationReturnsToItsValidatorAfterItsOutage(t *testing.T) {
	const roundCount = 10
	schedule, hospital := newStandbySchedule(1, roundCount)
	hospital.WorkstationCount = 1
	schedule.Settings.RoundPeriod = membership.Duration(10 * time.Second) // The outage then ends within round 1.
	schedule.Faults = []simulation.Fault{{
		Kind: simulation.FaultCrash, Round: 1, Phase: protocol.PhaseSubmit, Duration: 3 * time.Second,
		Targets: []int{standbyHospital},
	}}
	result := runSchedule(t, schedule)
	requireCount(t, result, "receipts", 4*roundCount)
	requireCount(t, result, "standby batches", 1)
}

func TestStandbyServesFiftyFirewalledRoundsAcrossAChangeOfValidators(t *testing.T) {
	t.Parallel()
	const roundCount = 50
	schedule, hospital := newStandbySchedule(1, roundCount)
	hospital.IsDown = true
	schedule.AddChange(governance.AddHospital, 0)
	result := runSchedule(t, schedule)
	requireCount(t, result, "changes: add_hospital", 1)
	requireCount(t, result, "rounds published", roundCount)
	requireCount(t, result, "receipts", roundCount*workstationsPerRound)
}

func TestValidatorAndStandbyFailInEachPhase(t *testing.T) {
	standby := simulation.GetStandbyIndex(standbyHospital)
	for name, test := range map[string]struct {
		targets         []int
		duration        time.Duration
		isValidatorDown bool
	}{
		"validator":       {[]int{standbyHospital}, time.Minute, false},
		"idle standby":    {[]int{standby}, time.Minute, false},
		"serving standby": {[]int{standby}, 2 * time.Second, true},
		"both":            {[]int{standbyHospital, standby}, 2 * time.Second, false},
	} {
		for _, kind := range []simulation.FaultKind{
			simulation.FaultCrash, simulation.FaultWipe, simulation.FaultPause,
		} {
			t.Run(fmt.Sprint(name, "/", kind), func(t *testing.T) {
				t.Parallel()
				for _, phase := range phases {
					schedule, hospital := newStandbySchedule(uint64(phase), 3)
					hospital.IsDown = test.isValidatorDown
					hospital.MayLoseDisk = true
					schedule.Faults = []simulation.Fault{{
						Kind: kind, Round: 2, Phase: phase, Delay: 30 * time.Millisecond,
						Duration: test.duration, Targets: test.targets,
					}}
					requireCount(t, runSchedule(t, schedule), "receipts", 3*workstationsPerRound)
				}
			})
		}
	}
}

func TestStandbyReplacesAValidatorInEachRoundInWhichItLies(t *testing.T) {
	// This validator disperses a wrong batch in rounds 1, 3, 4 and 6.
	const roundCount = 6
	schedule, hospital := newStandbySchedule(1, roundCount)
	hospital.WorkstationCount = 1
	hospital.Behaviors = []scenario.ValidatorFaultKind{scenario.CorruptData}
	result := runSchedule(t, schedule)
	requireCount(t, result, "receipts", 4*roundCount)
	requireCount(t, result, "standby batches", 4)
}

func TestLyingStandbysOfAllHospitalsCostNoCredit(t *testing.T) {
	for _, behavior := range []scenario.ValidatorFaultKind{
		scenario.Silent, scenario.Equivocate, scenario.Censor, scenario.WithholdData, scenario.CorruptData,
		scenario.BadShares, scenario.Flood,
	} {
		t.Run(string(behavior), func(t *testing.T) {
			t.Parallel()
			schedule, hospital := newStandbySchedule(1, 2)
			// The workstations of this hospital use their standby, and may need another hospital after it.
			hospital.IsDown = true
			hospital.IsFirewalled = false
			schedule.Settings.CheckInTimeout = membership.Duration(45 * time.Second)
			schedule.Settings.SubmitTimeout = membership.Duration(45 * time.Second)
			for index := range schedule.Hospitals {
				schedule.Hospitals[index].Standby = &simulation.Hospital{
					Behaviors: []scenario.ValidatorFaultKind{behavior},
				}
			}
			result := runSchedule(t, schedule)
			requireCount(t, result, "rounds published", 2)
			requireCount(t, result, "receipts", 2*workstationsPerRound)
		})
	}
}

func TestGeneratedStandbySchedules(t *testing.T) {
	const seedCount = 12
	report := func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	}
	workerCount := min(runtime.GOMAXPROCS(0), 8)
	counts := simulation.Sweep(simulation.GenerateStandbySchedule, 1, seedCount, []int{4, 5}, workerCount, report)
	if counts["standby batches"] == 0 {
		t.Errorf("no standby sent a batch in %d schedules", counts["schedules"])
	}
}
