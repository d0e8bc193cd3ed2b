package keyfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestIdentityIsPrivateAndNeverOverwritten(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "keys")
	created, err := CreateIdentity(directory)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := CreateIdentity(directory); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second CreateIdentity: %v, expected fs.ErrExist", err)
	}
	if loaded, err := LoadIdentity(directory); err != nil || loaded.GetPublicKey() != created.GetPublicKey() {
		t.Errorf("LoadIdentity = %v, %v, expected %v", loaded, err, created)
	}
	entries, _ := os.ReadDir(directory)
	if info, err := os.Stat(filepath.Join(directory, IdentityFileName)); err != nil || info.Mode().Perm() != 0o600 ||
		len(entries) != 1 {
		t.Errorf("the directory holds %v, expected one file with mode 0600 (%v)", entries, err)
	}
}

func TestShareKeysLoadInOrder(t *testing.T) {
	directory := t.TempDir()
	if _, err := LoadShareKeys(directory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("LoadShareKeys without keys: %v", err)
	}
	for count := 1; count <= 12; count++ {
		created, err := CreateShareKey(directory)
		if err != nil {
			t.Fatal(err)
		}
		if keys, err := LoadShareKeys(directory); err != nil || len(keys) != count ||
			keys[count-1].GetPublicKey() != created.GetPublicKey() {
			t.Fatalf("LoadShareKeys gave %d keys and %v, expected %d that end with the newest", len(keys), err, count)
		}
	}
}

func FuzzLoadIdentity(f *testing.F) {
	directory := f.TempDir()
	key, err := CreateIdentity(directory)
	if err != nil {
		f.Fatal(err)
	}
	content, _ := os.ReadFile(filepath.Join(directory, IdentityFileName))
	valid := string(content)
	seed := strings.Fields(valid)[2]
	for _, content := range []string{
		"", seed, valid[:60], strings.Replace(valid, "\n", "\r\n", 1), strings.Replace(valid, "v1", "v2", 1),
		strings.Replace(valid, "v1 ", "", 1), strings.Replace(valid, seed, strings.Repeat("0", 64), 1),
		strings.Replace(valid, identityType, shareKeyType, 1),
	} {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, IdentityFileName), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		loaded, err := LoadIdentity(directory)
		if strings.TrimSpace(content) == strings.TrimSpace(valid) {
			if err != nil || loaded.GetPublicKey() != key.GetPublicKey() {
				t.Errorf("the valid file gave %v, %v", loaded, err)
			}
		} else if err == nil {
			if fields := strings.Fields(content); fields[0] != identityType || fields[1] != "v1" ||
				fields[3] != loaded.GetPublicKey().String() {
				t.Errorf("accepted %q", content)
			}
		} else if !strings.Contains(err.Error(), IdentityFileName) || strings.Contains(err.Error(), seed[:16]) {
			t.Errorf("the error %q must name the file and hide the seed", err)
		}
	})
}
