package round_test

import (
	"flag"
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/membership"
)

var (
	weekHospitalSize = flag.Int("week-hospital-size", 6, "workstations of each hospital in the simulated weeks")
	attackWeekCount  = flag.Uint64("attack-weeks", 10, "simulated weeks for each number of attacking hospitals")
)

func requireNoHarm(t *testing.T, counts weekCounts) {
	t.Helper()
	if counts.credited == 0 || counts.lostCredits+counts.needlessAborts+counts.wrongSuspensions > 0 {
		t.Errorf("counts are %+v, expected credits, and no loss, needless abort or wrong suspension", counts)
	}
}

func TestWeekOfShutdownsLosesNoCredit(t *testing.T) {
	if testing.Short() {
		t.Skip("a week takes ten seconds")
	}
	t.Parallel()
	defaultFraction := membership.GetDefaultSettings(membership.PrivacyExact).MinSurvivorFraction
	simulated := newWeek(weekScenario{hospitalSize: *weekHospitalSize, minSurvivorFraction: defaultFraction}, 1)
	// With one mask layer, no round would be investigated.
	simulated.next.Membership.Settings.MaskLayerCount = 2
	for time := range roundsPerWeek {
		simulated.runRound(time)
	}
	t.Logf("%+v", simulated.counts)
	requireNoHarm(t, simulated.counts)
	if counts := simulated.counts; counts.newKeys < 50 || counts.skipped+counts.guilty > 0 {
		t.Errorf("counts are %+v, expected at least 50 new keys, and no skipped round or verdict", counts)
	}
}

// Each week runs from the attack on Friday evening until the last attacker is convicted.
func TestAttackersVoidFewRoundsOfAWeek(t *testing.T) {
	for attackerCount, maxMean := range map[int]float64{1: 4, 19: 45} {
		t.Run(fmt.Sprint(attackerCount), func(t *testing.T) {
			t.Parallel()
			// Suspended hospitals count as absent, so the default fraction would abort the weekend and end the attack.
			scenario := weekScenario{hospitalSize: *weekHospitalSize, attackerCount: attackerCount}
			scenario.minSurvivorFraction = 0.05
			var skippedCounts []int
			mean := 0.0
			for seed := range *attackWeekCount {
				simulated := newWeek(scenario, seed)
				for time := fridayEvening; time < roundsPerWeek && simulated.counts.guilty < attackerCount; time++ {
					simulated.runRound(time)
				}
				requireNoHarm(t, simulated.counts)
				if simulated.counts.guilty != attackerCount {
					t.Errorf("seed=%d: counts are %+v, expected %d verdicts", seed, simulated.counts, attackerCount)
				}
				skippedCounts = append(skippedCounts, simulated.counts.skipped)
				mean += float64(simulated.counts.skipped) / float64(*attackWeekCount)
			}
			t.Logf("mean=%.2f of %v", mean, skippedCounts)
			if mean > maxMean {
				t.Errorf("%.1f rounds are skipped on average, expected at most %g", mean, maxMean)
			}
		})
	}
}

// docs/governance.md recommends these fractions.
func TestSurvivorFractionForNights(t *testing.T) {
	for scenario, expectsAborts := range map[weekScenario]bool{
		{hospitalSize: 40, minSurvivorFraction: 0.25}:                  false,
		{hospitalSize: 40, minSurvivorFraction: 0.25, absentCount: 19}: true,
		{hospitalSize: 40, minSurvivorFraction: 0.15, absentCount: 19}: false,
	} {
		for seed := range uint64(3) {
			simulated := newWeek(scenario, seed)
			simulated.runRound(roundsPerDay - 1)
			hasAborts := simulated.counts.aborted > 0
			if hasAborts != expectsAborts || simulated.counts.needlessAborts > 0 {
				t.Errorf("scenario %+v has the counts %+v", scenario, simulated.counts)
			}
		}
	}
}
