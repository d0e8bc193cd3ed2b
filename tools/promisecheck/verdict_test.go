package main

import (
	"maps"
	"slices"
	"testing"
)

// newGarbageRun returns four rounds. Hospital 0 sends garbage in the first, and is found guilty during the second.
func newGarbageRun() (*checker, *replayedLog) {
	check := &checker{record: &record{}, checkCounts: map[string]int{}, violations: map[string][]string{}}
	check.scenario = scenarioFile{
		Rounds: 4, Hospitals: []int{1, 1, 1, 1},
		WorkstationFaults: []workstationFault{
			{Kind: garbageFault, Fraction: 1, Hospitals: []int{0, 1}, Rounds: []int{1}},
		},
	}
	log := &replayedLog{verdicts: []loggedVerdict{newVerdict(0, "guilty")}}
	for range 4 {
		result := &entry{Outcome: "published", IsModelApplied: true}
		log.rounds = append(log.rounds, &roundLog{result: result, credits: map[string]int{}, maskLayerCount: 2})
	}
	log.rounds[0].result.IsModelApplied = false
	log.rounds[0].credits["workstation-0"] = 1
	log.rounds[0].isInvestigated = true
	return check, log
}

func newVerdict(hospital int, verdict string) loggedVerdict {
	return loggedVerdict{&entry{member: member{Hospital: formatHospitalName(hospital)}, Round: 1, Verdict: verdict}, 2}
}

func TestEachWrongVerdictBreaksItsPromise(t *testing.T) {
	addVerdict := func(verdict string) func(*replayedLog) {
		return func(log *replayedLog) { log.verdicts = append(log.verdicts, newVerdict(2, verdict)) }
	}
	for index, test := range []struct {
		expected []string
		alterLog func(*replayedLog)
	}{
		{nil, func(*replayedLog) {}},
		{[]string{promiseSkip}, func(log *replayedLog) { log.rounds[0].result.IsModelApplied = true }},
		{[]string{promiseSkip}, func(log *replayedLog) { log.rounds[3].result.IsModelApplied = false }},
		{[]string{promiseVerdict}, func(log *replayedLog) { log.verdicts = nil }},
		{[]string{promiseInnocence}, func(log *replayedLog) { log.verdicts[0].Verdict = "overdue" }},
		{[]string{promiseInnocence}, addVerdict("guilty")},
		{[]string{promiseInnocence}, addVerdict("overdue")},
		{[]string{promiseExclusion}, func(log *replayedLog) { log.rounds[1].credits["workstation-0"] = 3 }},
		{[]string{promiseProof}, func(log *replayedLog) { log.rounds[0].credits["workstation-1"] = 3 }},
		{[]string{promiseLayers}, func(log *replayedLog) { log.rounds[0].maskLayerCount = 1 }},
		{[]string{promiseLayers}, func(log *replayedLog) { log.rounds[1].maskLayerCount = 1 }},
	} {
		check, log := newGarbageRun()
		test.alterLog(log)
		check.checkVerdicts(log)
		if actual := slices.Collect(maps.Keys(check.violations)); !slices.Equal(actual, test.expected) {
			t.Errorf("case %d: the broken promises are %q, expected %q", index, actual, test.expected)
		}
	}
}

func TestVerdictNeedsAnInvestigation(t *testing.T) {
	run := newFixture()
	run.entries = append(run.entries, object{"type": "verdict", "round": 1, "hospital": "hospital-0"})
	requireBroken(t, run, promiseOrder)
}

func TestSuspensionNeedsADecisionOrAVerdict(t *testing.T) {
	run := newFixture()
	suspension := describeMember("hospital-0", 0)
	maps.Copy(suspension, object{"type": "hospital", "round": 2, "suspended": true})
	run.entries = append(run.entries, suspension)
	requireBroken(t, run, promiseGovernance)
}
