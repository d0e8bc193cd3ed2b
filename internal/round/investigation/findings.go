package investigation

// Finding is a copy of the status of one Case, which is safe to use outside the event loop.
type Finding struct {
	Round    uint64
	Hospital string
	Status   Status
}

// ListFindings returns the cases of open.
func ListFindings(open []*Investigation) (findings []Finding) {
	for _, investigation := range open {
		for _, hospital := range investigation.Cases {
			findings = append(findings, Finding{investigation.Round, hospital.Hospital, hospital.Status})
		}
	}
	return findings
}
