package doctor

import (
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// checkPrivacy fails if the policy keeps the hospital's workstations out of all rounds.
func checkPrivacy(status *protocol.Status) []Finding {
	if status.PrivacyObstacle == "" {
		return nil
	}
	return []Finding{{"privacy", SeverityFailure, status.PrivacyObstacle,
		"Compare the policies in docs/privacy-and-finance.md with the hospital's privacy officer."}}
}

// describeFoundingObstacle is protocol.Status.PrivacyObstacle for study 0, which the status has only in its rounds.
func describeFoundingObstacle(overview *governance.Overview, hospital string) string {
	study := membership.Study{
		Settings: overview.Settings, Acceptances: membership.Acceptances{hospital: overview.Acceptance},
		IsBudgetExhausted: overview.Studies[0].State == governance.StudyOutOfBudget,
	}
	return study.DescribePrivacyObstacle(hospital)
}
