package validator

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestOnlyARepeatedReadErrorInTheRecordsIsCorruption(t *testing.T) {
	newError := func(name string, cause error) error {
		pathError := &fs.PathError{Op: "read", Path: filepath.Join("data", name), Err: cause}
		return &store.Failure{Operation: "scrub", Cause: pathError}
	}
	tableError := newError("records/000001.sst", syscall.EIO)
	descriptorError := newError("records/000001.sst", syscall.EMFILE)
	core := nodetest.NewCluster(t, 4, 1).Validators[0].Node
	for name, test := range map[string]struct {
		// first lasts for 30 s.
		first, later error
		isCorrupt    bool
	}{
		"bad sector":       {tableError, tableError, true},
		"brief outage":     {tableError, descriptorError, false},
		"another table":    {tableError, newError("records/000002.sst", syscall.EIO), false},
		"no descriptor":    {descriptorError, descriptorError, false},
		"list of segments": {newError("segments", syscall.EIO), newError("segments", syscall.EIO), false},
		"list of records":  {newError("records", syscall.EIO), newError("records", syscall.EIO), false},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			scrubber := &scrubber{core: core, dataDirectory: "./data", openView: func() (*store.View, error) {
				if time.Since(startedAt) < 30*time.Second {
					return nil, test.first
				}
				return nil, test.later
			}}
			scrubber.logger = slog.New(slog.DiscardHandler)
			if err := scrubber.scrubOnce(t.Context()); errors.Is(err, store.ErrCorrupt) != test.isCorrupt {
				t.Errorf("%s: error is %v, expected isCorrupt=%t", name, err, test.isCorrupt)
			}
		})
	}
}
