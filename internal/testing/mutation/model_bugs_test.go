package mutation

// modelBugs can produce or lose a model against the rules.
var modelBugs = []bug{{
	name: "any aggregate is applied", file: "model/budget.go",
	original: "norm <= maxNorm", replacement: "norm <= maxNorm || true",
	detectors: []string{"model.TestAggregateIsAppliedScaledOrSkipped"},
}, {
	name: "an aggregate above its budget is not scaled", file: "model/aggregate.go",
	original: "if test.Norm > maxNorm {", replacement: "if false {",
	detectors: []string{"model.TestAggregateIsAppliedScaledOrSkipped"},
}, {
	name: "the scale ignores the roster", file: "model/scale.go",
	original: "return max(minScale, ", replacement: "return min(minScale, ",
	detectors: []string{"model.TestRoundingErrorIsAtMostOnePercentInLargeRosters"},
}, {
	name: "a concentrated update overflows the sum", file: "model/clipping.go",
	original: "min(tensor.factor, maxDifference/largest)", replacement: "max(tensor.factor, maxDifference/largest)",
	detectors: []string{"model.TestConcentratedUpdateIsClippedBeforeItCanOverflow"},
}, {
	name: "the carries between digits are plain", file: "model/digits.go",
	original: "+ noise +", replacement: "+ 0*noise +",
	detectors: []string{"model.TestSumsOfDigitsShowOnlyTheirTotal"},
}, {
	name: "the digits of a query's sums have plain carries", file: "model/summed.go",
	original: "noise[position], summedDigitBits)", replacement: "0, summedDigitBits)",
	detectors: []string{"model.TestSummedDigitsHideHowTheTotalIsDivided"},
}, {
	name: "a row beyond max_rows removes its workstation from a query with noise", file: "model/summed.go",
	original: "magnitude > remainder && !manifest.hasNoisySums()", replacement: "magnitude > remainder",
	detectors: []string{"model.TestRowBeyondMaxRowsMovesNoisySumsByAtMostOneRow"},
}, {
	name: "each tensor of a query spends the whole privacy budget", file: "model/summed.go",
	original: "math.Sqrt(float64(len(manifest.listSumTensors())))", replacement: "math.Sqrt(1)",
	detectors: []string{"model.TestNoisySumsHaveTheStatedSensitivityAndDeviation"},
}, {
	name: "two mask layers keep a scale that no batch can carry", file: "round/budgets.go",
	original: "wholeLimit = min(wholeLimit, limit)", replacement: "wholeLimit = limit",
	detectors: []string{"round.TestHeaviestBatchOfEachHospitalFitsTheNormProof"},
}, {
	name: "rounding to nearest", file: "model/rounding.go",
	original:    "words := source.DrawWords(len(differences))",
	replacement: "words := source.DrawWords(len(differences)); for index := range words { words[index] = 1 << 31 }",
	detectors:   []string{"model.TestSmallStepsOfManyMembersAddUp"},
}, {
	name: "one hospital sets the norm limit", file: "round/level_rule.go",
	original: "levels[len(levels)-rule.threshold]", replacement: "levels[len(levels)-1]",
	detectors: []string{"round.TestFalseReportsDoNotMoveTheNormLimitAwayFromTheHonestRange"},
}, {
	name: "remote workstations report norms", file: "core/gateway/norm_reports.go",
	original: "gateway.Roster.Members[position].Hospital == gateway.Hospital", replacement: "true",
	detectors: []string{"node.TestRemoteClientsDoNotMoveTheNormLimit"},
}, {
	name: "a gateway reports for another hospital", file: "round/norm_limit.go",
	original: "hospital == gateway.GetHospital() && ", replacement: "",
	detectors: []string{"round.TestOnlyItsOwnGatewaysReportForAHospital"},
}, {
	name: "f hospitals beside an outlier repeat a round", file: "round/level_rule.go",
	original: "clippedCount > threshold", replacement: "clippedCount >= threshold",
	detectors: []string{"round.TestFaultyHospitalsBesideOneOutlierCauseNoRepetition"},
}, {
	name: "a round repeats without larger limits", file: "round/level_rule.go",
	original: "next.Levels.ExceedsHeadroom(current.Levels)", replacement: "true",
	detectors: []string{"round.TestRepetitionsEndWithLimitsThatFit"},
}, {
	name: "f hospitals repeat a round as inexact", file: "round/level_rule.go",
	original: "model.FormatInexact) >= threshold", replacement: "model.FormatInexact) >= threshold-1",
	detectors: []string{"round.TestFaultyHospitalsAloneChangeNoFormatAndRepeatNoRound"},
}, {
	name: "f hospitals give a frozen tensor a level", file: "round/level_rule.go",
	original:    "if len(levels) < rule.threshold {",
	replacement: "if len(levels) < rule.threshold { rule.threshold = 1 }; if len(levels) == 0 {",
	detectors:   []string{"round.TestFaultyHospitalsAloneChangeNoFormatAndRepeatNoRound"},
}, {
	name: "f hospitals add digits without a bound", file: "round/intermittent_tensors.go",
	original: "len(smallStepReports) >= threshold && ", replacement: "",
	detectors: []string{"round.TestDigitsOfIntermittentTensorsAreBoundedUnlessAnHonestHospitalNeedsThem"},
}, {
	name: "an unresolved value is not flagged", file: "model/error_tally.go",
	original: "tallies[0] = 1", replacement: "tallies[0] = 0",
	detectors: []string{"model.TestRoundIsFlaggedIfItLosesASmallValue"},
}, {
	name: "the clipping flag is not signed", file: "protocol/batch.go",
	original: "if isClipped {", replacement: "if false {",
	detectors: []string{"node.TestGatewayCannotHideThatAnUpdateIsClipped"},
}, {
	name: "study: negative votes count", file: "model/tally.go",
	original:    "count < 0 || ",
	replacement: "",
	detectors:   []string{"model.TestForgedVotesDiscardAMetric"},
}, {
	name: "study: the best model is deleted", file: "round/retention.go",
	original:    "candidate.IsBest || ",
	replacement: "",
	detectors:   []string{"node.TestBestModelIsRetainedAndOnlyALastingDropAlerts"},
}, {
	name: "study: a rollback loses the optimizer state", file: "round/lineage.go",
	original:    "added.OptimizerState = target.OptimizerState",
	replacement: "",
	detectors: []string{
		"node.TestRollbackRestoresTheModelItsRulesAndItsOptimizer",
		"testing/simulation.TestMetricsAndRollbacksUnderGeneratedFaults",
	},
}, {
	name: "variances have no floor", file: "model/aggregate.go",
	original: "if step.isVariance && value != 0 {", replacement: "if false {",
	detectors: []string{"model.TestVarianceStaysPositive"},
}, {
	name: "trainer: gets a partial download unverified", file: "../workstation/download.go",
	original:    "err = task.SetModel(model)",
	replacement: "_ = task.SetModel(model)",
	detectors:   []string{"../workstation.TestPartialDownloadIsVerifiedAndFallsBackToTheWholeModel"},
}}
