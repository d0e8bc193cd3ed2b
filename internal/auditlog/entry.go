package auditlog

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/internal/wire/canonical"
)

// EntryVersion is the version of the entry formats, stated in the genesis entry.
const EntryVersion = 1

// MaxUnixMillis is the end of the year 9999, the last time that an entry can state.
const MaxUnixMillis = 253_402_300_799_999

// MaxClockSkew is the most by which correct clocks differ. The agreed time moves back only by more than that, which
// corrects an error of more than f clocks or of the founding date.
const MaxClockSkew = 5 * time.Minute

// Values of Header.Type.
const (
	TypeGenesis      = "genesis"
	TypeRoundOpen    = "round_open"
	TypeRoster       = "roster"
	TypeContribution = "contribution"
	TypeRoundResult  = "round_result"
	TypeEquivocation = "equivocation"
	TypeEpoch        = "epoch"
	TypeUpgrade      = "upgrade"
)

// Values of RoundResult.Outcome.
const (
	OutcomePublished = "published"
	// OutcomeAborted guarantees that no honest validator has released a share of the round.
	OutcomeAborted = "aborted"
	// OutcomeFailed ends a round that could not finish. Its credits stand and the model is unchanged, but shares may
	// have been released, so its aggregate may be known.
	OutcomeFailed = "failed"
)

// Header starts every entry. A round's entries are contiguous and begin with its RoundOpen, except for
// those that IsOfEarlierRound names.
type Header struct {
	Type  string `json:"type"`
	Round uint64 `json:"round"`
}

// Genesis is the first entry, in round 0.
type Genesis struct {
	Header
	Version int         `json:"version"`
	Ledger  wire.Digest `json:"ledger"`
}

// RoundOpen starts a round.
type RoundOpen struct {
	Header
	Epoch uint64 `json:"epoch"`
	// OpeningDigest is that of the protocol.Opening that workstations check in against.
	OpeningDigest wire.Digest `json:"opening_digest"`
	// SnapshotDigest is that of the state from which a validator can join at this round.
	SnapshotDigest wire.Digest `json:"snapshot_digest"`
	// SnapshotSizeBytes is absent up to round.MaxUnloggedSnapshotBytes, and before protocol 5.
	SnapshotSizeBytes int         `json:"snapshot_size_bytes,omitempty"`
	ModelDigest       wire.Digest `json:"model_digest"`
	// MaskLayerCount is absent in the entries of formats 1 and 2.
	MaskLayerCount int `json:"mask_layer_count,omitempty"`
	// UpdateBits is 15 if the round packs its updates, and otherwise absent.
	UpdateBits int `json:"update_bits,omitempty"`
	// Budget is the accountant's state before the round, and Delta is the setting. Both need differential privacy.
	Budget *differential.Budget `json:"privacy_budget,omitempty"`
	Delta  Decimal              `json:"delta,omitempty"`
	// NoiselessReleaseCount accompanies Budget, which does not cover these earlier releases of the study.
	NoiselessReleaseCount uint64 `json:"releases_without_noise,omitempty"`
	RoundStudy
	// Task is protocol.Opening.Task. The remaining fields are absent in study 0.
	Task          uint64                   `json:"task,omitempty"`
	TermsDigest   wire.Digest              `json:"terms_digest,omitzero"`
	Configuration membership.Configuration `json:"configuration,omitempty"`
	// PublicDigest is that of the protocol.Opening with IsPublic.
	PublicDigest wire.Digest `json:"public_digest,omitzero"`
}

// RoundStudy names the study of a round, and that study's previous round. Study 0 states the latter only once the
// ledger has another study or a training time.
type RoundStudy struct {
	Study         membership.StudyID `json:"study,omitempty"`
	PreviousRound uint64             `json:"previous_round,omitempty"`
}

// Roster ends the check-in phase.
type Roster struct {
	Header
	RosterDigest     wire.Digest `json:"roster_digest"`
	OpeningDigest    wire.Digest `json:"opening_digest"`
	WorkstationCount int         `json:"workstation_count"`
	SampleCount      uint64      `json:"sample_count"`
	Time             time.Time   `json:"time"`
	// A member's weight is its sample count, at most WeightCap. Entries of format version 1 have neither field.
	WeightCap   uint32 `json:"weight_cap,omitempty"`
	TotalWeight uint64 `json:"total_weight,omitempty"`
	// WeightFloor, unless 0, is the weight to which the roster raises some members with a lower sample count.
	WeightFloor uint32 `json:"weight_floor,omitempty"`
	// ScaleLimit is model.Encoding.ScaleLimit, from which the budgets follow. Only a round with two mask layers has it.
	ScaleLimit uint64 `json:"scale_limit,omitempty"`
	// NoiseCoverage is differential.Calibration.Coverage, and absent under other policies.
	NoiseCoverage differential.Decimal `json:"noise_coverage,omitempty"`
}

// Contribution credits one workstation. Signature is the workstation's own, of protocol.ComputeEntryDigest.
type Contribution struct {
	Header
	Workstation string `json:"workstation"`
	Hospital    string `json:"hospital"`
	SampleCount uint32 `json:"sample_count"`
	// UpdateDigest is what the workstation states about its masked update. Only its gateway could compare the two.
	UpdateDigest wire.Digest `json:"declared_update_digest"`
	// Version1UpdateDigest holds the same value in the entries that version 1 wrote.
	Version1UpdateDigest wire.Digest        `json:"update_digest,omitzero"`
	BatchBinding         wire.Digest        `json:"batch_binding"`
	Signature            identity.Signature `json:"signature"`
	// IsClipped is the workstation's signed statement that it has scaled down a part of its update.
	IsClipped bool `json:"is_clipped,omitempty"`
	// Weight replaces SampleCount in the round's mean. It is 0 if the two are equal, and before protocol 5.
	Weight uint32 `json:"weight,omitempty"`
	// HospitalRosterCount counts the workstations that share the noise of Hospital. It needs differential privacy.
	HospitalRosterCount int `json:"hospital_roster_count,omitempty"`
	// The workstation has signed the remaining fields too. They are the arguments of protocol.AddProvenance.
	Study         membership.StudyID `json:"study,omitempty"`
	TrainerDigest wire.Digest        `json:"trainer_digest,omitzero"`
	DataVersion   string             `json:"data_version,omitempty"`
}

// GetUpdateDigest returns the digest that the workstation signed, from an entry of any version.
func (entry *Contribution) GetUpdateDigest() wire.Digest {
	return cmp.Or(entry.UpdateDigest, entry.Version1UpdateDigest)
}

// RoundResult ends a round. Time is the agreed time at which its last phase with a deadline ended.
type RoundResult struct {
	Header
	Outcome           string      `json:"outcome"`
	ContributionCount int         `json:"contribution_count"`
	DropoutCount      int         `json:"dropout_count"`
	SampleCount       uint64      `json:"sample_count"`
	AggregateDigest   wire.Digest `json:"aggregate_digest,omitzero"`
	// ModelDigest is that of the model after this round.
	ModelDigest    wire.Digest `json:"model_digest"`
	IsModelApplied bool        `json:"model_applied"`
	// IsInvestigated announces an Investigation entry.
	IsInvestigated bool `json:"investigated,omitempty"`
	// IsRepeated marks an abort for limits or digits that did not fit the updates. The next round has the same model.
	IsRepeated bool `json:"repeated,omitempty"`
	// IsInexact marks an applied round whose workstations have measured an error that may exceed the stated bounds.
	IsInexact bool `json:"inexact,omitempty"`
	// These count the contributions with IsClipped, and those with a Weight below and above their SampleCount.
	ClippedCount      int `json:"clipped_count,omitempty"`
	WeightCappedCount int `json:"weight_capped_count,omitempty"`
	WeightRaisedCount int `json:"weight_raised_count,omitempty"`
	// AbortReason explains OutcomeAborted or OutcomeFailed.
	AbortReason string    `json:"abort_reason,omitempty"`
	Time        time.Time `json:"time"`
	// Seed decides on an investigation. Only a published round, from format 2 on, has it and the norm fields.
	Seed wire.Digest `json:"seed,omitzero"`
	// NormLimit bounds the L2 norm of each update, in the model's units. With 0, the limits followed its values.
	NormLimit Decimal `json:"norm_limit,omitempty"`
	// AggregateNorm is the L2 norm of the aggregate's integers, rounded up, and NormBudget the most that honest updates
	// reach. An aggregate above its budget was scaled down to it if IsModelApplied, and skipped otherwise.
	AggregateNorm uint64 `json:"aggregate_norm,omitempty"`
	NormBudget    uint64 `json:"norm_budget,omitempty"`
	// OptimizerStateDigest is that of the state of FedAvgM or FedAdam after this round, if IsModelApplied.
	OptimizerStateDigest wire.Digest `json:"optimizer_state_digest,omitzero"`
	// Evaluation is nil unless the round has published a metric.
	Evaluation *Evaluation `json:"evaluation,omitempty"`
	// LostRho is the cost of releases that a quorum's restore has lost, and f+1 hospitals' workstations have verified.
	// Budget includes it. Such a round has no roster.
	LostRho differential.Decimal `json:"lost_rho,omitzero"`
	// Budget is RoundOpen.Budget after the round, which is charged unless it cannot have released anything.
	Budget *differential.Budget `json:"privacy_budget,omitempty"`
	RoundStudy
}

// AddContribution adds entry to ClippedCount, WeightCappedCount and WeightRaisedCount, as far as they apply.
func (result *RoundResult) AddContribution(entry *Contribution) {
	if entry.IsClipped {
		result.ClippedCount++
	}
	if entry.Weight > entry.SampleCount {
		result.WeightRaisedCount++
	} else if entry.Weight != 0 && entry.Weight < entry.SampleCount {
		result.WeightCappedCount++
	}
}

// AbortReasonClosureLost is that of the only aborted rounds that count as a release.
const AbortReasonClosureLost = "more than f validators may have released shares of this round before a loss of data"

// IsSkipped reports a published aggregate that failed the norm test.
func (result *RoundResult) IsSkipped() bool { return result.NormBudget != 0 && !result.IsModelApplied }

// Decimal is a number in a JSON string, because entries hold no floats.
type Decimal string

// FormatDecimal uses a fixed precision, which unlike the shortest form has only one correct result.
func FormatDecimal(value float64) Decimal { return Decimal(fmt.Sprintf("%.15g", value)) }

// GetValue returns the number, or 0 for an absent one.
func (decimal Decimal) GetValue() float64 {
	value, _ := strconv.ParseFloat(string(decimal), 64)
	return value
}

// Equivocation records that a validator signed two conflicting proposals or votes in View.
type Equivocation struct {
	Header
	Hospital string `json:"hospital"`
	Epoch    uint64 `json:"epoch"`
	View     uint64 `json:"view"`
	Evidence []byte `json:"evidence"`
}

// Epoch names the validators that take over after the block that appends it. That block ends with a RoundOpen,
// and its checkpoint is the last one that the previous validators sign.
type Epoch struct {
	Header
	Epoch      uint64           `json:"epoch"`
	Validators []EpochValidator `json:"validators"`
}

// Upgrade interrupts a round of a ledger that an earlier protocol version founded. The round's RoundResult follows it,
// or else a second RoundOpen of the same round. The rules of Protocol apply from the next RoundOpen on.
type Upgrade struct {
	Header
	Protocol int `json:"protocol"`
}

// FormatEntry returns the bytes of entry in the log: one line of JSON without the line end.
func FormatEntry(entry any) []byte { return canonical.EncodeJSON(entry) }
