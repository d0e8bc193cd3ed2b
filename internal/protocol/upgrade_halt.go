package protocol

import "fmt"

// UpgradeHalt is a process's view of a ledger that a quorum has halted for an upgrade.
type UpgradeHalt struct {
	// IsReady reports that the validator has the whole log, and has synced the certified snapshot of the halt. A light
	// gateway stores neither, and is always ready.
	IsReady bool `json:"ready"`
	// EndVoters lists the hospitals that have voted to go on without an upgrade. A light gateway knows none.
	EndVoters []string `json:"end_voters,omitempty"`
}

func (halt *UpgradeHalt) String() string {
	text := "a quorum has halted the ledger for an upgrade, and this process is ready for it"
	if !halt.IsReady {
		text = "a quorum has halted the ledger for an upgrade; keep this validator running until it has stored the " +
			"checkpoint and the log"
	}
	if len(halt.EndVoters) > 0 {
		text += fmt.Sprintf("; %q voted to go on without it", halt.EndVoters)
	}
	return text
}
