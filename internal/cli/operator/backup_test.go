package operator

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/store"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func readFile(t *testing.T, path ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(path...))
	requireNoError(t, err)
	return content
}

// createValidator returns a validator directory whose open store has a ledger, a record, a model and a secret share.
func createValidator(t *testing.T) (directory string, disk *store.Disk) {
	directory = restoreValidator(t)
	_, err := keyfile.CreateShareKey(config.GetKeyDirectory(directory))
	requireNoError(t, err)
	disk, err = store.Open(filepath.Join(directory, "data"))
	requireNoError(t, err)
	disk.WriteSynced(new(store.Batch).Set([]byte("key"), []byte("value")))
	disk.WriteBlob("models/first", []byte("model content"))
	disk.WriteBlob(custody.BlobDirectory+"/first", []byte("custody content"))
	return directory, disk
}

func TestBackupRestoresAllButShares(t *testing.T) {
	directory, disk := createValidator(t)
	backupPath, restored := filepath.Join(t.TempDir(), "backup.zip"), filepath.Join(t.TempDir(), "new")
	requireNoError(t, writeBackup(t, directory, backupPath, true))
	requireNoError(t, disk.Close())
	requireError(t, writeBackup(t, directory, backupPath, false), "file already exists")
	if content := readFile(t, backupPath); bytes.Contains(content, []byte("custody content")) ||
		bytes.Contains(content, readFile(t, directory, "keys", "share-000001.key")) {
		t.Error("the backup holds a secret share or a share key")
	}

	requireNoError(t, restoreBackup(backupPath, restored))
	for _, path := range []string{backupPath, filepath.Join(restored, "keys", "identity.key")} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v (error %v), expected mode 0600", path, info, err)
		}
	}
	for _, name := range []string{"config.toml", "genesis.json", "keys/identity.key"} {
		if !bytes.Equal(readFile(t, restored, name), readFile(t, directory, name)) {
			t.Errorf("the restored %s differs", name)
		}
	}
	disk, err := store.Open(filepath.Join(restored, "data"))
	requireNoError(t, err)
	value, _ := disk.Get([]byte("key"))
	if blob, _ := disk.ReadBlob("models/first"); string(value) != "value" || string(blob) != "model content" {
		t.Errorf("record is %q and blob is %q, expected the saved ones", value, blob)
	}
	requireNoError(t, disk.Close())
	requireError(t, restoreBackup(backupPath, restored), "is not empty")
}

func TestRestoreChangesNothingOnAConflictOrCorruption(t *testing.T) {
	directory, disk := createValidator(t)
	backupPath, other, empty := filepath.Join(t.TempDir(), "backup.zip"), t.TempDir(), filepath.Join(t.TempDir(), "new")
	requireNoError(t, errors.Join(writeBackup(t, directory, backupPath, false), restoreBackup(backupPath, directory),
		disk.Close(), founding.CreateKeys(other)))
	requireError(t, restoreBackup(backupPath, other), "identity.key exists and differs")
	requireNoError(t, os.WriteFile(backupPath,
		bytes.Replace(readFile(t, backupPath), []byte(`"signatures": `), []byte(`"SIGNATURES": `), 1), 0o600))
	requireError(t, restoreBackup(backupPath, empty), "genesis.json: zip: checksum error")
	for _, path := range []string{empty, filepath.Join(other, "config.toml")} {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a failed restore has created %s", path)
		}
	}
}

// The release of format version 1 wrote these backups, by default and with --include-data. Their key is disposable.
const (
	version1DefaultBackup = "testdata/version-1-default.zip"
	version1DataBackup    = "testdata/version-1-data.zip"
)

func writeBackup(t *testing.T, directory, backupPath string, includesData bool) error {
	keyring, err := encryption.LoadKeyring()
	requireNoError(t, err)
	_, err = WriteBackup(t.Context(), directory, backupPath, BackupOptions{Keyring: keyring, OmitsData: !includesData})
	return err
}

func restoreBackup(backupPath, directory string) error {
	_, err := RestoreBackup(backupPath, directory, false)
	return err
}

func TestVersion1BackupsRestoreWithoutAllowingAFirstStart(t *testing.T) {
	for backupPath, hasLedger := range map[string]bool{version1DefaultBackup: false, version1DataBackup: true} {
		directory := t.TempDir()
		contents, err := RestoreBackup(backupPath, directory, false)
		requireNoError(t, err)
		if (contents.Round > 0) != hasLedger || config.IsFirstStartAllowed(directory) {
			t.Errorf("%s restores %v, expected hasLedger=%t and no first start", backupPath, contents, hasLedger)
		}
	}
}

const emptyTrustFile = `{"version": 1, "epochs": []}`

func TestRestoreAddsTrustFilesAndKeepsExistingOnes(t *testing.T) {
	for _, name := range optionalFileNames {
		directory := t.TempDir()
		requireNoError(t, restoreBackup(version1DefaultBackup, directory))
		backupPath := filepath.Join(t.TempDir(), "backup.zip")
		requireNoError(t, errors.Join(os.WriteFile(filepath.Join(directory, name), []byte(emptyTrustFile), 0o600),
			writeBackup(t, directory, backupPath, false),
			os.WriteFile(filepath.Join(directory, name), []byte("later"), 0o600)))
		for target, expected := range map[string]string{directory: "later", t.TempDir(): emptyTrustFile} {
			requireNoError(t, restoreBackup(backupPath, target))
			if actual := string(readFile(t, target, name)); actual != expected {
				t.Errorf("%s is %q after the restore, expected %q", name, actual, expected)
			}
		}
	}
}
