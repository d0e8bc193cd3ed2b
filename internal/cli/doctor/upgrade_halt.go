package doctor

import "tavora.example/fedledger/internal/protocol"

func checkUpgradeHalt(status *protocol.Status) []Finding {
	if status.UpgradeHalt == nil {
		return nil
	}
	return []Finding{{"upgrade", SeverityWarning, status.UpgradeHalt.String(),
		"Follow 'The ordered halt' in docs/upgrading.md, or vote to go on with 'fedledger governance end-halt'."}}
}
