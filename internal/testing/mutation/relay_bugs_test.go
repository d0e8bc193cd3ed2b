package mutation

// relayBugs let a relay cost a gateway its credit, or a gateway exhaust a relay.
var relayBugs = []bug{{
	name: "fragments are not verified", file: "core/relay/assembler.go",
	original: "!= partial.delivery.FragmentDigests[index]", replacement: "== wire.Digest([32]byte{})",
	detectors: []string{"core/relay.TestWrongFragmentsNeverReachTheCustodian"},
}, {
	name: "relays are used without spare time", file: "core/relay/sender.go",
	original: "spareTime -= batch.computeDirectTime()", replacement: "spareTime -= batch.computeDirectTime() / 2",
	detectors: []string{"core/relay.TestNoRelayDelaysABatchBeyondTheTimeoutOrADirectDispersal"},
}, {
	name: "relays get the time of the next batch", file: "core/gateway/relay_owner.go",
	original: " || deliverer.hasUndeliveredUpdate() {", replacement: " {",
	detectors: []string{"core/gateway.TestLostPiecesLeaveTheBoundItsTimeForTheNextBatch"},
}, {
	name: "missing fragments are not replaced", file: "core/relay/relayed_batch.go",
	original: "if isUrgent || !target.isDownlinkFull {", replacement: "if isUrgent {",
	detectors: []string{"core/relay.TestOnlyMissingFragmentsAreSentDirectlyAndOnce"},
}, {
	name: "a relay has no budget", file: "core/relay/forwarder.go",
	original: "forwarder.usedBytes[hospital] += len(rows)", replacement: "",
	detectors: []string{"core/relay.TestGatewayCannotAmplifyItsTrafficThroughRelays"},
}}
