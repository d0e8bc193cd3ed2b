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

func TestFailedCreationLeavesThePreviousState(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	if err := CreateFile(path, 0o600, func(io.Writer) error { return io.ErrShortWrite }); !errors.Is(err,
		io.ErrShortWrite) {
		t.Fatalf("CreateFile returns %v, expected the error of write", err)
	}
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("Stat after a failed CreateFile returns %v, expected %v", err, fs.ErrNotExist)
	}
	if err := errors.Join(ReplaceFile(path, []byte("first"), 0o600),
		ReplaceFile(path, []byte("next"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := CreateFile(path, 0o600, func(io.Writer) error { return nil }); !errors.Is(err, fs.ErrExist) {
		t.Errorf("CreateFile of an existing path returns %v, expected %v", err, fs.ErrExist)
	}
	entries, _ := os.ReadDir(directory)
	if content, err := os.ReadFile(path); string(content) != "next" || len(entries) != 1 {
		t.Errorf("content is %q (%v) in a directory of %d files, expected \"next\" and 1", content, err, len(entries))
	}
}

func TestCreateDirectorySyncsTheParentOfEachNewDirectory(t *testing.T) {
	root := t.TempDir()
	for _, expected := range [][]string{{filepath.Join(root, "a"), root}, nil} {
		var actual []string
		err := createDirectory(root+"/a/b/", 0o700, func(directory string) error {
			actual = append(actual, directory)
			return SyncDirectory(directory)
		})
		if err != nil || !slices.Equal(actual, expected) {
			t.Errorf("synced %q with error %v, expected %q", actual, err, expected)
		}
	}
}

func TestWriteOutputFileKeepsASymbolicLink(t *testing.T) {
	targetPath := filepath.Join(t.TempDir(), "target")
	linkPath := filepath.Join(t.TempDir(), "link")
	err := errors.Join(WriteOutputFile(targetPath, []byte("first")), os.Symlink(targetPath, linkPath),
		WriteOutputFile(linkPath, []byte("next")))
	if content, _ := os.ReadFile(targetPath); err != nil || string(content) != "next" {
		t.Errorf("the link's target has content %q after error %v, expected \"next\"", content, err)
	}
}

// The first call stands for a killed process while its write function runs, and for a concurrent one afterwards.
func TestUnfinishedCreationIsInvisibleAndBlocksNoRetry(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "backup")
	firstErr := CreateFile(path, 0o600, func(first io.Writer) error {
		_, _ = io.WriteString(first, "truncated")
		err := CreateFile(path, 0o600, func(retry io.Writer) error {
			_, err := io.WriteString(retry, "complete")
			return err
		})
		entries, _ := os.ReadDir(directory)
		if err != nil || len(entries) != 1 {
			t.Errorf("the retry returns %v and leaves %d files, expected nil and 1", err, len(entries))
		}
		return nil
	})
	content, _ := os.ReadFile(path)
	if !errors.Is(firstErr, fs.ErrExist) || string(content) != "complete" {
		t.Errorf("the first call returns %v and leaves %q, expected %v and \"complete\"",
			firstErr, content, fs.ErrExist)
	}
}
