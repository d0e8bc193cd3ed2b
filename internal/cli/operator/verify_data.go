package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/integrity"
)

// VerifyData reads all data of the validator in directory, which may be running, and hashes its whole log.
func VerifyData(ctx context.Context, directory string) (BackupContents, error) {
	dataDirectory, err := config.LoadDataDirectory(directory)
	if err != nil {
		return BackupContents{}, err
	}
	view, err := openCurrentView(dataDirectory)
	if err != nil {
		return BackupContents{}, err
	}
	defer view.Close()
	return verifyView(ctx, view)
}

// VerifyBackup is VerifyData for a backup. It extracts the records to a temporary directory.
func VerifyBackup(ctx context.Context, backupPath string) (BackupContents, error) {
	archive, err := openBackup(backupPath)
	if err != nil {
		return BackupContents{}, err
	}
	defer archive.close()
	for _, file := range archive.File {
		if strings.HasPrefix(file.Name, segmentPrefix) {
			continue
		}
		if err := copyFromArchive(io.Discard, archive.Reader, file.Name); err != nil {
			return BackupContents{}, fmt.Errorf("%s: %w", file.Name, err)
		}
	}
	view, closeView, err := archive.openView("")
	if err != nil {
		return BackupContents{}, err
	}
	defer closeView()
	return verifyView(ctx, view)
}

func verifyView(ctx context.Context, view *store.View) (_ BackupContents, err error) {
	defer store.RecoverFailure(&err)
	report, err := integrity.Check(view, ctx.Err)
	if err != nil {
		return BackupContents{}, err
	}
	log := logstore.New(view)
	starts := log.ListSegments()
	failures := make([]error, len(starts))
	parallel.ForEach(len(starts), func(position int) {
		if ctx.Err() == nil {
			failures[position] = verifySegment(log, starts[position])
		}
	})
	err = errors.Join(slices.Insert(failures, 0, ctx.Err(), describeDamage(report))...)
	if err != nil {
		return BackupContents{}, err
	}
	return readBackupContents(view)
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
