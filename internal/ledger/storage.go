package ledger

import (
	"bytes"
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// formatVersion is the version of the records below and of anchors.
const formatVersion = 1

// Tables, with their keys and values. Keys start with the height, so pruning is one range per table. They include the
// epoch, because the void blocks after an epoch's last block share heights with the next epoch and may prove its end.
const (
	formatTable    = "ledger.format"    // formatVersion
	safetyTable    = "ledger.safety"    // epoch: safety.State
	haltTable      = "ledger.halt"      // true, from RecordHalt to the next start
	restoredTable  = "ledger.restored"  // true, from SetRestored until the validator has rejoined
	termsTable     = "ledger.terms"     // epoch: consensus.Terms
	blockTable     = "ledger.block"     // height, epoch, digest: a voted safety.Block
	payloadTable   = "ledger.payload"   // height, epoch, digest: protocol.Payload
	finalizedTable = "ledger.finalized" // height, epoch: finalizedRecord
)

// finalizedRecord is a finalized block. If Proof is nil, a later record has the proof of a descendant.
type finalizedRecord struct {
	_      struct{} `cbor:",toarray"`
	Block  safety.Block
	Digest wire.Digest
	Proof  *safety.QuorumCertificate
}

// position identifies an executed block. Its encoding is the anchor.
type position struct {
	_          struct{} `cbor:",toarray"`
	Version    uint64
	Epoch      uint64
	RootHeight uint64
	Height     uint64
	Digest     wire.Digest
}

// newRootPosition returns the position before the first block of the epoch of committee.
func newRootPosition(committee *identity.Committee, height uint64) position {
	digest := safety.NewRootHeader(height).ComputeDigest(committee)
	return position{Version: formatVersion, Epoch: committee.Epoch, RootHeight: height, Height: height, Digest: digest}
}

// decodeAnchor panics on a wrong anchor, which comes from the application's own or a certified state.
func decodeAnchor(committee *identity.Committee, height uint64, anchor []byte) position {
	if height == 0 {
		return newRootPosition(committee, 0)
	}
	decoded, err := wire.Decode[position](anchor)
	if err != nil || decoded.Version != formatVersion || decoded.Height != height {
		panic(fmt.Sprintf("ledger: the anchor of %d bytes is not one of format %d for height %d",
			len(anchor), formatVersion, height))
	}
	if decoded.Epoch != committee.Epoch {
		return newRootPosition(committee, height)
	}
	return *decoded
}

// syncFormatVersion also makes the records of a process that crashed durable, before they are executed again.
func syncFormatVersion(records store.Store) {
	key, expected := store.NewKey(formatTable), wire.Encode(formatVersion)
	if actual, isFound := records.Get(key); isFound && !bytes.Equal(actual, expected) {
		panic(&store.Failure{
			Operation: "open the ledger", Cause: fmt.Errorf("format is %x, expected %x", actual, expected),
		})
	}
	records.WriteSynced(new(store.Batch).Set(key, expected))
}

func newContentKey(table string, height, epoch uint64, digest wire.Digest) []byte {
	return append(store.NewKey(table, height, epoch), digest[:]...)
}

// readRecord returns nil for a record that is absent or undecodable. Peers can replace blocks and payloads.
func readRecord[T any](records store.Store, key []byte) *T {
	data, isFound := records.Get(key)
	if !isFound {
		return nil
	}
	value, _ := wire.Decode[T](data)
	return value
}

// archive reads the records of one epoch. It treats a record that fails its digest as absent. It is safe for concurrent
// use.
type archive struct {
	records   store.Store
	committee *identity.Committee
}

// readState falls back to the initial state, since the restart rule assumes that any disk may be outdated.
func (archive archive) readState(rootHeight uint64) (safety.State, consensus.Terms) {
	state, terms := safety.NewState(rootHeight), consensus.Terms{}
	if stored := readRecord[safety.State](archive.records,
		store.NewKey(safetyTable, archive.committee.Epoch)); stored != nil {
		state = *stored
	}
	if stored := readRecord[consensus.Terms](archive.records,
		store.NewKey(termsTable, archive.committee.Epoch)); stored != nil {
		terms = *stored
	}
	return state, terms
}

func (archive archive) isIntact(block *safety.Block, digest wire.Digest) bool {
	return block.Header.ComputeDigest(archive.committee) == digest && block.VerifyContents(archive.committee) == nil
}

func (archive archive) readFinalized(height uint64) *finalizedRecord {
	record := readRecord[finalizedRecord](archive.records,
		store.NewKey(finalizedTable, height, archive.committee.Epoch))
	if record == nil || !archive.isIntact(&record.Block, record.Digest) {
		return nil
	}
	return record
}

func (archive archive) readBlock(height uint64, digest wire.Digest) *safety.Block {
	block := readRecord[safety.Block](archive.records,
		newContentKey(blockTable, height, archive.committee.Epoch, digest))
	if block == nil || !archive.isIntact(block, digest) {
		return nil
	}
	return block
}

func (archive archive) readPayload(height uint64, digest wire.Digest) *protocol.Payload {
	payload := readRecord[protocol.Payload](archive.records,
		newContentKey(payloadTable, height, archive.committee.Epoch, digest))
	if payload == nil || payload.ComputeDigest(archive.committee.Ledger) != digest {
		return nil
	}
	return payload
}
