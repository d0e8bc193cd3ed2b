// Package replay has only tests. They execute a stored ledger and require its stored log, byte for byte.
//
// `make test-toolchains` runs them with each supported Go version. After an intended change of the execution rules,
// which needs a new protocol version, `make record-ledger` writes the files in testdata again.
package replay

import (
	"os"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const (
	ledgerPath = "testdata/ledger.cbor"
	logPath    = "testdata/log.jsonl"
)

// storedLedger holds all inputs of execution.
type storedLedger struct {
	Charter      membership.Charter
	InitialModel []byte
	// Blocks holds the payloads of each finalized block, from height 1.
	Blocks [][]*protocol.Payload
	// Aggregates holds the aggregate of each published round.
	Aggregates map[uint64][]int32
}

// replica executes a storedLedger.
type replica struct {
	ledger *storedLedger
	state  *round.State
	// models holds the files of the initial models and of each published round, by digest.
	models  map[wire.Digest][]byte
	entries []string
}

func newReplica(ledger *storedLedger) *replica {
	snapshot, genesisEntry := round.NewGenesisSnapshot(&membership.Genesis{Charter: ledger.Charter})
	created := &replica{
		ledger: ledger, entries: []string{string(genesisEntry)},
		models: map[wire.Digest][]byte{wire.HashBytes(ledger.InitialModel): ledger.InitialModel},
	}
	created.openRound(snapshot)
	return created
}

func (replica *replica) openRound(snapshot *round.Snapshot) {
	state, entry := round.Open(snapshot)
	replica.state = state
	replica.entries = append(replica.entries, string(entry))
}

func (replica *replica) executeBlock(t *testing.T, payloads []*protocol.Payload) {
	state := replica.state
	for _, payload := range payloads {
		// No validator votes for a payload of an earlier version.
		if err := round.ValidatePayload(state.Committee, payload); (err != nil) != state.IsMigrating() {
			t.Fatalf("a payload of block %d in version %d gives error %v", state.Height+1, state.Snapshot.Version, err)
		}
	}
	entries, next := state.ExecuteBlock(&protocol.FinalizedBlock{Height: state.Height + 1, Payloads: payloads})
	for _, entry := range entries {
		replica.entries = append(replica.entries, string(entry))
	}
	if next == nil {
		return
	}
	if !state.IsMigrating() && state.Result.Outcome == auditlog.OutcomePublished {
		replica.applyAggregate(t)
	}
	replica.openRound(next)
}

// applyAggregate repeats the floating-point computation behind the validators' result votes.
func (replica *replica) applyAggregate(t *testing.T) {
	state := replica.state
	closure := state.GetClosure()
	manifest := &state.Study.Manifest
	aggregate := replica.ledger.Aggregates[state.Domain.Round]
	normTest := model.NewNormTest(model.ComputeNorm(aggregate), closure.Budget, closure.Roster.MaskLayerCount)
	base := replica.models[state.StudyState.Model]
	file, _ := manifest.ApplyAggregate(base, aggregate, state.GetEncoding(), closure.Weight, normTest)
	replica.models[state.Result.ModelDigest] = file
	if digest := wire.HashBytes(file); digest != state.Result.ModelDigest {
		t.Errorf("round %d gives model %v, expected %v", state.Domain.Round, digest, state.Result.ModelDigest)
	}
}

func readFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// Each round_open entry has the digest of the whole state, so equal logs mean equal states.
func TestStoredLedgerGivesItsLog(t *testing.T) { checkStoredLedger(t, ledgerPath, logPath) }

// These files are those of commit 275925f, and are never recorded again.
func TestStoredLedgerOfProtocol3GivesItsLog(t *testing.T) {
	checkStoredLedger(t, "testdata/version3/ledger.cbor", "testdata/version3/log.jsonl")
}

// These files are those of commit 1aee754, and are never recorded again.
func TestStoredLedgerOfProtocol4GivesItsLog(t *testing.T) {
	checkStoredLedger(t, "testdata/version4/ledger.cbor", "testdata/version4/log.jsonl")
}

// These files are those of commit 472dff7, and are never recorded again.
func TestStoredLedgerOfProtocol5GivesItsLog(t *testing.T) {
	checkStoredLedger(t, "testdata/version5/ledger.cbor", "testdata/version5/log.jsonl")
}

func checkStoredLedger(t *testing.T, ledgerPath, logPath string) {
	replica := newReplica(nodetest.Decode[storedLedger](readFile(t, ledgerPath)))
	expected := strings.Split(strings.TrimSuffix(string(readFile(t, logPath)), "\n"), "\n")
	for _, payloads := range replica.ledger.Blocks {
		replica.executeBlock(t, payloads)
		for index, actual := range replica.entries[:min(len(replica.entries), len(expected))] {
			if actual != expected[index] {
				t.Fatalf("entry %d is\n%s\nexpected\n%s\nIf the rules changed on purpose, run 'make record-ledger'.",
					index, actual, expected[index])
			}
		}
	}
	if len(replica.entries) != len(expected) {
		t.Errorf("the log has %d entries, expected %d", len(replica.entries), len(expected))
	}
}
