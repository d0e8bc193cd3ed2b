// Package forgery writes the histories that the keys of an ended epoch can sign. The product never links it.
package forgery

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/catchup"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/wire"
)

// Log is a forged log. Everything that it returns is valid for a verifier that still trusts its first signers.
type Log struct {
	// Epochs proves the epochs that Branch has started.
	Epochs []auditlog.Proof

	genesis   *membership.Genesis
	committee *identity.Committee
	keys      []*identity.PrivateKey
	entries   *logstore.Log
	frontier  auditlog.Frontier
}

// NewLog returns trueEntries followed by a false credit. keys, which belong to committee, sign its checkpoints.
func NewLog(
	genesis *membership.Genesis, committee *identity.Committee, keys []*identity.PrivateKey, trueEntries [][]byte,
) *Log {
	log := &Log{genesis: genesis, committee: committee, keys: keys, entries: logstore.New(memorystore.New())}
	log.appendEntries(trueEntries...)
	log.ProveNewEntry(auditlog.Contribution{
		Header: auditlog.Header{Type: auditlog.TypeContribution, Round: 1}, Workstation: "forged", SampleCount: 1 << 20,
	})
	return log
}

func (log *Log) appendEntries(entries ...[]byte) {
	log.entries.Append(log.frontier, entries)
	for _, entry := range entries {
		log.frontier.Append(entry)
	}
}

func (log *Log) getHead() auditlog.Head {
	return auditlog.Head{
		Ledger: log.committee.Ledger, Epoch: log.committee.Epoch, Size: log.frontier.Size, Root: log.frontier.GetRoot(),
	}
}

func (log *Log) proveLastEntry() *auditlog.Proof {
	head := log.getHead()
	var attestations []identity.Attestation
	for _, key := range log.keys {
		signer := uint16(log.committee.FindIndex(key.GetPublicKey()))
		attestations = append(attestations, identity.Attestation{
			Signer: identity.ValidatorIndex(signer), Signature: head.Sign(key),
		})
	}
	return log.entries.RequireProof(head.Size-1, head.FormatCheckpoint(log.committee, attestations))
}

// ProveNewEntry appends entry and returns its proof.
func (log *Log) ProveNewEntry(entry any) *auditlog.Proof {
	log.appendEntries(auditlog.FormatEntry(entry))
	return log.proveLastEntry()
}

// Branch starts epochs up to lastEpoch, each with the same validators.
func (log *Log) Branch(lastEpoch uint64) *Log {
	for log.committee.Epoch < lastEpoch {
		next := *log.committee
		next.Epoch++
		entry := auditlog.Epoch{Header: auditlog.Header{Type: auditlog.TypeEpoch}, Epoch: next.Epoch}
		for _, key := range next.Keys {
			entry.Validators = append(entry.Validators, auditlog.EpochValidator{Key: key})
		}
		log.Epochs = append(log.Epochs, *log.ProveNewEntry(entry))
		log.committee = &next
	}
	return log
}

func (log *Log) openRound(roundNumber uint64) *round.State {
	snapshot, _ := round.NewGenesisSnapshot(log.genesis)
	snapshot.Domain = log.committee.GetDomain(roundNumber)
	snapshot.Certifier = *log.committee
	snapshot.Frontier = log.frontier.Clone()
	state, entry := round.Open(snapshot)
	log.appendEntries(entry)
	return state
}

// ForgeOpening opens roundNumber and returns the answer to protocol.GetOpening.
func (log *Log) ForgeOpening(roundNumber uint64) *protocol.Response {
	state := log.openRound(roundNumber)
	return &protocol.Response{Opening: state.OpeningBytes, Proof: log.proveLastEntry(), Epochs: log.Epochs}
}

// AnswerRequest returns the forged answer to a request for a snapshot or a history, and false for any other message.
func (log *Log) AnswerRequest(message wire.Message) (wire.Message, bool) {
	switch message.Kind {
	case wire.KindSnapshotRequest:
		request, _ := wire.Decode[catchup.SnapshotRequest](message.Header) // A node has encoded it.
		state := log.openRound(request.Round + 1)
		history := log.makeHistory(request.History)
		header := catchup.SnapshotHeader{Opening: *log.proveLastEntry(), Epochs: history.Epochs, Prefix: history.Prefix}
		return wire.NewMessage(wire.KindSnapshot, header).WithBody(state.EncodedSnapshot.Join()), true
	case wire.KindHistoryRequest:
		request, _ := wire.Decode[catchup.HistoryRequest](message.Header)
		return wire.NewMessage(wire.KindHistory, log.makeHistory(*request)), true
	default:
		return wire.Message{}, false
	}
}

func (log *Log) makeHistory(request catchup.HistoryRequest) *catchup.History {
	history := &catchup.History{Epochs: log.Epochs, Checkpoint: log.proveLastEntry().GetCheckpoint()}
	history.Prefix, _ = log.entries.ProvePrefix(request.Size, log.getHead()) // A shorter log has no such prefix.
	return history
}
