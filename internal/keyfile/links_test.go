package keyfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/keyfile/encryption"
)

func requireNoErrors(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestEncryptionRefusesAKeyWithAHardLink(t *testing.T) {
	directory, keyFile := t.TempDir(), filepath.Join(t.TempDir(), "key")
	_, identityErr := CreateIdentity(directory)
	_, shareErr := CreateShareKey(directory)
	_, keyFileErr := encryption.CreateKeyFile(keyFile)
	linkErr := os.Link(getShareKeyPath(directory, 1), filepath.Join(t.TempDir(), "copy"))
	requireNoErrors(t, identityErr, shareErr, keyFileErr, linkErr)
	t.Setenv(encryption.KeyFileVariable, keyFile)
	if _, err := EncryptKeys(directory); err == nil || !strings.Contains(err.Error(), "hard link") {
		t.Errorf("error is %v, expected one about the hard link", err)
	}
}

func TestDeletionErasesAKeyUnderItsHardLinks(t *testing.T) {
	directory, copyPath := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	key, err := CreateShareKey(directory)
	requireNoErrors(t, err, os.Link(getShareKeyPath(directory, 1), copyPath))
	requireNoErrors(t, ShareKeyStore(directory).DeleteKey(key.GetPublicKey()))
	if content, err := os.ReadFile(copyPath); err != nil || len(content) > 0 {
		t.Errorf("the hard link has %d bytes with error %v, expected 0", len(content), err)
	}
}

// A directory that is not empty makes the deletion end where a crash would: after the link, and before its target.
func TestInterruptedDeletionOfALinkedKeyIsFinished(t *testing.T) {
	directory, targetPath := t.TempDir(), filepath.Join(t.TempDir(), "target")
	requireNoErrors(t, os.MkdirAll(filepath.Join(targetPath, "child"), 0o700),
		os.Symlink(targetPath, getShareKeyPath(directory, 1)))
	keyStore := ShareKeyStore(directory)
	if keyStore.DeleteAllKeys() == nil || keyStore.FinishDeletions() == nil {
		t.Fatal("the deletion succeeds although the target remains")
	}
	if numbers, err := listShareKeyNumbers(directory); err != nil || len(numbers) > 0 {
		t.Fatalf("keys %v remain with error %v, expected none to prevent a start", numbers, err)
	}
	requireNoErrors(t, os.RemoveAll(targetPath), os.WriteFile(targetPath, []byte("key"), 0o600))
	requireNoErrors(t, keyStore.FinishDeletions())
	entries, _ := os.ReadDir(directory)
	if _, err := os.Stat(targetPath); err == nil || len(entries) > 0 {
		t.Errorf("the target or the files %v remain", entries)
	}
}
