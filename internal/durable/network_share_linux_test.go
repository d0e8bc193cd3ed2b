package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"tavora.example/fedledger/internal/testing/syscallfault"
)

func TestOutputsWorkWithoutModesOwnersOrLocks(t *testing.T) {
	for _, number := range []uint32{unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_FLOCK} {
		for _, errno := range []unix.Errno{unix.EPERM, unix.EACCES, unix.EOPNOTSUPP} {
			t.Run(fmt.Sprint(number, errno), func(t *testing.T) {
				path := filepath.Join(t.TempDir(), "model")
				err := os.WriteFile(path, []byte("first"), 0o600)
				_ = os.Chown(path, 65532, 65532) // Only root copies the owner.
				syscallfault.Inject(t, number, errno)
				err = errors.Join(err, WriteOutputFile(path, []byte("next")),
					CreateSecretOutputFile(path+".zip", func(io.Writer) error { return nil }))
				content, _ := os.ReadFile(path)
				if info, _ := os.Stat(path); err != nil || string(content) != "next" || info.Mode() != 0o600 {
					t.Errorf("content is %q, mode %v and error %v, expected \"next\" and 0600",
						content, info.Mode(), err)
				}
			})
		}
	}
}

func TestSyncDirectoryIgnoresOnlyMissingSupport(t *testing.T) {
	for errno, expected := range map[unix.Errno]error{
		unix.EINVAL: nil, unix.EOPNOTSUPP: nil, unix.EIO: unix.EIO, unix.ENOSPC: unix.ENOSPC,
	} {
		t.Run(errno.Error(), func(t *testing.T) {
			directory := t.TempDir()
			syscallfault.Inject(t, unix.SYS_FSYNC, errno)
			if err := SyncDirectory(directory); !errors.Is(err, expected) {
				t.Errorf("SyncDirectory returns %v, expected %v", err, expected)
			}
			if err := ReplaceFile(filepath.Join(directory, "file"), nil, 0o600); !errors.Is(err, errno) {
				t.Errorf("ReplaceFile returns %v, expected the error of the file's sync", err)
			}
		})
	}
}

// A container's volume can be a single file, which no rename replaces.
func TestOutputFileMayBeAMountPoint(t *testing.T) {
	path := filepath.Join(t.TempDir(), "model")
	err := os.WriteFile(path, []byte("first"), 0o600)
	syscallfault.Inject(t, unix.SYS_RENAMEAT, unix.EBUSY)
	err = errors.Join(err, WriteOutputFile(path, []byte("next")))
	if content, _ := os.ReadFile(path); err != nil || string(content) != "next" {
		t.Errorf("content is %q with error %v, expected \"next\"", content, err)
	}
}
