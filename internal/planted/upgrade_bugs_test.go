package planted

func init() {
	bugs = append(bugs, bug{
		name: "hashes depend on the protocol version", file: "wire/digest.go",
		original: "[]any{hashDomain,", replacement: "[]any{Version,",
		detectors: []string{"membership.TestVersion1GenesisKeepsItsLedgerID"},
	}, bug{
		name: "the upgrade precedes blocks of version 1", file: "round/migration.go",
		original: "return !payload.Kind.IsVersion1()", replacement: "return true",
		detectors: []string{"migration.TestBlocksOfVersion1GiveItsLog", "migration.TestUpgradeFromEachStop"},
	}, bug{
		name: "a round with check-ins opens again", file: "migration/upgrade.go",
		original: "case len(round.checkIns) > 0:", replacement: "case false:",
		detectors: []string{"migration.TestUpgradeFromEachStop"},
	}, bug{
		name: "current rules validate payloads of version 1", file: "ledger/validation.go",
		original: "task.checksBody = false", replacement: "",
		detectors: []string{"migration.TestUpgradeFromEachStop"},
	}, bug{
		name: "shares of version 1 stay", file: "node/node.go",
		original: "node.deleteVersion1Shares()", replacement: "",
		detectors: []string{"migration.TestUpgradeFromEachStop"},
	}, bug{
		name: "an uncertified snapshot replaces the stored one", file: "node/execution.go",
		original: "node.stored != nil && certifiedSize", replacement: "false && certifiedSize",
		detectors: []string{"migration.TestSnapshotIsServedAfterAnUncertifiedUpgrade"},
	}, bug{
		name: "one peer's uncertified snapshot suffices", file: "catchup/uncertified.go",
		original: ">= verifier.GetCommittee().GetThreshold()", replacement: ">= 1",
		detectors: []string{"migration.TestUncertifiedSnapshotNeedsAnHonestSender"},
	})
}
