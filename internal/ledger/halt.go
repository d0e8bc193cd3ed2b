package ledger

import (
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// A validator adopts a valid certificate before it holds the certified blocks, so by the time it finds a second history
// it may have synced that history's certificates. Once the operators abandon that history, no peer serves its blocks,
// and each validator that received the certificates would wait for them forever.

// RecordHalt makes the next start discard the stored certificates that do not extend the own chain. The owner calls it
// when it has found two certified histories, and passes on no message afterwards.
func (ledger *Ledger) RecordHalt() {
	ledger.config.Store.WriteSynced(new(store.Batch).Set(store.NewKey(haltTable), wire.Encode(true)))
}

// discardForeignCertificates follows the replay of the stored blocks, and acts once after a RecordHalt. The resulting
// safety state is that of an old disk, which the restart rule allows for.
func (instance *instance) discardForeignCertificates() {
	records := instance.archive.records
	hasHalted := readRecord[bool](records, store.NewKey(haltTable))
	if hasHalted == nil || !*hasHalted {
		return
	}
	rootHeight := instance.chain.executed.RootHeight
	state, _ := instance.archive.readState(rootHeight)
	commit := state.Certificates.Commit
	if !instance.extendsDecided(state.Certificates.Highest.Header) ||
		commit != nil && !instance.extendsDecided(commit.Header) {
		vote := state.LastVote
		state = safety.NewState(rootHeight)
		if certificate := instance.findOwnCertificate(); certificate != nil {
			state.Certificates.Highest = *certificate
		}
		if vote != nil && instance.extendsDecided(vote.Header) {
			state.LastVote = vote
		}
	}
	batch := new(store.Batch).Set(store.NewKey(safetyTable, instance.committee.Epoch), wire.Encode(state))
	records.WriteSynced(batch.Set(store.NewKey(haltTable), wire.Encode(false)))
	instance.replica = instance.loadReplica()
	instance.pacemaker = newPacemaker(instance.replica, instance.host.Now())
}

// findOwnCertificate returns the commit proof of the last decided block. That proof certifies a child, and if the child
// is not held, the result is the certificate of the last decided block itself, provided that it is stored.
func (instance *instance) findOwnCertificate() *safety.QuorumCertificate {
	last := instance.archive.readFinalized(instance.chain.getDecidedHeight())
	if last == nil || last.Proof == nil {
		return nil
	}
	previous := instance.archive.readFinalized(instance.chain.getDecidedHeight() - 1)
	hasLastCertificate := previous != nil && previous.Proof != nil && previous.Proof.Header == last.Block.Header
	if hasLastCertificate && !instance.extendsDecided(last.Proof.Header) {
		return previous.Proof
	}
	return last.Proof
}

// extendsDecided reports whether the block of header, and all that link it to the last decided block, are stored with
// their payloads.
func (instance *instance) extendsDecided(header safety.Header) bool {
	if header.Height <= instance.chain.getDecidedHeight() {
		return false
	}
	blocks, missing := instance.listBlocksUpTo(header)
	return missing == nil && blocks[0].Header.Parent == instance.chain.getDecidedDigest()
}
