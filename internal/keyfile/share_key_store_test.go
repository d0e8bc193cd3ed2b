package keyfile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestDeletionRemovesPartialCopiesOfAShareKey(t *testing.T) {
	for _, deletesAll := range []bool{false, true} {
		directory := t.TempDir()
		store := ShareKeyStore(directory)
		key, err := store.CreateKey()
		if err != nil {
			t.Fatal(err)
		}
		err = os.Link(getShareKeyPath(directory, 1), filepath.Join(directory, ".share-000001.key.partial-1"))
		if err != nil {
			t.Fatal(err)
		}
		if deletesAll {
			err = store.DeleteAllKeys()
		} else {
			err = store.DeleteKey(key.GetPublicKey())
		}
		if entries, _ := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("deletesAll=%t: %v remain with error %v, expected no file", deletesAll, entries, err)
		}
	}
}

func TestDeletionRemovesTheTargetOfALinkedShareKey(t *testing.T) {
	for _, deletesAll := range []bool{false, true} {
		directory, targetDirectory := t.TempDir(), t.TempDir()
		key, err := CreateShareKey(targetDirectory)
		if err != nil {
			t.Fatal(err)
		}
		targetPath := getShareKeyPath(targetDirectory, 1)
		if err := os.Link(targetPath, filepath.Join(targetDirectory, ".share-000001.key.partial-1")); err != nil {
			t.Fatal(err)
		}
		if err := os.Symlink(targetPath, getShareKeyPath(directory, 1)); err != nil {
			t.Fatal(err)
		}
		if deletesAll {
			err = ShareKeyStore(directory).DeleteAllKeys()
		} else {
			err = ShareKeyStore(directory).DeleteKey(key.GetPublicKey())
		}
		for _, path := range []string{directory, targetDirectory} {
			if entries, _ := os.ReadDir(path); err != nil || len(entries) > 0 {
				t.Errorf("deletesAll=%t: %v remain with error %v, expected no file", deletesAll, entries, err)
			}
		}
	}
}
