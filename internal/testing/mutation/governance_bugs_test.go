package mutation

// governanceBugs can change members, votes or pay without authority.
var governanceBugs = []bug{{
	name: "no sample quota", file: "membership/sample_quota.go",
	original: "case quota != 0 &&", replacement: "case false &&",
	detectors: []string{"governance.TestHospitalCannotRaiseItsSamplesAlone"},
}, {
	name: "approval of any content", file: "governance/executor.go",
	original: "actual != digest", replacement: "false",
	detectors: []string{"governance.TestApprovalIsBoundToTheProposal"},
}, {
	name: "proof of possession omits the hospital", file: "governance/possession.go",
	original: `"key-possession", key, hospital`, replacement: `"key-possession", key`,
	detectors: []string{"governance.TestHospitalCannotClaimTheKeyOfAnother"},
}, {
	name: "approval without a digest waits for a proposal", file: "cli/operator/approval.go",
	original: "proposal != nil || digest == nil", replacement: "proposal != nil",
	detectors: []string{"cli/operator.TestApprovalWithoutADigestIgnoresALaterProposal"},
}, {
	name: "members: a member votes", file: "governance/executor.go",
	original:    "executor.current.Hospitals[hospital].IsMember",
	replacement: "false",
	detectors:   []string{"governance.TestMemberHasNoVoteAndChangesNoEpochUntilItsPromotion"},
}, {
	name: "an invitation needs no secret", file: "cli/invitation/server.go",
	original: "server.requireSecret(routes)", replacement: "routes",
	detectors: []string{"cli/invitation.TestInvitationEnrollsOnlyInvitedNamesOnce"},
}, {
	name: "an invitation pins no server", file: "cli/invitation/client.go",
	original: "return errWrongServer", replacement: "return nil",
	detectors: []string{"cli/invitation.TestInvitationEnrollsOnlyInvitedNamesOnce"},
}, {
	name: "an ambiguous ID needs no digest", file: "cli/operator/approval.go",
	original: "len(awaitingIDs) > 1", replacement: "false",
	detectors: []string{"cli/operator.TestApprovalWithoutADigestMustBeUnambiguous"},
}}
