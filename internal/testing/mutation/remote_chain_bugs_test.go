package mutation

// remoteChainBugs cost the workstations of a failed validator their credit at another gateway.
var remoteChainBugs = []bug{{
	name: "remote batches have no slot quota", file: "core/gateway/sealing.go",
	original: "rule.freeSlotCount -= sealer.countReservedSlots(hospital)", replacement: "rule.freeSlotCount = 1000",
	detectors: []string{"core/gateway.TestRemoteUploadsUpToTheDeadlineAreCredited"},
}, {
	name: "mixed batch exceeds its budget", file: "core/gateway/batch_budget.go",
	original: "totalBudget+budget <= layerproof.MaxBatchBudget", replacement: "budget <= layerproof.MaxBatchBudget",
	detectors: []string{"core/gateway.TestRemoteBatchesSplitAtTheirBudgetAtTheDeadline"},
}, {
	name: "no slots are kept for split batches", file: "core/gateway/batch_budget.go",
	original: "return estimate.batchCount", replacement: "return 1",
	detectors: []string{"core/gateway.TestRemoteBatchesSplitAtTheirBudgetAtTheDeadline"},
}, {
	name: "no own slots are kept for split batches", file: "core/gateway/batch_budget.go",
	original: "!isRemote && environment.Roster.GetSplitCount() == 0", replacement: "!isRemote",
	detectors: []string{
		"core/gateway.TestHeavyHospitalIsCreditedAtTheDeadline",
		"core/gateway.TestRestartDuringTheSplitBatchesOfAMemberCostsNoCredit",
	},
}, {
	name: "the bound ignores split batches", file: "membership/drain_bounds.go",
	original: "bounds.splitCount = splitCount", replacement: "bounds.splitCount = 0 * splitCount",
	detectors: []string{"core/gateway.TestSplitBatchesAreCreditedAfterATakeover"},
}, {
	name: "a light gateway ignores its split batches", file: "round/hospital_view.go",
	original: "roster.includeSplitsOf(view.Hospital, len(admissions))", replacement: "",
	detectors: []string{"core/gateway.TestRestartDuringTheSplitBatchesOfAMemberCostsNoCredit"},
}, {
	name: "split batches do not wait for the slots of interrupted ones", file: "core/gateway/slots.go",
	original: " || slots.isReplacingSplitBatch(hospital)", replacement: "",
	detectors: []string{"core/gateway.TestRestartDuringTheSplitBatchesOfAMemberCostsNoCredit"},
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
