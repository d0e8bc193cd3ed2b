package round

import (
	"cmp"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round/investigation"
	"tavora.example/fedledger/internal/round/migration"
	"tavora.example/fedledger/internal/wire"
)

// SnapshotVersion is the version of the snapshot format on disk and on the wire.
const SnapshotVersion = 6

// MaxUnloggedSnapshotBytes is the size that each validator accepts from a peer. The round_open entry certifies a larger
// one, because a validator that is behind cannot tell how far the state has grown.
const MaxUnloggedSnapshotBytes = 64 << 20

// Snapshot is the whole state at a round boundary. The round_open entry that follows it holds its digest,
// so any checkpoint of that entry certifies it. It must decode the results of migration.ConvertSnapshot, so the zero
// value of a new field is its value after the upgrade. A new field is omitted when zero, because this type also encodes
// the snapshots of protocols 3 to 5.
type Snapshot struct {
	Version int
	// legacyBytes is the encoding of a snapshot of an earlier version, which this type need not reproduce.
	legacyBytes []byte
	// Domain is that of the round that opens.
	Domain wire.Domain
	// Height and Anchor are those of the block that ended the previous round.
	Height uint64
	Anchor []byte
	// Frontier is the log before the round_open entry.
	Frontier auditlog.Frontier
	// Certifier finalized the block at Height and signs its checkpoint. It differs from the round's committee
	// when an epoch starts.
	Certifier  identity.Committee
	Membership membership.Membership
	// StudyState is that of study 0. StudyStates is parallel to Membership.Studies, and immutable.
	StudyState
	StudyStates []*wire.Immutable[StudyState] `cbor:",omitempty"`
	// OpenStudy is the study of the round that opens. IsContended is set if another one can train too.
	OpenStudy   membership.StudyID `cbor:",omitempty"`
	IsContended bool               `cbor:",omitempty"`
	// UnixMillis is the latest agreed time.
	UnixMillis int64
	Governance governance.State
	// Departed lists the validators of Certifier that are not in Membership. The epoch's proof may need their
	// signatures.
	Departed []auditlog.EpochValidator
	// Investigation is nil unless the previous round is investigated.
	Investigation *investigation.Subject `cbor:",omitempty"`
	// HasDeferredDeparture is set if a halt, or the removal or replacement of a validator, waits for the end of
	// Investigation, or if an upgrade has left approved proposals open. The round then gets no roster.
	HasDeferredDeparture bool `cbor:",omitempty"`
	// IsHalted is set if a quorum has halted the ledger for an upgrade. The round then neither starts an epoch nor has
	// an Investigation.
	IsHalted bool `cbor:",omitempty"`
	// WorkstationRhos holds, by name, the cost of the releases of all studies that have credited each workstation.
	WorkstationRhos map[string]differential.Decimal `cbor:",omitempty"`
	// PatientRhos holds the part of WorkstationRhos, from protocol 6 on, that is for privacy_unit=patient.
	PatientRhos map[string]differential.Decimal `cbor:",omitempty"`
	// EpochStartRoot is the argument of identity.Committee.BindKeys. It is zero until the first change of validators in
	// protocol 6, because an earlier epoch continues with its stored certificates.
	EpochStartRoot wire.Digest `cbor:",omitzero"`
	// FirstProtocol4Round is 0 until that round has ended. It is read through GetFirstProtocol4Round.
	FirstProtocol4Round uint64 `cbor:",omitempty"`
}

// NewGenesisSnapshot returns the state before round 1, and the one entry of its log.
func NewGenesisSnapshot(genesis *membership.Genesis) (snapshot *Snapshot, entry []byte) {
	if migration.IsLegacyVersion(genesis.Version) {
		data, entry := migration.EncodeGenesisSnapshot(&genesis.Charter)
		return decodeMigratedSnapshot(data), entry
	}
	committee := genesis.GetCommittee()
	snapshot = &Snapshot{
		Version:    genesis.Version,
		Domain:     committee.GetDomain(1),
		Certifier:  *committee,
		Membership: genesis.Membership,
		StudyState: StudyState{Model: genesis.Model},
		UnixMillis: genesis.FoundedUnixMillis,
	}
	entry = auditlog.FormatEntry(auditlog.Genesis{
		Header: auditlog.Header{Type: auditlog.TypeGenesis}, Version: auditlog.EntryVersion, Ledger: committee.Ledger,
	})
	snapshot.Frontier.Append(entry)
	return snapshot, entry
}

// DecodeSnapshot parses a snapshot that this validator stored or that a checkpoint certifies.
func DecodeSnapshot(data []byte) (*Snapshot, error) {
	snapshot, err := wire.Decode[Snapshot](migration.ConvertSnapshot(data))
	if err != nil {
		return nil, err
	}
	if migration.IsLegacyVersion(snapshot.Version) {
		snapshot.legacyBytes = data
	} else if snapshot.Version < 1 || snapshot.Version > SnapshotVersion {
		return nil, fmt.Errorf("snapshot version is %d, expected 1 to %d", snapshot.Version, SnapshotVersion)
	}
	return snapshot, nil
}

// StartsEpoch reports whether the round is the first of a new validator set. The last entry of Frontier is then
// the epoch entry.
func (snapshot *Snapshot) StartsEpoch() bool {
	return snapshot.Certifier.Epoch != snapshot.Domain.Epoch
}

// GetFirstProtocol4Round returns the first round of protocol 4 or later or, before that upgrade, the current round.
func (snapshot *Snapshot) GetFirstProtocol4Round() uint64 {
	return cmp.Or(snapshot.FirstProtocol4Round, snapshot.Domain.Round)
}
