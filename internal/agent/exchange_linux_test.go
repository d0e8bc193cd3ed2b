package agent

import (
	"errors"
	"io/fs"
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
