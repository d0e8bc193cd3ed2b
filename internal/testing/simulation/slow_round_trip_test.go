package simulation_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/simulation"
)

// With the longer round trip, the validator cannot get a batch certified within the phase.
func TestStandbyServesBesideAValidatorWithALongRoundTrip(t *testing.T) {
	t.Parallel()
	const roundCount = 3
	for _, roundTrip := range []time.Duration{3 * time.Second, 6 * time.Second} {
		for seed := range uint64(2) {
			schedule, _ := newStandbySchedule(seed, roundCount)
			schedule.Settings.SubmitTimeout = membership.Duration(8 * time.Second)
			schedule.Settings.GracePeriod = membership.Duration(time.Second)
			schedule.WorkstationStartDelay = 25 * time.Second
			schedule.Faults = []simulation.Fault{{
				Kind: simulation.FaultSlowLink, Round: 1, Phase: protocol.PhaseCheckIn, Delay: 2 * time.Second,
				Duration: 2 * time.Minute, Slowdown: roundTrip / 2, Targets: []int{standbyHospital},
			}}
			result := runSchedule(t, schedule)
			requireCount(t, result, "receipts", roundCount*workstationsPerRound)
			if count := result.Counts["standby batches"]; count < roundCount {
				t.Errorf("roundTrip=%v: the standby has %d batches, expected at least %d", roundTrip, count, roundCount)
			}
		}
	}
}
