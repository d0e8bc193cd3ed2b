package encryption

import (
	"os"
	"path/filepath"
	"testing"
)

func TestDecryptReturnsTheErrorOfItsFirstRead(t *testing.T) {
	// Each read of a write-only descriptor fails, while Stat succeeds.
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "key"), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	if _, err := file.WriteString(formatPrefix + "v1\n"); err != nil {
		t.Fatal(err)
	}
	if _, err := new(Keyring).Decrypt(file); err == nil {
		t.Error("Decrypt takes an unreadable file for plaintext, expected the read error")
	}
}
