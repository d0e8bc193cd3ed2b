package nodetest

import "tavora.example/fedledger/internal/auditlog"

// MemoryTrustStore is a core.TrustStore without a disk.
type MemoryTrustStore struct {
	Epochs   []auditlog.Proof
	Conflict *auditlog.Conflict
}

// LoadEpochs implements core.TrustStore.
func (memory *MemoryTrustStore) LoadEpochs() ([]auditlog.Proof, error) { return memory.Epochs, nil }

// SaveEpochs implements core.TrustStore.
func (memory *MemoryTrustStore) SaveEpochs(proofs []auditlog.Proof) error {
	memory.Epochs = proofs
	return nil
}

// LoadConflict implements core.TrustStore.
func (memory *MemoryTrustStore) LoadConflict() (*auditlog.Conflict, error) {
	return memory.Conflict, nil
}

// SaveConflict implements core.TrustStore.
func (memory *MemoryTrustStore) SaveConflict(conflict *auditlog.Conflict) error {
	memory.Conflict = conflict
	return nil
}
