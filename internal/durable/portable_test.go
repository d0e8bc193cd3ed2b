package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestExclusiveLockConflictsWithEveryOther(t *testing.T) {
	directory := t.TempDir()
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
	path := filepath.Join(t.TempDir(), "record")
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
