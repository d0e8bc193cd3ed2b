package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/simulation"
)

func TestWorkstationsEarnWhileEitherOwnGatewayWorks(t *testing.T) {
	// The workstations earn in round 8 too, although the fault lasts.
	const roundCount, outage = 9, 20 * time.Minute
	for _, kind := range []simulation.FaultKind{simulation.FaultIsolation, simulation.FaultSendFailure} {
		for _, phase := range phases {
			t.Run(fmt.Sprint(kind, "/validator/", phase), func(t *testing.T) {
				t.Parallel()
				schedule, _ := newStandbySchedule(uint64(phase), roundCount)
				schedule.Faults = []simulation.Fault{
					{Kind: kind, Round: 2, Phase: phase, Duration: outage, Targets: []int{standbyHospital}},
				}
				requireCount(t, runSchedule(t, schedule), "receipts", roundCount*workstationsPerRound)
			})
			t.Run(fmt.Sprint(kind, "/standby/", phase), func(t *testing.T) {
				t.Parallel()
				schedule, _ := newStandbySchedule(uint64(phase), roundCount)
				schedule.Settings.RoundPeriod = membership.Duration(time.Second)
				standby := simulation.GetStandbyIndex(standbyHospital)
				schedule.Faults = []simulation.Fault{
					{
						Kind: simulation.FaultCrash, Round: 1, Phase: protocol.PhaseSubmit, Duration: 3 * time.Second,
						Targets: []int{standbyHospital},
					},
					{Kind: kind, Round: 1, Phase: protocol.PhaseRecovery, Duration: outage, Targets: []int{standby}},
				}
				if phase != protocol.PhaseRecovery {
					schedule.Faults[1].Round = 2
					schedule.Faults[1].Phase = phase
				}
				requireCount(t, runSchedule(t, schedule), "receipts", roundCount*workstationsPerRound)
			})
		}
	}
}

func TestSlowHospitalSendsNoUpdateAcrossItsLink(t *testing.T) {
	t.Parallel()
	// A shard has the 10 MB of 5,000,000 parameters, and takes 8.9 s at 10 Mbit/s.
	const roundCount, parameterCount = 2, 5_000_000
	schedule := newFailoverSchedule(1)
	schedule.RoundCount = roundCount
	schedule.BodyScale = parameterCount / schedule.ParameterCount
	schedule.Settings.CheckInTimeout = membership.Duration(30 * time.Second)
	schedule.Settings.SubmitTimeout = membership.Duration(2 * time.Minute)
	schedule.Hospitals[0].LinkBytesPerSecond = 10_000_000 / 8
	result := runSchedule(t, schedule)
	requireCount(t, result, "receipts", roundCount*allWorkstationCount)
	requireCount(t, result, "failover: remote uploads", 0)
}
