package mutation

func init() {
	bugs = append(bugs, bug{
		name: "a log may contradict its witnesses", file: "../audit/witness.go",
		original: "findForkedSource(requirement.heads)", replacement: "findForkedSource(nil)",
		detectors: []string{"../audit.TestVerifyUnderWitnessPolicy"},
	}, bug{
		name: "old cosignatures satisfy the witness policy", file: "../audit/witness.go",
		original: "!signedAt.Before(requirement.notBefore)", replacement: "!signedAt.IsZero()",
		detectors: []string{"../audit.TestVerifyUnderWitnessPolicy"},
	}, bug{
		name: "a witness may have cosigned another head", file: "../audit/witness.go",
		original: " || opened.Text != formatWitnessText(head)", replacement: "",
		detectors: []string{"../audit.TestNobodyInventsAWitnessedHead"},
	})
}
