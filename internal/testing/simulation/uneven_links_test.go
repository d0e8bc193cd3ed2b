package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/simulation"
)

// newUnevenSchedule gives 13 hospitals the full model and 1 Gbit/s, and the last ones the rates of slowMbitPerSecond.
func newUnevenSchedule(slowMbitPerSecond ...int) *simulation.Schedule {
	const hospitalCount, parameterCount = 13, 2000
	schedule := simulation.NewSchedule(1, hospitalCount)
	schedule.RoundCount = 3
	schedule.ParameterCount = parameterCount
	schedule.BodyScale = modelBytes / (4 * parameterCount)
	schedule.MaxLatency = 40 * time.Millisecond
	schedule.Settings.CheckInTimeout = membership.Duration(30 * time.Second)
	schedule.Settings.SubmitTimeout = membership.Duration(55 * time.Second)
	for index := range schedule.Hospitals {
		schedule.Hospitals[index].LinkBytesPerSecond = fastLink
	}
	for offset, mbitPerSecond := range slowMbitPerSecond {
		schedule.Hospitals[hospitalCount-1-offset].LinkBytesPerSecond = mbitPerSecond * 125_000
	}
	return schedule
}

func TestSlowLinksCarryLittleMoreThanTheyMust(t *testing.T) {
	t.Parallel()
	result := runSchedule(t, newUnevenSchedule(15, 25, 50))
	requireCount(t, result, "receipts", 3*13)
	requireCount(t, result, "artifacts served", 0)
	// A round takes 12 shards of heads and 5 sums of 4 MB each, and may bring stripes of 20 MB.
	const maxBytes = 3 * (17*4_000_000 + modelBytes)
	for index := 10; index < 13; index++ {
		if actual := result.DownlinkBytes[index]; actual > maxBytes {
			t.Errorf("hospital %d received %d bytes, expected at most %d", index, actual, maxBytes)
		}
	}
}

func TestEquallySlowLinksCauseNoRepair(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			schedule := newUnevenSchedule(30, 30, 30, 30, 30, 30, 30, 30, 30, 30, 30, 30, 30)
			schedule.Seed = seed
			result := runSchedule(t, schedule)
			requireCount(t, result, "receipts", 3*13)
			requireCount(t, result, "repair responses", 0)
			requireCount(t, result, "artifacts served", 0)
		})
	}
}

// In this schedule the quorum needs a leader with 1 Mbit/s, whose proposals the coalition has made large.
func TestRetransmissionsDoNotFillASlowLeadersLink(t *testing.T) {
	t.Parallel()
	schedule := simulation.GenerateCoalitionSchedule(251, 7)
	schedule.DrawLinkRates()
	runSchedule(t, schedule)
}
