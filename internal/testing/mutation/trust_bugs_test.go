package mutation

// trustBugs can make a node or an auditor accept a forged history.
var trustBugs = []bug{{
	name: "a model of an ended epoch is exported", file: "cli/model_source.go",
	original: "&& source.opening.Domain.Epoch == verifier.GetEpoch()", replacement: "",
	detectors: []string{"cli.TestEndedEpochSuppliesNoModelIfOneValidatorIsHonest"},
}, {
	name: "an isolated validator keeps its share key", file: "node/node.go",
	original: "node.shareKeys.deleteKeysAfterIsolation()", replacement: "",
	detectors: []string{"node.TestIsolatedValidatorsDeleteTheirShareKeysAndKeepTheRound"},
}, {
	name: "a receipt replaces unproven pins", file: "client/submission/pins.go",
	original: "addPin(slices.Clone(trust.pins), ", replacement: "addPin(nil, ",
	detectors: []string{"../workstation.TestWithheldPrefixesAreCheckedAtTheNextHonestAnswer"},
}, {
	name: "a name outlives its enrollments", file: "../workstation/certified_name.go",
	original: "name.EnrollmentDigest == opening.GetEnrollmentDigest(client.hospital)", replacement: "true",
	detectors: []string{"../workstation.TestGatewayCannotDenyTheCreditOfANameThatACertifiedKeyHasTaken"},
}, {
	name: "a proven departure deletes nothing", file: "node/departure.go",
	original: "detector.state.Domain.Epoch < detector.provenEpoch || ", replacement: "",
	detectors: []string{"node.TestValidatorWithOneRemainingPeerDeletesItsSecrets"},
}, {
	name: "any departure deletes the secrets", file: "node/departure.go",
	original: " || extended.GetCommittee().FindIndex(node.self) >= 0", replacement: "",
	detectors: []string{"node.TestProofOfAnotherValidatorsDepartureDeletesNothing"},
}, {
	name: "any validator confirms the epoch", file: "../workstation/epoch_poll.go",
	original: "gateway.Hospital == client.hospital && ", replacement: "",
	detectors: []string{"../workstation.TestOwnValidatorThatCatchesUpReplacesThePollOnlyForItsConfirmedEpoch"},
}, {
	name: "blocks before the peers prove their epochs", file: "node/trust.go",
	original: " || guard.catchup.IsReturning()", replacement: "",
	detectors: []string{"node/catchup.TestReturningValidatorFinalizesNoBlockOfAnEndedEpoch"},
}, {
	name: "a lagging validator votes in an ended epoch", file: "node/trust.go",
	original: " || kind == consensus.KindTimeout", replacement: "",
	detectors: []string{"node/catchup.TestLaggingValidatorDoesNotVoteInAnEpochProvenToHaveEnded"},
}, {
	name: "standby: a returning gateway asks for no later epoch", file: "light/trust.go",
	original:    "isUnanimous || hasWaited ||",
	replacement: "isUnanimous || hasWaited || true ||",
	detectors:   []string{"light.TestReturningGatewayWaitsForLaterEpochs"},
}, {
	name: "ended epochs still certify", file: "auditlog/verifier.go",
	original: "if position < len(verifier.changes) &&", replacement: "if false &&",
	detectors: []string{
		"node/catchup.TestEndedEpochCannotReplaceTheLog", "node/catchup.TestEndedEpochCannotShowAWorkstationARound",
		"testing/simulation.TestGrowingConsortiumRefusesEndedEpochs",
	},
}, {
	name: "a wiped validator forgets its epochs", file: "core/config.go",
	original: "verifier.Extend(trusted)", replacement: "verifier.Extend(nil)",
	detectors: []string{"node/catchup.TestEndedEpochCannotReplaceTheLog"},
}, {
	name: "a wiped validator votes in an ended epoch", file: "node/trust.go",
	original: "return kind.IsLedger() &&", replacement: "return false &&",
	detectors: []string{"node/catchup.TestEndedEpochCannotReplaceTheLog"},
}, {
	name: "a stored part of a snapshot is not verified", file: "node/catchup/snapshot_parts.go",
	original: "wire.HashBytes(encoded.Parts[index]) != digest {", replacement: "false {",
	detectors: []string{"node/catchup.TestDamagedPartOnTheDiskCompletesNoSnapshot"},
}, {
	name: "snapshot before the peers prove their epochs", file: "node/catchup/history_exchange.go",
	original: "return slices.ContainsFunc(", replacement: "return false && slices.ContainsFunc(",
	detectors: []string{"node/catchup.TestValidatorOfflineAcrossChangesFollowsItsOneHonestPeer"},
}, {
	name: "any log extends the own one", file: "auditlog/prefix.go",
	original: "return prefix.Root == earlier.Root, nil", replacement: "return true, nil",
	detectors: []string{"node/catchup.TestRewrittenLogHaltsTheValidator"},
}, {
	name: "a halted validator votes", file: "node/trust.go",
	original: "return kind != wire.KindHistoryRequest && kind != wire.KindHistory", replacement: "return false",
	detectors: []string{"node/catchup.TestRewrittenLogHaltsTheValidator"},
}, {
	name: "epoch proofs keep their padding", file: "auditlog/epochs.go",
	original: "verifier.CanonicalizeProof(proof)", replacement: "proof, error(nil)",
	detectors: []string{"node/catchup.TestEpochProofIsStoredInCanonicalForm"},
}, {
	name: "a log may contradict its witnesses", file: "../audit/witness.go",
	original: "findForkedSource(currentHeads)", replacement: "findForkedSource(nil)",
	detectors: []string{"../audit.TestVerifyUnderWitnessPolicy"},
}, {
	name: "old cosignatures satisfy the witness policy", file: "../audit/witness.go",
	original: "!signedAt.Before(requirement.notBefore)", replacement: "!signedAt.IsZero()",
	detectors: []string{"../audit.TestVerifyUnderWitnessPolicy"},
}, {
	name: "a witness may have cosigned another head", file: "../audit/witness.go",
	original: " || opened.Text != formatWitnessText(head)", replacement: "",
	detectors: []string{"../audit.TestNobodyInventsAWitnessedHead"},
}, {
	name: "certificates of another committee are adopted", file: "ledger/consensus/message.go",
	original: "envelope.CommitteeID != 0 &&", replacement: "false &&",
	detectors: []string{"ledger/consensus.TestVotesThatNameAnotherCommitteeAreIgnored"},
}, {
	name: "votes do not sign their committee", file: "round/state.go",
	original: "state.Committee.BindKeys(snapshot.EpochStartRoot)", replacement: "",
	detectors: []string{"node/catchup.TestCertificatesOfAnAbandonedEpochDoNotStallTheLedger"},
}, {
	name: "a branch halts before peers can prove a later epoch", file: "node/catchup/epoch_branch.go",
	original: "len(conflicts) < committee.GetQuorum() &&", replacement: "false &&",
	detectors: []string{"node/catchup.TestForgedStartOfItsLastEpochDoesNotHaltAnOfflineValidator"},
}, {
	name: "a branch that one peer serves halts", file: "node/catchup/epoch_branch.go",
	original: "max(committee.GetQuorum()-1, committee.GetThreshold())", replacement: "1",
	detectors: []string{"node/catchup.TestAbandonedEpochHaltsOnlyItsHolderAfterAnotherChange"},
}}
