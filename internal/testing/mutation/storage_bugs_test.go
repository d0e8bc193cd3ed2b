package mutation

// storageBugs can lose stored data silently.
var storageBugs = []bug{{
	name: "replaced model is dropped", file: "round/retention.go",
	original: "candidate.IsReplaced || ", replacement: "",
	detectors: []string{"round.TestReplacedModelIsRetainedWithItsManifest"},
}, {
	name: "missing batches go unnoticed", file: "store/batch_number.go",
	original: "if numbers[0] != 1 || len(numbers) != 2 {", replacement: "if false {",
	detectors: []string{"store.TestLostBatchBeforeTheLatestIsDetected"},
}, {
	name: "the scrub ignores hashes", file: "node/logstore/scrub.go",
	original: "isFound && hasConsistentHashes(index, entry, hashes)", replacement: "isFound",
	detectors: []string{"node/logstore.TestEachDamagedRecordIsFoundAndRefilled"},
}, {
	name: "a wiped quorum begins the ledger again", file: "node/lost_ledger.go",
	original: "return guard.hasLostLedger &&", replacement: "return false &&",
	detectors: []string{"../cmd/fedledger.TestConsortiumNeverStartsAgainAfterATotalLoss"},
}, {
	name: "a wiped quorum begins the ledger beside a survivor", file: "node/lost_ledger.go",
	original: "return guard.hasLostLedger &&", replacement: "return false &&",
	companions: []bug{{
		file: "node/lost_ledger.go", original: "(guard.Store, hasLostLedger)", replacement: "(guard.Store, false)",
	}},
	detectors: []string{"validator.TestWipedQuorumWaitsForTheLedger"},
}}
