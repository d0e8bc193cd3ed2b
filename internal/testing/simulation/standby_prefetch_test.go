package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/simulation"
)

// requireNoModelDownload allows the hospital's downlink the shards, shard sums and stripes of each round. They take up
// to 25 MB, and a model takes 21 MB.
func requireNoModelDownload(t *testing.T, schedule *simulation.Schedule) {
	t.Helper()
	const maxBytes = shortPhaseRoundCount * 32_000_000
	result := runSchedule(t, schedule)
	if actual := result.DownlinkBytes[standbyHospital]; actual > maxBytes {
		t.Errorf("the hospital has received %d bytes, expected at most %d", actual, maxBytes)
	}
}

func TestIdleStandbyWaitsForTheModelOfItsValidator(t *testing.T) {
	for _, seed := range []uint64{1, 12, 16, 43} {
		t.Run(fmt.Sprint("slow link, seed ", seed), func(t *testing.T) {
			t.Parallel()
			schedule, hospital := newShortPhaseSchedule(seed)
			schedule.Settings.SubmitTimeout = membership.Duration(3 * time.Second)
			useSlowLink(schedule, hospital)
			hospital.WorkstationCount = 10
			requireNoModelDownload(t, schedule)
		})
		t.Run(fmt.Sprint("lagging validator, seed ", seed), func(t *testing.T) {
			t.Parallel()
			schedule, hospital := newShortPhaseSchedule(seed)
			useSlowLink(schedule, hospital)
			schedule.Faults = []simulation.Fault{{
				Kind: simulation.FaultSlowDisk, Round: 1, Phase: protocol.PhaseSubmit, Duration: time.Minute,
				Slowdown: 200 * time.Millisecond, Targets: []int{standbyHospital},
			}}
			requireNoModelDownload(t, schedule)
		})
	}
}
