package migration

import (
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// These types are the log entries as version 1 wrote them. Package auditlog describes the fields.
type (
	header struct {
		Type  string `json:"type"`
		Round uint64 `json:"round"`
	}
	genesisEntry struct {
		header
		Version int         `json:"version"`
		Ledger  wire.Digest `json:"ledger"`
	}
	roundOpenEntry struct {
		header
		Epoch          uint64      `json:"epoch"`
		OpeningDigest  wire.Digest `json:"opening_digest"`
		SnapshotDigest wire.Digest `json:"snapshot_digest"`
		ModelDigest    wire.Digest `json:"model_digest"`
	}
	rosterEntry struct {
		header
		RosterDigest     wire.Digest `json:"roster_digest"`
		OpeningDigest    wire.Digest `json:"opening_digest"`
		WorkstationCount int         `json:"workstation_count"`
		SampleCount      uint64      `json:"sample_count"`
		Time             time.Time   `json:"time"`
	}
	contributionEntry struct {
		header
		Workstation  string             `json:"workstation"`
		Hospital     string             `json:"hospital"`
		SampleCount  uint32             `json:"sample_count"`
		UpdateDigest wire.Digest        `json:"update_digest"`
		BatchBinding wire.Digest        `json:"batch_binding"`
		Signature    identity.Signature `json:"signature"`
	}
	resultEntry struct {
		header
		Outcome           string      `json:"outcome"`
		ContributionCount int         `json:"contribution_count"`
		DropoutCount      int         `json:"dropout_count"`
		SampleCount       uint64      `json:"sample_count"`
		AggregateDigest   wire.Digest `json:"aggregate_digest,omitzero"`
		ModelDigest       wire.Digest `json:"model_digest"`
		IsModelApplied    bool        `json:"model_applied"`
		AbortReason       string      `json:"abort_reason,omitempty"`
		Time              time.Time   `json:"time"`
	}
	equivocationEntry struct {
		header
		Hospital string `json:"hospital"`
		Epoch    uint64 `json:"epoch"`
		View     uint64 `json:"view"`
		Evidence []byte `json:"evidence"`
	}
	epochEntry struct {
		header
		Epoch      uint64           `json:"epoch"`
		Validators []epochValidator `json:"validators"`
	}
	epochValidator struct {
		Hospital string             `json:"hospital"`
		Address  string             `json:"address"`
		Key      identity.PublicKey `json:"key"`
	}
	proposalEntry struct {
		header
		Proposal uint64    `json:"proposal"`
		Hospital string    `json:"hospital"`
		Change   change    `json:"change"`
		Expires  time.Time `json:"expires"`
	}
	approvalEntry struct {
		header
		Proposal uint64 `json:"proposal"`
		Hospital string `json:"hospital"`
	}
	decisionEntry struct {
		header
		Proposal  uint64   `json:"proposal"`
		Outcome   string   `json:"outcome"`
		Approvers []string `json:"approvers"`
		Reason    string   `json:"reason,omitempty"`
	}
	hospitalEntry struct {
		header
		Hospital    string             `json:"hospital"`
		Address     string             `json:"address"`
		Key         identity.PublicKey `json:"key"`
		Quota       int                `json:"quota"`
		IsSuspended bool               `json:"suspended,omitempty"`
		IsRemoved   bool               `json:"removed,omitempty"`
	}
	workstationEntry struct {
		header
		Workstation    string             `json:"workstation"`
		Hospital       string             `json:"hospital"`
		Key            identity.PublicKey `json:"key"`
		MaxSampleCount uint32             `json:"max_sample_count"`
		IsRevoked      bool               `json:"revoked,omitempty"`
	}
	auditorEntry struct {
		header
		Auditor   string             `json:"auditor"`
		Key       identity.PublicKey `json:"key"`
		IsRemoved bool               `json:"removed,omitempty"`
	}
)
