package main

import (
	"fmt"
	"testing"
	"time"
)

// addLaterFault gives validators a fault from 100 s to 120 s, when hospital 4 is removed and the quorum is 3 of 4.
func (run *fixture) addLaterFault(kind string, validators ...int) {
	run.addFault(kind, 0, validators...)
	for _, fault := range run.report["validator_faults"].([]object) {
		period := fault["periods"].([]object)[0]
		period["started_at"] = testStart.Add(100 * time.Second)
		period["ended_at"] = testStart.Add(120 * time.Second)
	}
}

func TestStallsAreCheckedAgainstTheCurrentValidators(t *testing.T) {
	run := newFixture()
	run.setCommits(99, 105)
	run.addLaterFault("kill", 2, 3)
	requireBroken(t, run, promiseStall)
	run.addLaterFault("kill", 3, 4)
	requireKept(t, run, promiseGap)

	run = newFixture()
	run.setCommits(99, 126)
	run.addLaterFault("kill", 3, 4)
	requireBroken(t, run, promiseGap)
	run.addLaterFault("partition", 2, 3)
	requireBroken(t, run, promiseResume)
}

// Round 1 ends at 60 s, and the bound is 5.25 s + 3 · 3.4 s. A faulty gateway adds 9 s.
func TestRosterTimeIsBoundedWhileAQuorumIsConnected(t *testing.T) {
	run := newFixture()
	setRosterTime := func(seconds int) {
		run.entries[secondCreditIndex-1]["time"] = testStart.Add(time.Duration(seconds) * time.Second)
		run.entries[len(run.entries)-1]["time"] = testStart.Add(time.Duration(seconds/60+1) * time.Minute)
	}
	setRosterTime(75)
	requireKept(t, run, promiseRoster)
	setRosterTime(76)
	requireBroken(t, run, promiseRoster)
	run.addLaterFault("kill", 2, 3)
	requireBroken(t, run, promiseRoster)
	setRosterTime(144)
	requireKept(t, run, promiseRoster)
	setRosterTime(145)
	requireBroken(t, run, promiseRoster)
	run.flags = []string{"--max-roster", "25s"}
	requireKept(t, run, promiseRoster)
}

func TestOnlyAFaultyGatewayMayHoldTheCloseForItsWholeBound(t *testing.T) {
	run := newFixture()
	run.report["rounds"] = []object{{"close_s": 22}, {}}
	requireBroken(t, run, promiseClose)
	run.report["rounds"] = []object{{"close_s": 22, "faulty_validators": []int{3}}, {}}
	requireKept(t, run, promiseClose)
	run.report["rounds"] = []object{{"close_s": 23, "faulty_validators": []int{3}}, {}}
	requireBroken(t, run, promiseClose)
}

func TestGrowingResourceUseFailsWithStudies(t *testing.T) {
	for _, field := range []string{
		"max_validator_rss_bytes", "max_validator_descriptor_count", "max_validator_disk_bytes",
	} {
		run, rounds := newStudyFixture(), []object{}
		for round := range minSoakRounds {
			rounds = append(rounds, object{field: round << 20})
		}
		run.report["rounds"] = rounds
		requireBroken(t, run, promiseFlat)
	}
}

func TestResumptionIsCheckedAfterAnOutsideSplit(t *testing.T) {
	run := newFixture()
	run.setCommits(99, 126)
	// A runner records each validator that it cannot reach as killed.
	run.addLaterFault("kill", 2, 3)
	requireKept(t, run, promiseStall)
	run.flags = []string{"--split", fmt.Sprint(testStart.Unix()+100, ",", testStart.Unix()+120)}
	requireBroken(t, run, promiseResume)
}
