package mutation

// remoteChainBugs cost the workstations of a failed validator their credit at another gateway.
var remoteChainBugs = []bug{{
	name: "remote batches have no slot quota", file: "core/gateway/sealing.go",
	original: "rule.freeSlotCount -= sealer.countReservedRemoteSlots()", replacement: "rule.freeSlotCount = 1000",
	detectors: []string{"core/gateway.TestRemoteUploadsUpToTheDeadlineAreCredited"},
}, {
	name: "mixed batch exceeds its budget", file: "core/gateway/remote_chain.go",
	original: "totalBudget+budget <= layerproof.MaxBatchBudget", replacement: "true",
	detectors: []string{"core/gateway.TestRemoteBatchesSplitAtTheirBudgetAtTheDeadline"},
}, {
	name: "no slots are kept for split batches", file: "core/gateway/remote_chain.go",
	original: "return estimate.batchCount", replacement: "return 1",
	detectors: []string{"core/gateway.TestRemoteBatchesSplitAtTheirBudgetAtTheDeadline"},
}, {
	name: "suspects stay in every remote draft", file: "core/gateway/remote_chain.go",
	original: "failures.consecutiveCount >= maxFailureCount", replacement: "false",
	detectors: []string{"core/gateway.TestSilentWorkstationsOfALiarCostAnotherRemoteHospitalFewDrafts"},
}, {
	name: "one hospital spends all remote deliveries", file: "core/gateway/remote_chain.go",
	original: "return spareCount < slots.Round.Committee.GetThreshold()", replacement: "return spareCount < -1000",
	detectors: []string{"core/gateway.TestRejectedBatchesOfALiarLeaveOtherRemoteHospitalsTheirSlots"},
}, {
	name: "batch may name any hospital", file: "round/batch.go",
	original:    " || commitment.Gateway.GetBundleHospital(roster.Members[position].Hospital) != commitment.Hospital",
	replacement: " || position < 0",
	detectors:   []string{"core/gateway.TestValidatorRefusesABatchOutsideTheTwoChains"},
}, {
	name: "light gateway reads the receipts of another hospital", file: "round/events.go",
	original: "state.Frontier.Size + int64(index)", replacement: "state.Frontier.Size",
	detectors: []string{"round.TestHospitalViewSeesOnlyItsPartOfMixedBundles"},
}}
