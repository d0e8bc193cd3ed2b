package mutation

// studyBugs let consent, authority, a model or a release cross the bounds of a study.
var studyBugs = []bug{{
	name: "terms: the terms' digest omits the ledger", file: "membership/terms.go",
	original:    "wire.Domain{Ledger: ledger}",
	replacement: "wire.Domain{}",
	detectors:   []string{"testing/golden.TestGoldenVectors"},
}, {
	name: "terms: a consent's signature is not verified", file: "governance/consent.go",
	original:    " || !consent.Verify(executor.studies.Ledger)",
	replacement: "",
	detectors:   []string{"round.TestConsentIsBoundToLedgerStudyTermsAndHospital"},
}, {
	name: "terms: a hospital outside the terms joins", file: "governance/consent.go",
	original:    "case !slices.Contains(view.Terms.Participants, hospital.Name):",
	replacement: "case false:",
	detectors:   []string{"round.TestConsentIsBoundToLedgerStudyTermsAndHospital"},
}, {
	name: "terms: an earlier consent undoes a departure", file: "governance/consent.go",
	original:    "consent.Sequence <= previous.Sequence:",
	replacement: "false:",
	detectors:   []string{"round.TestOnlyChosenWorkstationsOfJoinedHospitalsAreEligible"},
}, {
	name: "terms: consent outlasts its terms", file: "membership/consent.go",
	original:    "isFinal := consent.History.IsDeclined && study.GetQuery() != nil",
	replacement: "isFinal := true",
	detectors: []string{
		"round.TestChangedTermsNeedConsentAgain",
		"testing/privacy.TestChangedTermsOfASmallStudy",
	},
}, {
	name: "terms: consent outlasts its key", file: "membership/consent.go",
	original:    " && consent.Key == hospital.Key",
	replacement: "",
	detectors:   []string{"round.TestReplacedKeyOfAHospitalVoidsItsConsent"},
}, {
	name: "terms: earlier terms revive their consents", file: "governance/study_change.go",
	original:    "study.Terms.Version++",
	replacement: "",
	detectors:   []string{"round.TestReturnToEarlierTermsRevivesNoConsent"},
}, {
	name: "terms: the terms omit the policy", file: "governance/study_change.go",
	original:    "view.Terms.Policy = view.Settings.GetPolicy()",
	replacement: "",
	detectors:   []string{"round.TestChangedTermsNeedConsentAgain"},
}, {
	name: "terms: a workstation takes part without consent", file: "membership/consent.go",
	original:    "isIncluded != nil && isIncluded(workstation.Name)",
	replacement: "(isIncluded == nil || !membership.Consents[workstation.Hospital].HasLeft)",
	detectors:   []string{"round.TestOnlyChosenWorkstationsOfJoinedHospitalsAreEligible"},
}, {
	name: "terms: a vote accepts the policy for study 0", file: "governance/privacy.go",
	original:    " && !proposal.Change.IsForOtherStudy()",
	replacement: "",
	detectors:   []string{"round.TestVoteForAStudyAcceptsNoPolicyForStudyZero"},
}, {
	name: "terms: a hospital that has left stays on the roster", file: "round/roster.go",
	original:    " || slices.Contains(state.leftHospitals, hospital)",
	replacement: "",
	detectors:   []string{"round.TestLeavingAppliesFromTheNextRoster"},
}, {
	name: "terms: any participant leads", file: "governance/lead.go",
	original:    "case hospital != study.Terms.Lead:",
	replacement: "case false:",
	detectors:   []string{"round.TestLeadHasOnlyTheDelegatedAuthority"},
}, {
	name: "terms: the lead exceeds a range", file: "membership/delegation.go",
	original:    " && value <= high",
	replacement: "",
	detectors:   []string{"round.TestLeadHasOnlyTheDelegatedAuthority"},
}, {
	name: "terms: the lead restores another study's model", file: "governance/lead.go",
	original:    "return executor.checkRollback(change)",
	replacement: "return nil",
	detectors:   []string{"round.TestLeadHasOnlyTheDelegatedAuthority"},
}, {
	name: "terms: the lead ends a quorum's pause", file: "governance/lead.go",
	original:    "case change.Kind == ResumeTraining && study.IsPaused:",
	replacement: "case change.Kind == ResumeTraining && study.IsPaused:\nstudy.IsPaused = false\ncase false:",
	detectors:   []string{"round.TestLeadCannotUndoOrDelayAQuorum"},
}, {
	name: "terms: the lead's rollback overrides a quorum's model", file: "governance/lead.go",
	original:    " && transition.Replacements[change.Study] != nil",
	replacement: " && false",
	detectors:   []string{"round.TestLeadCannotUndoOrDelayAQuorum"},
}, {
	name: "terms: a round needs only t+1 hospitals", file: "membership/studies.go",
	original:    "CollusionLimit + 1",
	replacement: "CollusionLimit",
	detectors: []string{
		"round.TestRoundOfAStudyNeedsTwoHospitalsBeyondItsCollusionLimit",
		"testing/privacy.TestChosenDropoutsInASmallStudy",
	},
}, {
	name: "terms: the graph may be separable", file: "round/abort_rule.go",
	original:    "if !roster.HasInternalEdges {",
	replacement: "if !roster.HasInternalEdges || roster.Study != 0 {",
	detectors:   []string{"round.TestOutsideValidatorsCannotCutOffTwoWorkstationsForAParticipant"},
}, {
	name: "terms: one participant moves the limit", file: "round/norm_limit.go",
	original:    "GetCollusionLimit() + 1",
	replacement: "GetCollusionLimit()",
	detectors:   []string{"round.TestOnlyMoreParticipantsThanTheCollusionLimitMoveTheNormLimit"},
}, {
	name: "terms: other rounds use up the low coverage", file: "round/differential.go",
	original:    "return last + context.Domain.Round - 1 - previous",
	replacement: "return last",
	detectors:   []string{"round.TestNoiseOfAStudyFollowsItsCollusionLimitAndItsOwnRounds"},
}, {
	name: "terms: a rollback refunds the budget", file: "round/lineage.go",
	original:    "next.Steps = nil",
	replacement: "next.Steps, next.SpentRho = nil, 0",
	detectors:   []string{"round.TestBudgetBelongsToOneStudyAndNoRollbackRefundsIt"},
}, {
	name: "terms: a rollback thaws the cohort's weights", file: "round/lineage.go",
	original:    "next.Steps = nil",
	replacement: "next.Steps, next.FrozenWeights = nil, nil",
	detectors:   []string{"round.TestLeadChangesNeitherTheCohortNorItsWeights"},
}, {
	name: "terms: a contribution does not sign its study", file: "protocol/provenance.go",
	original:    "contribution, study, provenance.Trainer",
	replacement: "contribution, provenance.Trainer",
	detectors:   []string{"round.TestContributionSignsItsStudyTrainerAndDataVersion"},
}, {
	name: "terms: a task is masked in two rounds", file: "round/schedule.go",
	original:    "!HasEndedForChange(state.Result.AbortReason)\n",
	replacement: "mayHaveReleased(state.Result)\n",
	detectors:   []string{"round.TestTaskIsImmutableUntilItIsUsedUpOrWithdrawn"},
}, {
	name: "terms: idle notices end a round with a roster", file: "round/governance.go",
	original:    "state.Roster == nil && state.Study",
	replacement: "state.Study",
	detectors:   []string{"round.TestTaskIsImmutableUntilItIsUsedUpOrWithdrawn"},
}, {
	name: "terms: a failed query is repeated", file: "round/differential.go",
	original:    "if mayHaveReleased(state.Result) {\n\t\tnext.ReleaseCount",
	replacement: "if state.Result.Outcome == auditlog.OutcomePublished {\n\t\tnext.ReleaseCount",
	detectors:   []string{"round.TestQueryHasOneRelease"},
}, {
	name: "terms: exact queries overlap", file: "governance/query.go",
	original:    "if index < 0 || slices.Equal(other.ListCohort(), cohort) {",
	replacement: "if index < len(hospitals) || slices.Equal(other.ListCohort(), cohort) {",
	detectors: []string{
		"round.TestCohortsOfExactQueriesAreIdenticalOrDisjoint",
		"testing/privacy.TestLeadSubtractsTwoQueries",
	},
}, {
	name: "terms: an ended query frees its cohort", file: "governance/query.go",
	original:    "if query.HasReleased {",
	replacement: "if false {",
	detectors:   []string{"round.TestCohortsOfExactQueriesAreIdenticalOrDisjoint"},
}, {
	name: "terms: a hospital joins overlapping queries", file: "governance/consent.go",
	original:    "executor.checkOverlap(view, hospital.Name), ",
	replacement: "",
	detectors:   []string{"round.TestHospitalJoinsOnlyOneOfTwoOverlappingQueries"},
}, {
	name: "terms: leaving during a release frees the hospital", file: "governance/query.go",
	original:    " || hasJoined(cmp.Or(executor.current.GetStudy(query.GetID()), query))",
	replacement: "",
	detectors:   []string{"round.TestHospitalJoinsOnlyOneOfTwoOverlappingQueries"},
}, {
	name: "terms: a deleted query frees its cohort", file: "governance/study_change.go",
	original:    ", HasReleased: view.HasReleased",
	replacement: "",
	detectors:   []string{"round.TestCohortsOfExactQueriesAreIdenticalOrDisjoint"},
}, {
	name: "terms: a lead's query starts from another study's model", file: "governance/lead.go",
	original:    "change.Model != expected {",
	replacement: "false {",
	detectors:   []string{"round.TestLeadCreatesOnlyQueriesWithinItsTerms"},
}, {
	name: "terms: a query carries a model outside its study", file: "governance/query.go",
	original:    "return checkParticipantsWithin(&view.Terms.Plan, source)",
	replacement: "return nil",
	detectors:   []string{"round.TestEvaluatedModelIsRetainedAndReachesOnlyItsStudysHospitals"},
}}
