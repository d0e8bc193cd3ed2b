package mutation

// lateRequestBugs cost a workstation its credit if it sends a request shortly before a deadline.
var lateRequestBugs = []bug{{
	name: "a workstation does not probe before a late upload", file: "client/failover/early_probe.go",
	original: "return output.Probes", replacement: "return nil",
	detectors: []string{"testing/simulation.TestUploadInTheLastSecondIsCreditedWheneverItsGatewayHasFailed"},
}, {
	name: "a due gateway ignores remote check-ins", file: "core/gateway/check_in.go",
	original: "submission := gateway.admit(",
	replacement: "if gateway.isDue() && gateway.Round.Directory.GetEligibleHospital(workstation) != " +
		"int(gateway.Hospital) { return }; submission := gateway.admit(",
	detectors: []string{"testing/simulation.TestCheckInIsAdmittedWhenItsGatewayFailsAroundTheDeadline"},
}, {
	name: "a roster does not wait for a restart", file: "node/deadline/drain.go",
	original: "servedAt.After(servedSince)", replacement: "!isCheckIn && servedAt.After(servedSince)",
	detectors: []string{"node/deadline.TestCheckInIsRepeatedAtAGatewayThatRestartsWithinTheGracePeriod"},
}, {
	name: "no phase waits for a failover from an early failure", file: "node/deadline/drain.go",
	original: "timer.getFailoverTime(gateway),", replacement: "0 * timer.getFailoverTime(gateway),",
	detectors: []string{"testing/simulation.TestRequestJustBeforeTheDeadlineIsCreditedLongAfterItsGatewayHasFailed"},
}, {
	name: "remote uploads are sealed only at their end", file: "core/gateway/drain.go",
	original: "if sealer.isRemote(hospital) {", replacement: "if false {",
	detectors: []string{"testing/simulation.TestRemoteUploadsAreCreditedAfterFailuresBeyondTheFirstBound"},
}, {
	name: "credits do not extend the bound", file: "membership/drain_bounds.go",
	original: "updatesPerCredit*lateCreditCount", replacement: "0*lateCreditCount",
	detectors: []string{"core/gateway.TestCreditsExtendTheBoundOfALargeHospitalOnASlowLocalNetwork"},
}, {
	name: "the queue ignores an unused link", file: "core/gateway/upload_limit.go",
	original: "fullRateFactor = 0.9", replacement: "fullRateFactor = 0",
	detectors: []string{"core/gateway.TestFastFirstUploadsCostSeparateSlowLinksNoCredit"},
}, {
	name: "too many uploads run to extend the bound", file: "core/gateway/upload_limit.go",
	original: "limit.missingBytes > limit.capacityBytes", replacement: "false",
	detectors: []string{"core/gateway.TestCreditsExtendTheBoundOfALargeHospitalOnASlowLocalNetwork"},
}, {
	name: "the last batch is sealed too late for the bound", file: "core/gateway/drain.go",
	original: "return start.Add(environment.Timer.GetBound() - reserve)", replacement: "return start.Add(9 * reserve)",
	detectors: []string{"core/gateway.TestStaggeredCountersignaturesCostNoCredit"},
}, {
	name: "faulty workstations keep a colleague in the queue", file: "core/gateway/upload_queue.go",
	original: "(own.hasRoom() || overdueCount > 0)", replacement: "own.hasRoom()",
	detectors: []string{"core/gateway.TestFaultyWorkstationsInAllSlotsCostAColleagueNoCredit"},
}, {
	name: "an upload continues one with another ID", file: "core/gateway/upload_resumption.go",
	original: "retained != nil && retained.id == submission.uploadID", replacement: "retained != nil",
	detectors: []string{"core/gateway.TestOnlyTheSameWorkstationAndIDContinueAnUpload"},
}, {
	name: "a continued update is sealed beside its earlier batch", file: "core/gateway/upload_resumption.go",
	original: "return submission.earlierBatch != nil", replacement: "return false",
	detectors: []string{"core/gateway.TestContinuedUpdateIsNotSealedBesideTheBatchThatItHasSigned"},
}, {
	name: "a lost connection ends a punctual upload after the deadline", file: "core/gateway/upload_resumption.go",
	original: "return retained != nil && retained.hasAdvanced()", replacement: "return false && retained.hasAdvanced()",
	detectors: []string{"core/gateway.TestPunctualUploadIsCreditedAfterSeveralLostConnectionsPastTheDeadline"},
}, {
	name: "an upload to a failed remote gateway goes on", file: "client/failover/selection.go",
	original: "operation.withdrawSilentUploads(output)", replacement: "",
	detectors: []string{"testing/simulation.TestUploadsToAFailedRemoteGatewayDoNotShareTheLinkWithTheirRepetitions"},
}, {
	name: "a late failure does not restart the bounds", file: "node/deadline/drain.go",
	original: "return timer.lastFailureTime + bound", replacement: "return bound",
	detectors: []string{"node/deadline.TestUploadIsCreditedAfterFailuresOfFGatewaysInARow"},
}, {
	name: "a late failure does not restart a member's bound", file: "node/deadline/drain.go",
	original: "return timer.memberFailureTimes[hospital] + bound", replacement: "return bound",
	detectors: []string{"node/deadline.TestMemberFailureRestartsOnlyItsOwnBoundByAtMostOneBound"},
}, {
	name: "liars restart the bounds without a limit", file: "node/deadline/drain.go",
	original: "-silence, timer.computeInitialBound(gateway))", replacement: "-silence, time.Hour)",
	detectors: []string{"node/deadline.TestLiarsThatFeignFailuresAddAtMostOneBound"},
}}
