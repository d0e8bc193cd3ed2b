package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestOutputFileDeletesOnlyAbandonedPartialFiles(t *testing.T) {
	directory := t.TempDir()
	writeNothing := func(io.Writer) error { return nil }
	var partialPath string
	err := CreateSecretOutputFile(filepath.Join(directory, "monday"), func(output io.Writer) error {
		partialPath = output.(partialFile).Name()
		return CreateSecretOutputFile(filepath.Join(directory, "concurrent"), writeNothing)
	})
	// A killed writer leaves its file without a lock.
	err = errors.Join(err, os.WriteFile(partialPath, []byte("truncated"), 0o600),
		CreateSecretOutputFile(filepath.Join(directory, "tuesday"), writeNothing))
	names, _ := fs.Glob(os.DirFS(directory), "*")
	if expected := []string{"concurrent", "monday", "tuesday"}; err != nil || !slices.Equal(names, expected) {
		t.Errorf("the files are %q with error %v, expected %q", names, err, expected)
	}
}
