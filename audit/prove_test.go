package audit

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

func TestProveCredit(t *testing.T) {
	log := newGovernedLog(newTestGenesis(8))
	directory := log.writeDirectory(t)
	for _, test := range []struct {
		workstation string
		round       uint64
		isCredited  bool
		outcome     string
	}{
		{"workstation-1", 1, true, "published"}, {"workstation-1", 2, true, "aborted"},
		{"workstation-1", 3, false, "published"},
		{"joiner", 2, false, "aborted"}, {"joiner", 3, true, "published"}, {"workstation-3", 4, true, ""},
	} {
		proof, err := ProveCredit(t.Context(), log.genesis, directory, test.workstation, test.round)
		requireSuccess(t, err)
		verifier := auditlog.NewVerifier(log.genesis.parsed.GetCommittee())
		verifier, err = verifier.Extend([]auditlog.Proof{{Entry: proof.Epochs[0].Entry, Text: proof.Epochs[0].Proof}})
		requireSuccess(t, err)
		index, _, err := verifier.VerifyProof(auditlog.Proof{Entry: proof.Entry, Text: proof.Proof})
		requireSuccess(t, err)
		proven, _ := parseEntry([]byte(proof.Entry))
		first, _ := parseEntry(log.entries[proof.FirstIndex])
		if proof.IsCredited != test.isCredited || proof.Outcome != test.outcome || index != proof.Index ||
			proven.Round != test.round ||
			strings.Contains(proof.Entry, test.workstation) != test.isCredited ||
			first.Header != (auditlog.Header{Type: auditlog.TypeRoundOpen, Round: test.round}) {
			t.Errorf("proof is %+v, expected %+v", proof, test)
		}
	}
	_, err := ProveCredit(t.Context(), log.genesis, directory, "workstation-2", 4)
	requireError(t, err, ErrIncomplete, "before the result of round 4")
	_, err = ProveCredit(t.Context(), log.genesis, directory, "workstation-99", 1)
	requireError(t, err, nil, "no enrollment")
}
