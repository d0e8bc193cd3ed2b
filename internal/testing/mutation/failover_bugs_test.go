package mutation

func init() {
	bugs = append(bugs, []bug{{
		name: "repeated refusals count toward f+1", file: "client/failover/refusal.go",
		original: " && !operation.hasRefused[attempt.Gateway.Key]", replacement: "",
		detectors: []string{"client/failover.TestOneHospitalCannotMakeARefusalFinal"},
	}, {
		name: "refusal of a gateway without a vote counts", file: "client/failover/refusal.go",
		original: "topology.isValidator(attempt.Gateway) && ", replacement: "",
		detectors: []string{"client/failover.TestOneHospitalCannotMakeARefusalFinal"},
	}, {
		name: "isolated gateway is ready", file: "node/node.go",
		original: " && node.peers.IsHeardByQuorum(node.state.Committee)", replacement: "",
		detectors: []string{"testing/simulation.TestWorkstationsEarnWhileEitherOwnGatewayWorks"},
	}, {
		name: "restarted gateway forgets its used slots", file: "node/gateway/slots.go",
		original: " - budget.countEarlierSlots(account)", replacement: "",
		detectors: []string{"node/gateway.TestGatewayThatLosesItsDiskInMidChainKeepsItsLastSlot"},
	}, {
		name: "validator that is not ready is used", file: "../workstation/probe.go",
		original: "return errNotReady", replacement: "return nil",
		detectors: []string{"../workstation.TestProbeRedialsAnIdleConnectionAndSkipsAValidatorThatIsNotReady"},
	}, {
		name: "countersignatures are unlimited", file: "../workstation/update.go",
		original: "count < maxCountersignCount", replacement: "count >= 0",
		detectors: []string{"../workstation.TestGatewayGetsALimitedNumberOfCountersignatures"},
	}, {
		name: "stated time is not capped", file: "../workstation/update.go",
		original: "response.ReceiptWithin, maxWait", replacement: "response.ReceiptWithin, 10*maxWait",
		detectors: []string{"../workstation.TestMissedReceiptTimeAddsAnAttempt"},
	}}...)
}
