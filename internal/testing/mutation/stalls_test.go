package mutation

func init() { bugs = append(bugs, stallBugs...) }

var stallBugs = []bug{{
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
	name: "one peer sets the deadline", file: "node/peers/peers.go",
	original: "deadlines[committee.GetThreshold()-1]", replacement: "deadlines[0]",
	detectors: []string{
		"node.TestFaultyValidatorCannotEndAPhaseEarlyOrHoldItPastTheGracePeriod",
		"node/deadline.TestFaultyValidatorCannotFailARoundBeforeTheTimeout",
	},
}, {
	name: "idle notices count after a check-in", file: "round/execute.go",
	original: " && len(state.CheckIns) == 0:", replacement: ":",
	detectors: []string{"node/deadline.TestIdleTimeoutDoesNotShortenARoundWithACheckIn"},
}, {
	name: "timeout alone fails a round", file: "node/deadline/failure.go",
	original: "if hasEvidenceOfLoss() ||", replacement: "if true ||",
	detectors: []string{"node/deadline.TestSlowLinksDoNotFailARound"},
}, {
	name: "drafts outlast the grace period", file: "node/gateway/batch_expiry.go",
	original: "if !sealer.isDue() ||", replacement: "if true ||",
	detectors: []string{"node/gateway.TestStaggeredCountersignaturesCostNoCredit"},
}}
