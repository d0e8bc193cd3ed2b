package mutation

// relayBugs let a relay cost a gateway its credit, or a gateway exhaust a relay.
var relayBugs = []bug{{
	name: "fragments are not verified", file: "core/relay/assembler.go",
	original: "!= partial.delivery.FragmentDigests[index]", replacement: "== wire.Digest([32]byte{})",
	detectors: []string{"core/relay.TestWrongFragmentsNeverReachTheCustodian"},
}, {
	name: "relays are used past the deadline", file: "core/relay/sender.go",
	original: " || sender.isDeadlineNear(sender.owner)", replacement: "",
	detectors: []string{"core/relay.TestRelaysAreGivenUpByTheDeadlineOrAfterTheTimeOfADirectDispersal"},
}, {
	name: "missing fragments are not replaced", file: "core/relay/sender.go",
	original: "if report.Missing.IsSet(index) {", replacement: "if index < 0 {",
	detectors: []string{"core/relay.TestOnlyMissingFragmentsAreSentDirectlyAndOnce"},
}, {
	name: "a relay has no budget", file: "core/relay/forwarder.go",
	original: "forwarder.usedBytes[hospital] += len(rows)", replacement: "",
	detectors: []string{"core/relay.TestGatewayCannotAmplifyItsTrafficThroughRelays"},
}}
