package spool

import (
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/store"
)

func newSpool(t *testing.T) *Spool {
	directory := t.TempDir()
	disk, err := store.Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = disk.Close() })
	return New(directory, 1024, slog.New(slog.DiscardHandler), nil)
}

func TestWriteWaitsWhileEachProcessorRunsOne(t *testing.T) {
	directory := newSpool(t).directory
	synctest.Test(t, func(t *testing.T) {
		spool := New(directory, 1024, slog.New(slog.DiscardHandler), nil)
		for range runtime.GOMAXPROCS(0) {
			spool.writeSlots <- struct{}{}
		}
		file := spool.NewFile(0)
		results := make(chan error, 2)
		for range cap(results) {
			go func() {
				_, err := file.Write([]byte{1})
				results <- err
			}()
		}
		synctest.Wait()
		if len(results) > 0 {
			t.Errorf("%d writes have ended without a free slot, expected 0", len(results))
		}
		<-spool.writeSlots
		err := errors.Join(<-results, <-results, file.Close())
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestFileHasNoNameAndIsReadableUntilClosed(t *testing.T) {
	spool := newSpool(t)
	file := spool.NewFile(0)
	_, writeError := file.Write([]byte("masked update"))
	actual := make([]byte, 6)
	_, readError := file.ReadAt(actual, 7)
	paths, listError := filepath.Glob(filepath.Join(spool.directory, "blobs", "*"))
	if err := errors.Join(writeError, readError, listError, file.Close()); err != nil {
		t.Fatal(err)
	}
	if string(actual) != "update" || len(paths) > 0 {
		t.Errorf("read %q and found the files %v, expected \"update\" and none", actual, paths)
	}
	if _, err := file.ReadAt(actual, 0); !errors.Is(err, os.ErrClosed) {
		t.Errorf("a read after Close returned %v, expected %v", err, os.ErrClosed)
	}
}

func TestWriteAfterCloseCreatesNoFile(t *testing.T) {
	file := newSpool(t).NewFile(0)
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := file.Write([]byte{1}); !errors.Is(err, os.ErrClosed) {
		t.Errorf("the write returned %v, expected %v", err, os.ErrClosed)
	}
}

func TestWriteLeavesTheMinimumFreeSpace(t *testing.T) {
	spool := newSpool(t)
	spool.tasks = host.NewTaskMonitor(time.Now)
	file := spool.NewFile(math.MaxInt64)
	defer func() { _ = file.Close() }()
	if _, err := file.Write([]byte{1}); err == nil || !strings.Contains(err.Error(), "bytes available") {
		t.Errorf("the write returned %v, expected an error about the available space", err)
	}
	if failures := spool.tasks.ListFailures(); !host.TaskSpool.IsFailing(failures) {
		t.Errorf("the failing tasks are %v, expected the spool", failures)
	}
}

func TestOpenFilesStayWithinTheDescriptorShare(t *testing.T) {
	spool := newSpool(t)
	spool.fileSlots = make(chan struct{}, 1)
	for range 2 {
		first := spool.NewFile(0)
		_, firstErr := first.Write([]byte{1})
		_, secondErr := spool.NewFile(0).Write([]byte{1})
		if firstErr != nil || secondErr == nil {
			t.Fatalf("two files return %v and %v, expected only the second to fail", firstErr, secondErr)
		}
		_ = first.Close()
		_ = first.Close()
	}
}
