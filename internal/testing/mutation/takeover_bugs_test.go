package mutation

func init() {
	bugs = append(bugs, []bug{
		{
			name: "takeover: the first connected validator supplies all models", file: "node/catchup/artifacts.go",
			original:    "isPending || !service.Peers.HasQuorum(state.Committee)",
			replacement: "isPending",
			detectors:   []string{"node/catchup.TestStandbyDoesNotPreferTheValidatorThatConnectsFirst"},
		},
		{
			name: "takeover: the own validator is asked only once", file: "node/catchup/artifacts.go",
			original:    "service.scheduleLocalRetry(from, digest)",
			replacement: "",
			detectors:   []string{"node/catchup.TestStandbyWaitsForItsValidatorToComputeTheModel"},
		},
		{
			name: "takeover: all nodes order their peers alike", file: "ledger/peers.go",
			original:    "slices.Concat(self[:], key[:])",
			replacement: "key[:]",
			detectors:   []string{"ledger.TestStandbysAskDifferentPeersFirst"},
		},
		{
			name: "takeover: standbys count as hospitals", file: "transport/pacing_policy.go",
			original:    "!policy.IsStandby[key] && ",
			replacement: "",
			detectors:   []string{"transport.TestStandbysDoNotReduceTheShareOfAPeer"},
		},
		{
			name: "takeover: a standby reserves no memory for updates", file: "node/working_set.go",
			original:    "; isGateway {",
			replacement: "; isGateway && !self.IsStandby() {",
			detectors:   []string{"node.TestStandbyReservesAsMuchMemoryAsItsValidator"},
		},
		{
			name: "takeover: a pending batch alone gives a median", file: "node/node.go",
			original:    "status.BatchTime > 0 {",
			replacement: "true {",
			detectors:   []string{"node/gateway.TestMedianBatchTimeIsUnknownWhileTheFirstBatchesArePending"},
		},
		{
			name: "takeover: the spare is polled with a growing backoff", file: "client/failover/standby.go",
			original:    "hedge.probeAt = now.Add(min(delay, maxBackoff))",
			replacement: "_ = delay",
			detectors:   []string{"client/failover.TestMembersLearnOfAMedianAtAboutTheSameTime"},
		},
		{
			name: "takeover: the spare can attract any workstation", file: "client/failover/attempt.go",
			original:    "machine.creditedRound = attempt.operation.round",
			replacement: "",
			detectors:   []string{"client/failover.TestOnlyAWorkstationThatMissedARoundJoinsTheOpenBatchOfTheSpare"},
		},
		{
			name: "takeover: a faulty gateway causes withdrawals without end", file: "client/failover/standby.go",
			original:    "operation.hasWithdrawn = true",
			replacement: "",
			detectors:   []string{"client/failover.TestAttemptAtTheSpareIsWithdrawnOnceIfTheHeartbeatsResume"},
		},
		{
			name: "takeover: uploads that wait for the spool do not count", file: "node/gateway/upload.go",
			original:    " || upload.isSpooling.Load()",
			replacement: "",
			detectors:   []string{"node/gateway.TestOldUploadCountsTowardTheLimitOnlyWhileItWaitsForTheSpool"},
		},
	}...)
}
