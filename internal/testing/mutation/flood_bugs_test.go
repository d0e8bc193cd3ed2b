package mutation

func init() {
	bugs = append(bugs, bug{
		name: "no bound on CBOR items", file: "wire/limits.go",
		original: "itemCount == limits.MaxItemCount", replacement: "false",
		detectors: []string{
			"node.TestArraysOfNullsAreRefusedBeforeTheyAreDecoded", "protocol.TestRequestArraysAreBounded",
		},
	}, bug{
		name: "unsolicited answers are read", file: "transport/receiver.go",
		original: "!messageType.IsSolicited ||", replacement: "true ||",
		detectors: []string{"transport.TestMessagesBeyondTheirTypeNeverReachTheHandler"},
	}, bug{
		name: "work is free", file: "transport/budget/work.go",
		original: "-cost", replacement: "0",
		detectors: []string{
			"transport.TestLaneIsNotReadWhileItsPeerIsInDebt",
			"transport/budget.TestFloodingKeyDelaysNeitherColleaguesNorOtherHospitals",
		},
	}, bug{
		name: "answers pile up for a peer that does not read", file: "transport/fetch.go",
		original: "!isShard &&", replacement: "isShard &&",
		detectors: []string{"transport.TestFetchRequestWaitsWhileEarlierAnswersAreUnread"},
	}, bug{
		name: "unread responses hold no budget", file: "validator/server/exchange.go",
		original: "context.AfterFunc(exchange.ctx, release)", replacement: "release()",
		detectors: []string{"validator/server.TestResponseHoldsItsHospitalsMemoryUntilItIsRead"},
	}, bug{
		name: "responses are built without a reservation", file: "node/budget.go",
		original: "size.Bytes == 0", replacement: "true",
		detectors: []string{"node.TestLargeResponseIsBuiltOnlyOnceItsMemoryIsReserved"},
	}, bug{
		name: "event time is not charged", file: "validator/fair_queue.go",
		original: "source.finishTag = queue.virtualTime + duration", replacement: "source.finishTag = 0",
		detectors: []string{"validator.TestCostlyEventsOfOneSourceDoNotDelayOthers"},
	})
}
