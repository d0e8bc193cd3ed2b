package node

import (
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// TrustStore keeps what a validator must not forget when its Store is wiped or rolled back. What a Save method was
// given is durable when it returns.
type TrustStore interface {
	// LoadEpochs returns the last argument of SaveEpochs: the proofs of all accepted epochs after the first.
	LoadEpochs() ([]auditlog.Proof, error)
	SaveEpochs(proofs []auditlog.Proof) error
	// LoadConflict returns the argument of SaveConflict until the operator removes it, and otherwise nil.
	LoadConflict() (*auditlog.Conflict, error)
	SaveConflict(conflict *auditlog.Conflict) error
}

// LoadVerifier returns the verifier of the latest epoch that genesis or trusted proves.
func LoadVerifier(genesis *membership.Genesis, trusted []auditlog.Proof) (*auditlog.Verifier, error) {
	verifier, err := auditlog.NewGenesisVerifier(genesis)
	if err != nil {
		return nil, err
	}
	verifier, err = verifier.Extend(trusted)
	if err != nil {
		return nil, fmt.Errorf("the trust file contradicts the genesis file: %w", err)
	}
	return verifier, nil
}

// loadTrust accepts the latest epoch that the genesis file, the trust store or the store proves.
func (node *Node) loadTrust() error {
	proofs, err := node.TrustStore.LoadEpochs()
	if err != nil {
		return err
	}
	verifier, err := LoadVerifier(node.Genesis, proofs)
	if err != nil {
		return err
	}
	err = node.certifier.Start(verifier)
	if err != nil {
		return fmt.Errorf("the data directory contradicts the genesis file or the trust file: %w", err)
	}
	if len(node.certifier.ListEpochs(0)) > len(proofs) {
		node.saveEpochs()
	}
	node.conflict, err = node.TrustStore.LoadConflict()
	if node.conflict != nil {
		node.logConflict()
	}
	return err
}

func (node *Node) saveEpochs() {
	err := node.TrustStore.SaveEpochs(node.certifier.ListEpochs(0))
	if err != nil {
		panic(&store.Failure{Operation: "save the trusted epochs", Cause: err})
	}
}

// haltOnConflict stops voting and serving until the operator has removed the evidence and restarted the validator.
func (node *Node) haltOnConflict(conflict *auditlog.Conflict) {
	// The first evidence stays, except that a checkpoint, which anyone can verify, replaces a commit proof.
	if node.conflict != nil && (node.conflict.OtherCheckpoint != "" || conflict.OtherCheckpoint == "") {
		return
	}
	node.conflict = conflict
	node.logConflict()
	if node.roles != nil {
		node.roles.aggregator.Abandon()
		node.roles.closeRound()
		node.roles = nil
	}
	err := node.TrustStore.SaveConflict(conflict)
	if err != nil {
		panic(&store.Failure{Operation: "save the evidence of a conflict", Cause: err})
	}
	node.requestUpdate(0)
}

// haltOnFork halts in the next event, because the ledger may have been called by one of the roles that a halt closes.
func (node *Node) haltOnFork(proof *safety.QuorumCertificate) {
	checkpoint, _ := node.certifier.GetLatest()
	conflict := &auditlog.Conflict{
		Reason: fmt.Sprintf("a quorum of epoch %d has finalized a block that contradicts the own log at height %d",
			node.state.Domain.Epoch, node.state.Height),
		OwnCheckpoint: checkpoint, OwnEpochs: node.certifier.ListEpochs(0), CommitProof: wire.Encode(proof),
	}
	node.Host.After(0, func() { node.haltOnConflict(conflict) })
}

func (node *Node) logConflict() {
	node.Logger.Error("the ledger has two certified histories, so this validator has stopped voting; "+
		"run 'fedledger doctor'", "reason", node.conflict.Reason)
}

// isEpochEnded reports whether the state is of an epoch before the trusted one, as after a wipe or a rollback. Only
// that epoch's keys could vouch for its blocks, so the validator needs a snapshot.
func (node *Node) isEpochEnded() bool {
	return node.state.Domain.Epoch < node.certifier.GetProvenEpoch()
}

// isHistoryCurrent reports that no conflict is known, and that no peer has proven an epoch after that of the state.
func (node *Node) isHistoryCurrent() bool {
	return node.conflict == nil && node.state.Domain.Epoch >= node.catchup.GetReportedEpoch()
}

// isKindBlocked reports whether messages of kind are neither sent nor handled now.
func (node *Node) isKindBlocked(kind wire.Kind) bool {
	if node.conflict != nil {
		return kind != wire.KindHistoryRequest && kind != wire.KindHistory
	}
	return kind.IsLedger() && !node.isLedgerKindSafe(kind)
}

// isLedgerKindSafe reports whether the keys of an ended epoch can gain nothing from ledger messages of kind.
func (node *Node) isLedgerKindSafe(kind wire.Kind) bool {
	epoch := node.state.Domain.Epoch
	reportedEpoch := node.catchup.GetReportedEpoch()
	if node.isEpochEnded() || epoch+1 < reportedEpoch || node.catchup.IsReturning() {
		return false
	}
	// Consecutive epochs differ in one key, so that key and the faulty ones are too few for a quorum of the earlier
	// epoch. A validator that lags by one change may therefore fetch its blocks, but its vote could complete a quorum.
	carriesVote := kind == consensus.KindProposal || kind == consensus.KindVote || kind == consensus.KindTimeout
	return epoch >= reportedEpoch || !carriesVote
}

func (node *Node) isStateStale() bool {
	return node.Host.Now().Sub(node.state.GetTime()).Abs() > auditlog.TrustPeriod
}
