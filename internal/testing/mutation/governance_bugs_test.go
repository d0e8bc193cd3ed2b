package mutation

func init() {
	bugs = append(bugs, bug{
		name: "faulty workstations count as survivors", file: "round/abort_rule.go",
		original: "identity.GetFaultLimit(roster.ValidatorCount)", replacement: "0",
		detectors: []string{"round.TestFaultyWorkstationsDoNotCountAsSurvivors"},
	}, bug{
		name: "survivors of any weight cover an update", file: "round/abort_rule.go",
		original: "coverMargin = 8", replacement: "coverMargin = 1 << 28",
		detectors: []string{"round.TestSurvivorsOfNegligibleWeightDoNotCoverAnUpdate"},
	}, bug{
		name: "no weight cap", file: "protocol/opening.go",
		original: "min(sampleCount, roster.WeightCap)", replacement: "sampleCount",
		detectors: []string{"round.TestWeightsOfASmallConsortium"},
	}, bug{
		name: "no sample quota", file: "membership/sample_quota.go",
		original: "case quota != 0 &&", replacement: "case false &&",
		detectors: []string{"governance.TestHospitalCannotRaiseItsSamplesAlone"},
	}, bug{
		name: "approval of any content", file: "governance/executor.go",
		original: "actual != digest", replacement: "false",
		detectors: []string{"governance.TestApprovalIsBoundToTheProposal"},
	}, bug{
		name: "proof of possession omits the hospital", file: "governance/possession.go",
		original: `"key-possession", key, hospital`, replacement: `"key-possession", key`,
		detectors: []string{"governance.TestHospitalCannotClaimTheKeyOfAnother"},
	}, bug{
		name: "approval without a digest waits for a proposal", file: "cli/operator/approval.go",
		original: "proposal != nil || digest == nil", replacement: "proposal != nil",
		detectors: []string{"cli/operator.TestApprovalWithoutADigestIgnoresALaterProposal"},
	}, bug{
		name: "proposed model gets default rules", file: "model/succession.go",
		original: "if previous == nil {", replacement: "if true {",
		detectors: []string{"model.TestRulesCarryOverAndDifferencesAreListed"},
	})
}
