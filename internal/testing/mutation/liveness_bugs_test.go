package mutation

// livenessBugs let faulty or overloaded validators keep a certificate from being ordered, which costs credit.
var livenessBugs = []bug{{
	name:     "coalition: a claimed height displaces the proposer as a source",
	file:     "ledger/fetch_payloads.go",
	original: "if !part.isProposed {",
	replacement: "if claimants := instance.listSources(peers, part.locators[0].Height, false); claimants != nil " +
		"{ sources = claimants }\nif !part.isProposed {",
	sweep: "testing/simulation.TestCoalitionWithFalseHeights",
}, {
	name:        "coalition: lagging voters tolerate a censor",
	file:        "ledger/pacemaker.go",
	original:    ">= takeoverTimeoutFactor*timeout:",
	replacement: ">= takeoverTimeoutFactor*timeout && !instance.isFarBehind():",
	companions: []bug{{
		file:        "ledger/slow_leader.go",
		original:    "if oldest == nil {",
		replacement: "if oldest == nil || instance.isFarBehind() {",
	}, {
		file:        "ledger/voting.go",
		original:    "|| !instance.hasCertifiedChain() ||",
		replacement: "||",
	}, {
		file:        "ledger/voting.go",
		original:    "instance.chain.required[len(instance.chain.decided):]",
		replacement: "[]*trackedBlock{instance.chain.proposed}",
	}},
	sweep: "testing/simulation.TestCoalitionWithACensorAndLaggingVoters",
}, {
	name:        "coalition: relayed payloads displace a sender's own",
	file:        "ledger/mempool/pool.go",
	original:    "isRelayed: sender != int(payload.Author)",
	replacement: "isRelayed: sender != int(payload.Author) && payload.Round > pool.round",
	companions: []bug{{
		file:        "ledger/gossip.go",
		original:    "if entry.IsOwn { index =",
		replacement: "if false { index =",
	}},
	sweep: "testing/simulation.TestCoalitionWithPayloadsForOneVictim",
}, {
	name: "a certificate stays with a validator that has not voted", file: "ledger/consensus/vote.go",
	original: "LockView: header.View,", replacement: "",
	detectors: []string{"ledger.TestCertificateThatOneValidatorFormsReachesTheOthers"},
}, {
	name: "an implicit view outlasts its term", file: "ledger/consensus/election.go",
	original: " || replica.implicitProposal != nil", replacement: "",
	detectors: []string{"ledger.TestImplicitViewEndsAfterItsVotersRestart"},
}, {
	name: "early notices seal an incomplete roster", file: "round/execute.go",
	original: "state.IsPhaseComplete() &&", replacement: "",
	detectors: []string{"round.TestEarlyNoticesSealOnlyACompleteRoster"},
}, {
	name: "no bound on CBOR items", file: "wire/limits.go",
	original: "itemCount == limits.MaxItemCount", replacement: "false",
	detectors: []string{
		"node.TestArraysOfNullsAreRefusedBeforeTheyAreDecoded", "protocol.TestRequestArraysAreBounded",
	},
}, {
	name: "unsolicited answers are read", file: "transport/receiver.go",
	original: "!messageType.IsSolicited ||", replacement: "true ||",
	detectors: []string{"transport.TestMessagesBeyondTheirTypeNeverReachTheHandler"},
}, {
	name: "a fetch times out behind other payloads", file: "ledger/downlink.go",
	original: " || isCatchingUp {", replacement: " || isCatchingUp && false {",
	detectors: []string{"ledger.TestCatchingUpDoesNotOverloadTheDownlink"},
}, {
	name: "payloads in transit are fetched", file: "ledger/downlink.go",
	original: "if isFull &&", replacement: "if false && isFull &&",
	detectors: []string{"ledger.TestWeakValidatorGetsABurstOnceAndDelaysNobody"},
}, {
	name: "a large proposal is repeated", file: "ledger/consensus/retransmit.go",
	original: "maxResentReferenceCount = 256", replacement: "maxResentReferenceCount = 4096",
	detectors: []string{"ledger.TestLargeProposalCrossesASlowLinkOnce"},
}, {
	name: "padding earns an announcer time", file: "ledger/fetch.go",
	original: "assumedAnswerBytes = 32 << 10", replacement: "assumedAnswerBytes = 8 << 20",
	detectors: []string{"ledger.TestFaultyAnnouncersGainLittleByTrickling"},
}, {
	name: "any validator uses up a delivered group", file: "node/custody/abbreviation.go",
	original: " || held.account.Gateway != payload.Author.GetGateway()", replacement: "",
	detectors: []string{"node/custody.TestFaultyValidatorCannotUseUpTheGroupOfAnother"},
}, {
	name: "a fetch ignores the round trip", file: "ledger/fetch.go",
	original: "instance.roundTrips.peak*5/4", replacement: "0",
	detectors: []string{"ledger.TestLargePayloadIsFetchedOverALongRoundTrip"},
}, {
	name: "check-in ends without a validator that catches up", file: "node/source.go",
	original: "node.sessions.RecordWaitingWorkstation()", replacement: "",
	detectors: []string{"node/deadline.TestCheckInWaitsForAValidatorThatCatchesUpOnlyForItsOwnWorkstations"},
}, {
	name: "faulty validators set the round trip", file: "ledger/round_trip.go",
	original: "roundTrips[quorum-1]", replacement: "roundTrips[quorum]",
	detectors: []string{"ledger.TestLeadersThatProposeAndStallCannotRaiseTheTimeout"},
}, {
	name: "faulty validators set the throughput", file: "transfer/pacing/sample.go",
	original: "throughputs[middle]", replacement: "throughputs[len(paths)-1]",
	detectors: []string{"transfer/pacing.TestFaultyPeersCannotChangeTheRate"},
}, {
	name: "overload: the oldest download is closed", file: "transport/fetch.go",
	original:    "answers.reads[oldestIndex+1:]",
	replacement: "answers.reads",
	detectors:   []string{"transport.TestLargeAnswerCompletesOnADownlinkThatItsCopiesShare"},
}, {
	name: "overload: a faulty announcer takes every retry", file: "ledger/fetch_offers.go",
	original:    "Sources: fetch.sources,",
	replacement: "Sources: fetch.sources[:1],",
	detectors:   []string{"ledger.TestFaultyAnnouncersCannotTakeEveryRetryOfAnOffer"},
}, {
	name: "overload: one claim of a later phase ends readiness", file: "core/peers/peers.go",
	original:    "count >= committee.GetThreshold()",
	replacement: "count > 0",
	detectors:   []string{"node.TestFaultyValidatorCannotMakeAnotherUnready"},
}}
