package mutation

// failoverBug removes one rule of package failover.
type failoverBug struct{ name, original, replacement, detector string }

const (
	driverDirectory = "../../../workstation/"
	probeDetector   = "../workstation.TestProbeRedialsAnIdleConnectionAndSkipsAValidatorThatIsNotReady"
)

// failoverBugs is keyed by the file's path from that package.
var failoverBugs = map[string][]failoverBug{
	"selection.go": {
		{"healthy own gateway is probed", "index == 0 &&", "index < 0 &&", "client/failover.TestSelection"},
		{
			"silent own gateway is used without a probe", " && !machine.isBreakerOpen[gateway]", "",
			"client/failover.TestCircuitBreakerOpensAndCloses",
		},
		{
			"silent gateway keeps its turn", "timeout = hedgeDelay", "timeout += 0",
			"client/failover.TestCircuitBreakerOpensAndCloses",
		},
		{
			"recovered gateway has no turn", "timeout = hedgeDelay", "timeout = 0",
			"client/failover.TestCircuitBreakerOpensAndCloses",
		},
		{
			"silent gateway delays the hedge", "!operation.machine.isBreakerOpen[listed.gateway] && ", "",
			"client/failover.TestCircuitBreakerOpensAndCloses",
		},
		{"probes are not hedged", "now, hedgeDelay, output", "now, time.Hour, output", "client/failover.TestSelection"},
		{"hedged probes do not double", "slotCount++", "slotCount += 0", "client/failover.TestSelection"},
		{"all gateways are probed at once", "slotCount--", "slotCount += 0", "client/failover.TestSelection"},
		{"probes continue past a ready gateway", "return // It waits", "// It waits", "client/failover.TestSelection"},
		{
			"first answer wins", "ready.probeDuration + orderTimeout", "ready.probeDuration",
			"client/failover.TestSelection",
		},
		{
			"turn ignores the round-trip time", "ready.probeDuration + orderTimeout", "orderTimeout",
			"client/failover.TestSelection",
		},
		{
			"search is unlimited", "remainingCount--", "remainingCount += 0",
			"client/failover.TestOutageCostsOneSearchAndTwoProbesForEachBackoff",
		},
		{
			"local gateway has no backoff", "if probed.isLocal {", "if false {",
			"client/failover.TestOutageCostsOneSearchAndTwoProbesForEachBackoff",
		},
		{
			"local probe waits for an outage", "case !local.hasFailed():",
			"case !local.hasFailed() || !operation.isInOutage:",
			"client/failover.TestLocalProbeDoesNotWaitForDroppedProbes",
		},
		{
			"own validator is not asked after a refusal", " && !operation.isInOutage:", ":",
			"client/failover.TestOneHospitalCannotMakeARefusalFinal",
		},
		{
			"own validator is asked again before others", "operation.hasRefused[gateway.Key] && !operation.isInOutage",
			"false", "client/failover.TestSelection",
		},
		{
			"remote validator is asked after a refusal", "if !operation.hasRefused[gateway.Key] {", "if true {",
			"client/failover.TestRemoteValidatorIsAskedOnlyUntilItRefuses",
		},
		{
			"unanswered probe stops the search", "operation.machine.config.SilenceTimeout", "time.Hour",
			"client/failover.TestSearchRestartsInOrderAfterAnOutage",
		},
		{
			"outage probes do not rotate", "return left.probedAt.Compare(right.probedAt)", "return 0",
			"client/failover.TestSearchRestartsInOrderAfterAnOutage",
		},
		{
			"topology is not refreshed", "NeedsTopologyRefresh = true", "NeedsTopologyRefresh = false",
			"client/failover.TestOutageCostsOneSearchAndTwoProbesForEachBackoff",
		},
		{
			"search does not restart after an outage", "listed.state = candidateUnknown", "listed.state += 0",
			"client/failover.TestSearchRestartsInOrderAfterAnOutage",
		},
		{
			"unprobed gateway loses its turn", "earlier.state == candidateUnknown || ", "",
			"client/failover.TestSearchRestartsInOrderAfterAnOutage",
		},
		{
			"own gateway stays in its backoff after an outage", "listed.backoff = backoff{}", "",
			"client/failover.TestOwnGatewayIsPreferredWhenAllReturnTogether",
		},
	},
	"backoff.go": {
		{
			"backoff does not grow", "extended.retryCount++", "",
			"client/failover.TestOutageCostsOneSearchAndTwoProbesForEachBackoff",
		},
		{
			"backoff is unlimited", "retryCount), maxBackoff)", "retryCount), time.Hour)",
			"client/failover.TestOutageCostsOneSearchAndTwoProbesForEachBackoff",
		},
		{"backoff has no jitter", "int64(delay/2)", "1", "client/failover.TestBackoffHasJitter"},
	},
	"machine.go": {
		{
			"circuit breaker never opens", "= verdict == VerdictSilent", "= false",
			"client/failover.TestCircuitBreakerOpensAndCloses",
		},
		{
			"circuit breaker never closes", "= verdict == VerdictSilent",
			"= verdict == VerdictSilent || machine.isBreakerOpen[gateway]",
			"client/failover.TestCircuitBreakerOpensAndCloses",
		},
		{
			"pending probe is repeated", "; isPending {", "; isPending && false {",
			"client/failover.TestOperationsShareAPendingProbe",
		},
		{
			"unused connections stay open", "gateway == machine.lastServing {", "true {",
			"../workstation.TestOnlyTheLastGatewayStaysConnected",
		},
		{
			"serving connection is closed", "gateway == machine.lastServing {", "false {",
			"../workstation.TestOnlyTheLastGatewayStaysConnected",
		},
		{
			"probed connection is not reused", "countMissingAttempts() > 0 &&", "countMissingAttempts() > 9 &&",
			"../workstation.TestAttemptReusesTheConnectionOfItsProbe",
		},
	},
	"order.go": {
		{
			"orders collide", "(ownIndex+1+offset)", "(ownIndex+1+(offset+ownIndex)%(len(cycle)-1))",
			"client/failover.TestOrdersFormALatinSquare",
		},
		{
			"last local gateway is not preferred", "max(0, slices.Index(topology.LocalGateways, preferred))", "0",
			"client/failover.TestSecondLocalGatewayPrecedesOtherHospitalsAndStaysPreferred",
		},
	},
	"attempt.go": {
		{"stall timeout does not double", "attempt.doublingCount++", "", "client/failover.TestSelection"},
		{
			"doubled timeout overflows", "duration > math.MaxInt64>>count", "false",
			"client/failover.TestDoubledDurationDoesNotOverflow",
		},
		{
			"one failure leaves the own gateway", "if failed.hasFailedAttempt {", "if true {",
			"../workstation.TestLostConnectionReturnsToTheOwnGateway",
		},
		{
			"failing own gateway is never left", "if failed.hasFailedAttempt {", "if false {",
			"client/failover.TestSelection",
		},
		{
			"each attempt starts a new search", "failed.hasFailedAttempt = true", "clear(operation.candidates)",
			"../workstation.TestSlowHeartbeatsCauseFewDialsAndProbes",
		},
		{
			"slow own batch is forgotten", "credited.IsAtOwnGateway()", "false",
			"../workstation.TestSlowOwnGatewayKeepsItsBatchExclusive",
		},
	},
	"operation.go": {
		{
			"attempt never stalls", "!now.Before(attempt.stallAt)", "now.After(attempt.stallAt.Add(time.Minute))",
			"client/failover.TestSearchContinuesWhileAProofIsAwaited",
		},
	},
	"refusal.go": {
		{
			"repeated refusals count toward f+1", " && !operation.hasRefused[attempt.Gateway.Key]", "",
			"client/failover.TestOneHospitalCannotMakeARefusalFinal",
		},
		{
			"refusal of a gateway without a vote counts", "topology.isValidator(attempt.Gateway) && ", "",
			"client/failover.TestOneHospitalCannotMakeARefusalFinal",
		},
		{
			"mixed refusals are never final", " && len(refusals) < 2*threshold-1", "",
			"client/failover.TestFindAgreedRefusal",
		},
		{
			"refusals are collected in turn", "min(len(operation.refusals), ", "min(1, ",
			"../workstation.TestUnprovenRefusalsAreCollectedConcurrently",
		},
		{
			"too many refusals are collected", "threshold-len(operation.refusals)", "threshold",
			"../workstation.TestUnprovenRefusalsAreCollectedConcurrently",
		},
		{
			"no proof is requested", "return ProofWithTimeout", "return ProofSkipped",
			"../workstation.TestOneValidatorProvesALateUpload",
		},
		{
			"each refusal costs a proof timeout", "isProofRequested = true", "isProofRequested = false",
			"../workstation.TestFalseRefusalsCostOneProofTimeout",
		},
		{
			"invalid request waits for a proof", "refusal.Code == protocol.RefusalInvalid || ", "",
			"../workstation.TestUnprovenRefusalsAreCollectedConcurrently",
		},
		{
			"proof behind a firewall times out", "return ProofAwaited", "return ProofWithTimeout",
			"../workstation.TestRefusedUploadEndsWithItsRound",
		},
		{
			"awaited proof stops the search", "operation.machine.config.SilenceTimeout", "time.Hour",
			"client/failover.TestSearchContinuesWhileAProofIsAwaited",
		},
	},
	"overdue.go": {
		{
			"rebuilt batch restarts its timeout", "if attempt.batch != nil {", "if false {",
			"client/failover.TestMembersOfAnOverdueBatchAreStaggered",
		},
		{
			"members are not staggered", "len(batch.Members)-position", "0*position",
			"client/failover.TestMembersOfAnOverdueBatchAreStaggered",
		},
		{
			"uploads have no lead time", " - uploadLeadTime", "",
			"client/failover.TestMembersOfAnOverdueBatchAreStaggered",
		},
		{
			"batch has no minimum timeout", "max(firstDelay, minBatchTimeout)", "firstDelay",
			"client/failover.TestMembersOfAnOverdueBatchAreStaggered",
		},
		{
			"large batch gets only the grace period", "dispersalFactor * ", "",
			"client/failover.TestMembersOfAnOverdueBatchAreStaggered",
		},
		{
			"own batch is not exclusive", "other.batch != nil &&", "false &&",
			"client/failover.TestBatchIsExclusiveAgainstOtherHospitalsWithinItsStatedTime",
		},
		{
			"batch is exclusive within its hospital", " && !attempt.IsAtOwnGateway()", "",
			"client/failover.TestBatchIsExclusiveAgainstOtherHospitalsWithinItsStatedTime",
		},
		{
			"batch is exclusive after its stated time", "other.stallAt.Sub(now)", "time.Hour",
			"client/failover.TestBatchIsExclusiveAgainstOtherHospitalsWithinItsStatedTime",
		},
		{
			"unrequested median counts", " || !slices.Contains(batch.statusSources, source)", "",
			"client/failover.TestUnrequestedMedianDoesNotMakeABatchOverdue",
		},
		{"unknown median counts", "median <= 0 ||", "median < 0 ||", "../workstation.TestOverdueBatchStartsAFailover"},
		{
			"one validator supplies every median", "len(batch.statusSources)%len(sources)", "0",
			"../workstation.TestOverdueBatchStartsAFailover",
		},
		{
			"gateway supplies its own median", "return source == attempt.Gateway", "return false",
			"../workstation.TestOverdueBatchStartsAFailover",
		},
		{
			"batch is overdue at the median", "now.Sub(batch.committedAt)/overdueFactor", "now.Sub(batch.committedAt)",
			"../workstation.TestOverdueBatchStartsAFailover",
		},
		{
			"median does not advance the next request", "batch.nextPollAt = batch.committedAt", "_ = batch.committedAt",
			"../workstation.TestOverdueBatchStartsAFailover",
		},
		{
			"requests for the median are rare", " / pollIntervalDivisor", "",
			"../workstation.TestOverdueBatchStartsAFailover",
		},
	},
	driverDirectory + "probe.go": {
		{
			"closed idle connection fails a probe", "if err == nil || errors.Is(err, errNotReady)",
			"if true || errors.Is(err, errNotReady)", probeDetector,
		},
		{"validator that is not ready is used", "return errNotReady", "return nil", probeDetector},
		{
			"probe has no timeout", "max(failover.MinStallTimeout,", "max(time.Hour,",
			"../workstation.TestUnansweredProbeIsRepeated",
		},
		{
			"rejected key fails a probe", "errors.Is(err, transport.ErrKeyRejected)",
			"errors.Is(nil, transport.ErrKeyRejected)", "../workstation.TestKeyThatAllHandshakesRejectIsRefused",
		},
	},
	driverDirectory + "update.go": {
		{
			"countersignatures are unlimited", "count < maxCountersignCount", "count >= 0",
			"../workstation.TestGatewayGetsALimitedNumberOfCountersignatures",
		},
		{
			"stated time is not capped", "response.ReceiptWithin, maxWait", "response.ReceiptWithin, 10*maxWait",
			"../workstation.TestMissedReceiptTimeAddsAnAttempt",
		},
	},
}

func init() {
	for file, fileBugs := range failoverBugs {
		for _, listed := range fileBugs {
			bugs = append(bugs, bug{
				name: "failover: " + listed.name, file: "client/failover/" + file,
				original: listed.original, replacement: listed.replacement, detectors: []string{listed.detector},
			})
		}
	}
}
