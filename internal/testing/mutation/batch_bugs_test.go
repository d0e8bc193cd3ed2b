package mutation

func init() { bugs = append(bugs, append(sealingBugs, chainBugs...)...) }

const (
	sealingRuleFile = "node/gateway/sealing_rule.go"
	sealingFile     = "node/gateway/sealing.go"
	sealingRuleTest = "node/gateway.TestSealingRule"
)

// sealingBugs removes each clause of the sealing rule.
var sealingBugs = []bug{{
	name: "sealing ignores the deadline", file: sealingRuleFile,
	original: "case rule.isDue || ", replacement: "case ",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing waits with nobody missing", file: sealingRuleFile,
	original: " || waiting.arrivingCount+waiting.missingCount == 0:", replacement: ":",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing spends the last slot", file: sealingRuleFile,
	original: "case rule.isLastOwnSlot:", replacement: "case false:",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing keeps the last guest slot", file: sealingFile,
	original: "isLastOwnSlot: !gateway.isGuest(hospital) && ", replacement: "isLastOwnSlot: ",
	detectors: []string{"node/gateway.TestLastGuestSlotDoesNotWaitForTheDeadline"},
}, {
	name: "sealing waits with a full batch", file: sealingRuleFile,
	original: "waiting.readyCount >= rule.maxSize || ", replacement: "",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing waits again for a rebuilt batch", file: sealingRuleFile,
	original: " || waiting.isRebuilding:", replacement: ":",
	detectors: []string{"node/gateway.TestRebuiltBatchDoesNotWaitForTheMemberThatFailed"},
}, {
	name: "sealing has no interval", file: sealingRuleFile,
	original: "intervalStart.Add(rule.interval)", replacement: "intervalStart.Add(time.Hour)",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing interval starts at the oldest update", file: sealingRuleFile,
	original: ".Truncate(rule.interval)", replacement: "",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing interval has no minimum", file: sealingFile,
	original: "max(minSealInterval, ", replacement: "max(0, ",
	detectors: []string{"node/gateway.TestStragglersOnASlowLinkTakeFourBatches"},
}, {
	name: "sealing interval ignores the budget", file: sealingFile,
	original: "gateway.getPhaseLength()/time.Duration(budget)", replacement: "time.Duration(budget)",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing interval ignores the model size", file: sealingFile,
	original: "ComputeSlowLinkTime(batchBytes)", replacement: "ComputeSlowLinkTime(0*batchBytes)",
	detectors: []string{"node/gateway.TestBatchIntervalCoversTheDeliveryOfALargeModel"},
}, {
	name: "sealing ignores a pause", file: sealingRuleFile,
	original: "&& isLinkFast {", replacement: "&& isLinkFast && false {",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing follows a pause on a slow link", file: sealingRuleFile,
	original: "2*rule.lastBatchTime <= rule.interval", replacement: "true",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing follows a pause with a batch in flight", file: sealingRuleFile,
	original: "!rule.isBatchInFlight", replacement: "true",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing ignores uploads in progress", file: sealingRuleFile,
	original: "if waiting.arrivingCount == 0 && ", replacement: "if ",
	detectors: []string{"node/gateway.TestPauseWaitsForAnUploadUntilItStalls"},
}, {
	name: "sealing pause has no minimum", file: sealingRuleFile,
	original: "return rule.minPause + ", replacement: "return ",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing pause ignores the missing", file: sealingRuleFile,
	original: "meanGap*time.Duration(waiting.missingCount)", replacement: "meanGap",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing pause takes simultaneous requests for an infinite rate", file: sealingRuleFile,
	original: "(waiting.firstRequestAt) + rule.minPause", replacement: "(waiting.firstRequestAt)",
	detectors: []string{sealingRuleTest},
}}

var chainBugs = []bug{{
	name: "chain accepts a sibling", file: "round/chain.go",
	original:    "case GetBatchStatus(state,",
	replacement: "case !state.hasCreditedMember(commitment): state.extendChain(batch); case GetBatchStatus(state,",
	detectors:   []string{"round.TestLedgerAcceptsOnlyAChildOfTheHead"},
}, {
	name: "chain count has no limit", file: "round/chain.go",
	original: "return count >= MaxGuestChainCount", replacement: "return false",
	detectors: []string{"round.TestLedgerAcceptsOnlyAChildOfTheHead"},
}, {
	name: "chain increment is not checked", file: "round/batch.go",
	original: "if !isMatch {", replacement: "if !isMatch && false {",
	detectors: []string{"node/custody.TestChildIsAcknowledgedOnlyAsItsParentPlusItsMembers"},
}, {
	name: "chain child is signed without its parent", file: "node/custody/chain.go",
	original: "case parentShard != nil:", replacement: "default:",
	detectors: []string{"node/custody.TestChildWaitsForItsParentOrItsOwnFinalization"},
}, {
	name: "chain parent is not offered again", file: "node/gateway/delivery.go",
	original: " || gateway.hasChild(sealed)", replacement: "",
	detectors: []string{"node/gateway.TestValidatorThatLacksTheParentGetsItForTheChild"},
}, {
	name: "chain repair has no backoff", file: "transfer/fetcher.go",
	original: "<< asked.doublingCount", replacement: "",
	detectors: []string{"node/aggregator.TestAnswersThatQueueOnASlowLinkAreNotRequestedWithoutEnd"},
}, {
	name: "a source that has not begun gets the whole timeout", file: "transfer/fetcher.go",
	original: "|| isBehind &&", replacement: "|| isBehind && false &&",
	detectors: []string{"node/aggregator.TestAnnouncedSumsThatAreWithheldAreReplacedBeforeTheTimeout"},
}, {
	name: "certificates may spend the whole quota", file: "node/gateway/certificate.go",
	original:    "gateway.certificateCount >= maxCertificateCount",
	replacement: "false",
	detectors:   []string{"node/gateway.TestLargeBatchBudgetCannotSpendTheLedgerQuota"},
}}
