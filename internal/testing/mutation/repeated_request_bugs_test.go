package mutation

func init() {
	bugs = append(bugs, []bug{
		{
			name: "overload: the oldest download is closed", file: "transport/fetch.go",
			original:    "answers.reads[oldestIndex+1:]",
			replacement: "answers.reads",
			detectors:   []string{"transport.TestLargeAnswerCompletesOnADownlinkThatItsCopiesShare"},
		},
		{
			name: "overload: faulty announcers start the backoff", file: "ledger/offer_backoff.go",
			original:    "peer < len(committee.Keys) &&",
			replacement: "peer < len(committee.Keys) ||",
			detectors:   []string{"ledger.TestOfferRequestsBackOffOnlyAfterAnHonestValidatorWasAsked"},
		},
		{
			name: "overload: a faulty announcer takes every retry", file: "ledger/offer_backoff.go",
			original:    "now.After(backoff.dueAt)",
			replacement: "true",
			detectors:   []string{"ledger.TestFaultyAnnouncersCannotTakeEveryRetryOfAnOffer"},
		},
		{
			name: "overload: one claim of a later phase ends readiness", file: "node/peers/peers.go",
			original:    "count >= committee.GetThreshold()",
			replacement: "count > 0",
			detectors:   []string{"node.TestFaultyValidatorCannotMakeAnotherUnready"},
		},
	}...)
}
