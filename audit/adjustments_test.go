package audit

import (
	"errors"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// writeAdjustedRound credits 3 workstations of 100 samples, of which 2 have signed as clipped.
func writeAdjustedRound(weightCap, weight uint32, result auditlog.RoundResult, statedClippedCount int) *testLog {
	genesis := newTestGenesis(3)
	genesis.parsed.Version = firstCountingProtocol
	log := newTestLog(genesis)
	log.appendEntry(auditlog.Roster{
		Header: log.newHeader(auditlog.TypeRoster), WorkstationCount: 3, WeightCap: weightCap,
	})
	for index := range 3 {
		key := deriveKey(getWorkstationName(index))
		entry := log.newContribution(getWorkstationName(index), getHospitalName(index), key)
		entry.IsClipped = index < 2
		entry.Signature = key.Sign(protocol.ComputeEntryDigest(log.domain, &entry))
		entry.IsClipped = index < statedClippedCount
		entry.Weight = weight
		log.appendEntry(entry)
	}
	result.Header = log.newHeader(auditlog.TypeRoundResult)
	result.ContributionCount, result.SampleCount = 3, 3*testSampleCount
	if result.Outcome == "" {
		result.Outcome = auditlog.OutcomeAborted
	}
	return log.appendEntry(result).openRound()
}

func TestCountsOfClippedUpdatesAndChangedWeightsAreVerified(t *testing.T) {
	type result = auditlog.RoundResult
	for name, test := range map[string]struct {
		log           *testLog
		expectedError string
	}{
		"repeated":   {writeAdjustedRound(100, 0, result{ClippedCount: 2, IsRepeated: true}, 2), ""},
		"capped":     {writeAdjustedRound(99, 99, result{ClippedCount: 2, WeightCappedCount: 3}, 2), ""},
		"raised":     {writeAdjustedRound(200, 101, result{ClippedCount: 2, WeightRaisedCount: 3}, 2), ""},
		"low count":  {writeAdjustedRound(100, 0, result{ClippedCount: 1}, 2), "but has [2 0 0]"},
		"hidden cap": {writeAdjustedRound(99, 99, result{ClippedCount: 2}, 2), "but has [2 3 0]"},
		"false floor": {writeAdjustedRound(100, 0, result{ClippedCount: 2, WeightRaisedCount: 1}, 2),
			"states [2 0 1]"},
		"ignored cap":  {writeAdjustedRound(99, 0, result{ClippedCount: 2}, 2), "weight_cap of 99"},
		"removed flag": {writeAdjustedRound(100, 0, result{ClippedCount: 1}, 1), "the signature is not by"},
		"added flag":   {writeAdjustedRound(100, 0, result{ClippedCount: 3}, 3), "the signature is not by"},
		"repeated after a release": {
			writeAdjustedRound(100, 0, result{ClippedCount: 2, IsRepeated: true, Outcome: auditlog.OutcomeFailed}, 2),
			"is repeated with outcome",
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Verify(t.Context(), test.log.genesis, test.log.writeDirectory(t))
			if test.expectedError == "" {
				requireSuccess(t, err)
			} else {
				requireError(t, err, nil, test.expectedError)
			}
		})
	}
}

func TestOnlyATaskAfterARepeatedRoundKeepsItsConfiguration(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		study := &studyState{
			Configuration: map[string]string{"rate": "2"}, TaskConfiguration: map[string]string{"rate": "1"},
		}
		state := &ledgerState{
			RoundProtocol: firstMeasuringProtocol, Studies: map[membership.StudyID]*studyState{0: study},
		}
		task := &auditlog.Task{Header: auditlog.Header{Round: 1}, Task: 2, KeepsConfiguration: true}
		err := errors.Join(
			state.checkAdjustments(&auditlog.RoundResult{Outcome: auditlog.OutcomeAborted, IsRepeated: isRepeated}),
			state.recordTask(task))
		if (err == nil) != isRepeated || study.TaskConfiguration["rate"] != "1" {
			t.Errorf("isRepeated=%t: the task has %v with error %v", isRepeated, study.TaskConfiguration, err)
		}
	}
}
