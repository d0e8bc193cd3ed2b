package simulation_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/simulation"
)

var remoteCreditSeedCount = flag.Uint64("remote-credit-seeds", 12, "schedules in the test of credit after f crashes")

// f validators without a standby fail at independent times. Uploads begin up to 5 s before the deadline, which leaves a
// workstation the time to detect the silence of its own validator.
func TestCrashesOfFValidatorsCostNoWorkstationItsCredit(t *testing.T) {
	const workstationCount, submitTimeout, minLead = 12, time.Minute, 5 * time.Second
	for seed := range *remoteCreditSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			drawDuration := func(low, high time.Duration) time.Duration {
				return low + time.Duration(random.Int64N(int64(high-low)))
			}
			validatorCount := 4 + 3*random.IntN(3)
			schedule := simulation.NewSchedule(seed, validatorCount)
			schedule.UsesClientTimeouts = true
			schedule.WorkstationStartDelay = time.Second
			schedule.Settings.CheckInTimeout = membership.Duration(30 * time.Second)
			schedule.Settings.SubmitTimeout = membership.Duration(submitTimeout)
			schedule.Settings.MaskLayerCount = 1 + random.IntN(4)/3
			maxLead := []time.Duration{submitTimeout - minLead, 2 * minLead}[seed%2]
			faultCount := identity.GetFaultLimit(validatorCount)
			for _, target := range random.Perm(validatorCount)[:faultCount] {
				hospital := &schedule.Hospitals[target]
				hospital.WorkstationCount = workstationCount
				for range workstationCount {
					hospital.UploadLeads = append(hospital.UploadLeads, drawDuration(minLead, maxLead))
				}
				fault := simulation.Fault{
					Kind:  []simulation.FaultKind{simulation.FaultCrash, simulation.FaultPause}[random.IntN(2)],
					Round: 1, Phase: protocol.PhaseSubmit, Duration: 3 * time.Minute, Targets: []int{target},
					Delay: drawDuration(0, submitTimeout+time.Second),
				}
				if random.IntN(3) == 0 {
					fault.Phase = protocol.PhaseCheckIn
					fault.Delay = drawDuration(0, 1200*time.Millisecond)
				}
				schedule.Faults = append(schedule.Faults, fault)
			}
			expectedCount := faultCount*workstationCount + validatorCount - faultCount
			requireCount(t, runSchedule(t, schedule), "receipts", expectedCount)
		})
	}
}
