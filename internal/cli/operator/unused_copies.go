package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/store"
)

// referenceDirectoryName holds, under the name of each archive, the names of its copies of kept tensors. A backup
// cannot read those from an archive that is encrypted for a recovery key.
const (
	referenceDirectoryName = "references"
	referenceSuffix        = ".txt"
)

func writeReferences(backupDirectory, archiveName string, copyNames map[string]string) error {
	names := strings.Join(slices.Sorted(maps.Values(copyNames)), "\n")
	path := filepath.Join(backupDirectory, referenceDirectoryName, archiveName+referenceSuffix)
	return restoreFile(backupDirectory, path, []byte(names))
}

// lockBackupDirectory reports only a conflict, because a file system may have no locks. unlock is never nil.
func lockBackupDirectory(backupDirectory string, mode durable.LockMode) (unlock func(), hasConflict bool) {
	unlock, err := durable.LockDirectory(backupDirectory, mode)
	if err != nil {
		return func() {}, errors.Is(err, durable.ErrLocked)
	}
	return unlock, false
}

// preventDeletions waits for a running deleteUnusedCopies, and excludes further ones until unlock.
func preventDeletions(ctx context.Context, backupDirectory string) (unlock func(), err error) {
	return waitForBackupLock(ctx, backupDirectory, durable.SharedLock)
}

func waitForBackupLock(ctx context.Context, directory string, mode durable.LockMode) (unlock func(), err error) {
	const retryInterval = 100 * time.Millisecond
	for ctx.Err() == nil {
		if unlock, hasConflict := lockBackupDirectory(directory, mode); !hasConflict {
			return sync.OnceFunc(unlock), nil
		}
		time.Sleep(retryInterval)
	}
	return nil, fmt.Errorf("wait for the lock of %s: %w", directory, ctx.Err())
}

// deleteUnusedCopies deletes the copies of kept tensors that no archive of any validator refers to. It deletes none
// beside a running backup, or beside an archive of an earlier release, whose references are unknown.
func deleteUnusedCopies(backupDirectory string) error {
	unlock, hasConflict := lockBackupDirectory(backupDirectory, durable.ExclusiveLock)
	if hasConflict {
		return nil
	}
	defer unlock()
	archiveNames, err := listNames(backupDirectory, "", archiveSuffix)
	if err != nil {
		return err
	}
	referenceDirectory := filepath.Join(backupDirectory, referenceDirectoryName)
	isUsed := map[string]bool{}
	for _, archiveName := range archiveNames {
		references, err := os.ReadFile(filepath.Join(referenceDirectory, archiveName+referenceSuffix))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
			return nil
		} else if err != nil {
			return err
		}
		isUsed[archiveName+referenceSuffix] = true
		for name := range strings.FieldsSeq(string(references)) {
			isUsed[name] = true
			isUsed[checksumPrefix+name] = true
		}
	}
	copyDirectory := filepath.Join(backupDirectory, store.SegmentDirectoryName)
	return errors.Join(deleteUnusedFiles(copyDirectory, keptCopyPrefix, "", isUsed),
		deleteUnusedFiles(copyDirectory, checksumPrefix+keptCopyPrefix, "", isUsed),
		deleteUnusedFiles(referenceDirectory, "", archiveSuffix+referenceSuffix, isUsed))
}

func deleteUnusedFiles(directory, prefix, suffix string, isUsed map[string]bool) error {
	names, err := listNames(directory, prefix, suffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if !isUsed[name] {
			err = errors.Join(err, durable.RemoveFile(filepath.Join(directory, name)))
		}
	}
	return err
}
