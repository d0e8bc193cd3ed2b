// Package migration derives the log entries and snapshots of the blocks that protocol versions 1 and 2 ordered, up to
// the first block with a payload of a later version. That block ends or reopens the round in progress.
//
// Those versions synced their blocks but not their log, and their validators may have stopped at different heights, so
// only the blocks determine which entries a checkpoint may cover. The rules here are therefore frozen, including the
// error texts that reach the log. They take no part in a round and validate no payload, because a quorum has done so.
//
// The package has its own copy of each rule that has changed since, and of all limits. It shares the types of the log
// and of the genesis file, and the edits of package governance, which are the same in all versions. The tests replay
// recorded blocks of both releases, so a change to a shared rule fails until the old rule has been copied here.
package migration

import (
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// LastVersion is the latest version of the genesis files, snapshots and payloads that this package reads.
const LastVersion = 2

// snapshot is the state at a round boundary. Its fields have the meanings of those of round.Snapshot.
type snapshot struct {
	Version    int
	Domain     wire.Domain
	Height     uint64
	Anchor     []byte
	Frontier   auditlog.Frontier
	Certifier  identity.Committee
	Membership membership.Membership
	Model      wire.Digest
	UnixMillis int64
	Published  []publishedRound
	Governance governance.State
	Departed   []auditlog.EpochValidator
	// The remaining fields are zero in version 1.
	Models         []retainedModel    `cbor:",omitempty"`
	Investigations investigationState `cbor:",omitempty"`
	NormLevel      uint8              `cbor:",omitempty"`
	// NormLevels is empty except in encodeCurrentFields.
	NormLevels     model.NormLevels           `cbor:",omitempty"`
	OptimizerState wire.Digest                `cbor:",omitzero"`
	Evaluation     protocol.EvaluationSummary `cbor:",omitzero"`
}

type opening struct {
	Domain    wire.Domain
	Hospitals []membership.Hospital
	Settings  membership.Settings
	Manifest  model.Manifest
	Model     wire.Digest
	IsPaused  bool
	// The remaining fields are zero in version 1.
	InvestigatedRounds []uint64                   `cbor:",omitempty"`
	NormLevel          uint8                      `cbor:",omitempty"`
	AppliedRoundCount  uint64                     `cbor:",omitempty"`
	Configuration      map[string]string          `cbor:",omitempty"`
	Evaluation         protocol.EvaluationSummary `cbor:",omitzero"`
}

func (start *snapshot) encodeOpening() []byte {
	members := &start.Membership
	result := opening{
		Domain: start.Domain, Hospitals: members.Hospitals, Settings: members.Settings, Manifest: members.Manifest,
		Model: start.Model, IsPaused: members.IsPaused, NormLevel: start.NormLevel, Evaluation: start.Evaluation,
		AppliedRoundCount: start.getCurrentModel().AppliedRoundCount, Configuration: members.Configuration,
	}
	for _, open := range start.Investigations.Open {
		if open.Scope != nil {
			result.InvestigatedRounds = append(result.InvestigatedRounds, open.Round)
		}
	}
	return wire.Encode(result)
}

// EncodeGenesisSnapshot returns the snapshot before round 1 of a charter up to LastVersion, and the entry of its log.
func EncodeGenesisSnapshot(charter *membership.Charter) (snapshotBytes, entry []byte) {
	committee := charter.GetCommittee()
	first := snapshot{
		Version:    charter.Version,
		Domain:     committee.GetDomain(1),
		Certifier:  *committee,
		Membership: charter.Membership,
		Model:      charter.Model,
		UnixMillis: charter.FoundedUnixMillis,
	}
	entry = auditlog.FormatEntry(auditlog.Genesis{
		Header: auditlog.Header{Type: auditlog.TypeGenesis}, Version: 1, Ledger: committee.Ledger,
	})
	first.Frontier.Append(entry)
	return wire.Encode(first), entry
}

// IsLegacyVersion reports whether this package has the rules of version.
func IsLegacyVersion(version int) bool { return version >= 1 && version <= LastVersion }

// ConvertSnapshot returns data in the encoding of round.Snapshot. Only a snapshot of a legacy version changes.
func ConvertSnapshot(data []byte) []byte {
	decoded, err := wire.Decode[snapshot](data)
	if err != nil || !IsLegacyVersion(decoded.Version) {
		return data
	}
	return decoded.encodeCurrentFields()
}

// encodeCurrentFields is the only step that knows the current format. It leaves out what round.Snapshot lacks.
func (converted snapshot) encodeCurrentFields() []byte {
	converted.Models = converted.listModels()
	converted.Investigations = investigationState{}
	converted.NormLevels = takeNormLevel(&converted.NormLevel)
	for index := range converted.Models {
		converted.Models[index].NormLevels = takeNormLevel(&converted.Models[index].NormLevel)
	}
	return wire.Encode(converted)
}

// takeNormLevel clears the level of a whole model, and returns it as that of the first tensor. It then bounds the other
// tensors' limits until hospitals have reported on those.
func takeNormLevel(level *uint8) (levels model.NormLevels) {
	if *level != 0 {
		levels = model.NormLevels{model.ConvertLegacyLevel(*level)}
	}
	*level = 0
	return levels
}

// decodeCertified decodes a snapshot or a payload body that a quorum has accepted.
func decodeCertified[T any](data []byte) *T {
	value, err := wire.Decode[T](data)
	if err != nil {
		panic(fmt.Sprintf("certified value of a protocol version up to %d: %v", LastVersion, err))
	}
	return value
}
