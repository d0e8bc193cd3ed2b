package mutation

func init() {
	bugs = append(bugs, bug{
		name: "signatures follow other rules than ZIP-215", file: "identity/ed25519.go",
		original: "voi.VerifyOptionsZIP_215", replacement: "voi.VerifyOptionsFIPS_186_5",
		detectors: []string{"identity.TestVerdictsEqualThoseOfAnIndependentLibrary"},
	})
}
