package mutation

// failoverBugs can cost a workstation its credit, or hide its outcome, when a gateway fails.
var failoverBugs = []bug{{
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
	name: "restarted gateway forgets its used slots", file: "core/gateway/slots.go",
	original: " - slots.countEarlierSlots(account)", replacement: "",
	detectors: []string{"core/gateway.TestGatewayThatLosesItsDiskInMidChainKeepsItsLastSlot"},
}, {
	name: "stated time is not capped", file: "../workstation/update.go",
	original: "response.ReceiptWithin, maxWait", replacement: "response.ReceiptWithin, 10*maxWait",
	detectors: []string{"../workstation.TestMissedReceiptTimeAddsAnAttempt"},
}, {
	name: "unverified entries prove a missing credit", file: "client/submission/absence.go",
	original: "!slices.Equal(frontier.Hashes, expected.Hashes)", replacement: "slices.Equal(frontier.Hashes, nil)",
	detectors: []string{"../workstation.TestOwnValidatorCannotDenyACredit"},
}, {
	name: "refusal of a receipt has no proof", file: "node/queries.go",
	original: "if request.Operation == protocol.GetReceipt {", replacement: "if false {",
	detectors: []string{"testing/simulation.TestFirewalledWorkstationsLearnOfARoundThatTheirValidatorMissed"},
}}
