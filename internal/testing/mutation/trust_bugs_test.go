package mutation

func init() {
	bugs = append(bugs, bug{
		name: "ended epochs still certify", file: "auditlog/verifier.go",
		original: "if position < len(verifier.changes) &&", replacement: "if false &&",
		detectors: []string{
			"node/catchup.TestEndedEpochCannotReplaceTheLog", "node/catchup.TestEndedEpochCannotShowAWorkstationARound",
			"testing/simulation.TestGrowingConsortiumRefusesEndedEpochs",
		},
	}, bug{
		name: "a wiped validator forgets its epochs", file: "node/trust.go",
		original: "verifier.Extend(trusted)", replacement: "verifier.Extend(nil)",
		detectors: []string{"node/catchup.TestEndedEpochCannotReplaceTheLog"},
	}, bug{
		name: "a wiped validator votes in an ended epoch", file: "node/trust.go",
		original: "return kind.IsLedger() &&", replacement: "return false &&",
		detectors: []string{"node/catchup.TestEndedEpochCannotReplaceTheLog"},
	}, bug{
		name: "snapshot before the peers prove their epochs", file: "node/catchup/history_exchange.go",
		original: "return slices.ContainsFunc(", replacement: "return false && slices.ContainsFunc(",
		detectors: []string{"node/catchup.TestValidatorOfflineAcrossChangesFollowsItsOneHonestPeer"},
	}, bug{
		name: "any log extends the own one", file: "auditlog/prefix.go",
		original: "return prefix.Root == earlier.Root, nil", replacement: "return true, nil",
		detectors: []string{"node/catchup.TestRewrittenLogHaltsTheValidator"},
	}, bug{
		name: "a halted validator votes", file: "node/trust.go",
		original: "return kind != wire.KindHistoryRequest && kind != wire.KindHistory", replacement: "return false",
		detectors: []string{"node/catchup.TestRewrittenLogHaltsTheValidator"},
	}, bug{
		name: "epoch proofs keep their padding", file: "auditlog/epochs.go",
		original: "verifier.CanonicalizeProof(proof)", replacement: "proof, error(nil)",
		detectors: []string{"node/catchup.TestEpochProofIsStoredInCanonicalForm"},
	})
}
