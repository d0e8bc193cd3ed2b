package mutation

// upgradeBugs can change or stall a ledger of an earlier release.
var upgradeBugs = []bug{{
	name: "hashes depend on the protocol version", file: "wire/domain.go",
	original: "unsignedType, hashDomain)", replacement: "unsignedType, Version)",
	detectors: []string{"membership.TestVersion1GenesisKeepsItsLedgerID"},
}, {
	name: "a hash label changes", file: "ledger/safety/certificate.go",
	original: `Hash("timeout",`, replacement: `Hash("time-out",`,
	detectors: []string{"testing/golden.TestGoldenVectors"},
}, {
	name: "the upgrade precedes legacy blocks", file: "protocol/earlier_protocols.go",
	original: "max(version, payload.Kind.GetVersion())", replacement: "max(wire.Version, payload.Kind.GetVersion())",
	detectors: []string{
		"round/migration.TestRecordedBlocksGiveTheirLog", "round/migration.TestUpgradeFromEachStop",
	},
}, {
	name: "a round with check-ins opens again", file: "round/migration/upgrade.go",
	original: "case len(round.checkIns) > 0:", replacement: "case false:",
	detectors: []string{"round/migration.TestUpgradeFromEachStop"},
}, {
	name: "current rules validate legacy payloads", file: "ledger/validation.go",
	original: "task.checksBody = false", replacement: "",
	detectors: []string{"round/migration.TestUpgradeFromEachStop"},
}, {
	name: "legacy shares stay", file: "node/node.go",
	original: "node.deleteLegacyShares()", replacement: "",
	detectors: []string{"round/migration.TestUpgradeFromEachStop"},
}, {
	name: "an uncertified snapshot replaces the stored one", file: "node/snapshots.go",
	original: "snapshots.stored != nil && certifiedSize", replacement: "false && certifiedSize",
	detectors: []string{"round/migration.TestSnapshotIsServedAfterAnUncertifiedUpgrade"},
}, {
	name: "protocol 3 runs under the current rules", file: "round/earlier_protocols.go",
	original: "state.Governance.UseProtocol3Rules()", replacement: "",
	detectors: []string{"round/migration.TestRecordedBlocksGiveTheirLog"},
}, {
	name: "a round of protocol 3 with check-ins opens again", file: "round/earlier_protocols.go",
	original: "len(state.CheckIns) > 0", replacement: "false",
	detectors: []string{"round/migration.TestUpgradeFromEachStop"},
}, {
	name: "the snapshot of a halt is not synced", file: "node/snapshots.go",
	original: "if snapshot.IsHalted {", replacement: "if false {",
	detectors: []string{"node.TestHaltIsReadyOnlyWithACheckpointAndASyncedSnapshot"},
}, {
	name: "a halted round executes all payloads", file: "round/execute.go",
	original: "case state.Snapshot.IsHalted:", replacement: "case false:",
	detectors: []string{"round.TestHaltedRoundSealsNoRoster"},
}, {
	name: "quotas span the upgrade", file: "node/execution.go",
	original: "return node.state.Domain.Round - 1", replacement: "return node.state.Domain.Round",
	detectors: []string{"node/deadline.TestQuotaSpentBeforeTheUpgradeDoesNotBlockANotice"},
}}
