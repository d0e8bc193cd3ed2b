package scenario

import (
	"encoding/json"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/protocol"
)

// WorkstationFaultKind is a workstation's behavior in one round.
type WorkstationFaultKind string

// Workstation faults. The package comment describes them.
const (
	NoFault          WorkstationFaultKind = ""
	Offline          WorkstationFaultKind = "offline"
	DropAfterMasking WorkstationFaultKind = "drop_after_masking"
	DropMidUpload    WorkstationFaultKind = "drop_mid_upload"
	WithholdBytes    WorkstationFaultKind = "withhold_bytes"
	ForgeSignature   WorkstationFaultKind = "forge_signature"
	Late             WorkstationFaultKind = "late"
	DropAfterUpload  WorkstationFaultKind = "drop_after_upload"
	Replay           WorkstationFaultKind = "replay"
	DoubleSubmit     WorkstationFaultKind = "double_submit"
	// GarbageUpdate is never drawn at random, because the prediction of outcomes does not follow verdicts.
	GarbageUpdate WorkstationFaultKind = "garbage_update"
)

var workstationFaultKinds = []WorkstationFaultKind{
	Offline, DropAfterMasking, DropMidUpload, WithholdBytes, ForgeSignature, Late, DropAfterUpload, Replay,
	DoubleSubmit,
}

// MustBeCredited reports whether a workstation of a healthy hospital must get a receipt despite kind.
func (kind WorkstationFaultKind) MustBeCredited() bool {
	return kind == NoFault || kind == Replay || kind == DoubleSubmit || kind == GarbageUpdate
}

// MayBeCredited reports whether the ledger may credit a workstation with kind.
func (kind WorkstationFaultKind) MayBeCredited() bool {
	return kind.MustBeCredited() || kind == DropAfterUpload
}

// WorkstationFault selects a fraction of the workstations. An empty list stands for all hospitals or all rounds.
type WorkstationFault struct {
	Kind      WorkstationFaultKind `json:"kind"`
	Fraction  float64              `json:"fraction"`
	Hospitals []int                `json:"hospitals,omitempty"`
	Rounds    []int                `json:"rounds,omitempty"`
}

// ValidatorFaultKind is a validator's behavior while a fault lasts.
type ValidatorFaultKind string

// Validator faults. The package comment describes them.
const (
	Kill         ValidatorFaultKind = "kill"
	Pause        ValidatorFaultKind = "pause"
	WipeDisk     ValidatorFaultKind = "wipe_disk"
	RollbackDisk ValidatorFaultKind = "rollback_disk"
	Partition    ValidatorFaultKind = "partition"
	Silent       ValidatorFaultKind = "silent"
	Equivocate   ValidatorFaultKind = "equivocate"
	Censor       ValidatorFaultKind = "censor"
	WithholdData ValidatorFaultKind = "withhold_data"
	CorruptData  ValidatorFaultKind = "corrupt_data"
	BadShares    ValidatorFaultKind = "bad_shares"
	// CommitGarbage is never drawn at random, because only real processes show the adversary its acknowledgements.
	CommitGarbage ValidatorFaultKind = "commit_garbage"
	// Flood sends costly messages and requests with all keys of the hospital. It is never drawn at random.
	Flood ValidatorFaultKind = "flood"
	// UploadFlood uploads to all other gateways with the hospital's workstation keys. It is never drawn at random.
	UploadFlood ValidatorFaultKind = "upload_flood"
	// HandshakeFlood starts TLS handshakes that never finish. It is never drawn at random.
	HandshakeFlood ValidatorFaultKind = "handshake_flood"
)

var validatorFaultKinds = []ValidatorFaultKind{
	Kill, Pause, WipeDisk, RollbackDisk, Partition, Silent, Equivocate, Censor, WithholdData, CorruptData, BadShares,
}

// undrawnFaultKinds are all dishonest.
var undrawnFaultKinds = []ValidatorFaultKind{CommitGarbage, Flood, UploadFlood, HandshakeFlood}

// IsDishonest reports whether a validator with kind sends what an honest one would not.
func (kind ValidatorFaultKind) IsDishonest() bool {
	kinds := []ValidatorFaultKind{Equivocate, Censor, WithholdData, CorruptData, BadShares}
	return slices.Contains(kinds, kind) || slices.Contains(undrawnFaultKinds, kind)
}

// IsByzantine reports whether kind is implemented inside the validator's process.
func (kind ValidatorFaultKind) IsByzantine() bool { return kind == Silent || kind.IsDishonest() }

// ValidatorFault starts Delay after the start of Phase in Round. Without Duration it lasts to the end of the run.
type ValidatorFault struct {
	Kind       ValidatorFaultKind `json:"kind"`
	Validators Targets            `json:"validators"`
	Round      int                `json:"round"`
	Phase      string             `json:"phase"`
	Delay      Seconds            `json:"delay_s"`
	Duration   *Seconds           `json:"duration_s,omitempty"`
	// Standbys lists the hospitals whose standby gateway has the fault.
	Standbys []int `json:"standbys,omitempty"`
}

// GetPhase returns the phase that fault names, or 0.
func (fault *ValidatorFault) GetPhase() protocol.Phase {
	for phase := protocol.PhaseCheckIn; phase <= protocol.PhaseRecovery; phase++ {
		if phase.String() == fault.Phase {
			return phase
		}
	}
	return 0
}

// Targets is a list of validator indexes, or the validator that leads when the fault starts.
type Targets struct {
	Indexes  []int
	IsLeader bool
}

const leaderJSON = `"leader"`

// MarshalJSON implements json.Marshaler.
func (targets Targets) MarshalJSON() ([]byte, error) {
	if targets.IsLeader {
		return []byte(leaderJSON), nil
	}
	return json.Marshal(targets.Indexes)
}

// UnmarshalJSON implements json.Unmarshaler.
func (targets *Targets) UnmarshalJSON(data []byte) error {
	*targets = Targets{IsLeader: string(data) == leaderJSON}
	if !targets.IsLeader && json.Unmarshal(data, &targets.Indexes) != nil {
		return fmt.Errorf("validators is %s, expected a list of indexes or %s", data, leaderJSON)
	}
	return nil
}
