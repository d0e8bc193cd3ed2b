package core

import (
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// LogReader is the part of a logstore.Log that monitoring reads.
type LogReader interface {
	ListRound(round uint64) (start int64, entries [][]byte)
	Prove(index int64, checkpoint string) (*auditlog.Proof, error)
	CountMissing() int64
}

// Inspection is what the dashboard and the metrics read. It is safe to use outside the event loop.
type Inspection struct {
	Status *protocol.Status
	// Membership is that of the round in progress. It is immutable.
	Membership *membership.Membership
	// Snapshot has all studies. It is immutable, and nil at a light gateway.
	Snapshot *round.Snapshot
	// StudyRecords takes its place at a light gateway. It is empty for a moment after the first inspection.
	StudyRecords []protocol.StudyRecord
	// LoadArtifact reads the disk, and returns nil for an absent artifact. It is nil if Snapshot is.
	LoadArtifact func(wire.Digest) []byte
	// IsForeignRound reports a light gateway whose hospital has not joined the round's study. Membership is then that
	// of study 0, and paused.
	IsForeignRound bool
	// Deadline is the local deadline of the phase. It is zero while no timer runs.
	Deadline time.Time
	Log      LogReader
	// Checkpoint covers the first Status.CheckpointSize entries, and Epochs proves its validators from the genesis on.
	Checkpoint string
	Epochs     []auditlog.Proof
	// HasTooFewWorkstations reports that the round must abort even if all take part. Only a validator knows that.
	HasTooFewWorkstations bool
	// NormLimit is that of the round in progress.
	NormLimit  float64
	Evaluation protocol.EvaluationSummary
	// Models holds the retained models, of which the last is that of the round in progress.
	Models []protocol.RetainedModel
	// Members describes the gateways of the hospitals without a validator.
	Members []protocol.PeerHealth
	// GuiltyHospitals lists the verdicts that the round in progress has logged, which are for the previous round.
	GuiltyHospitals []string
	// EndedRounds holds the latest consecutive rounds whose participation is known, oldest first.
	EndedRounds  []statistics.Participation
	CurrentRound statistics.Participation
	// EarlierRounds holds older ones: the latest published rounds of each study, oldest first.
	EarlierRounds []statistics.Participation
	// FailureReports holds the latest report of each of this hospital's workstations, by ID.
	FailureReports map[uint32]protocol.FailureReport
	OpenProposals  []governance.Proposal
}

// IsPaused reports whether the ledger trains nothing.
func (inspection *Inspection) IsPaused() bool {
	return inspection.Membership.IsTrainingPaused() && !inspection.IsForeignRound ||
		inspection.Status.UpgradeHalt != nil
}
