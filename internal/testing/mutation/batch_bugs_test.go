package mutation

func init() { bugs = append(bugs, append(sealingBugs, chainBugs...)...) }

const (
	sealingRuleFile = "node/gateway/sealing_rule.go"
	sealingRuleTest = "node/gateway.TestSealingRule"
)

// sealingBugs removes the clauses of the sealing rule on which credit depends.
var sealingBugs = []bug{{
	name: "sealing ignores the deadline", file: sealingRuleFile,
	original: "case rule.isDue || ", replacement: "case ",
	detectors: []string{sealingRuleTest},
}, {
	name: "sealing spends the last slot", file: sealingRuleFile,
	original: "case rule.isLastOwnSlot:", replacement: "case false:",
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
	original: " || deliverer.bundles.hasChild(sealed)", replacement: "",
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
	original:    "certifier.certificateCount >= maxCertificateCount",
	replacement: "false",
	detectors:   []string{"node/gateway.TestLargeBatchBudgetCannotSpendTheLedgerQuota"},
}}
