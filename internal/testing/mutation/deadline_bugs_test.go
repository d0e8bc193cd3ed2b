package mutation

// deadlineBugs can end a phase too early or hold it open, which costs credit.
var deadlineBugs = []bug{{
	name: "chain count before protocol 5 has no limit", file: "round/earlier_protocols.go",
	original: "return freeCount <= 0", replacement: "return false",
	detectors: []string{"round.TestEarlierProtocolsLimitTheRemoteChainsOfAGateway"},
}, {
	name: "notice does not wait for known certificates", file: "node/deadline/notice.go",
	original: "if timer.isCertificatePending() {", replacement: "if false {",
	detectors: []string{"node/deadline.TestLeaderCannotCloseOverACertificateThatItLacks"},
}, {
	name: "grace period runs during share verification", file: "node/deadline/notice.go",
	original: "timer.isGroupPending != nil && timer.isGroupPending()", replacement: "false",
	detectors: []string{"core/gateway.TestPunctualCheckInIsAdmittedHoweverSlowItsVerification"},
}, {
	name: "each new group pauses the grace period", file: "node/deadline/notice.go",
	original: "timer.isGroupPending == nil && ", replacement: "",
	detectors: []string{"core/gateway.TestFaultyGatewayCannotHoldCheckInOpenWithGroups"},
}, {
	name: "check-ins after the deadline are sealed singly", file: "core/gateway/sealing.go",
	original: " && !sealer.submissions.isCollectingCheckIns(hospital, freeSlotCount)", replacement: "",
	detectors: []string{"core/gateway.TestCheckInsAroundTheDeadlineDoNotExhaustTheSlots"},
}, {
	name: "disconnection drops a check-in", file: "core/gateway/submission.go",
	original: "if submission.checkIn != nil {", replacement: "if false {",
	detectors: []string{"core/gateway.TestPunctualCheckInSurvivesAFailoverAfterTheDeadline"},
}, {
	name: "payload of the next round is charged", file: "ledger/mempool/pending.go",
	original: "payload.Round > pool.round {", replacement: "payload.Round > pool.round+1 {",
	detectors: []string{
		"node/deadline.TestQuotaSpentInThePreviousRoundDoesNotBlockANotice",
		"testing/simulation.TestGeneratedStallSchedules",
	},
}, {
	name: "relay is charged for the next round", file: "ledger/mempool/pool.go",
	original: " || payload.Round > pool.round && charged.isRelayed", replacement: "",
	detectors: []string{"ledger/mempool.TestRelayedPayloadIsHeldOnlyInItsRound"},
}, {
	name: "relayed payloads spend the sender's own quota", file: "ledger/mempool/pool.go",
	original: "isRelayed: sender != int(payload.Author)", replacement: "isRelayed: false",
	detectors: []string{"ledger/mempool.TestRelayedPayloadsLeaveTheSendersOwnQuota"},
}, {
	name: "rejected sender gets another attempt", file: "ledger/mempool/pool.go",
	original: "entry.rejectedCount++", replacement: "entry.deliveries = entry.deliveries[1:]",
	detectors: []string{"node/deadline.TestRepeatedInvalidPayloadsDoNotBlockANotice"},
}, {
	name: "repeated payload renews the wait", file: "ledger/ledger.go",
	original: " || !ledger.instance.isHeld(entry)", replacement: "",
	detectors: []string{"node/deadline.TestRepeatedInvalidPayloadsDoNotBlockANotice"},
}, {
	name: "forged copy hides a payload", file: "ledger/gossip.go",
	original: "entry != nil && entry.IsSigned", replacement: "entry != nil",
	detectors: []string{"node/deadline.TestRepeatedInvalidPayloadsDoNotBlockANotice"},
}, {
	name: "restart resets the deadline", file: "node/heartbeat.go",
	original: "status.Remaining = roles.timer.GetRemaining()", replacement: "",
	detectors: []string{"node/deadline.TestRestartsMoveNeitherTheDeadlineNorTheGracePeriod"},
}, {
	name: "simultaneous restarts reset the deadline", file: "node/deadline/time_limit.go",
	original: "timer.timeLimit = *saved", replacement: "",
	detectors: []string{"node/deadline.TestRestartsOfAllValidatorsExtendAPhaseOnce"},
}, {
	name: "one peer sets the deadline", file: "core/peers/deadlines.go",
	original: "deadlines[committee.GetThreshold()-1]", replacement: "deadlines[0]",
	detectors: []string{
		"node.TestFaultyValidatorCannotEndAPhaseEarlyOrHoldItPastItsBound",
		"node/deadline.TestFaultyValidatorCannotFailARoundBeforeTheTimeout",
	},
}, {
	name: "own deadline alone ends a phase", file: "node/deadline/deadline.go",
	original: "(timer.hasQuorumExpired() ||", replacement: "(timer.hasExpired() ||",
	detectors: []string{"node/deadline.TestRestOfThePhaseRemainsAfterAnOutage"},
}, {
	name: "peers' heartbeats undo a pause", file: "node/deadline/pause.go",
	original: "timer.totalPause += pause", replacement: "",
	detectors: []string{"node/deadline.TestRestOfThePhaseRemainsAfterAnOutage"},
}, {
	name: "light gateway expires alone", file: "light/timer.go",
	original: "timer.dueAt, _ =", replacement: "if !deadline.After(now) { timer.dueAt = now }; _, _ =",
	detectors: []string{"node/deadline.TestLightGatewayIsDueOnlyAfterTheValidators"},
}, {
	name: "timer runs without echoes", file: "node/deadline/pause.go",
	original: "HasEchoQuorum", replacement: "HasQuorum",
	detectors: []string{"node/deadline.TestTimerPausesWhileNoQuorumHearsIt"},
}, {
	name: "restart forgets a pause", file: "node/deadline/time_limit.go",
	original: "length = max(length, timer.timeLimit.UntilDeadline)", replacement: "",
	detectors: []string{"node/deadline.TestRestartAfterAPauseKeepsTheDeadline"},
}, {
	name: "idle notices count after a check-in", file: "round/execute.go",
	original: " && state.CanEndForChange():", replacement: ":",
	detectors: []string{"node/deadline.TestIdleTimeoutDoesNotShortenARoundWithACheckIn"},
}, {
	name: "one notice fails a round that advances", file: "node/heartbeat.go",
	original: " || roles.timer.IsRecoveryAdvancing()", replacement: "",
	detectors: []string{"node/deadline.TestOneFailureNoticeDoesNotFailARoundDuringASlowRepair"},
}, {
	name: "timeout alone fails a round", file: "node/deadline/failure.go",
	original: "(recovery.HasEvidenceOfLoss() ||", replacement: "(true ||",
	detectors: []string{"node/deadline.TestSlowLinksDoNotFailARound"},
}, {
	name: "a gateway holds a phase without a bound", file: "node/deadline/drain.go",
	original: "case gateway.waited >= gateway.bound:", replacement: "case false:",
	detectors: []string{"node.TestFaultyValidatorCannotEndAPhaseEarlyOrHoldItPastItsBound"},
}, {
	name: "the bound ignores the link", file: "membership/drain_bounds.go",
	original: "return boundBatchCount * bounds.GetBatchTime(hospital)", replacement: "return 3 * MinBatchTime",
	detectors: []string{"testing/simulation.TestPunctualWorkstationIsCreditedWithALargeModelOnASlowLink"},
}, {
	name: "a hung upload stays live", file: "core/gateway/drain.go",
	original: "return submission.idleTime < timeout", replacement: "return timeout > 0",
	detectors: []string{"node/deadline.TestHungWorkstationHoldsTheUploadsForTheGracePeriodAndABatch"},
}, {
	name: "a slow upload is not live", file: "core/gateway/drain.go",
	original: "isIdle = !hasProgressed", replacement: "isIdle = true || hasProgressed",
	detectors: []string{"node/deadline.TestUploadThatBeganBeforeTheDeadlineMayEndAfterIt"},
}, {
	name: "drafts outlast the grace period", file: "core/gateway/batch_expiry.go",
	original: "if !sealer.isDue() ||", replacement: "if true ||",
	detectors: []string{"core/gateway.TestStaggeredCountersignaturesCostNoCredit"},
}, {
	name: "a peer's deadline reverts a stated due time", file: "node/deadline/deadline.go",
	original:    "earliest := timer.getPromisedDeadline(); deadline.Before(earliest)",
	replacement: "earliest := timer.getPromisedDeadline(); false",
	detectors:   []string{"light.TestLiarCannotRevertAStatedTime"},
}, {
	name: "a restart reverts a stated due time", file: "core/task_clock.go",
	original: "if honestBound.Before(task.own.promisedAt) {", replacement: "if false {",
	detectors: []string{"light.TestLiarCannotRevertAStatedTime"},
}, {
	name: "a stated due time counts from the receipt", file: "core/task_statements.go",
	original: "stated.askedAt.Add(stated.remaining)", replacement: "stated.receivedAt.Add(stated.remaining)",
	detectors: []string{"light.TestDelayedReportsMakeNoStatedTimeLate"},
}}
