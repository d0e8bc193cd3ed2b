package main

import "testing"

func TestHealthyStandbyMustCreditItsWorkstations(t *testing.T) {
	run := newFixture()
	run.addFault("kill", 0, 0)
	run.alterHistory = func(history []object) []object { history[0]["outcome"] = "unknown"; return history }
	run.report["rounds"] = []object{{"faulty_validators": []int{0}}, {}}
	requireKept(t, run, promiseCredit)

	run.scenario["standby_gateways"] = true
	requireBroken(t, run, promiseStandby)

	run.report["rounds"] = []object{{"faulty_validators": []int{0}, "faulty_standbys": []int{0}}, {}}
	requireKept(t, run, promiseCredit)
}
