package operator

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile"
)

func TestRestoreAfterDataLossDeletesTheShareKeys(t *testing.T) {
	for _, includesData := range []bool{false, true} {
		directory, disk := createValidator(t)
		keyDirectory := config.GetKeyDirectory(directory)
		backupPath := filepath.Join(t.TempDir(), "backup.zip")
		requireNoError(t, errors.Join(writeBackup(t, directory, backupPath, includesData), disk.Close()))
		_, err := keyfile.CreateShareKey(keyDirectory)
		requireNoError(t, err)
		if includesData {
			requireError(t, restoreBackup(backupPath, directory), "is not empty")
		} else {
			requireNoError(t, config.ForbidFirstStart(directory))
			requireNoError(t, restoreBackup(backupPath, directory))
		}
		_, err = keyfile.LoadShareKeys(keyDirectory)
		requireNoError(t, errors.Join(err, os.RemoveAll(filepath.Join(directory, "data"))))
		requireNoError(t, restoreBackup(backupPath, directory))
		if keys, err := keyfile.LoadShareKeys(keyDirectory); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("includesData=%t: the restore leaves %d share keys, with error %v", includesData, len(keys), err)
		}
	}
}

func TestRefusedRestoreKeepsTheShareKeys(t *testing.T) {
	directory := t.TempDir()
	_, err := keyfile.CreateShareKey(config.GetKeyDirectory(directory))
	requireNoError(t, err)
	backupPath := editBackup(t, "genesis.json", "{")
	requireError(t, restoreBackup(backupPath, directory), "no validator can start with it")
	_, err = keyfile.LoadShareKeys(config.GetKeyDirectory(directory))
	requireNoError(t, err)
}
