package mutation

// standbyBugs can give a light gateway too many rights, or cost its workstations credit.
var standbyBugs = []bug{{
	name: "standby: a standby submits notices", file: "round/validate.go",
	original:    "committee.IsLightGateway(author) && !payload.Kind.IsCertificate()",
	replacement: "false",
	detectors:   []string{"node.TestLedgerOrdersOnlyTheCertificatesOfAnEnrolledStandby"},
}, {
	name: "standby: anyone signs for a missing standby", file: "ledger/validation.go",
	original:    "task.authorKey == (identity.PublicKey{})",
	replacement: "false",
	detectors:   []string{"node.TestLedgerOrdersOnlyTheCertificatesOfAnEnrolledStandby"},
}, {
	name: "standby: a standby has a validator's quota", file: "ledger/quota.go",
	original:    "case !committee.IsLightGateway(author):",
	replacement: "case true:",
	detectors:   []string{"node.TestLedgerOrdersOnlyTheCertificatesOfAnEnrolledStandby"},
}, {
	name: "standby: a replaced standby signs for the next round", file: "ledger/light_gateway.go",
	original:    "entry.Payload.Round > instance.round",
	replacement: "false",
	detectors:   []string{"node.TestStandbyKeyCountsOnlyInItsOwnRounds"},
}, {
	name: "standby: a replaced standby blocks a proposal", file: "ledger/validation.go",
	original:    "entry.Payload.Round < instance.round",
	replacement: "false",
	detectors:   []string{"node.TestStandbyKeyCountsOnlyInItsOwnRounds"},
}, {
	name: "standby: an evicted payload is validated without end", file: "ledger/light_gateway.go",
	original:    "case !instance.isHeld(entry):",
	replacement: "case !instance.isHeld(entry): queue.addEntry(entry)",
	detectors:   []string{"ledger.TestEvictedPayloadOfALaterRoundLeavesTheValidationQueues"},
}, {
	name: "standby: a standby has remote workstations", file: "core/gateway/slots.go",
	original:    "context.Committee.IsLightGateway(account.Gateway) && account.IsRemote",
	replacement: "false",
	detectors:   []string{"node.TestValidatorsStoreNothingForARemoteClientOfAStandby"},
}, {
	name: "standby: notices ignore a busy standby", file: "round/gateways.go",
	original:    "ListLightGateways(context.Membership.Hospitals)",
	replacement: "ListLightGateways(nil)",
	detectors:   []string{"node.TestStandbyHeartbeatCountsAsWorkInProgress"},
}, {
	name: "standby: a stalled standby keeps its workstations", file: "light/light.go",
	original:    "light.follower.hasLagged(light.peers.GetContactTimeout())",
	replacement: "false",
	detectors:   []string{"light.TestGatewayThatStallsWithinAPhaseIsNotReady"},
}, {
	name: "standby: f validators state an event", file: "light/follower.go",
	original:    "counts[digest] == committee.GetThreshold()",
	replacement: "counts[digest] == committee.GetThreshold()-1",
	detectors:   []string{"light.TestFaultyValidatorsCannotMisleadTheGateway"},
}, {
	name: "standby: a late heartbeat is not reported", file: "transport/client.go",
	original:    "client.silenceTimeout/LateHeartbeatDivisor+extraDelay",
	replacement: "time.Hour",
	detectors:   []string{"transport.TestLateHeartbeatIsReportedBeforeTheCallFails"},
}, {
	name: "members: a suspended one keeps its quota", file: "ledger/quota.go",
	original: "!hospital.IsSuspended", replacement: "true",
	detectors: []string{"node.TestSuspendedMemberOrdersNoCertificate"},
}, {
	name: "members: each has a validator's quota", file: "ledger/quota.go",
	original: "case !committee.IsLightGateway(author):", replacement: "case !author.IsStandby():",
	detectors: []string{"node.TestMemberSpendsOnlyItsOwnQuota"},
}, {
	name: "members: a full block is in order of arrival", file: "ledger/mempool/pending.go",
	original: "return first.rank - second.rank", replacement: "return 0",
	detectors: []string{"ledger/mempool.TestFloodOfMembersDoesNotFillTheNextBlock"},
}, {
	name: "members: their shards stay in memory", file: "node/custody/spill.go",
	original: "len(resident) - limit", replacement: "0",
	detectors: []string{"node/custody.TestShardsBeyondTheMemberPoolMoveToTheDiskAndReturn"},
}}
