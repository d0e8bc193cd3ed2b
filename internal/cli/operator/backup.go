package operator

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/store"
)

// A backup is a ZIP archive with backupFormat as its comment. It holds no share key and no secret share, so that an
// old backup opens no recorded ciphertext; the restored validator announces a new share key.
const (
	backupFormat  = "fedledger-backup v1"
	dataPrefix    = "data/"
	segmentPrefix = dataPrefix + store.SegmentDirectoryName + "/"
)

// BackupOptions selects what a backup holds, and who can read it.
type BackupOptions struct {
	// Keyring encrypts the backup. Its recipients must include those of encryption.LoadKeyring.
	Keyring   *encryption.Keyring
	OmitsData bool
	// AllowsMissingArtifacts saves a ledger whose retained models or aggregates no peer can supply.
	AllowsMissingArtifacts bool
}

// BackupContents describes the ledger in a backup. Round and EntryCount are 0 if it holds none.
type BackupContents struct {
	Round      uint64 `json:"round"`
	EntryCount int64  `json:"entries"`
	// Path is that of a new or verified archive.
	Path string `json:"path,omitempty"`
	// LostSegmentCount counts the segments that a restore has found absent or damaged.
	LostSegmentCount int `json:"lost_segments,omitempty"`
	// MissingArtifactCount counts the retained models, aggregates and related files that the backup lacks.
	MissingArtifactCount int `json:"missing_artifacts,omitempty"`
	// LongerArchiveCount counts the earlier archives of an incremental backup that have more entries than the new one.
	LongerArchiveCount int `json:"longer_archives,omitempty"`
}

func (contents BackupContents) String() string {
	if contents.Round == 0 {
		return "the key, the configuration and the genesis file, but no ledger"
	}
	models := "and the retained models"
	if contents.MissingArtifactCount > 0 {
		models = fmt.Sprintf("but without %d of the retained models and aggregates", contents.MissingArtifactCount)
	}
	return fmt.Sprintf("the key and the ledger in round %d, with %d log entries %s",
		contents.Round, contents.EntryCount, models)
}

// WriteBackup creates the file backupPath from the validator in directory, which may be running.
func WriteBackup(ctx context.Context, directory, backupPath string, options BackupOptions) (BackupContents, error) {
	source, err := openBackupSource(ctx, directory, options)
	if err != nil {
		return BackupContents{}, err
	}
	defer source.close()
	err = source.writeArchive(backupPath, func(archive *zip.Writer) error { return source.addSegments(ctx, archive) })
	return source.contents, err
}

// writeArchive omits the store, and does not call addSegments, if the store holds no ledger.
func (source *backupSource) writeArchive(backupPath string, addSegments func(*zip.Writer) error) error {
	writeFiles := func(output io.Writer) error {
		archive := zip.NewWriter(output)
		for _, name := range slices.Sorted(maps.Keys(source.plaintexts)) {
			if err := source.addServiceFile(archive, name); err != nil {
				return err
			}
		}
		if source.contents.Round > 0 {
			err := source.addStoreFiles(archive)
			if err == nil {
				err = addSegments(archive)
			}
			if err != nil {
				return err
			}
		}
		return errors.Join(archive.SetComment(backupFormat), archive.Close())
	}
	err := durable.CreateDirectory(filepath.Dir(backupPath), 0o700)
	if err != nil {
		return err
	}
	source.contents.Path = backupPath
	return durable.CreateSecretOutputFile(backupPath, func(output io.Writer) error {
		return source.options.Keyring.Encrypt(output, writeFiles)
	})
}

func (source *backupSource) addStoreFiles(archive *zip.Writer) error {
	var blobNames []string
	err := source.view.CopyFiles(custody.BlobDirectory, func(name string, content io.Reader) error {
		if blobName, isBlob := store.ParseBlobPath(name); isBlob {
			blobNames = append(blobNames, blobName)
			if source.copyDirectory != "" && artifact.IsKeptBlob(blobName) {
				return source.shareFile(name, blobName, content)
			}
		}
		return addContent(archive, dataPrefix+name, content)
	})
	if err == nil && len(source.keptCopyNames) > 0 {
		err = addList(archive, keptListName, source.keptCopyNames)
	}
	if err != nil {
		return err
	}
	err = source.checkBlobs(blobNames)
	if err != nil {
		return fmt.Errorf("%w; the validator has deleted them during the backup, which a higher limit on open "+
			"files prevents", err)
	}
	return nil
}

func (source *backupSource) addSegments(ctx context.Context, archive *zip.Writer) (err error) {
	defer store.RecoverFailure(&err)
	log := logstore.New(source.view)
	for _, start := range log.ListSegments() {
		content, err := readIntactSegment(ctx, log, start)
		if err == nil {
			err = addContent(archive, segmentPrefix+segment.FormatName(start), content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readIntactSegment(ctx context.Context, log *logstore.Log, start int64) (*bytes.Reader, error) {
	content, err := segment.ReadFile(log.GetSegmentFile(start), start)
	if err == nil {
		_, err = log.OpenSegmentCopy(start, bytes.NewReader(content))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; the validator repairs it after a restart", segment.FormatName(start), err)
	}
	return bytes.NewReader(content), ctx.Err()
}

func addContent(archive *zip.Writer, name string, content io.Reader) error {
	header := &zip.FileHeader{Name: name, Method: zip.Store}
	header.SetMode(0o600)
	destination, err := archive.CreateHeader(header)
	if err == nil {
		_, err = io.Copy(destination, content)
	}
	return err
}
