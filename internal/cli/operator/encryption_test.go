package operator

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"filippo.io/age"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/keyfile/encryption"
)

// useNewEncryptionKey creates a key and selects it in the environment.
func useNewEncryptionKey(t *testing.T) (path, recipient string) {
	path = filepath.Join(t.TempDir(), "encryption.key")
	recipient, err := encryption.CreateKeyFile(path)
	requireNoError(t, err)
	t.Setenv(encryption.KeyFileVariable, path)
	return path, recipient
}

func requireCiphertext(t *testing.T, paths ...string) {
	t.Helper()
	for _, path := range paths {
		if bytes.Contains(readFile(t, path), []byte("fedledger-")) {
			t.Errorf("%s holds plaintext", path)
		}
	}
}

func TestKeysSurviveEncryptionAndItsRotation(t *testing.T) {
	directory := t.TempDir()
	expected, err := keyfile.CreateIdentity(directory)
	requireNoError(t, err)
	_, err = keyfile.EncryptKeys(directory)
	requireError(t, err, "is not set")
	firstPath, _ := useNewEncryptionKey(t)
	shareKey, err := keyfile.CreateShareKey(directory)
	requireNoError(t, err)
	requireCiphertext(t, filepath.Join(directory, "share-000001.key"))

	secondPath, _ := useNewEncryptionKey(t)
	_, err = keyfile.EncryptKeys(directory)
	requireError(t, err, "encrypted for another key")
	requireNoError(t, os.WriteFile(firstPath, slices.Concat(readFile(t, secondPath), readFile(t, firstPath)), 0o600))
	t.Setenv(encryption.KeyFileVariable, firstPath)
	paths, err := keyfile.EncryptKeys(directory)
	requireNoError(t, err)
	requireCiphertext(t, paths...)

	for value, message := range map[string]string{
		"": "is not set", secondPath + ".missing": "no such file", paths[0]: "expected an age identity file",
	} {
		t.Setenv(encryption.KeyFileVariable, value)
		_, err = keyfile.LoadShareKeys(directory)
		requireError(t, err, message)
		if errors.Is(err, fs.ErrNotExist) {
			t.Errorf("error %q would make a validator replace its share key", err)
		}
	}
	t.Setenv(encryption.KeyFileVariable, secondPath)
	if actual, err := keyfile.LoadIdentity(directory); err != nil || actual.GetPublicKey() != expected.GetPublicKey() {
		t.Errorf("key is %v with error %v, expected %v", actual, err, expected)
	}
	requireNoError(t, keyfile.ShareKeyStore(directory).DeleteKey(shareKey.GetPublicKey()))
}

func TestEncryptedBackupNeedsOnlyOneRecipientsKey(t *testing.T) {
	recoveryPath, recipient := useNewEncryptionKey(t)
	useNewEncryptionKey(t)
	directory, disk := createValidator(t)
	keyring, err := encryption.LoadKeyring()
	requireNoError(t, errors.Join(err, disk.Close()))
	requireNoError(t, keyring.AddRecipient(recipient))
	backupPath := filepath.Join(t.TempDir(), "backup")
	_, err = WriteBackup(t.Context(), directory, backupPath, BackupOptions{Keyring: keyring})
	requireNoError(t, err)

	restored := filepath.Join(t.TempDir(), "restored")
	useNewEncryptionKey(t)
	requireError(t, restoreBackup(backupPath, restored), "encrypted for another key")
	t.Setenv(encryption.KeyFileVariable, recoveryPath)
	damaged := readFile(t, backupPath)
	damaged[len(damaged)/2] ^= 1
	requireNoError(t, os.WriteFile(backupPath+".damaged", damaged, 0o600))
	requireError(t, restoreBackup(backupPath+".damaged", restored), "authenticate")
	if _, err := os.Stat(restored); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a refused restore has created %s", restored)
	}
	requireNoError(t, restoreBackup(backupPath, restored))
	requireCiphertext(t, backupPath, filepath.Join(config.GetKeyDirectory(restored), keyfile.IdentityFileName))
	_, err = keyfile.LoadIdentity(config.GetKeyDirectory(restored))
	requireNoError(t, err)
}

func TestBackupMixesPostQuantumAndClassicKeys(t *testing.T) {
	classicPath, _ := useNewEncryptionKey(t)
	postQuantumKey, err := age.GenerateHybridIdentity()
	requireNoError(t, err)
	postQuantumPath := filepath.Join(t.TempDir(), "recovery.key")
	requireNoError(t, os.WriteFile(postQuantumPath, []byte(postQuantumKey.String()), 0o600))
	directory, disk := createValidator(t)
	keyring, err := encryption.LoadKeyring()
	requireNoError(t, errors.Join(err, disk.Close()))
	requireNoError(t, keyring.AddRecipient(postQuantumKey.Recipient().String()))
	backupPath := filepath.Join(t.TempDir(), "backup")
	_, err = WriteBackup(t.Context(), directory, backupPath, BackupOptions{Keyring: keyring, OmitsData: true})
	requireNoError(t, err)
	for _, path := range []string{classicPath, postQuantumPath} {
		t.Setenv(encryption.KeyFileVariable, path)
		requireNoError(t, restoreBackup(backupPath, filepath.Join(t.TempDir(), "restored")))
	}
}
