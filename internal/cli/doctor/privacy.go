package doctor

import "tavora.example/fedledger/internal/protocol"

// checkPrivacy fails if the policy keeps the hospital's workstations out of all rounds.
func checkPrivacy(status *protocol.Status) []Finding {
	if status.PrivacyObstacle == "" {
		return nil
	}
	return []Finding{{"privacy", SeverityFailure, status.PrivacyObstacle,
		"Compare the policies in docs/privacy-and-finance.md with the hospital's privacy officer."}}
}
