package nodetest

import "tavora.example/fedledger/internal/auditlog"

// MemoryTrustStore is a node.TrustStore without a disk.
type MemoryTrustStore struct {
	Epochs   []auditlog.Proof
	Conflict *auditlog.Conflict
}

// LoadEpochs implements node.TrustStore.
func (memory *MemoryTrustStore) LoadEpochs() ([]auditlog.Proof, error) { return memory.Epochs, nil }

// SaveEpochs implements node.TrustStore.
func (memory *MemoryTrustStore) SaveEpochs(proofs []auditlog.Proof) error {
	memory.Epochs = proofs
	return nil
}

// LoadConflict implements node.TrustStore.
func (memory *MemoryTrustStore) LoadConflict() (*auditlog.Conflict, error) {
	return memory.Conflict, nil
}

// SaveConflict implements node.TrustStore.
func (memory *MemoryTrustStore) SaveConflict(conflict *auditlog.Conflict) error {
	memory.Conflict = conflict
	return nil
}
