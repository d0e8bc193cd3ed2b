package audit

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

func TestLineageStatesTheConfigurationOfRepeatedUpdates(t *testing.T) {
	_, initial := newTestModel(t, 0)
	_, other := newTestModel(t, 1)
	file, trained := newTestModel(t, 2)
	repeatRound := func(log *policyLog, indexes ...int) *policyLog {
		log.editEntry = func(entry any) {
			if result, isResult := entry.(*auditlog.RoundResult); isResult {
				result.IsRepeated = true
			}
		}
		defer func() { log.editEntry = nil }()
		return log.runRound(wire.Digest{}, indexes...)
	}
	setRate := func(log *policyLog, rate string) *policyLog {
		return log.vote(governance.Change{Kind: governance.SetConfiguration, Settings: map[string]string{"rate": rate}})
	}
	// Each case follows a repeated round of workstations 0 and 1 with rate 1, and a change to rate 2.
	for name, test := range map[string]struct {
		continueLog func(*policyLog)
		expected    string
	}{
		"repetition": {func(log *policyLog) { log.runRound(trained, 0, 1) }, "map[rate:1] []"},
		"aborted repetition": {
			func(log *policyLog) { log.runRound(wire.Digest{}, 0).runRound(trained, 0, 1) }, "map[rate:1] []",
		},
		"second repetition": {
			func(log *policyLog) { setRate(repeatRound(log, 0, 2), "3").runRound(trained, 0, 1, 2, 3) },
			"map[rate:3] [map[rate:1] map[rate:2]]",
		},
		"further workstation": {func(log *policyLog) { log.runRound(trained, 0, 2) }, "map[rate:2] [map[rate:1]]"},
		"other workstations":  {func(log *policyLog) { log.runRound(trained, 2, 3) }, "map[rate:2] []"},
		"next round":          {func(log *policyLog) { log.runRound(other, 0).runRound(trained, 1) }, "map[rate:2] []"},
		"new model": {
			func(log *policyLog) {
				log.vote(governance.Change{Kind: governance.SetModel, Model: other}).runRound(trained, 0, 1)
			},
			"map[rate:2] []",
		},
	} {
		log := newPolicyLog(func(genesis *membership.Genesis) {
			genesis.Model = initial
			genesis.Membership.Configuration = membership.Configuration{"rate": "1"}
		})
		test.continueLog(setRate(repeatRound(log, 0, 1), "2"))
		lineage, err := TraceLineage(t.Context(), log.genesis, log.writeDirectory(t), file)
		requireSuccess(t, err)
		last := lineage.Steps[len(lineage.Steps)-1]
		if actual := fmt.Sprint(last.Configuration, last.EarlierConfigurations); actual != test.expected {
			t.Errorf("%s: the configurations are %s, expected %s", name, actual, test.expected)
		}
	}
}
