package mutation

func init() {
	bugs = append(bugs, bug{
		name: "spool: all updates stay in memory", file: "node/gateway/upload_storage.go",
		original: "freeCount <= 0", replacement: "freeCount <= -1000",
		detectors: []string{"node/gateway.TestUpdatesBeyondTheMemoryAreSummedOnArrivalAndDeletedWhenFinalized"},
	}, bug{
		name: "spool: a dropped member stays in the sum", file: "node/gateway/upload_vector.go",
		original: "applyTerms(subtracted,", replacement: "applyTerms(subtracted[:0],",
		detectors: []string{"node/gateway.TestSpooledMemberWithAWrongFingerprintIsBlamedAndSubtracted"},
	}, bug{
		name: "spool: a blocked connection holds no memory", file: "node/gateway/upload_storage.go",
		original: "upload.isReading.Load() ||", replacement: "",
		detectors: []string{"node/gateway.TestReplacedUploadCountsAsMemoryWhileItsConnectionIsBlocked"},
	}, bug{
		name: "spool: a corrupt file is blamed on its workstation", file: "node/gateway/upload_vector.go",
		original: "!= update.checksums[index]", replacement: "== 0",
		detectors: []string{"node/gateway.TestSpoolFailureBlamesNobodyAndLosesNoCredit"},
	}, bug{
		name: "heap: the container's limit is ignored", file: "validator/heap/heap.go",
		original: "min(limitBytes, getAvailableBytes()/5*4)", replacement: "limitBytes",
		detectors: []string{"validator/heap.TestReserveAndGarbageStayWithinTheContainerLimit"},
	}, bug{
		name: "handshakes: all addresses are one source", file: "transport/handshake.go",
		original: "min(address.BitLen(), 64)", replacement: "0",
		detectors: []string{
			"transport.TestHandshakeFloodEvictsOnlyItsOwnConnections",
			"transport.TestHandshakeFloodDelaysAnotherSourceByOneHandshake",
		},
	})
}
