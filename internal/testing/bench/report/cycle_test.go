package report

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// buildCycle describes a round 2 of 10 s whose close ends at second 26. Hospital 2 is faulty, and hospital 3 has no
// receipt. Each other one has two receipts, and its second workstation verifies the model at modelSeconds, unless 0.
func buildCycle(t *testing.T, modelSeconds [3]float64) (*mergedRun, Round) {
	t.Helper()
	input := &scenario.Scenario{Hospitals: []int{2, 2, 2, 2}}
	run := &mergedRun{
		scenario: input, workstations: input.ListWorkstations(), history: map[credit]*HistoryLine{}, log: &mergedLog{},
		validators: []*record.Validator{
			newValidator(0, nil, [8]float64{1, 2, 11, 12, 14, 22, 24, 25}),
			newValidator(1, nil, [8]float64{1, 2, 11, 12, 14, 22, 24, 26}),
			newValidator(2, []record.Fault{{StartedAt: getInstant(13)}}, [8]float64{1, 2, 11, 12, 14, 22, 24, 29}),
		},
	}
	for _, workstation := range run.workstations {
		line := &HistoryLine{}
		run.history[credit{2, workstation.Index}] = line
		if workstation.Hospital < len(modelSeconds) {
			line.Outcome = record.OutcomeFinalized
			if seconds := modelSeconds[workstation.Hospital]; seconds > 0 && workstation.Index%2 == 1 {
				line.ModelVerifiedAt = record.GetUnixSeconds(getInstant(seconds))
			}
		}
	}
	times, err := run.computeRoundTimes(2)
	if err != nil {
		t.Fatal(err)
	}
	round := Round{
		Round: 2, RoundSeconds: 10, FaultyValidators: times.faultyValidators,
		Hospitals: run.buildHospitalTimes(2, times, nil),
	}
	run.addCycle(&round, times)
	return run, round
}

func TestModelDownloadRunsFromTheCloseToTheSlowestHealthyHospital(t *testing.T) {
	for modelSeconds, expected := range map[[3]float64]float64{
		{40, 27, 90}: 14, {27, 30, 0}: 4, {25.5, 25.5, 90}: 0,
	} {
		_, round := buildCycle(t, modelSeconds)
		requireSeconds(t, "model_download_s", round.ModelDownloadSeconds, expected)
		requireSeconds(t, "cycle_s", round.CycleSeconds, 10+expected)
		requireSeconds(t, "the model time of hospital 0", round.Hospitals[0][modelEvent], modelSeconds[0]-1)
	}
}

func TestTailEndsAtTheLastHealthyHospital(t *testing.T) {
	run, _ := buildCycle(t, [3]float64{})
	run.members = []*record.Validator{
		newValidator(3, nil, [8]float64{1, 2, 11, 12, 14, 22, 24, 33}),
		newValidator(4, []record.Fault{{StartedAt: getInstant(30)}}, [8]float64{1, 2, 11, 12, 14, 22, 24, 90}),
	}
	times, err := run.computeRoundTimes(2)
	if err != nil {
		t.Fatal(err)
	}
	for downloadSeconds, expected := range map[float64]float64{0: 4 + 7, 9: 4 + 9} {
		round := Round{Round: 2, CloseSeconds: 4, ModelDownloadSeconds: downloadSeconds}
		run.addTail(&round, times)
		requireSeconds(t, "tail_s", round.TailSeconds, expected)
	}
}

func TestHealthyHospitalWithoutTheModelFailsTheRun(t *testing.T) {
	for name, test := range map[string]struct {
		faults       []record.Fault
		verdicts     []caseKey
		problemCount int
	}{
		"no cause":                {problemCount: 1},
		"earlier fault":           {faults: []record.Fault{{EndedAt: getInstant(0.5)}}, problemCount: 1},
		"verdict of another":      {verdicts: []caseKey{{2, 0}}, problemCount: 1},
		"fault after the result":  {faults: []record.Fault{{StartedAt: getInstant(26.5)}}},
		"verdict of the hospital": {verdicts: []caseKey{{2, 1}}},
	} {
		run, round := buildCycle(t, [3]float64{27, 0, 0})
		run.validators[1].Faults = test.faults
		run.log.verdicts = test.verdicts
		check := &checker{mergedRun: run}
		check.checkModels(round)
		if round.CycleSeconds != 0 || !slices.Equal(round.HospitalsWithoutModel, []int{1}) ||
			len(check.problems) != test.problemCount {
			t.Errorf("%s: the round is %+v with problems %v, expected no cycle_s, hospital 1 and %d problems",
				name, round, check.problems, test.problemCount)
		}
	}
}

func TestWaitsAreTheLongestOfEachStep(t *testing.T) {
	newWait := func(step protocol.Step, duration time.Duration) protocol.Wait {
		return protocol.Wait{Step: step, Duration: duration}
	}
	times := &roundTimes{healthy: observations{
		{Waits: []protocol.Wait{newWait(protocol.StepCheckIn, 3), newWait(protocol.StepUpload, 1)}},
		{Waits: []protocol.Wait{newWait(protocol.StepUpload, 5), newWait(protocol.StepCheckIn, 2)}},
	}}
	waits := times.listLongestWaits()
	if len(waits) != 2 || waits[0].Duration != 5 || waits[1].Duration != 3 {
		t.Errorf("the waits are %+v, expected 5 ns for the upload and 3 ns for the check-in", waits)
	}
}
