package mutation

// consentBugs widen a consent, understate an epsilon, or take the name of a policy for its noise.
var consentBugs = []bug{{
	name: "epsilon: the units add up", file: "differential/budget.go",
	original: "charges.PatientRho + 4*(", replacement: "charges.PatientRho + (",
	detectors: []string{"../workstation.TestTotalEpsilonHoldsForItsUnit"},
}, {
	name: "epsilon: a query may have any", file: "membership/differential.go",
	original: "if settings.MaxRho <= differential.MaxReleaseRho {", replacement: "if true {",
	detectors: []string{"round.TestQueryWithTooLittleNoiseIsRefused"},
}, {
	name: "epsilon: a lead repeats a query", file: "governance/lead.go",
	original: "study.QueryRho += policy.MaxRho", replacement: "",
	detectors: []string{"round.TestLeadCannotAverageTheNoiseAway"},
}, {
	name: "epsilon: any noise is enough", file: "membership/differential.go",
	original: " && settings.RoundRho <= differential.MaxReleaseRho", replacement: "",
	detectors: []string{
		"round.TestOnlyEnoughNoiseHidesAnUpdateAmongLightOnes",
		"../workstation.TestPolicyWithTooLittleNoiseIsNotAllowedByItsName",
	},
}, {
	name: "consent: the ledger keeps no history", file: "governance/consent.go",
	original: "stored.History = consent.ComputeHistory(&previous)", replacement: "",
	detectors: []string{
		"round.TestChoiceOfWorkstationsOutlastsEachAbsence", "round.TestLedgerCountsEachWideningOfAConsent",
	},
}, {
	name: "consent: a new key undoes a departure", file: "client/submission/task.go",
	original: "consent.History.WideningCount}", replacement: "0}",
	detectors: []string{"client/submission.TestReplacedKeyWidensNoConsentOfALaterHospital"},
}, {
	name: "consent: the first key of a study is trusted", file: "client/submission/task.go",
	original: "!consent.History.IsByLaterKey", replacement: "true",
	detectors: []string{"client/submission.TestReplacedKeyWidensNoConsentOfALaterHospital"},
}, {
	name: "consent: an enrollment brings back a workstation", file: "governance/consent.go",
	original: "consent.History.WideningCount++", replacement: "",
	detectors: []string{"round.TestEnrollmentThatBringsBackAKeyWidensEachConsent"},
}, {
	name: "epsilon: aborted uploads are free", file: "round/differential.go",
	original: "next.PrepaidRhos = state.chargePrepaidRhos()", replacement: "",
	detectors: []string{"round.TestStudyPausesOnceTooFewWorkstationsCanPay"},
}, {
	name: "epsilon: f hospitals raise the total", file: "round/budget_reports.go",
	original: "min(state.Committee.GetThreshold(),", replacement: "min(state.Committee.GetThreshold()-1,",
	detectors: []string{"round.TestReportsOfMoreThanFHospitalsChargeLostReleases"},
}, {
	name: "epsilon: an exhausted agent is silent", file: "agent/round.go",
	original: "work.reportSpentBudget()", replacement: "",
	detectors: []string{"agent.TestLedgerFollowsTheAgentsBudgets"},
}, {
	name: "cohort: a metric has other reporters", file: "../workstation/mask.go",
	original: ", settings.CheckMetricReports(trained))", replacement: ")",
	detectors: []string{"../workstation.TestCohortAdmitsOnlyAnUpdateWithEachMetric"},
}, {
	name: "query: the release omits a hospital", file: "round/roster.go",
	original: "state.checkQueryAttendance(); err != nil", replacement: "state.checkQueryAttendance(); false",
	detectors: []string{"round.TestQueryWithNoiseWaitsForTheAgentsOfThoseThatHaveJoined"},
}, {
	name: "query: a workstation forgets its releases", file: "../workstation/client.go",
	original: "client.recordRelease(entry)", replacement: "",
	detectors: []string{
		"../workstation.TestLostExactQueryAdmitsNoOtherCohort",
		"../workstation.TestLostReleaseOfACohortAdmitsNoOtherWeight",
	},
}}
