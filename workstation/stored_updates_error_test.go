package workstation

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestUnlistedDirectoryOfStoredUpdatesIsLogged(t *testing.T) {
	key := NewKeyFromSeed([32]byte{1})
	key.directory = t.TempDir()
	var output strings.Builder
	client := &Client{logger: slog.New(slog.NewTextHandler(&output, nil))}
	client.eraseStoredUpdates(key)
	requireValue(0, os.Symlink("updates", filepath.Join(key.directory, "updates")))
	client.eraseStoredUpdates(key)
	if strings.Count(output.String(), key.directory) != 1 {
		t.Errorf("the log is %q, expected one error, for the link to itself", &output)
	}
}
