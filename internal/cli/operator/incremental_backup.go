package operator

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// The archives of an incremental backup share the segments of the log, each of which is encrypted by itself.
//
//	KEY-ENTRIES-TIME.backup  an archive without segments, in which segmentListName maps each to its copy
//	segments/NAME.TAG        TAG follows from the segment's root and the recipients, which may change
const (
	segmentListName = "segments.json"
	archiveSuffix   = ".backup"
)

// WriteIncrementalBackup adds an archive, and the segments that backupDirectory lacks. It then deletes all but
// keptCount of this validator's archives.
func WriteIncrementalBackup(
	ctx context.Context, directory, backupDirectory string, keptCount int, keyring *encryption.Keyring,
) (BackupContents, error) {
	if keptCount < 1 {
		return BackupContents{}, fmt.Errorf("--keep is %d, expected 1 or more", keptCount)
	}
	source, err := openBackupSource(ctx, directory, true, keyring)
	if err != nil {
		return BackupContents{}, err
	}
	defer source.close()
	copyNames, err := source.copyNewSegments(ctx, filepath.Join(backupDirectory, store.SegmentDirectoryName))
	if err != nil {
		return BackupContents{}, err
	}
	// The names sort by entry count first, so a validator that has lost data does not displace its better backups.
	prefix := fmt.Sprintf("%.4x-", source.key[:])
	name := fmt.Sprintf("%s%012d-%s%s",
		prefix, source.contents.EntryCount, time.Now().UTC().Format("20060102T150405.000Z"), archiveSuffix)
	err = source.writeArchive(filepath.Join(backupDirectory, name), func(archive *zip.Writer) error {
		list, err := json.Marshal(copyNames)
		if err != nil {
			return err
		}
		return addContent(archive, segmentListName, bytes.NewReader(list))
	})
	if err != nil {
		return BackupContents{}, err
	}
	return source.contents, deleteOldArchives(backupDirectory, prefix, name, keptCount)
}

// copyNewSegments returns the name of each segment's copy in copyDirectory.
func (source *backupSource) copyNewSegments(
	ctx context.Context, copyDirectory string,
) (_ map[string]string, err error) {
	defer store.RecoverFailure(&err)
	if source.contents.Round == 0 {
		return nil, nil
	}
	err = durable.CreateDirectory(copyDirectory, 0o700)
	if err != nil {
		return nil, err
	}
	existingNames, _ := fs.Glob(os.DirFS(copyDirectory), "*") // The pattern is valid.
	recipients := source.keyring.FormatRecipients()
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
		err = durable.CreateSecretOutputFile(filepath.Join(copyDirectory, copyName), func(output io.Writer) error {
			return source.keyring.Encrypt(output, func(plaintext io.Writer) error {
				_, err := content.WriteTo(plaintext)
				return err
			})
		})
		if err != nil {
			return nil, err
		}
	}
	return copyNames, nil
}

func deleteOldArchives(backupDirectory, prefix, newName string, keptCount int) error {
	names, _ := fs.Glob(os.DirFS(backupDirectory), prefix+"*"+archiveSuffix) // The pattern is valid.
	for _, name := range names[:max(len(names)-keptCount, 0)] {
		if name == newName {
			continue
		}
		err := durable.RemoveFile(filepath.Join(backupDirectory, name))
		if err != nil {
			return err
		}
	}
	return nil
}
