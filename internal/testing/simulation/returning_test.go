package simulation_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/simulation"
)

// The genesis of seed 1 is one trust period old, and only the clock of validator 1 finds it older. A wait for the
// epochs of the dead validator lasts longer than a phase.
func TestValidatorAtTheEndOfTheTrustPeriodKeepsItsCredit(t *testing.T) {
	for name, clockOffset := range map[string]time.Duration{
		"stale at the start": 2 * time.Second, "stale after the first contact": -250 * time.Millisecond,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedule := simulation.NewSchedule(1, 7)
			for index := range schedule.Hospitals {
				schedule.Hospitals[index].ClockOffset = -2 * time.Second
			}
			schedule.Hospitals[1].ClockOffset = clockOffset
			schedule.Hospitals[6].IsDown = true
			requireCount(t, runSchedule(t, schedule), "receipts", 7)
		})
	}
}
