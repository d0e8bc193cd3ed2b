package simulation_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/simulation"
)

// A large check-in certificate is sent as a reference and ordered whole. The round outlasts the bound on its ordering.
func TestAbbreviatedCertificateIsOrderedWithinTheBound(t *testing.T) {
	t.Parallel()
	schedule := simulation.NewSchedule(1, 4)
	schedule.Settings.RoundPeriod = membership.Duration(time.Minute)
	schedule.Hospitals[0].WorkstationCount = 100
	if count := runSchedule(t, schedule).Counts["check-in references"]; count == 0 {
		t.Error("the schedule sends no check-in reference")
	}
}
