package mutation

func init() { bugs = append(bugs, checkInBugs...) }

var checkInBugs = []bug{{
	name: "grace period runs during share verification", file: "node/deadline/notice.go",
	original: "timer.isGroupPending != nil && timer.isGroupPending()", replacement: "false",
	detectors: []string{"node/gateway.TestPunctualCheckInIsAdmittedHoweverSlowItsVerification"},
}, {
	name: "each new group pauses the grace period", file: "node/deadline/notice.go",
	original: "if timer.isGroupPending == nil && ", replacement: "if ",
	detectors: []string{"node/gateway.TestFaultyGatewayCannotHoldCheckInOpenWithGroups"},
}, {
	name: "check-ins after the deadline are sealed singly", file: "node/gateway/sealing.go",
	original: " && !sealer.members.isCollectingCheckIns(hospital)", replacement: "",
	detectors: []string{"node/gateway.TestCheckInsAroundTheDeadlineDoNotExhaustTheBudget"},
}, {
	name: "disconnection drops a check-in", file: "node/gateway/member.go",
	original: "if member.checkIn != nil {", replacement: "if false {",
	detectors: []string{"node/gateway.TestPunctualCheckInSurvivesAFailoverAfterTheDeadline"},
}, {
	name: "key agreement accepts the identity", file: "secagg/escrow/multiplication.go",
	original: "if element.IsIdentity() {", replacement: "if false {",
	detectors: []string{"secagg/escrow.TestAlteredCiphertextDoesNotDecrypt"},
}, {
	name: "key agreement omits the ephemeral key", file: "secagg/escrow/encryption.go",
	original: "info, ephemeralKey[:], recipient[:]", replacement: "info, recipient[:]",
	detectors: []string{"secagg/escrow.TestAlteredCiphertextDoesNotDecrypt"},
}}
