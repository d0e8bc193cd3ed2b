package simulation_test

import (
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

// The schedules' own checks require each due verdict, and allow no other.
func TestMaliciousHospitalsAreConvictedAndAnAuditorAgrees(t *testing.T) {
	t.Parallel()
	invalidProofCount := 0
	for seed := range uint64(3) {
		schedule := simulation.NewSchedule(seed, 7)
		schedule.RoundCount = 20
		schedule.Hospitals[0].IsMalicious = true
		schedule.Hospitals[1].IsMalicious = true
		result := runSchedule(t, schedule)
		requireCount(t, result, "rounds published", 20)
		requireCount(t, result, "verdicts guilty", 2)
		invalidProofCount += result.Counts["garbage with an invalid proof"]
		statement, err := result.Log.ComputeStatement()
		if err != nil {
			t.Fatal(err)
		}
		for index, credit := range statement.Credits {
			if (credit.GuiltyVerdicts == 1) != (index < 2) || credit.UnverifiedContributions != 0 {
				t.Errorf("the statement of %s has the findings %+v", credit.Hospital, credit.Findings)
			}
		}
	}
	if invalidProofCount == 0 {
		t.Error("no source has tried an invalid proof")
	}
}

func TestInvestigationsUnderGeneratedFaultsConvictNobody(t *testing.T) {
	t.Parallel()
	generateSchedule := func(seed uint64, validatorCount int) *simulation.Schedule {
		schedule := simulation.GenerateSchedule(seed, validatorCount)
		schedule.InvestigateEveryRound()
		return schedule
	}
	counts := simulation.Sweep(generateSchedule, 1, 6, []int{4, 7}, 2, func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	})
	if counts["investigations"] == 0 || counts["verdicts guilty"] != 0 {
		t.Errorf("%d investigations have %d verdicts, expected some with none",
			counts["investigations"], counts["verdicts guilty"])
	}
}
