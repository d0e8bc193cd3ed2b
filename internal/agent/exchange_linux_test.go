package agent

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"tavora.example/fedledger/internal/testing/syscallfault"
)

// An agent that started would check in for each round and then drop out.
func TestUnwritableExchangeVolumeStopsTheStart(t *testing.T) {
	directory := Directory(t.TempDir())
	release, err := directory.acquire()
	requireNoError(t, err)
	release()
	syscallfault.Inject(t, unix.SYS_MKDIRAT, unix.EACCES)
	if _, err := directory.acquire(); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("the error is %v, expected that of a directory without write permission", err)
	}
}

func TestFilesOfATrainerDoNotPreventTheStart(t *testing.T) {
	directory := Directory(t.TempDir())
	createScan := func(name string, mode os.FileMode) string {
		path := filepath.Join(directory.getExchangePath(), name, "data")
		requireNoError(t, os.MkdirAll(filepath.Join(path, "scans"), 0o700))
		requireNoError(t, os.Chmod(filepath.Join(path, "scans"), 0))
		requireNoError(t, os.Chmod(path, mode))
		return filepath.Dir(path)
	}
	if os.Geteuid() == 0 {
		const nobodyID = 65534
		createScan("run-1", 0o755) // It belongs to root, as after a run in a container.
		requireNoError(t, os.Chmod(filepath.Dir(string(directory)), 0o755))
		requireNoError(t, os.Chown(string(directory), nobodyID, nobodyID))
		requireNoError(t, os.Chown(directory.getExchangePath(), nobodyID, nobodyID))
		// Permissions do not apply to root, so this thread accesses files as another user.
		runtime.LockOSThread()
		requireNoError(t, syscall.Setfsuid(nobodyID))
		defer func() { requireNoError(t, syscall.Setfsuid(0)) }()
	}
	readOnlyPath := createScan("run-2", 0o555)
	requireNoError(t, directory.prepareExchange())
	if _, err := os.Lstat(readOnlyPath); !os.IsNotExist(err) {
		t.Errorf("%s has the error %v, expected that it does not exist", readOnlyPath, err)
	}
}
