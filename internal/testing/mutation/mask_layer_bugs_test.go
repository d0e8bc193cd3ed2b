package mutation

// maskLayerBugs can expose an update in an investigation, or give a wrong verdict.
var maskLayerBugs = []bug{{
	name: "layers: one mask layer is investigated", file: "round/investigation/subject.go",
	original:    "case !roster.HasTwoLayers():",
	replacement: "case false:",
	detectors:   []string{"testing/privacy.TestRoundWithOneLayerIsNeverInvestigated"},
}, {
	name: "layers: only mask key is released", file: "node/custody/release.go",
	original:    "shares = escrow.Shares{}",
	replacement: "_ = shares",
	detectors:   []string{"node/custody.TestOnlyMaskKeyIsNotReleasedWhateverTheLedgerStates"},
}, {
	name: "layers: investigation releases both keys", file: "node/custody/release.go",
	original:    "escrow.SelectMaskKey(subject.Layer), escrow.SelfMaskSeed}",
	replacement: "escrow.MaskKey, escrow.SecondMaskKey}",
	detectors:   []string{"testing/privacy.TestOneOpenedLayerExposesNoUpdate"},
}, {
	name: "layers: a restart lets the source of garbage escape", file: "round/investigations.go",
	original: "trigger == auditlog.TriggerSampled && ", replacement: "",
	detectors: []string{"node/investigator.TestSourceIsNamedAlthoughTheHolderOfANeededShareRestarts"},
}, {
	name: "layers: each validator selects its own layer", file: "node/investigator/investigator.go",
	original: "body := wire.Encode(custody.ReleaseLayer(investigator.Store, current.Subject))",
	replacement: "own := *current.Subject; own.Layer = int(investigator.Self) % 2; " +
		"body := wire.Encode(custody.ReleaseLayer(investigator.Store, &own))",
	detectors: []string{"testing/privacy.TestOneOpenedLayerExposesNoUpdate"},
}, {
	name: "layers: layer is released from an uncertified snapshot", file: "node/investigator/investigator.go",
	original:    "case !isOpeningCertified:",
	replacement: "case false:",
	detectors:   []string{"testing/privacy.TestNoLayerIsReleasedBeforeAQuorumHasDerivedIt"},
}, {
	name: "layers: recovery releases the second key of a credited member", file: "secagg/mask/unmasking.go",
	original:    "SecretReference{position, escrow.SelfMaskSeed}",
	replacement: "SecretReference{position, escrow.SecondMaskKey}",
	detectors:   []string{"testing/privacy.TestCloseReleasesTheSeedOrBothKeys"},
}, {
	name: "layers: recovery releases the seed of a dropout", file: "secagg/mask/unmasking.go",
	original:    "SecretReference{position, escrow.SecondMaskKey}",
	replacement: "SecretReference{position, escrow.SelfMaskSeed}",
	detectors:   []string{"testing/privacy.TestCloseReleasesTheSeedOrBothKeys"},
}, {
	name: "layers: both layers have one key", file: "secagg/escrow/deal.go",
	original:    "return dealPolynomials(domain,",
	replacement: "copy(polynomials[SecondMaskKey:], polynomials); return dealPolynomials(domain,",
	detectors:   []string{"testing/privacy.TestOneOpenedLayerExposesNoUpdate"},
}, {
	name: "layers: second mask key may be the identity", file: "secagg/escrow/open.go",
	original:    "err != nil || IsIdentity(",
	replacement: "err != nil || secret == MaskKey && IsIdentity(",
	detectors:   []string{"secagg/escrow.TestEachPolynomialOfTwoMaskLayersIsChecked"},
}, {
	name: "layers: workstation accepts any layer count", file: "protocol/mask_layers.go",
	original:    "roster.MaskLayerCount != expectedCount || ",
	replacement: "",
	detectors:   []string{"client/submission.TestInvalidRostersAreRefused"},
}, {
	name: "layers: keys alone open the commitments of a dropout", file: "secagg/layerproof/member.go",
	original:    "maskKey, secrets[escrow.SelfMaskSeed])",
	replacement: "maskKey)",
	detectors:   []string{"secagg/layerproof.TestBlindingDependsOnTheKeyAndTheSeed"},
}, {
	name: "layers: validator acknowledges without checking the evidence", file: "node/custody/shards.go",
	original:    "err == nil && needsEvidence",
	replacement: "false && needsEvidence",
	detectors:   []string{"node/custody.TestBatchWithoutValidEvidenceIsNotAcknowledged"},
}, {
	name: "layers: f validators decide a verdict", file: "round/investigation/investigation.go",
	original:    "matchCount < investigation.threshold",
	replacement: "matchCount < investigation.threshold-1",
	detectors:   []string{"node/investigator.TestFaultyValidatorsNeitherConvictNorAcquit"},
}, {
	name: "layers: roster does not wait for the verdicts", file: "round/execute.go",
	original:    "RosterNotice && phase == protocol.PhaseCheckIn && !isInvestigating",
	replacement: "RosterNotice && phase == protocol.PhaseCheckIn",
	detectors:   []string{"node/investigator.TestOnlyTheRosterWaitsForTheVerdicts"},
}, {
	name: "layers: flipped bit convicts a hospital", file: "secagg/layerproof/prover.go",
	original:    "checksum != prover.checksum",
	replacement: "false",
	detectors:   []string{"secagg/layerproof.TestFlippedBitGivesNoEvidence"},
}, {
	name: "layers: bit that flips before the upload counts as a mask", file: "secagg/layerproof/prover.go",
	original:    "field.SubtractVector(chunk, layerChunk)",
	replacement: "",
	detectors:   []string{"node/investigator.TestBitThatFlipsBeforeTheUploadConvictsNobody"},
}}
