// Package record defines what one machine observes during a scenario run. Package report merges the parts of all
// machines into the run's output.
package record

import (
	"errors"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/wire"
)

// Version is the version of the part file's format.
const Version = 1

// OutcomeFinalized is the outcome of a workstation with a verified receipt.
const OutcomeFinalized = "finalized"

// Part is one machine's record of a run.
type Part struct {
	Version int         `json:"version"`
	Ledger  wire.Digest `json:"ledger"`
	Machine Machine     `json:"machine"`
	// StartedAt is when the workstations started, which opens round 1.
	StartedAt  time.Time    `json:"started_at"`
	Events     []Event      `json:"events"`
	Validators []*Validator `json:"validators"`
	// Standbys has the same record for each standby gateway, with its hospital as Index.
	Standbys []*Validator `json:"standbys,omitempty"`
	// Members has the same record for the gateway of each member.
	Members []*Validator `json:"members,omitempty"`
	// Runner holds the usage of the process that simulates the workstations, by round.
	Runner map[int]*Usage `json:"runner"`
	// PeakMemoryBytes holds the largest resident size of the runner and its validators together, by round.
	PeakMemoryBytes map[int]int64 `json:"peak_memory_bytes"`
	// Hospitals are those that ran on the machine, and Loads are its counters during the run.
	Hospitals []int        `json:"hospitals"`
	Loads     []LoadSample `json:"loads"`
	Exports   []Export     `json:"exports"`
	// Studies is nil unless the scenario has studies.
	Studies *StudyRun `json:"studies,omitempty"`
	// Failure is the reason why the machine did not finish the run, or empty.
	Failure string `json:"failure,omitempty"`
}

// GetFailure returns Failure as an error, or nil.
func (part *Part) GetFailure() error {
	if part.Failure == "" {
		return nil
	}
	return errors.New(part.Failure)
}

// JoinFailures returns the failures of parts, or nil.
func JoinFailures(parts []*Part) (err error) {
	for _, part := range parts {
		err = errors.Join(err, part.GetFailure())
	}
	return err
}

// Event is what one workstation saw in one round.
type Event struct {
	Round       int    `json:"round"`
	Workstation int    `json:"workstation"`
	Outcome     string `json:"outcome"`
	Entry       string `json:"entry,omitempty"`
	Proof       string `json:"proof,omitempty"`
	// Study and ModelDigest, that of the model which the workstation received, need a scenario with studies.
	Study       string      `json:"study,omitempty"`
	ModelDigest wire.Digest `json:"model_digest,omitzero"`
	// CheckedInAt and MaskedAt are the Unix seconds at which the check-in and the masking ended.
	CheckedInAt float64 `json:"checked_in_at,omitempty"`
	MaskedAt    float64 `json:"masked_at,omitempty"`
	// VerifiedAt and ModelVerifiedAt are the Unix seconds at which the receipt and the next model were verified.
	VerifiedAt      float64 `json:"verified_at,omitempty"`
	ModelVerifiedAt float64 `json:"model_verified_at,omitempty"`
	// SettledOutcome is what a firewalled workstation without a receipt learned after the round.
	SettledOutcome string `json:"settled_outcome,omitempty"`
}

// GetUnixSeconds converts instant to the time format of history.jsonl.
func GetUnixSeconds(instant time.Time) float64 { return float64(instant.UnixMicro()) / 1e6 }

// Validator is the record of one validator.
type Validator struct {
	Index int `json:"index"`
	// Rounds holds the statistics of each round, one element for each process that executed it before it was served.
	Rounds map[int][]protocol.RoundStatistics `json:"rounds"`
	Usage  map[int]*Usage                     `json:"usage"`
	Faults []Fault                            `json:"faults"`
	// Outages are the periods in which an external validator without a fault did not answer.
	Outages []Fault `json:"outages,omitempty"`
	// IsUnfinished reports that the validator had not served the last round when its machine ended the run.
	IsUnfinished bool `json:"unfinished,omitempty"`
	// Actions counts what each Byzantine behavior did.
	Actions map[scenario.ValidatorFaultKind]ActionCounts `json:"actions,omitempty"`
}

// ActionCounts holds how often a Byzantine behavior took each of its actions, and OpportunityCounter.
type ActionCounts map[string]int64

// OpportunityCounter counts the occasions on which a behavior was enabled and should have acted.
const OpportunityCounter = "opportunities"

// ExternalOutage is the Fault.ScenarioIndex of a period in which an external validator did not serve clients.
const ExternalOutage = -1

// Fault is a period in which a validator had a fault. EndedAt is zero if it lasted to the end.
type Fault struct {
	// ScenarioIndex is the position in the scenario's validator_faults.
	ScenarioIndex int                         `json:"scenario_index"`
	Kind          scenario.ValidatorFaultKind `json:"kind"`
	StartedAt     time.Time                   `json:"started_at"`
	EndedAt       time.Time                   `json:"ended_at,omitzero"`
}

// HasFaultBetween reports whether a fault overlaps the period from start to end.
func (validator *Validator) HasFaultBetween(start, end time.Time) bool {
	for _, fault := range validator.Faults {
		if fault.StartedAt.Before(end) && (fault.EndedAt.IsZero() || fault.EndedAt.After(start)) {
			return true
		}
	}
	return false
}

// MustExport reports whether the validator is up, connected and finished at the end, and was never Byzantine.
func (validator *Validator) MustExport() bool {
	for _, fault := range validator.Faults {
		if fault.EndedAt.IsZero() || fault.Kind.IsDishonest() {
			return false
		}
	}
	return !validator.IsUnfinished
}

// Usage is what one process used in one round.
type Usage struct {
	CPUSeconds      float64 `json:"cpu_s"`
	MaxRSSBytes     int64   `json:"max_rss_bytes"`
	DescriptorCount int     `json:"descriptor_count"`
	DiskBytes       int64   `json:"disk_bytes,omitempty"`
	EgressBytes     int64   `json:"egress_bytes,omitempty"`
}

// Export is what one validator served at the end of the run. It names contents by their SHA-256 digests.
type Export struct {
	Validator  int    `json:"validator"`
	Checkpoint string `json:"checkpoint"`
	// LogBytes and LogDigest describe the entries that Checkpoint covers, one a line.
	LogBytes   int                 `json:"log_bytes"`
	LogDigest  wire.Digest         `json:"log_digest"`
	Aggregates map[int]wire.Digest `json:"aggregates"`
	// Models holds the model after each published round with differential privacy.
	Models map[int]wire.Digest `json:"models,omitempty"`
}
