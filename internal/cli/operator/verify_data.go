package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/integrity"
)

// VerifyData reads all files of the validator in directory, which may be running, and hashes its whole log. It
// succeeds only if the validator would start with its whole log and, unless allowsMissingArtifacts, all retained
// models.
func VerifyData(ctx context.Context, directory string, allowsMissingArtifacts bool) (BackupContents, error) {
	source, err := loadBackupSource(directory, BackupOptions{AllowsMissingArtifacts: allowsMissingArtifacts})
	if err != nil {
		return BackupContents{}, err
	}
	// A validator without a share key, as after a restore, announces a new one.
	_, err = keyfile.LoadShareKeys(config.GetKeyDirectory(directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return BackupContents{}, err
	}
	defer source.close()
	err = source.openData(ctx, func(report *integrity.Report) error {
		return errors.Join(describeDamage(report), verifySegments(ctx, source.view))
	})
	return source.contents, err
}

// VerifyBackup is VerifyData for a backup. It extracts the records to a temporary directory.
func VerifyBackup(ctx context.Context, backupPath string, allowsMissingArtifacts bool) (BackupContents, error) {
	archive, err := openBackup(backupPath)
	if err != nil {
		return BackupContents{}, err
	}
	defer archive.close()
	files, err := archive.loadServiceFiles()
	if err != nil {
		return BackupContents{}, err
	}
	blobNames, err := archive.verifyChecksums(ctx)
	if err != nil {
		return BackupContents{}, err
	}
	view, closeView, err := archive.openView("")
	if err != nil {
		return BackupContents{}, err
	}
	defer closeView()
	report, err := integrity.Check(view, ctx.Err)
	if err != nil {
		return BackupContents{}, err
	}
	stored, err := files.readLedger(view)
	stored.contents.MissingArtifactCount = len(stored.listMissingBlobs(blobNames))
	if missingError := stored.requireBlobs(blobNames); missingError != nil && !allowsMissingArtifacts {
		err = errors.Join(err, missingError, archive.keptError)
	}
	return stored.contents, errors.Join(err, describeDamage(report), stored.checkpointError, verifySegments(ctx, view))
}

// verifyChecksums reads each file but the segments, and returns the names of the blobs.
func (archive *backupArchive) verifyChecksums(ctx context.Context) (blobNames []string, err error) {
	for _, file := range archive.File {
		if strings.HasPrefix(file.Name, segmentPrefix) {
			continue
		}
		content, err := archive.readFile(file.Name)
		if blobName, isBlob := store.ParseBlobPath(strings.TrimPrefix(file.Name, dataPrefix)); isBlob && err == nil {
			blobNames = append(blobNames, blobName)
			_, err = store.DecodeBlob(blobName, content)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name, err)
		}
	}
	err = archive.visitKeptCopies(func(_, name string, _ []byte) error {
		blobNames = append(blobNames, name)
		return ctx.Err()
	})
	return blobNames, err
}

func verifySegments(ctx context.Context, view *store.View) (err error) {
	defer store.RecoverFailure(&err)
	log := logstore.New(view)
	starts := log.ListSegments()
	failures := make([]error, len(starts))
	parallel.ForEach(len(starts), func(position int) {
		if ctx.Err() == nil {
			failures[position] = verifySegment(log, starts[position])
		}
	})
	return errors.Join(append(failures, ctx.Err())...)
}

func verifySegment(log *logstore.Log, start int64) (err error) {
	defer store.RecoverFailure(&err)
	reader, err := log.OpenSegmentCopy(start, log.GetSegmentFile(start))
	if err == nil {
		err = reader.VerifyEntries()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", segment.FormatName(start), err)
	}
	return nil
}

// describeDamage returns nil if no log entry or blob of report is damaged, and no log entry is missing.
func describeDamage(report *integrity.Report) error {
	switch {
	case report.DamagedEntryCount > 0 || len(report.DamagedBlobs) > 0:
		return fmt.Errorf("%d log entries and %d blobs are damaged", report.DamagedEntryCount, len(report.DamagedBlobs))
	case report.MissingEntryCount > 0:
		return fmt.Errorf("%w: %d log entries are missing", errIncompleteData, report.MissingEntryCount)
	}
	return nil
}
