//go:build unix

package cli

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/store"
)

func selectNewEncryptionKey(t *testing.T) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "encryption.key")
	if _, err := encryption.CreateKeyFile(path); err != nil {
		t.Fatal(err)
	}
	t.Setenv(encryption.KeyFileVariable, path)
}

func TestEncryptionApplyEncryptsTheTargetOfASymbolicLink(t *testing.T) {
	t.Chdir(t.TempDir())
	expected, err := keyfile.CreateIdentity("secrets")
	if err := errors.Join(err, os.Symlink("secrets/identity.key", "identity.key")); err != nil {
		t.Fatal(err)
	}
	selectNewEncryptionKey(t)
	if _, err := encryptDirectory("."); err != nil {
		t.Fatal(err)
	}
	if content, err := os.ReadFile("secrets/identity.key"); err != nil || !bytes.HasPrefix(content, []byte("age-")) {
		t.Errorf("the target is not encrypted (read error: %v)", err)
	}
	if _, err := os.Readlink("identity.key"); err != nil {
		t.Errorf("the symbolic link was replaced: %v", err)
	}
	if actual, err := keyfile.LoadIdentity("."); err != nil || actual.GetPublicKey() != expected.GetPublicKey() {
		t.Errorf("the identity key has changed (load error: %v)", err)
	}
}

func TestEncryptionApplyLocksTheStoreOfAKeyDirectory(t *testing.T) {
	for name, testCase := range map[string]struct {
		workingDirectory, directory string
		isKeyDirectoryLinked        bool
	}{
		"key directory":         {".", "north/keys/", false},
		"working directory":     {"north/keys", ".", false},
		"link to key directory": {".", "alias", false},
		"linked key directory":  {".", "north/keys", true},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			t.Chdir(root)
			_, _, err := founding.InitializeHospital("north",
				founding.Application{Name: "north", Address: "north.example:7400", Quota: 1}, "")
			if testCase.isKeyDirectoryLinked {
				err = errors.Join(err, os.Rename("north/keys", "secrets"), os.Symlink("../secrets", "north/keys"))
			}
			disk, openError := store.Open(filepath.Join(root, "north", "data"))
			if err := errors.Join(err, openError, os.Symlink("north/keys", "alias")); err != nil {
				t.Fatal(err)
			}
			selectNewEncryptionKey(t)
			t.Chdir(testCase.workingDirectory)
			_, err = encryptDirectory(testCase.directory)
			if err == nil || !strings.Contains(err.Error(), "must be stopped") {
				t.Errorf("the error with an open store is %v, expected a lock error", err)
			}
			closeError := disk.Close()
			if _, err := encryptDirectory(testCase.directory); err != nil || closeError != nil {
				t.Error(errors.Join(err, closeError))
			}
		})
	}
}

func TestEncryptionApplyAcceptsAnAuditorDirectoryNamedKeys(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "keys")
	if _, err := keyfile.CreateIdentity(directory); err != nil {
		t.Fatal(err)
	}
	selectNewEncryptionKey(t)
	if _, err := encryptDirectory(directory); err != nil {
		t.Error(err)
	}
}

func TestEncryptionApplyIncludesTheStandbyOfAWorkstation(t *testing.T) {
	t.Chdir(t.TempDir())
	_, keyErr := keyfile.CreateIdentity(".")
	_, err := founding.InitializeStandby("standby",
		founding.StandbyApplication{Hospital: "north", Address: "ct.example:7400"})
	if err := errors.Join(keyErr, err); err != nil {
		t.Fatal(err)
	}
	selectNewEncryptionKey(t)
	if paths, err := encryptDirectory("."); err != nil || len(paths) != 2 {
		t.Fatalf("the paths are %q with error %v, expected 2", paths, err)
	}
	for _, path := range []string{"identity.key", "standby/keys/identity.key"} {
		if content, err := os.ReadFile(path); err != nil || !bytes.HasPrefix(content, []byte("age-")) {
			t.Errorf("%s is not encrypted (read error: %v)", path, err)
		}
	}
}
