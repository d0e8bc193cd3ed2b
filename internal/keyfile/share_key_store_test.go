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
