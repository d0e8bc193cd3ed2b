package light

import (
	"fmt"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

var savedRoundKey = store.NewKey("light/v1/round")

// roundRecord tells a restarted process the validators' addresses and the keys of its own workstations. Without it the
// process starts from the genesis file.
type roundRecord struct {
	UnixMillis int64
	Opening    *protocol.Opening
	Enrollment *round.Enrollment
	// Checkpoint covers the entry of Opening.
	Checkpoint string `cbor:",omitempty"`
	// FormerAddresses holds those of the validators of Opening.
	FormerAddresses []auditlog.EpochValidator `cbor:",omitempty"`
}

type savedRound struct {
	context         *round.Context
	savedAt         time.Time
	checkpoint      string
	formerAddresses []auditlog.EpochValidator
}

// saveRound syncs the first record, from which other processes read the role of a directory without a role file.
func saveRound(records store.Store, record roundRecord) {
	batch := new(store.Batch).Set(savedRoundKey, wire.Encode(record))
	if _, isFound := records.Get(savedRoundKey); isFound {
		records.Write(batch)
	} else {
		records.WriteSynced(batch)
	}
}

// ReadHospitals returns the hospitals of the round that a light gateway has stored in records, if any.
func ReadHospitals(records store.Store) ([]membership.Hospital, error) {
	data, isFound := records.Get(savedRoundKey)
	if !isFound {
		return nil, nil
	}
	record, err := wire.Decode[roundRecord](data)
	if err != nil {
		return nil, fmt.Errorf("read the stored round: %w", err)
	}
	return record.Opening.Hospitals, nil
}

func loadRound(records store.Store, genesis *membership.Genesis) (*savedRound, error) {
	data, isFound := records.Get(savedRoundKey)
	if !isFound {
		snapshot, _ := round.NewGenesisSnapshot(genesis)
		state, _ := round.Open(snapshot)
		return &savedRound{context: state.Context, savedAt: time.UnixMilli(genesis.FoundedUnixMillis)}, nil
	}
	record, err := wire.Decode[roundRecord](data)
	if err != nil {
		return nil, fmt.Errorf("read the stored round: %w", err)
	}
	if expected := genesis.ComputeLedgerID(); record.Opening.Domain.Ledger != expected {
		return nil, fmt.Errorf("the data directory belongs to ledger %v, expected %v from the genesis file",
			record.Opening.Domain.Ledger, expected)
	}
	view := round.NewHospitalView(record.Opening, 0, record.Enrollment)
	return &savedRound{view.Context, time.UnixMilli(record.UnixMillis), record.Checkpoint, record.FormerAddresses}, nil
}
