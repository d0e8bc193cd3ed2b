package mutation

func init() {
	bugs = append(bugs, bug{
		name: "unverified entries prove a missing credit", file: "client/submission/absence.go",
		original: "!slices.Equal(frontier.Hashes, expected.Hashes)", replacement: "slices.Equal(frontier.Hashes, nil)",
		detectors: []string{"../workstation.TestOwnValidatorCannotDenyACredit"},
	}, bug{
		name: "refusal of a receipt has no proof", file: "node/submissions.go",
		original: "if request.Operation == protocol.GetReceipt {", replacement: "if false {",
		detectors: []string{"testing/simulation.TestFirewalledWorkstationsLearnOfARoundThatTheirValidatorMissed"},
	}, bug{
		name: "replaced model is dropped", file: "round/retention.go",
		original: "candidate.IsReplaced || ", replacement: "",
		detectors: []string{"round.TestReplacedModelIsRetainedWithItsManifest"},
	}, bug{
		name: "lost artifacts are requested without a pause", file: "node/catchup/artifacts.go",
		original: "countPasses(digest) > 0 &&", replacement: "false &&",
		detectors: []string{"node/catchup.TestArtifactsThatAllValidatorsLostDelayNoOther"},
	})
}
