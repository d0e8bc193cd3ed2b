//go:build unix

package agent

import (
	"os"
	"path/filepath"
	"testing"
)

func TestExchangeDirectoryIsEmptiedButNeverReplaced(t *testing.T) {
	for _, isLink := range []bool{false, true} {
		directory := Directory(t.TempDir())
		volumePath := directory.getExchangePath()
		expectedMode := os.FileMode(0o700)
		if isLink {
			volumePath = directory.joinPath("volume")
			expectedMode = 0o755
			requireNoError(t, os.Symlink(volumePath, directory.getExchangePath()))
		}
		requireNoError(t, os.MkdirAll(filepath.Join(volumePath, "lost+found"), 0o700))
		requireNoError(t, os.Chmod(volumePath, 0o755))
		// Like a bind mount, the root refers to the directory and not to its path.
		mount, err := os.OpenRoot(volumePath)
		requireNoError(t, err)
		createFiles := func() {
			requireNoError(t, mount.MkdirAll("run-123/output", 0o700))
			requireNoError(t, mount.WriteFile("trainer.sock", nil, 0o600))
		}
		checkVolume := func() {
			entries, err := os.ReadDir(directory.getExchangePath())
			requireNoError(t, err)
			information, err := mount.Stat(".")
			requireNoError(t, err)
			if len(entries) != 1 || entries[0].Name() != "lost+found" || information.Mode().Perm() != expectedMode {
				t.Fatalf("isLink=%t: entries %v and mode %v, expected only lost+found and %v",
					isLink, entries, information.Mode(), expectedMode)
			}
		}
		createFiles()
		release, err := directory.acquire()
		requireNoError(t, err)
		checkVolume()
		createFiles()
		release()
		checkVolume()
		requireNoError(t, mount.Close())
	}
}
