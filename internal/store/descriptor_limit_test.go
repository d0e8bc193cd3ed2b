//go:build unix

package store

import (
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"
)

// The test is not parallel, because the limit applies to the whole process.
func TestMoreBlobsThanDescriptors(t *testing.T) {
	const descriptorLimit, blobCount = 128, 200
	directory := t.TempDir()
	disk, err := Open(directory)
	requireNoError(t, err)
	for index := range blobCount {
		name := fmt.Sprint(index)
		requireNoError(t, os.WriteFile(disk.getBlobPath(name), computeBlobHeader(name), 0o600))
	}
	closeTestDisk(t, disk)
	var previous syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &previous))
	lowered := syscall.Rlimit{Cur: descriptorLimit, Max: previous.Max}
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &lowered))
	defer func() { requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &previous)) }()

	disk, err = Open(directory)
	requireNoError(t, err)
	defer closeTestDisk(t, disk)
	view, err := OpenView(directory)
	requireNoError(t, err)
	defer view.Close()
	names := view.ListAllBlobs()
	requireNoError(t, view.PinBlobs(names))
	disk.DeleteBlob(names[0])
	disk.DeleteBlob(names[blobCount-1])
	for _, name := range names {
		if isDamaged, err := view.VerifyBlob(name); isDamaged || err != nil {
			t.Fatalf("blob %s: isDamaged is %t with error %v, expected false", name, isDamaged, err)
		}
	}
	var copiedNames []string
	requireNoError(t, view.CopyFiles("secret", func(path string, _ io.Reader) error {
		if name, isBlob := ParseBlobPath(path); isBlob {
			copiedNames = append(copiedNames, name)
		}
		return nil
	}))
	if !slices.Equal(copiedNames, names[:blobCount-1]) {
		t.Errorf("the copy has blobs %q, expected all but the last, which was deleted and not pinned", copiedNames)
	}
}
