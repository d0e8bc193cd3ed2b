package mutation

// studyBugs let consent, authority, a model or a release cross the bounds of a study.
var studyBugs = []bug{{
	name: "study: the terms' digest omits the ledger", file: "membership/terms.go",
	original:    "wire.Domain{Ledger: ledger}",
	replacement: "wire.Domain{}",
	detectors:   []string{"testing/golden.TestGoldenVectors"},
}, {
	name: "study: a consent's signature is not verified", file: "governance/consent.go",
	original:    " || !consent.Verify(executor.studies.Ledger)",
	replacement: "",
	detectors:   []string{"round.TestConsentIsBoundToLedgerStudyTermsAndHospital"},
}, {
	name: "study: a hospital outside the terms joins", file: "governance/consent.go",
	original:    "case !slices.Contains(view.Terms.Participants, hospital.Name):",
	replacement: "case false:",
	detectors:   []string{"round.TestConsentIsBoundToLedgerStudyTermsAndHospital"},
}, {
	name: "study: an earlier consent undoes a departure", file: "governance/consent.go",
	original:    "consent.Sequence <= previous.Sequence:",
	replacement: "false:",
	detectors:   []string{"round.TestOnlyChosenWorkstationsOfJoinedHospitalsAreEligible"},
}, {
	name: "study: consent outlasts its terms", file: "membership/consent.go",
	original:    " && consent.Terms == study.TermsDigest",
	replacement: "",
	detectors:   []string{"round.TestChangedTermsNeedConsentAgain"},
}, {
	name: "study: consent outlasts its key", file: "membership/consent.go",
	original:    " && consent.Key == hospital.Key",
	replacement: "",
	detectors:   []string{"round.TestReplacedKeyOfAHospitalVoidsItsConsent"},
}, {
	name: "study: earlier terms revive their consents", file: "governance/study_change.go",
	original:    "view.Terms.Version++",
	replacement: "",
	detectors:   []string{"round.TestReturnToEarlierTermsRevivesNoConsent"},
}, {
	name: "study: the terms omit the policy", file: "governance/study_change.go",
	original:    "view.Terms.Policy = view.Settings.GetPolicy()",
	replacement: "",
	detectors:   []string{"round.TestChangedTermsNeedConsentAgain"},
}, {
	name: "study: a workstation takes part without consent", file: "membership/membership.go",
	original:    " || !consent.IncludesWorkstation(workstation.Name)",
	replacement: " && !consent.HasLeft",
	detectors:   []string{"round.TestOnlyChosenWorkstationsOfJoinedHospitalsAreEligible"},
}, {
	name: "study: a vote accepts the policy for study 0", file: "governance/privacy.go",
	original:    " && !proposal.Change.IsForOtherStudy()",
	replacement: "",
	detectors:   []string{"round.TestVoteForAStudyAcceptsNoPolicyForStudyZero"},
}, {
	name: "study: a hospital that has left stays on the roster", file: "round/roster.go",
	original:    " || slices.Contains(state.leftHospitals, hospital)",
	replacement: "",
	detectors:   []string{"round.TestLeavingAppliesFromTheNextRoster"},
}, {
	name: "study: any participant leads", file: "governance/lead.go",
	original:    "case hospital != study.Terms.Lead:",
	replacement: "case false:",
	detectors:   []string{"round.TestLeadHasOnlyTheDelegatedAuthority"},
}, {
	name: "study: the lead exceeds a range", file: "membership/delegation.go",
	original:    " && value <= high",
	replacement: "",
	detectors:   []string{"round.TestLeadHasOnlyTheDelegatedAuthority"},
}, {
	name: "study: the lead restores another study's model", file: "governance/lead.go",
	original:    "return executor.checkRollback(change)",
	replacement: "return nil",
	detectors:   []string{"round.TestLeadHasOnlyTheDelegatedAuthority"},
}, {
	name: "study: the lead ends a quorum's pause", file: "governance/lead.go",
	original:    "study.IsPausedByLead = change.Kind == PauseTraining",
	replacement: "study.IsPaused = change.Kind == PauseTraining",
	detectors:   []string{"round.TestLeadCannotUndoOrDelayAQuorum"},
}, {
	name: "study: the lead's rollback overrides a quorum's model", file: "governance/lead.go",
	original:    " && transition.Replacements[change.Study] != nil",
	replacement: " && false",
	detectors:   []string{"round.TestLeadCannotUndoOrDelayAQuorum"},
}, {
	name: "study: a round needs only t+1 hospitals", file: "membership/studies.go",
	original:    "CollusionLimit + 1",
	replacement: "CollusionLimit",
	detectors:   []string{"round.TestRoundOfAStudyNeedsTwoHospitalsBeyondItsCollusionLimit"},
}, {
	name: "study: the graph may be separable", file: "round/abort_rule.go",
	original:    "if !roster.HasInternalEdges {",
	replacement: "if !roster.HasInternalEdges || roster.Study != 0 {",
	detectors:   []string{"round.TestOutsideValidatorsCannotCutOffTwoWorkstationsForAParticipant"},
}, {
	name: "study: one participant moves the limit", file: "round/norm_limit.go",
	original:    "GetCollusionLimit() + 1",
	replacement: "GetCollusionLimit()",
	detectors:   []string{"round.TestOnlyMoreParticipantsThanTheCollusionLimitMoveTheNormLimit"},
}, {
	name: "study: other rounds use up the low coverage", file: "round/differential.go",
	original:    "return last + context.Domain.Round - 1 - previous",
	replacement: "return last",
	detectors:   []string{"round.TestNoiseOfAStudyFollowsItsCollusionLimitAndItsOwnRounds"},
}, {
	name: "study: a rollback refunds the budget", file: "round/lineage.go",
	original:    "next.Steps = nil",
	replacement: "next.Steps, next.SpentRho = nil, 0",
	detectors:   []string{"round.TestBudgetBelongsToOneStudyAndNoRollbackRefundsIt"},
}, {
	name: "study: a rollback thaws the cohort's weights", file: "round/lineage.go",
	original:    "next.Steps = nil",
	replacement: "next.Steps, next.FrozenWeights = nil, nil",
	detectors:   []string{"round.TestLeadChangesNeitherTheCohortNorItsWeights"},
}, {
	name: "study: a contribution does not sign its study", file: "protocol/provenance.go",
	original:    "contribution, study, provenance.Trainer",
	replacement: "contribution, provenance.Trainer",
	detectors:   []string{"round.TestContributionSignsItsStudyTrainerAndDataVersion"},
}, {
	name: "study: a task is masked in two rounds", file: "round/schedule.go",
	original:    "!HasEndedForChange(state.Result.AbortReason)\n",
	replacement: "mayHaveReleased(state.Result)\n",
	detectors:   []string{"round.TestTaskIsImmutableUntilItIsUsedUpOrWithdrawn"},
}, {
	name: "study: idle notices end a round with a roster", file: "round/governance.go",
	original:    "state.Roster == nil && state.Study",
	replacement: "state.Study",
	detectors:   []string{"round.TestTaskIsImmutableUntilItIsUsedUpOrWithdrawn"},
}, {
	name: "study: a failed query is repeated", file: "round/differential.go",
	original:    "if mayHaveReleased(state.Result) &&",
	replacement: "if state.Result.Outcome == auditlog.OutcomePublished &&",
	detectors:   []string{"round.TestQueryHasOneRelease"},
}, {
	name: "study: exact queries overlap", file: "governance/query.go",
	original:    "if hasWorkstation[name] {",
	replacement: "if false {",
	detectors:   []string{"round.TestCohortsOfExactQueriesAreIdenticalOrDisjoint"},
}, {
	name: "study: an ended query frees its cohort", file: "governance/query.go",
	original:    "other.HasReleased || ",
	replacement: "",
	detectors:   []string{"round.TestCohortsOfExactQueriesAreIdenticalOrDisjoint"},
}, {
	name: "study: a deleted query frees its cohort", file: "governance/study_change.go",
	original:    ", HasReleased: view.HasReleased",
	replacement: "",
	detectors:   []string{"round.TestCohortsOfExactQueriesAreIdenticalOrDisjoint"},
}, {
	name: "study: a lead's query starts from another study's model", file: "governance/lead.go",
	original:    "change.Model != expected {",
	replacement: "false {",
	detectors:   []string{"round.TestLeadCreatesOnlyQueriesWithinItsTerms"},
}, {
	name: "study: a query carries a model outside its study", file: "governance/query.go",
	original:    "return checkParticipantsWithin(&view.Terms.Plan, source)",
	replacement: "return nil",
	detectors:   []string{"round.TestEvaluatedModelIsRetainedAndReachesOnlyItsStudysHospitals"},
}}
