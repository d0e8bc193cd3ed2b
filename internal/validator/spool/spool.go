// Package spool keeps the updates that exceed a gateway's memory in unlinked files.
//
// Nothing is synced: after a crash the kernel frees the files, and the workstations upload again.
package spool

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/store"
)

// Spool implements gateway.Spool.
type Spool struct {
	directory string
	logger    *slog.Logger
	tasks     *host.TaskMonitor
	warnings  rate.Sometimes
	// writeSlots bounds the writes in progress. Each runs on a thread of its own, and hundreds of those would leave the
	// event loop, its workers and the heartbeats almost no processor time (journal/update-spool.md).
	writeSlots chan struct{}
	// fileSlots bounds the open files.
	fileSlots chan struct{}
}

// New returns a Spool on the file system of directory, which must exist.
func New(directory string, maxFileCount int, logger *slog.Logger, tasks *host.TaskMonitor) *Spool {
	return &Spool{
		directory: directory, logger: logger, tasks: tasks, warnings: rate.Sometimes{Interval: time.Minute},
		writeSlots: make(chan struct{}, runtime.GOMAXPROCS(0)),
		fileSlots:  make(chan struct{}, maxFileCount),
	}
}

// File is a temporary file that is safe for concurrent use. Close deletes it.
type File = interface {
	io.WriteCloser
	io.ReaderAt
}

// NewFile returns a file that is created at its first use. A write fails unless it leaves minFreeBytes available,
// because a full disk would stop the validator.
func (spool *Spool) NewFile(minFreeBytes int64) File {
	return &lazyFile{spool: spool, minFreeBytes: uint64(minFreeBytes)}
}

type lazyFile struct {
	spool        *Spool
	minFreeBytes uint64

	// creation sets handle or err.
	creation sync.Once
	handle   *store.UnlinkedFile
	err      error
	// sizeBytes belongs to the one goroutine that writes.
	sizeBytes int64
}

func (file *lazyFile) createOnce() error {
	file.creation.Do(func() {
		select {
		case file.spool.fileSlots <- struct{}{}:
			file.handle, file.err = store.CreateUnlinkedFile(file.spool.directory)
			if file.err != nil {
				<-file.spool.fileSlots
			}
		default:
			file.err = fmt.Errorf("the limit on open files admits %d spooled updates; raise LimitNOFILE or 'ulimit -n'",
				cap(file.spool.fileSlots))
		}
	})
	return file.err
}

func (file *lazyFile) Write(content []byte) (count int, err error) {
	file.spool.writeSlots <- struct{}{}
	defer func() {
		<-file.spool.writeSlots
		if err != nil && !errors.Is(err, os.ErrClosed) {
			file.spool.tasks.RecordResult(host.TaskSpool, err)
			file.spool.warnings.Do(func() { file.spool.logger.Warn("cannot spool an update", "cause", err) })
		}
	}()
	if err := file.createOnce(); err != nil {
		return 0, err
	}
	availableBytes, _, err := store.MeasureSpace(file.spool.directory)
	if err != nil {
		return 0, err
	}
	if requiredBytes := file.minFreeBytes + uint64(len(content)); availableBytes < requiredBytes {
		return 0, fmt.Errorf("data_directory has %d bytes available, expected at least %d",
			availableBytes, requiredBytes)
	}
	count, err = file.handle.WriteAt(content, file.sizeBytes)
	file.sizeBytes += int64(count)
	return count, err
}

func (file *lazyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := file.createOnce(); err != nil {
		return 0, err
	}
	return file.handle.ReadAt(buffer, offset)
}

func (file *lazyFile) Close() error {
	file.creation.Do(func() { file.err = os.ErrClosed })
	if file.handle == nil {
		return nil
	}
	err := file.handle.Close()
	if !errors.Is(err, os.ErrClosed) {
		<-file.spool.fileSlots
	}
	return err
}
