package mutation

// auditBugs stop the validators, undo an approved change, or give a wrong verdict on a log.
var auditBugs = []bug{{
	name: "audit: a consent reads a deleted study", file: "governance/consent.go",
	original: "if source == nil {", replacement: "if false {",
	detectors: []string{"round.TestEndedQueryIsJoinedAgainAfterItsEvaluatedStudyIsDeleted"},
}, {
	name: "audit: a rollback sets any setting", file: "governance/apply.go",
	original: "CheckRollbackSettings(false)", replacement: "CheckRollbackSettings(true)",
	detectors: []string{"round.TestRollbackSetsOnlyTheOptimizer"},
}, {
	name: "audit: a proposal undoes another", file: "governance/precondition.go",
	original: "current[name] != change.Preconditions[name]", replacement: "current == nil",
	detectors: []string{"round.TestProposalOfTermsUndoesNoOtherOne"},
}, {
	name: "audit: a collusion limit stays above f", file: "round/studies.go",
	original: "return !snapshot.IsBeforeProtocol6() &&", replacement: "return false &&",
	detectors: []string{"round.TestRemovalOfAValidatorLowersEachCollusionLimitAboveF"},
}, {
	name: "audit: a rollback states any round", file: "../audit/rollback.go",
	original: "model == target ||", replacement: "model.Digest == target.Digest ||",
	detectors: []string{"../audit.TestRollbackRestoresAnEarlierModelOfItsStudy"},
}, {
	name: "audit: a derived cohort has any names", file: "../audit/derived_cohort.go",
	original: "|| bounds.canHaveDigest(stated)", replacement: "|| true",
	detectors: []string{"../audit.TestDerivedCohortIsThatOfTheActiveWorkstations"},
}}
