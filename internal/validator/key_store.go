package validator

import (
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/secagg/escrow"
)

// monitoredKeyStore keeps a key that could not be erased visible, although the rotation continues without it.
type monitoredKeyStore struct {
	keyfile.ShareKeyStore
	tasks *host.TaskMonitor
}

// DeleteKey implements core.ShareKeyStore.
func (keyStore monitoredKeyStore) DeleteKey(publicKey escrow.PublicShareKey) error {
	defer keyStore.finishDeletions()
	return keyStore.ShareKeyStore.DeleteKey(publicKey)
}

func (keyStore monitoredKeyStore) finishDeletions() {
	keyStore.tasks.RecordResult(host.TaskSecretDeletion, keyStore.FinishDeletions())
}
