// Package migration derives the log entries and snapshots of the blocks that protocol version 1 ordered, up to the
// first block with a payload of the current version. That block ends or reopens the round in progress.
//
// Version 1 synced its blocks but not its log, and its validators may have stopped at different heights, so only the
// blocks determine which entries a checkpoint may cover. The rules here are therefore frozen, including the error texts
// that reach the log. They verify no signature and take no part in a round: a quorum has validated each payload.
// The only shared encodings are those that the ledger ID and the snapshot digests fix.
package migration

import (
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// Version is the version of the genesis files and snapshots that this package reads.
const Version = 1

// snapshot is the state of version 1 at a round boundary. Its fields have the meanings of those of round.Snapshot.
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
	Governance governanceState
	Departed   []epochValidator
}

type publishedRound struct {
	Round        uint64
	Aggregate    wire.Digest
	Model        wire.Digest
	MaxSizeBytes int
}

type opening struct {
	Domain    wire.Domain
	Hospitals []membership.Hospital
	Settings  membership.Settings
	Manifest  model.Manifest
	Model     wire.Digest
	IsPaused  bool
}

// EncodeGenesisSnapshot returns the snapshot before round 1 of a charter of version 1, and the one entry of its log.
func EncodeGenesisSnapshot(charter *membership.Charter) (snapshotBytes, entry []byte) {
	committee := charter.GetCommittee()
	first := snapshot{
		Version:    Version,
		Domain:     committee.GetDomain(1),
		Certifier:  *committee,
		Membership: charter.Membership,
		Model:      charter.Model,
		UnixMillis: charter.FoundedUnixMillis,
	}
	entry = auditlog.FormatEntry(genesisEntry{header{Type: "genesis"}, Version, committee.Ledger})
	first.Frontier.Append(entry)
	return wire.Encode(first), entry
}

// decodeCertified decodes a snapshot or a payload body that a quorum of version 1 has accepted.
func decodeCertified[T any](data []byte) *T {
	value, err := wire.Decode[T](data)
	if err != nil {
		panic(fmt.Sprintf("certified value of version %d: %v", Version, err))
	}
	return value
}
