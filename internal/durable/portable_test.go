package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// createTestDirectory is t.TempDir for Wine 8.0, where os.RemoveAll fails on a directory that is not empty.
func createTestDirectory(t *testing.T) string {
	directory := t.TempDir()
	t.Cleanup(func() {
		// The cleanup of t.TempDir reports any file that remains.
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
		_ = os.Remove(directory)
	})
	return directory
}

func TestExclusiveLockConflictsWithEveryOther(t *testing.T) {
	directory := createTestDirectory(t)
	for _, first := range []LockMode{ExclusiveLock, SharedLock} {
		for _, second := range []LockMode{ExclusiveLock, SharedLock} {
			unlockFirst, err := LockDirectory(directory, first)
			if err != nil {
				t.Fatal(err)
			}
			unlockSecond, err := LockDirectory(directory, second)
			if err == nil {
				unlockSecond()
			}
			unlockFirst()
			expected := ErrLocked
			if first == SharedLock && second == SharedLock {
				expected = nil
			}
			if !errors.Is(err, expected) {
				t.Errorf("modes %d and %d: error is %v, expected %v", first, second, err, expected)
			}
		}
	}
}

func TestReplaceFileSucceedsBesideAReader(t *testing.T) {
	path := filepath.Join(createTestDirectory(t), "record")
	reader, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(200*time.Millisecond, func() { _ = reader.Close() })
	err = ReplaceFile(path, []byte("new"), 0o600)
	content, _ := os.ReadFile(path)
	if err != nil || string(content) != "new" {
		t.Errorf("content is %q (error %v), expected %q", content, err, "new")
	}
}
