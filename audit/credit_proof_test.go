package audit

import (
	"errors"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

func TestEachFieldOfACreditProofIsVerified(t *testing.T) {
	log := newGovernedLog(newTestGenesis(8))
	directory := log.writeDirectory(t)
	aborted, abortedError := ProveCredit(t.Context(), log.genesis, directory, "workstation-0", 2)
	published, err := ProveCredit(t.Context(), log.genesis, directory, "workstation-0", 3)
	requireSuccess(t, errors.Join(abortedError, err))
	foreignLog := newTestLog(log.genesis).publishRound(0).publishRound(0)
	foreign, err := ProveCredit(t.Context(), log.genesis, foreignLog.writeDirectory(t), "workstation-0", 2)
	requireSuccess(t, err)
	editedResult := *aborted.ResultProof
	editedResult.Entry = strings.Replace(editedResult.Entry, "aborted", "published", 1)
	claimPublished := func(result *ProvenEntry) func(*CreditProof) {
		return func(proof *CreditProof) {
			proof.Outcome = auditlog.OutcomePublished
			proof.ResultProof = result
		}
	}
	for name, test := range map[string]struct {
		alter                        func(*CreditProof)
		expectedAlone, expectedInLog error
	}{
		"unchanged":       {func(*CreditProof) {}, nil, nil},
		"outcome":         {claimPublished(aborted.ResultProof), ErrTampered, ErrTampered},
		"edited result":   {claimPublished(&editedResult), ErrTampered, ErrTampered},
		"other result":    {claimPublished(published.ResultProof), ErrTampered, ErrTampered},
		"no result proof": {claimPublished(nil), ErrIncomplete, ErrTampered},
		"other log":       {claimPublished(foreign.ResultProof), ErrTampered, ErrTampered},
		"index":           {func(proof *CreditProof) { proof.Index++ }, ErrTampered, ErrTampered},
		"checkpoint":      {func(proof *CreditProof) { proof.Checkpoint.Size++ }, ErrTampered, ErrTampered},
		"first index":     {func(proof *CreditProof) { proof.FirstIndex++ }, nil, ErrTampered},
	} {
		proof := *aborted
		test.alter(&proof)
		for path, expected := range map[string]error{"": test.expectedAlone, directory: test.expectedInLog} {
			report, err := VerifyCreditProof(t.Context(), log.genesis, path, &proof)
			if !errors.Is(err, expected) || err == nil && report.Outcome == auditlog.OutcomePublished {
				t.Errorf("%s in %q: report is %+v with error %v, expected %v", name, path, report, err, expected)
			}
		}
	}
}
