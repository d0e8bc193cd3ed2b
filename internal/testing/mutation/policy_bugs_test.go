package mutation

// policyBugs let two rounds of a cohort be subtracted, or a workstation train under a policy that its hospital refuses.
var policyBugs = []bug{{
	name: "cohort: a round is released without a member", file: "round/cohort.go",
	original: "if len(missing) == 0 {", replacement: "if true {",
	detectors: []string{"testing/privacy.TestCohortReleasesNoRoundWithoutTheVictim"},
}, {
	name: "cohort: a dropout counts as present", file: "round/cohort.go",
	original: "= isSurvivor[position]", replacement: "= isSurvivor[position] || true",
	detectors: []string{"testing/privacy.TestCohortReleasesNoRoundWithoutTheVictim"},
}, {
	name: "cohort: the weights follow the sample counts", file: "round/cohort.go",
	original: "if frozen == nil ||", replacement: "if true || frozen == nil ||",
	detectors: []string{"testing/privacy.TestCohortFreezesTheWeightCap"},
}, {
	name: "cohort: a round without a release drops the frozen weights", file: "round/cohort.go",
	original:    "mayHaveReleased := ",
	replacement: "if state.Roster == nil { next.FrozenWeights = nil }\nmayHaveReleased := ",
	detectors:   []string{"testing/privacy.TestCohortFreezesTheWeightCap"},
}, {
	name: "cohort: a hospital replaces a member's key", file: "governance/privacy.go",
	original: "name); isInCohort {", replacement: "name); !isInCohort {",
	detectors: []string{"governance.TestHospitalCannotChangeTheCohortAlone"},
}, {
	name: "cohort: a new enrollment takes part", file: "membership/cohort.go",
	original: "return isFound", replacement: "return isFound || true",
	detectors: []string{"governance.TestHospitalCannotChangeTheCohortAlone"},
}, {
	name: "cohort: a clipped update is sent", file: "../workstation/mask.go",
	original: " settings.CheckClipping(clipping),", replacement: "",
	detectors: []string{"../workstation.TestCohortRefusesAClippedUpdate"},
}, {
	name: "policy: a vote accepts for every hospital", file: "membership/acceptance.go",
	original: "isRecorded || isChanged", replacement: "isRecorded || isChanged && false",
	detectors: []string{"governance.TestQuorumAcceptsAWeakerPolicyOnlyForItself"},
}, {
	name: "policy: an acceptance covers every cohort", file: "membership/acceptance.go",
	original: "policy == other", replacement: "policy.Privacy == other.Privacy",
	detectors: []string{"governance.TestQuorumAcceptsAWeakerPolicyOnlyForItself"},
}, {
	name: "policy: f refusals lower the survivor minimum", file: "membership/survivors.go",
	original: "counts, restoredCounts)", replacement: "counts, counts)",
	detectors: []string{"membership.TestRefusalsLowerTheSurvivorMinimumOnlyAsRevocationsDo"},
}, {
	name: "policy: an acceptance needs no signature", file: "client/submission/acceptance.go",
	original: "if isValid && isKnownKey", replacement: "if isKnownKey",
	detectors: []string{"client/submission.TestQuorumCannotFakeOrReplayAnAcceptance"},
}, {
	name: "policy: any key accepts for a hospital", file: "client/submission/acceptance.go",
	original: "if isValid && isKnownKey", replacement: "if isValid",
	detectors: []string{"client/submission.TestQuorumCannotFakeOrReplayAnAcceptance"},
}, {
	name: "policy: a new workstation believes a replaced key", file: "client/submission/acceptance.go",
	original: "if isRecorded && !former", replacement: "if false && isRecorded && !former",
	detectors: []string{"client/submission.TestNewWorkstationRefusesWhatOnlyAnUnconfirmedKeyAccepts"},
}, {
	name: "policy: a rollback carries a policy", file: "governance/rollback.go",
	original: "; setsPolicy {", replacement: "; setsPolicy && false {",
	detectors: []string{"governance.TestRollbackNeedsARetainedModelWithItsOwnManifest"},
}, {
	name: "policy: an older acceptance is replayed", file: "client/submission/acceptance.go",
	original: " && stated.Supersedes(pinned)", replacement: "",
	detectors: []string{"client/submission.TestQuorumCannotFakeOrReplayAnAcceptance"},
}, {
	name: "policy: the client checks in despite its refusal", file: "../workstation/round.go",
	original: "case round.privacyRefusal != nil:", replacement: "case false:",
	detectors: []string{"../workstation.TestClientChecksInOnlyUnderAnAllowedPolicy"},
}}
