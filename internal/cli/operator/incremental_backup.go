package operator

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// The archives of an incremental backup share the segments of the log, each of which is encrypted by itself.
//
//	KEY-ENTRIES-TIME.backup  an archive without segments, in which segmentListName maps each to its copy
//	segments/NAME.TAG        TAG follows from the segment's root and the recipients, which may change
//	segments/kept-HASH.TAG   the kept tensors of a model, or the first model (keptListName)
//	segments/sha256-kept-*   the checksum of that file
//	references/ARCHIVE.txt   the kept-* files that the archive needs
const (
	segmentListName = "segments.json"
	archiveSuffix   = ".backup"
)

// WriteIncrementalBackup adds an archive, and the segments that backupDirectory lacks. Of this validator's archives, it
// then keeps the keptCount latest and the keptCount with the most entries, and the kept tensors that those need.
func WriteIncrementalBackup(
	ctx context.Context, directory, backupDirectory string, keptCount int, options BackupOptions,
) (BackupContents, error) {
	if keptCount < 1 {
		return BackupContents{}, fmt.Errorf("--keep is %d, expected 1 or more", keptCount)
	}
	source, err := openBackupSource(ctx, directory, options)
	if err != nil {
		return BackupContents{}, err
	}
	defer source.close()
	unlock, err := preventDeletions(ctx, backupDirectory)
	if err != nil {
		return BackupContents{}, err
	}
	defer unlock()
	source.copyDirectory = filepath.Join(backupDirectory, store.SegmentDirectoryName)
	source.keptCopyNames = map[string]string{}
	unlockCopies, err := source.lockCopyDirectory(ctx)
	if err != nil {
		return BackupContents{}, err
	}
	defer unlockCopies()
	copyNames, err := source.copyNewSegments(ctx)
	if err != nil {
		return BackupContents{}, err
	}
	prefix := fmt.Sprintf("%.4x-", source.key[:])
	name := fmt.Sprintf("%s%012d-%s%s",
		prefix, source.contents.EntryCount, time.Now().UTC().Format("20060102T150405.000Z"), archiveSuffix)
	err = source.writeArchive(filepath.Join(backupDirectory, name), func(archive *zip.Writer) error {
		return addList(archive, segmentListName, copyNames)
	})
	if err == nil {
		err = writeReferences(backupDirectory, name, source.keptCopyNames)
	}
	if err != nil {
		return BackupContents{}, err
	}
	unlockCopies()
	unlock()
	source.contents.LongerArchiveCount, err = deleteOldArchives(backupDirectory, prefix, name, keptCount)
	return source.contents, errors.Join(err, deleteUnusedCopies(backupDirectory))
}

// lockCopyDirectory creates copyDirectory, and waits for other backups, which may write the same copies.
func (source *backupSource) lockCopyDirectory(ctx context.Context) (unlock func(), err error) {
	if source.contents.Round == 0 {
		return func() {}, nil
	}
	if err := durable.CreateSubdirectory(filepath.Dir(source.copyDirectory), source.copyDirectory, 0o700); err != nil {
		return nil, err
	}
	return waitForBackupLock(ctx, source.copyDirectory, durable.ExclusiveLock)
}

// copyNewSegments returns the name of each segment's copy in copyDirectory.
func (source *backupSource) copyNewSegments(ctx context.Context) (_ map[string]string, err error) {
	defer store.RecoverFailure(&err)
	copyDirectory := source.copyDirectory
	if source.contents.Round == 0 {
		return nil, nil
	}
	existingNames, err := listNames(copyDirectory, "", "")
	if err != nil {
		return nil, err
	}
	recipients := source.options.Keyring.FormatRecipients()
	log := logstore.New(source.view)
	copyNames := map[string]string{}
	for _, start := range log.ListSegments() {
		tag := wire.HashBytes(append(log.GetSegmentRoot(start), recipients...))
		copyName := fmt.Sprintf("%s.%.8x", segment.FormatName(start), tag[:])
		copyNames[segment.FormatName(start)] = copyName
		if _, isCopied := slices.BinarySearch(existingNames, copyName); isCopied {
			continue
		}
		content, err := readIntactSegment(ctx, log, start)
		if err != nil {
			return nil, err
		}
		err = source.createSharedCopy(copyName, content)
		if err != nil {
			return nil, err
		}
	}
	return copyNames, nil
}

// createSharedCopy gives the copy the owner of its directory, because that user's later archives share it. It holds no
// key.
func (source *backupSource) createSharedCopy(name string, content io.Reader) error {
	return durable.CreateFile(filepath.Join(source.copyDirectory, name), 0o600, func(output io.Writer) error {
		return source.options.Keyring.Encrypt(output, func(plaintext io.Writer) error {
			_, err := io.Copy(plaintext, content)
			return err
		})
	})
}

func addList(archive *zip.Writer, name string, copyNames map[string]string) error {
	list, err := json.Marshal(copyNames)
	if err != nil {
		return err
	}
	return addContent(archive, name, bytes.NewReader(list))
}

// listNames returns the sorted names in directory that have prefix and suffix.
func listNames(directory, prefix, suffix string) (names []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) && strings.HasSuffix(entry.Name(), suffix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// deleteOldArchives keeps the archives with the most entries, so that a validator that has lost data does not displace
// its better backups. It also keeps the latest, because after a return to older backups only those hold the current
// history. It returns the number of kept archives with more entries than newName.
func deleteOldArchives(backupDirectory, prefix, newName string, keptCount int) (longerCount int, err error) {
	byEntryCount, err := listNames(backupDirectory, prefix, archiveSuffix)
	if err != nil {
		return 0, err
	}
	byTime := slices.SortedStableFunc(slices.Values(byEntryCount), func(left, right string) int {
		return strings.Compare(left[strings.LastIndex(left, "-"):], right[strings.LastIndex(right, "-"):])
	})
	firstKept := max(len(byEntryCount)-keptCount, 0)
	keptNames := slices.Concat(byEntryCount[firstKept:], byTime[firstKept:], []string{newName})
	sameCountPrefix := newName[:strings.LastIndex(newName, "-")]
	for _, name := range byEntryCount {
		if !slices.Contains(keptNames, name) {
			err = errors.Join(err, durable.RemoveFile(filepath.Join(backupDirectory, name)))
		} else if name > newName && !strings.HasPrefix(name, sameCountPrefix) {
			longerCount++
		}
	}
	return longerCount, err
}
