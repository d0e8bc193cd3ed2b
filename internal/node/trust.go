package node

import (
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// historyGuard keeps the validator out of ended epochs, and halts it if the ledger has two certified histories.
type historyGuard struct {
	*replica
	onHalt func()
	// conflict is nil unless the validator has halted.
	conflict *auditlog.Conflict
}

// loadTrust accepts the latest epoch that the genesis file, the trust store or the store proves.
func (guard *historyGuard) loadTrust() error {
	proofs, err := guard.TrustStore.LoadEpochs()
	if err != nil {
		return err
	}
	verifier, err := core.LoadVerifier(guard.Genesis, proofs)
	if err != nil {
		return err
	}
	err = guard.certifier.Start(verifier)
	if err != nil {
		return fmt.Errorf("the data directory contradicts the genesis file or the trust file: %w", err)
	}
	if len(guard.certifier.ListEpochs(0)) > len(proofs) {
		guard.saveEpochs()
	}
	guard.conflict, err = guard.TrustStore.LoadConflict()
	if guard.conflict != nil {
		guard.logConflict()
	}
	return err
}

func (guard *historyGuard) saveEpochs() {
	err := guard.TrustStore.SaveEpochs(guard.certifier.ListEpochs(0))
	if err != nil {
		panic(&store.Failure{Operation: "save the trusted epochs", Cause: err})
	}
}

// haltOnConflict stops voting and serving until the operator has removed the evidence and restarted the validator.
func (guard *historyGuard) haltOnConflict(conflict *auditlog.Conflict) {
	// The first evidence stays, except that a checkpoint, which anyone can verify, replaces a commit proof.
	if guard.conflict != nil && (guard.conflict.OtherCheckpoint != "" || conflict.OtherCheckpoint == "") {
		return
	}
	guard.conflict = conflict
	guard.logConflict()
	guard.onHalt()
	guard.ledger.RecordHalt()
	err := guard.TrustStore.SaveConflict(conflict)
	if err != nil {
		panic(&store.Failure{Operation: "save the evidence of a conflict", Cause: err})
	}
	guard.requestUpdate(0)
}

// haltOnFork halts in the next event, because the ledger may have been called by one of the roles that a halt closes.
func (guard *historyGuard) haltOnFork(proof *safety.QuorumCertificate) {
	checkpoint, _ := guard.certifier.GetLatest()
	conflict := &auditlog.Conflict{
		Reason: fmt.Sprintf("a quorum of epoch %d has finalized a block that contradicts the own log at height %d",
			guard.state.Domain.Epoch, guard.state.Height),
		OwnCheckpoint: checkpoint, OwnEpochs: guard.certifier.ListEpochs(0), CommitProof: wire.Encode(proof),
	}
	guard.Host.After(0, func() { guard.haltOnConflict(conflict) })
}

func (guard *historyGuard) logConflict() {
	guard.Logger.Error("the ledger has two certified histories, so this validator has stopped voting; "+
		"run 'fedledger doctor'", "reason", guard.conflict.Reason)
}

// isHistoryCurrent reports that no conflict is known, and that no peer has proven an epoch after that of the state.
func (guard *historyGuard) isHistoryCurrent() bool {
	return guard.conflict == nil && guard.state.Domain.Epoch >= guard.catchup.GetReportedEpoch()
}

// isKindBlocked reports whether messages of kind are neither sent nor handled now.
func (guard *historyGuard) isKindBlocked(kind wire.Kind) bool {
	if guard.conflict != nil {
		return kind != wire.KindHistoryRequest && kind != wire.KindHistory
	}
	return kind.IsLedger() && !guard.isLedgerKindSafe(kind)
}

// isLedgerKindSafe reports whether the keys of an ended epoch can gain nothing from ledger messages of kind.
func (guard *historyGuard) isLedgerKindSafe(kind wire.Kind) bool {
	epoch := guard.state.Domain.Epoch
	reportedEpoch := guard.catchup.GetReportedEpoch()
	if guard.isEpochEnded() || epoch+1 < reportedEpoch || guard.catchup.IsReturning() {
		return false
	}
	// Consecutive epochs differ in one key, so that key and the faulty ones are too few for a quorum of the earlier
	// epoch. A validator that lags by one change may therefore fetch its blocks, but its vote could complete a quorum.
	carriesVote := kind == consensus.KindProposal || kind == consensus.KindVote || kind == consensus.KindTimeout
	return epoch >= reportedEpoch || !carriesVote
}
