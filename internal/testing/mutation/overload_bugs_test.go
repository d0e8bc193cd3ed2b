package mutation

func init() {
	bugs = append(bugs, bug{
		name: "a repeated fetch keeps its size", file: "ledger/fetch_payloads.go",
		original: "maxResponseBodyBytes>>window.halvingCount", replacement: "maxResponseBodyBytes",
		detectors: []string{"ledger.TestCatchingUpDoesNotOverloadTheDownlink"},
	}, bug{
		name: "a repeated fetch keeps its timeout", file: "ledger/fetch_payloads.go",
		original: "<<window.doublingCount", replacement: "",
		detectors: []string{"ledger.TestCatchingUpDoesNotOverloadTheDownlink"},
	}, bug{
		name: "check-in ends without a validator that catches up", file: "node/session.go",
		original: "session.recordUnreadiness()", replacement: "",
		detectors: []string{"node/deadline.TestCheckInWaitsForAValidatorThatCatchesUpOnlyForItsOwnWorkstations"},
	}, bug{
		name: "any validator confirms the epoch", file: "../workstation/epoch_poll.go",
		original: "gateway.Hospital == client.hospital && ", replacement: "",
		detectors: []string{"../workstation.TestOwnValidatorThatCatchesUpReplacesThePollOnlyForItsConfirmedEpoch"},
	})
}
