package audit

import (
	"testing"

	"tavora.example/fedledger/internal/governance"
)

func newNoisyQuery(name, maxRho string) governance.Change {
	plan := newQueryPlan(name, 0, 1, 2)
	plan.Query.Workstations = nil
	change := newCreation(plan)
	change.Settings = map[string]string{
		"privacy": "differential", "privacy_unit": "patient", "round_rho": maxRho, "max_rho": maxRho,
	}
	return change
}

func TestQueriesHaveEnoughNoise(t *testing.T) {
	plan := newLungPlan()
	plan.QueryLimit = 2
	newLog := func() *studyLog { return newStudyLog(plan).join(0, 1, 2).lead(0, newNoisyQuery("first", "0.3")) }
	voted := newLog()
	voted.vote(newNoisyQuery("second", "0.6"))
	requireStudyVerdicts(t, map[string]*studyLog{
		"valid":                      newLog().lead(0, newNoisyQuery("second", "0.2")),
		"max_rho=0.6 together":       newLog().lead(0, newNoisyQuery("second", "0.3")),
		"would not hide one patient": voted,
	})
}
