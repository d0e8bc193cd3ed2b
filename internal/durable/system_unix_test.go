//go:build unix

package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestRootWritesFilesForTheirOwner(t *testing.T) {
	if os.Geteuid() != 0 && os.Getenv("CI") == "" {
		t.Skip("only root can change the owner of a file")
	}
	const directoryOwner, fileOwner = 65532, 65531
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	writeNothing := func(io.Writer) error { return nil }
	err := errors.Join(
		os.Chown(directory, directoryOwner, directoryOwner),
		os.WriteFile(getPath("replaced"), nil, 0o600),
		os.Chown(getPath("replaced"), fileOwner, fileOwner),
		ReplaceFile(getPath("replaced"), nil, 0o600),
		ReplaceFile(getPath("new"), nil, 0o600),
		CreateSubdirectory(directory, getPath("data/records"), 0o700),
		CreateFile(getPath("data/records/table"), 0o600, writeNothing),
		CreateSecretOutputFile(getPath("backup"), writeNothing),
		CreateDirectory(getPath("other"), 0o700),
	)
	if err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]uint32{
		"replaced": fileOwner, "new": directoryOwner, "data": directoryOwner, "data/records/table": directoryOwner,
		"backup": 0, "other": 0,
	} {
		var actual syscall.Stat_t
		err := syscall.Stat(getPath(name), &actual)
		if err != nil || actual.Uid != expected || actual.Gid != expected {
			t.Errorf("%s has owner %d:%d (error %v), expected %d", name, actual.Uid, actual.Gid, err, expected)
		}
	}
}
