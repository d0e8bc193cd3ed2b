package simulation_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/simulation"
)

// measureTimeAfterLastUpload returns the time from the slow hospital's second upload to the round's last block. The
// leads are those of Hospital.UploadLeads. One batch takes 11 s through the relays.
func measureTimeAfterLastUpload(t *testing.T, firstLead, lastLead time.Duration) time.Duration {
	const submitTimeout = time.Minute
	schedule := newRelaySchedule()
	schedule.ParameterCount = 300_000
	schedule.Settings.SubmitTimeout = membership.Duration(submitTimeout)
	hospital := &schedule.Hospitals[relayedHospital]
	hospital.WorkstationCount = 2
	hospital.UploadLeads = []time.Duration{firstLead, lastLead}
	result := runSchedule(t, schedule)
	requireCount(t, result, "receipts", relayedHospital+hospital.WorkstationCount)
	return result.CommitTimes[len(result.CommitTimes)-1] - (submitTimeout - lastLead)
}

func TestSpreadUploadsOnASlowLinkDelayTheCloseByOneBatch(t *testing.T) {
	t.Parallel()
	// Simultaneous uploads long before the deadline take one batch and the close.
	limit := measureTimeAfterLastUpload(t, 55*time.Second, 55*time.Second) * 9 / 8
	for _, seconds := range []int{8, 10, 12, 16, 20, 40} {
		firstLead := time.Duration(seconds) * time.Second
		if actual := measureTimeAfterLastUpload(t, firstLead, 8*time.Second); actual > limit {
			t.Errorf("with firstLead %v the round ends %v after the last upload, expected at most %v",
				firstLead, actual, limit)
		}
	}
}

var spreadSeedCount = flag.Uint64("spread-seeds", 2, "schedules with spread uploads on slow links")

// generateSpreadSchedule gives the slow hospital, or all hospitals, a batch that outlasts the grace period. Their
// uploads are spread over the phase, beside generated faults of workstations and validators.
func generateSpreadSchedule(seed uint64) *simulation.Schedule {
	random := rand.New(rand.NewPCG(seed, 0))
	drawTime := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	schedule := newRelaySchedule()
	generated := simulation.GenerateShortSchedule(seed, len(schedule.Hospitals))
	schedule.Seed = seed
	schedule.ParameterCount = 100_000
	schedule.UsesClientTimeouts = true
	schedule.WorkstationFaultRate = generated.WorkstationFaultRate
	schedule.Settings.GracePeriod = membership.Duration(4 * time.Second)
	schedule.Settings.OwnBatchLimit = []int{2, 3, 6, 12, 12}[random.IntN(5)]
	if random.IntN(4) == 0 {
		schedule.Settings.MaskLayerCount = 2
	}
	slow := schedule.Hospitals[relayedHospital]
	isEachSlow := random.IntN(3) == 0
	for index := range schedule.Hospitals {
		hospital := &schedule.Hospitals[index]
		if index != relayedHospital {
			hospital.Behaviors = generated.Hospitals[index].Behaviors
			hospital.IsDown = generated.Hospitals[index].IsDown
		}
		if isEachSlow || index == relayedHospital {
			hospital.ApprovedMbitPerSecond = slow.ApprovedMbitPerSecond
			hospital.LinkBytesPerSecond = slow.LinkBytesPerSecond
			hospital.WorkstationCount = 2 + random.IntN(5)
		}
		for range hospital.WorkstationCount {
			lead := time.Second + drawTime(relaySubmitTimeout>>random.IntN(2))
			hospital.UploadLeads = append(hospital.UploadLeads, lead)
		}
	}
	if random.IntN(3) == 0 {
		schedule.Hospitals[relayedHospital].CountersignInterval = drawTime(3 * time.Second)
	}
	if random.IntN(2) == 0 {
		schedule.Hospitals[relayedHospital].Standby = &simulation.Hospital{}
	}
	for _, fault := range generated.Faults[:min(2, len(generated.Faults))] {
		isInRange := slices.Max(fault.Targets) < len(schedule.Hospitals)
		if isInRange && fault.Kind != simulation.FaultWipe && fault.Kind != simulation.FaultRollback {
			fault.Phase = protocol.PhaseSubmit
			fault.Delay = drawTime(relaySubmitTimeout + 5*time.Second)
			schedule.Faults = append(schedule.Faults, fault)
		}
	}
	return schedule
}

// The simulator checks the sum, the promised credits and the close bound.
func TestGeneratedSpreadUploadsOnSlowLinks(t *testing.T) {
	t.Parallel()
	for seed := range *spreadSeedCount {
		t.Run(fmt.Sprint("seed=", seed+1), func(t *testing.T) {
			t.Parallel()
			runSchedule(t, generateSpreadSchedule(seed+1))
		})
	}
}
