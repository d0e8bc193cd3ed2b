package audit

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

// writeAdjustedRound credits 3 workstations of testSampleCount samples, of which 2 have signed as clipped.
func writeAdjustedRound(roster auditlog.Roster, result auditlog.RoundResult, statedClippedCount int) *testLog {
	genesis := newTestGenesis(3)
	genesis.parsed.Version = firstCountingProtocol
	log := newTestLog(genesis)
	roster.Header, roster.WorkstationCount = log.newHeader(auditlog.TypeRoster), 3
	log.appendEntry(roster)
	for index := range 3 {
		key := deriveKey(getWorkstationName(index))
		entry := log.newContribution(getWorkstationName(index), getHospitalName(index), key)
		entry.IsClipped = index < 2
		entry.Signature = key.Sign(protocol.ComputeEntryDigest(log.domain, &entry))
		entry.IsClipped = index < statedClippedCount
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
	plain, capped := auditlog.Roster{WeightCap: testSampleCount}, auditlog.Roster{WeightCap: testSampleCount - 1}
	raised := auditlog.Roster{WeightCap: 2 * testSampleCount, WeightFloor: testSampleCount + 1}
	for name, test := range map[string]struct {
		log           *testLog
		expectedError string
	}{
		"repeated":        {writeAdjustedRound(plain, result{ClippedCount: 2, IsRepeated: true}, 2), ""},
		"capped":          {writeAdjustedRound(capped, result{ClippedCount: 2, WeightCappedCount: 3}, 2), ""},
		"raised":          {writeAdjustedRound(raised, result{ClippedCount: 2, WeightRaisedCount: 1}, 2), ""},
		"hidden clipping": {writeAdjustedRound(plain, result{ClippedCount: 1}, 2), "but has 2 and 0"},
		"hidden cap":      {writeAdjustedRound(capped, result{ClippedCount: 2}, 2), "but has 2 and 3"},
		"false floor":     {writeAdjustedRound(plain, result{ClippedCount: 2, WeightRaisedCount: 1}, 2), "1 raised"},
		"removed flag":    {writeAdjustedRound(plain, result{ClippedCount: 1}, 1), "the signature is not by"},
		"added flag":      {writeAdjustedRound(plain, result{ClippedCount: 3}, 3), "the signature is not by"},
		"repeated after a release": {
			writeAdjustedRound(plain, result{ClippedCount: 2, IsRepeated: true, Outcome: auditlog.OutcomeFailed}, 2),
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
