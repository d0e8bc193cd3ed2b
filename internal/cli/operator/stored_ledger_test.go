package operator

import (
	"path/filepath"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/integrity"
)

// The backup of a standby of format 2 has a ledger, no models and no file that names its role.
func TestLedgerOfAStandbyRequiresNoBlobs(t *testing.T) {
	directory := restoreValidator(t)
	source, err := loadBackupSource(directory, BackupOptions{})
	requireNoError(t, err)
	view, err := store.OpenView(filepath.Join(directory, "data"))
	requireNoError(t, err)
	defer view.Close()
	state, err := integrity.ReplayBlocks(view, &source.genesis.Membership.Manifest)
	requireNoError(t, err)
	source.key = identity.NewKeyFromSeed([32]byte{1}).GetPublicKey()
	if len(source.listRequiredBlobs(state)) == 0 {
		t.Error("a removed validator requires no blobs, expected the retained models")
	}
	state.Membership.Hospitals[0].Standby.Key = source.key
	if names := source.listRequiredBlobs(state); len(names) > 0 {
		t.Errorf("a standby requires %d blobs, expected 0", len(names))
	}
}
