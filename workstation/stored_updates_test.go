package workstation

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"tavora.example/fedledger/internal/keyfile"
)

func TestNewClientErasesTheStoredUpdatesOfFormat2AndNoOtherFile(t *testing.T) {
	directory := t.TempDir()
	requireValue(keyfile.CreateIdentity(directory))
	requireValue(0, os.CopyFS(directory, fstest.MapFS{
		"updates/000000007-0123456789abcdef.update":         {},
		"updates/.000000008-0123456789abcdef.update.12.tmp": {},
		"updates/notes.txt":                                 {},
	}))
	key := requireValue(LoadKey(directory))
	config := Config{Genesis: newCluster(t, 4, 1).genesis, Key: key, Hospital: "hospital-0"}
	requireValue(NewClient(config)).Close()
	remaining := requireValue(os.ReadDir(filepath.Join(directory, "updates")))
	if len(remaining) != 1 || remaining[0].Name() != "notes.txt" {
		t.Errorf("the remaining files are %v, expected only notes.txt", remaining)
	}
}
