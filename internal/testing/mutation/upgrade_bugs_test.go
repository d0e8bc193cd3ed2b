package mutation

func init() {
	bugs = append(bugs, bug{
		name: "hashes depend on the protocol version", file: "wire/domain.go",
		original: "unsignedType, hashDomain)", replacement: "unsignedType, Version)",
		detectors: []string{"membership.TestVersion1GenesisKeepsItsLedgerID"},
	}, bug{
		name: "a hash label changes", file: "ledger/safety/certificate.go",
		original: `Hash("timeout",`, replacement: `Hash("time-out",`,
		detectors: []string{"testing/golden.TestGoldenVectors"},
	}, bug{
		name: "the upgrade precedes blocks of version 1", file: "round/migration.go",
		original: "return !payload.Kind.IsVersion1()", replacement: "return true",
		detectors: []string{
			"round/migration.TestBlocksOfVersion1GiveItsLog", "round/migration.TestUpgradeFromEachStop",
		},
	}, bug{
		name: "a round with check-ins opens again", file: "round/migration/upgrade.go",
		original: "case len(round.checkIns) > 0:", replacement: "case false:",
		detectors: []string{"round/migration.TestUpgradeFromEachStop"},
	}, bug{
		name: "current rules validate payloads of version 1", file: "ledger/validation.go",
		original: "task.checksBody = false", replacement: "",
		detectors: []string{"round/migration.TestUpgradeFromEachStop"},
	}, bug{
		name: "shares of version 1 stay", file: "node/node.go",
		original: "node.deleteVersion1Shares()", replacement: "",
		detectors: []string{"round/migration.TestUpgradeFromEachStop"},
	}, bug{
		name: "an uncertified snapshot replaces the stored one", file: "node/execution.go",
		original: "node.stored != nil && certifiedSize", replacement: "false && certifiedSize",
		detectors: []string{"round/migration.TestSnapshotIsServedAfterAnUncertifiedUpgrade"},
	}, bug{
		name: "one peer's uncertified snapshot suffices", file: "node/catchup/uncertified.go",
		original: ">= verifier.GetCommittee().GetThreshold()", replacement: ">= 1",
		detectors: []string{"round/migration.TestUncertifiedSnapshotNeedsAnHonestSender"},
	})
}
