package simulation_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/simulation"
)

func TestFirewalledWorkstationsLearnOfARoundThatTheirValidatorMissed(t *testing.T) {
	for _, kind := range []simulation.FaultKind{simulation.FaultCrash, simulation.FaultWipe, simulation.FaultPause} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			schedule := simulation.NewSchedule(1, 4)
			schedule.Hospitals[0] = simulation.Hospital{WorkstationCount: 2, IsFirewalled: true, MayLoseDisk: true}
			schedule.Faults = []simulation.Fault{
				{Kind: kind, Round: 1, Phase: protocol.PhaseSubmit, Duration: 30 * time.Second, Targets: []int{0}},
			}
			result := runSchedule(t, schedule)
			requireCount(t, result, "rounds published", 1)
			requireCount(t, result, "receipts", 3)
			requireCount(t, result, "missing credits proven", 2)
		})
	}
}
