package mutation

// privacyBugs can expose an update, a metric or a secret.
var privacyBugs = []bug{{
	name: "a removed bootstrap peer is served", file: "node/bootstrap_peer.go",
	original: "access.sourceKey = key", replacement: "",
	detectors: []string{"node.TestRemovedBootstrapPeerIsServedNothing"},
}, {
	name:        "shares released before the close is final",
	file:        "round/close.go",
	original:    "if state.Phase != protocol.PhaseRecovery {",
	replacement: "if state.Phase != protocol.PhaseRecovery && (state.Roster == nil || len(state.noticeTimes) == 0) {",
	detectors: []string{
		"testing/privacy.TestBothSecretsOfOneWorkstation", "testing/privacy.TestSharesInAnAbortedRound",
	},
}, {
	name: "no neighbor rule", file: "round/abort_rule.go",
	original: "FindIsolated(isSurvivor, expected)", replacement: "FindIsolated(isSurvivor, 0)",
	detectors: []string{
		"testing/privacy.TestChosenDropoutsAroundAVictim",
		"round.TestIsolatedWorkstationAbortsARoundWithEnoughSurvivors",
	},
}, {
	name: "no connectivity rule", file: "round/abort_rule.go",
	original: "FindSeparable(isSurvivor, faultLimit)", replacement: "FindSeparable(isSurvivor, 0)",
	detectors: []string{"round.TestCoalitionCannotUnmaskAPartOfTheSum"},
}, {
	name: "f paths join a group", file: "secagg/mask/connectivity.go",
	original: "(next, joined, faultLimit+1)", replacement: "(next, joined, faultLimit)",
	detectors: []string{"secagg/mask.TestFindSeparableIsExactOnARingOfWholeHospitals"},
}, {
	name: "paths share a hospital", file: "secagg/mask/connectivity.go",
	original: "!groups[to].isLargest || isVisited[to]", replacement: "isVisited[to]",
	detectors: []string{"secagg/mask.TestFindSeparableMatchesTheRemovalOfAnyTwoHospitals"},
}, {
	name: "encryption context omits the workstation", file: "secagg/escrow/encryption.go",
	original: `"share-encryption", workstation, commitments`, replacement: `"share-encryption", commitments`,
	detectors: []string{"testing/privacy.TestCopiedCiphertexts"},
}, {
	name: "secrets mask a second update",
	file: "client/submission/participation.go",
	original: "*participation.secrets = escrow.Secrets{}\n\tparticipation.secrets = nil\n\t" +
		"participation.roster.content = nil",
	replacement: "",
	detectors:   []string{"testing/privacy.TestSecondUpdateUnderTheSameMasks"},
}, {
	name: "key agreement accepts the identity", file: "secagg/escrow/multiplication.go",
	original: "if element.IsIdentity() {", replacement: "if false {",
	detectors: []string{"secagg/escrow.TestAlteredCiphertextDoesNotDecrypt"},
}, {
	name: "key agreement omits the ephemeral key", file: "secagg/escrow/encryption.go",
	original: "info, ephemeralKey[:], recipient[:]", replacement: "info, recipient[:]",
	detectors: []string{"secagg/escrow.TestAlteredCiphertextDoesNotDecrypt"},
}, {
	name: "countersignatures are unlimited", file: "../workstation/update.go",
	original: "count < maxCountersignCount", replacement: "count >= 0",
	detectors: []string{"../workstation.TestGatewayGetsALimitedNumberOfCountersignatures"},
}, {
	name: "faulty workstations count as survivors", file: "round/abort_rule.go",
	original: "(counts, roster.GetCollusionLimit())", replacement: "(counts, 0)",
	detectors: []string{"round.TestFaultyWorkstationsDoNotCountAsSurvivors"},
}, {
	name: "survivors of any weight cover an update", file: "round/abort_rule.go",
	original: "coverMargin = 8", replacement: "coverMargin = 1 << 28",
	detectors: []string{"round.TestSurvivorsOfNegligibleWeightDoNotCoverAnUpdate"},
}, {
	name: "no weight cap", file: "protocol/opening.go",
	original: "min(sampleCount, roster.WeightCap)", replacement: "sampleCount",
	detectors: []string{"round.TestWeightsOfASmallConsortium"},
}, {
	name: "members: the ring's degree ignores the validators", file: "secagg/mask/graph.go",
	original:    "validatorCount+validatorCount%2",
	replacement: "0",
	detectors:   []string{"secagg/mask.TestRingGivesEachWorkstationABoundedNumberOfAdjacentHospitals"},
}, {
	name: "members: the abort rule accepts one hospital too few", file: "secagg/mask/graph.go",
	original:    "hospitalCount < minNeighborHospitals {",
	replacement: "hospitalCount < minNeighborHospitals-1 {",
	detectors:   []string{"secagg/mask.TestCoalitionOnTheRingExposesNoSmallSumAndForcesNoAbort"},
}, {
	name: "the message of a trainer reaches the dashboard", file: "agent/failure_report.go",
	original: "record.Reason = withheldTrainerReason", replacement: "record.Reason += withheldTrainerReason",
	detectors: []string{"agent.TestFailureOnTheSocketIsRecordedAndCostsOneRound"},
}, {
	name: "a backup ignores its recipients", file: "cli/operator/backup.go",
	original: "source.options.Keyring.Encrypt(output, writeFiles)", replacement: "writeFiles(output)",
	detectors: []string{"cli/operator.TestEncryptedBackupNeedsOnlyOneRecipientsKey"},
}, {
	name: "the proposer chooses a new validator's share key", file: "governance/change.go",
	original: "return change.verifyRequest()", replacement: "return nil",
	detectors: []string{"governance.TestProposerCannotSubstituteTheShareKey"},
}, {
	name: "study: one workstation's metric is published", file: "round/evaluation.go",
	original:    "mean.Coverage < minPublishedCoverage",
	replacement: "mean.Coverage < largestShare/2",
	detectors:   []string{"node.TestMetricIsPublishedOnlyIfMostWorkstationsReportIt"},
}, {
	name: "study: the weights of reports are exact", file: "model/metrics.go",
	original: "coverage = 1 + float64(weightWidth*", replacement: "coverage = 1 + float64(0*weightWidth*",
	detectors: []string{"model.TestAggregateDoesNotNameTheWorkstationWithoutAReport"},
}, {
	name: "differencing: the sums have no noise", file: "model/noise.go",
	original: "distribution.FillSamples(noise[:len(values)], source)", replacement: "_ = source",
	detectors: []string{"testing/privacy.TestDifferencingWithACancellingUpdate"},
}}
