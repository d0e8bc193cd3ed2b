package protocol

import (
	"time"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// Phase is the stage of a round on the ledger.
type Phase uint8

// Phases, in order.
const (
	PhaseCheckIn Phase = 1 + iota
	PhaseSubmit
	PhaseRecovery
)

func (phase Phase) String() string {
	if names := []string{"starting", "check_in", "submit", "recovery"}; int(phase) < len(names) {
		return names[phase]
	}
	return "unknown"
}

// MarshalText implements encoding.TextMarshaler.
func (phase Phase) MarshalText() ([]byte, error) { return []byte(phase.String()), nil }

// Status is one validator's own view of the ledger, for operators and benchmarks.
type Status struct {
	Hospital string `json:"hospital"`
	// IsLightGateway reports a standby or the gateway of a member. It has no view, height, leader or log.
	IsLightGateway bool `json:"light_gateway,omitempty"`
	// IsStandby reports that the process is the standby gateway of Hospital.
	IsStandby bool `json:"standby,omitempty"`
	// IsIsolated reports a process that has caught up, but whose heartbeats or deliveries no quorum accepts.
	IsIsolated bool `json:"isolated,omitempty"`
	// IsKeyRejected reports that the validators do not admit the process's key, as after its removal or replacement.
	IsKeyRejected bool `json:"key_rejected,omitempty"`
	// HasDeparted reports a validator that a quorum has removed or replaced.
	HasDeparted bool `json:"departed,omitempty" cbor:",omitempty"`
	// IsReady reports that the process has caught up, and is not isolated.
	IsReady bool      `json:"ready"`
	Time    time.Time `json:"time"`
	Epoch   uint64    `json:"epoch"`
	View    uint64    `json:"view"`
	Height  uint64    `json:"height"`
	Leader  int       `json:"leader"`
	Quorum  int       `json:"quorum"`
	Round   uint64    `json:"round"`
	Phase   Phase     `json:"phase"`
	// Study names that of Round. It is empty for study 0, and at a light gateway whose hospital has not joined it.
	Study string `json:"study,omitempty"`
	// LogSize counts the entries of finalized blocks, and CheckpointSize those that a quorum has signed.
	LogSize        int64        `json:"log_size"`
	CheckpointSize int64        `json:"checkpoint_size"`
	Peers          []PeerHealth `json:"peers"`
	// MemberStandby is what the validators tell a member's gateway about its hospital's standby, or nil.
	MemberStandby *StandbyHealth `json:"member_standby,omitempty"`
	// Conflict is empty unless the validator has halted because the ledger has two certified histories.
	Conflict string `json:"conflict,omitempty"`
	// UpgradeHalt is nil unless a quorum has halted the ledger for an upgrade.
	UpgradeHalt *UpgradeHalt `json:"upgrade_halt,omitempty"`
	// Privacy is the policy. PrivacyObstacle says why it keeps all workstations of Hospital out of rounds, if it does.
	Privacy         string `json:"privacy,omitempty"`
	PrivacyObstacle string `json:"privacy_obstacle,omitempty"`
	// PrivacyBudget is nil without differential privacy.
	PrivacyBudget *differential.Budget   `json:"privacy_budget,omitempty"`
	Uncharged     differential.Uncharged `json:"uncharged,omitzero"`
	// UpdateBits and PackingObstacle are the results of membership.Study.DescribePacking for Round.
	UpdateBits      int    `json:"update_bits,omitempty"`
	PackingObstacle string `json:"packing_obstacle,omitempty"`
	// ConfirmedEpoch is the latest epoch that the validator knows, also while it catches up. It is 0 if the validator
	// has halted, or if it has been out of contact and still waits for its peers to prove later ones.
	ConfirmedEpoch uint64 `json:"confirmed_epoch,omitempty"`
	// Fingerprint identifies the epochs up to TrustedEpoch, the latest that the validator has accepted. Both are zero
	// at a light gateway.
	TrustedEpoch uint64      `json:"trusted_epoch,omitempty"`
	Fingerprint  wire.Digest `json:"fingerprint,omitzero"`
	// HasLostLedger reports a validator without data that waits for a peer with the ledger.
	HasLostLedger bool `json:"lost_ledger,omitempty"`
	// AwaitedHospitals lists those whose validators may hold later entries, and without which this one does not vote.
	AwaitedHospitals []string `json:"awaited_hospitals,omitempty"`
	// IsBlockMissing reports that no peer has supplied the certified blocks after Height for several seconds.
	IsBlockMissing bool `json:"block_missing,omitempty"`
	// RoundFailsAt is the deadline of the recovery phase if shares or shards of the round are lost, and else zero.
	RoundFailsAt time.Time `json:"round_fails_at,omitzero"`
	// MissingEntryCount and MissingArtifactCount count the log entries, and the retained models and aggregates, that
	// the validator has yet to store. It serves workstations meanwhile, but does not replace another one's disk.
	MissingEntryCount    int64 `json:"missing_entry_count,omitempty"`
	MissingArtifactCount int   `json:"missing_artifact_count,omitempty"`
	// IsModelMissing reports that the validator neither has nor is computing the model with which Round has opened.
	IsModelMissing bool `json:"model_missing,omitempty"`
	// IsOptimizerStateMissing is IsModelMissing for the server optimizer's state.
	IsOptimizerStateMissing bool `json:"optimizer_state_missing,omitempty"`
	// StudiesWithoutModel and StudiesWithoutOptimizerState state the same of the other studies that have not ended.
	StudiesWithoutModel          []string `json:"studies_without_model,omitempty"`
	StudiesWithoutOptimizerState []string `json:"studies_without_optimizer_state,omitempty"`
	// IsShareKeyMissing reports that the validator cannot decrypt the shares of Round, as after a restore.
	IsShareKeyMissing bool `json:"share_key_missing,omitempty"`
	// FailingTasks is only for the operator, because its errors name local paths.
	FailingTasks []host.TaskFailure `json:"failing_tasks,omitempty" cbor:",omitempty"`
	// Transfers lists the downloads and batches in progress.
	Transfers []TransferProgress `json:"transfers,omitempty" cbor:",omitempty"`
	// Rounds holds the latest rounds that this process has executed, oldest first. The last is in progress.
	Rounds []RoundStatistics `json:"rounds"`
	// EgressBytes counts what this process has sent to other validators.
	EgressBytes uint64     `json:"egress_bytes"`
	Link        LinkStatus `json:"link"`
}

// LinkStatus holds the nominal rates of the process's wide-area link, as far as other traffic leaves it to the process.
type LinkStatus struct {
	SendBytesPerSecond    uint64 `json:"send_bytes_s"`
	ReceiveBytesPerSecond uint64 `json:"receive_bytes_s"`
	// IsSendMeasured and IsReceiveMeasured are false while a rate is assumed or configured.
	IsSendMeasured    bool `json:"send_measured"`
	IsReceiveMeasured bool `json:"receive_measured"`
	// RequiredSendBytesPerSecond disperses the last batches within the hospital's bound.
	// RequiredReceiveBytesPerSecond brings a shard of each hospital's last batches within it.
	RequiredSendBytesPerSecond    uint64 `json:"required_send_bytes_s"`
	RequiredReceiveBytesPerSecond uint64 `json:"required_receive_bytes_s"`
}

// PeerHealth describes one validator of the committee, in index order and the local one included.
type PeerHealth struct {
	Hospital    string `json:"hospital"`
	IsConnected bool   `json:"connected"`
	Round       uint64 `json:"round"`
	Height      uint64 `json:"height"`
	// ProtocolVersion is that of the validator's latest answer to a dial, or 0 before the first.
	ProtocolVersion int `json:"protocol_version"`
	// Standby is nil unless the hospital has a standby gateway and the status is a validator's.
	Standby *StandbyHealth `json:"standby,omitempty"`
}

// StandbyHealth describes a standby gateway as of its latest heartbeat.
type StandbyHealth struct {
	IsConnected bool   `json:"connected"`
	Round       uint64 `json:"round"`
}

// IsUp reports whether the standby exists, is connected and is at most one round behind currentRound.
func (health *StandbyHealth) IsUp(currentRound uint64) bool {
	return health != nil && health.IsConnected && health.Round+1 >= currentRound
}

// FindStandby returns what status says about the standby of hospital, or nil.
func (status *Status) FindStandby(hospital string) *StandbyHealth {
	if status.IsLightGateway && hospital == status.Hospital {
		return status.MemberStandby
	}
	for _, peer := range status.Peers {
		if peer.Hospital == hospital {
			return peer.Standby
		}
	}
	return nil
}

// RoundStatistics holds the local times of a round's events, zero until they happen, and its counts.
type RoundStatistics struct {
	Round    uint64             `json:"round"`
	Study    membership.StudyID `json:"study,omitempty"`
	OpenedAt time.Time          `json:"opened_at,omitzero"`
	// LastCheckInAt is when the last check-in was finalized.
	LastCheckInAt time.Time `json:"last_check_in_at,omitzero"`
	// CheckInDueAt and SubmitDueAt are when the deadline passed or nobody was missing.
	CheckInDueAt time.Time `json:"check_in_due_at,omitzero"`
	RosterAt     time.Time `json:"roster_at,omitzero"`
	// LastCreditAt is when the last batch was finalized.
	LastCreditAt time.Time `json:"last_credit_at,omitzero"`
	SubmitDueAt  time.Time `json:"submit_due_at,omitzero"`
	ClosedAt     time.Time `json:"closed_at,omitzero"`
	// RecoveredAt, DecodedAt and UnmaskedAt are when the secrets, the masked sum and the aggregate were known.
	RecoveredAt time.Time `json:"recovered_at,omitzero"`
	DecodedAt   time.Time `json:"decoded_at,omitzero"`
	UnmaskedAt  time.Time `json:"unmasked_at,omitzero"`
	// EndedAt is when the result was finalized. ServedAt is when it was certified and its artifacts were held.
	EndedAt  time.Time `json:"ended_at,omitzero"`
	ServedAt time.Time `json:"served_at,omitzero"`
	// InvestigatedAt is when the investigation of the round ended.
	InvestigatedAt time.Time `json:"investigated_at,omitzero"`
	IsInvestigated bool      `json:"investigated,omitempty"`

	Outcome              string `json:"outcome,omitempty"`
	EligibleCount        int    `json:"eligible_count"`
	RosterCount          int    `json:"roster_count"`
	CreditedCount        int    `json:"credited_count"`
	BatchCount           int    `json:"batch_count"`
	OrderedBytes         int64  `json:"ordered_bytes"`
	RecoveryMessageCount int    `json:"recovery_message_count"`
	ViewChangeCount      uint64 `json:"view_change_count"`

	// Waits has the longest first, and at most one for each step.
	Waits []Wait `json:"waits,omitempty"`
	// SyncTime is the mean duration of the ledger's disk syncs.
	SyncTime time.Duration `json:"sync_ns"`
	// StealRatio is the share of the demanded CPU time that the hypervisor withheld. It is set at the round's end.
	StealRatio float64 `json:"steal_ratio,omitempty"`
}

// Wait is the time for which a round waited for one hospital, or for a quorum.
type Wait struct {
	Step     Step          `json:"step"`
	Hospital string        `json:"hospital"`
	Duration time.Duration `json:"duration_ns"`
	// SilentHospitals replaces Hospital for StepQuorum. They were out of contact, or have reported a stalled disk. It
	// is empty if validators sent heartbeats, but no votes.
	SilentHospitals []string `json:"silent_hospitals,omitempty"`
	// OtherHospitals held the phase for at least half as long as Hospital.
	OtherHospitals []string `json:"other_hospitals,omitempty"`
	// ServedHospital is the one for whose workstation Hospital has claimed to wait, for at least half of its hold.
	ServedHospital string `json:"served_hospital,omitempty"`
}

// MaxOtherHospitalCount bounds Wait.OtherHospitals.
const MaxOtherHospitalCount = 24

// Step says what a round waited for.
type Step string

// Values of Step.
const (
	// StepCheckIn, StepUpload and StepResultVote name the slowest hospital, with its time after the median one.
	StepCheckIn    Step = "check_in"
	StepUpload     Step = "upload"
	StepResultVote Step = "result_vote"
	// StepAbsence and StepDropout name the one with the most missing workstations, with the wait for the deadline.
	StepAbsence Step = "absence"
	StepDropout Step = "dropout"
	// StepCheckInHold and StepUploadHold name the last one whose gateways were not drained, with its time after the
	// deadline.
	StepCheckInHold Step = "check_in_hold"
	StepUploadHold  Step = "upload_hold"
	// StepLeader names a leader that was replaced, with the time without a block.
	StepLeader Step = "leader"
	// StepQuorum is the time in which this validator had no quorum. The other steps exclude it.
	StepQuorum Step = "quorum"
)

// Steps lists all values of Step.
var Steps = []Step{
	StepCheckIn, StepUpload, StepResultVote, StepAbsence, StepDropout, StepCheckInHold, StepUploadHold,
	StepLeader, StepQuorum,
}
