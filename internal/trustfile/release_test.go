package trustfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/wire"
)

// The longer name of a partial file exceeds the limit of a path, which fails its creation for root too.
func TestReleaseIsSavedWithoutCreatingAFile(t *testing.T) {
	directory := Directory(t.TempDir())
	for durable.ReplaceFile(directory.getReleasePath(), nil, 0o644) == nil {
		directory = Directory(filepath.Join(string(directory), "subdirectory"))
		err := os.Mkdir(string(directory), 0o755)
		if err != nil {
			t.Fatal(err)
		}
	}
	if directory.SaveRelease(6, wire.Digest{1}) == nil {
		t.Error("SaveRelease succeeds without a file to overwrite")
	}
	err := os.WriteFile(directory.getReleasePath(), []byte(strings.Repeat("x", 500)), 0o644)
	if err != nil {
		t.Fatal(err)
	}
	saveError := directory.SaveRelease(7, wire.Digest{2})
	round, closure, err := directory.LoadRelease()
	if saveError != nil || err != nil || round != 7 || closure != (wire.Digest{2}) {
		t.Errorf("the record has round %d and closure %v after errors %v and %v, expected the saved values",
			round, closure, saveError, err)
	}
}
