package operator

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/trustfile"
	"tavora.example/fedledger/internal/validator/integrity"
)

// A backup is a ZIP archive with backupFormat as its comment. It holds no share key and no secret share, so that an
// old backup opens no recorded ciphertext; the restored validator announces a new share key.
const (
	backupFormat  = "fedledger-backup v1"
	dataPrefix    = "data/"
	segmentPrefix = dataPrefix + store.SegmentDirectoryName + "/"
)

// listFiles returns the path of each file outside the data directory, by its name in a backup.
func listFiles(directory string, configuration config.Config) map[string]string {
	paths := map[string]string{
		config.FileName:          filepath.Join(directory, config.FileName),
		keyfile.IdentityFileName: filepath.Join(config.GetKeyDirectory(directory), keyfile.IdentityFileName),
		"genesis.json":           config.ResolvePath(directory, configuration.GenesisPath),
	}
	if configuration.InitialModelPath != "" {
		paths["model.safetensors"] = config.ResolvePath(directory, configuration.InitialModelPath)
	}
	return paths
}

// optionalFileNames lists the files of a validator directory that a backup holds if they exist. They only gain
// information over time, so a restore keeps an existing one.
var optionalFileNames = []string{trustfile.EpochsFileName, trustfile.ConflictFileName}

// incompleteDataTimeout is how long a backup waits for a running validator to store the model of the round that has
// just opened, or to close a gap in its log.
const incompleteDataTimeout = 10 * time.Second

var errIncompleteData = errors.New("the data is incomplete")

// BackupContents describes the ledger in a backup. Round and EntryCount are 0 if it holds none.
type BackupContents struct {
	Round      uint64 `json:"round"`
	EntryCount int64  `json:"entries"`
	// Path is that of a new archive.
	Path string `json:"path,omitempty"`
	// LostSegmentCount counts the segments that a restore has found absent or damaged.
	LostSegmentCount int `json:"lost_segments,omitempty"`
}

func (contents BackupContents) String() string {
	if contents.Round == 0 {
		return "the key, the configuration and the genesis file, but no ledger"
	}
	return fmt.Sprintf("the key and the ledger in round %d, with %d log entries and the retained models",
		contents.Round, contents.EntryCount)
}

func readBackupContents(records store.Store) (contents BackupContents, err error) {
	defer store.RecoverFailure(&err)
	snapshot, err := node.ReadSnapshot(records)
	entryCount := logstore.New(records).GetSize()
	// Every start stores the genesis state and the opening of round 1, also when the ledger is lost.
	if snapshot == nil || snapshot.Height == 0 && entryCount <= snapshot.Frontier.Size+1 {
		return contents, err
	}
	return BackupContents{Round: snapshot.Domain.Round, EntryCount: entryCount}, nil
}

// WriteBackup creates the file backupPath from the validator in directory, which may be running.
// It is encrypted for the recipients of keyring, which must include those of encryption.LoadKeyring.
func WriteBackup(
	ctx context.Context, directory, backupPath string, includesData bool, keyring *encryption.Keyring,
) (BackupContents, error) {
	source, err := openBackupSource(ctx, directory, includesData, keyring)
	if err != nil {
		return BackupContents{}, err
	}
	defer source.close()
	err = source.writeArchive(backupPath, func(archive *zip.Writer) error { return source.addSegments(ctx, archive) })
	return source.contents, err
}

// backupSource is a validator's directory at one time.
type backupSource struct {
	key     identity.PublicKey
	paths   map[string]string
	keyring *encryption.Keyring
	// view is nil if the backup omits the data.
	view     *store.View
	contents BackupContents
}

func openBackupSource(
	ctx context.Context, directory string, includesData bool, keyring *encryption.Keyring,
) (*backupSource, error) {
	configuration, err := config.Load(directory)
	if err != nil {
		return nil, err
	}
	key, err := keyfile.LoadIdentity(config.GetKeyDirectory(directory))
	if err != nil {
		return nil, err
	}
	source := &backupSource{key: key.GetPublicKey(), paths: listFiles(directory, configuration), keyring: keyring}
	for _, name := range optionalFileNames {
		if _, err := os.Stat(filepath.Join(directory, name)); !errors.Is(err, fs.ErrNotExist) {
			source.paths[name] = filepath.Join(directory, name)
		}
	}
	if !includesData {
		return source, nil
	}
	dataDirectory := config.ResolvePath(directory, configuration.DataDirectory)
	err = source.openData(ctx, dataDirectory)
	if err != nil {
		source.close()
		return nil, fmt.Errorf("back up %s ('fedledger doctor' names the fix): %w", dataDirectory, err)
	}
	return source, nil
}

func (source *backupSource) openData(ctx context.Context, dataDirectory string) (err error) {
	source.view, err = openCompleteView(ctx, dataDirectory)
	// The timeout starts now, because one check of a large store takes longer than that.
	deadline := time.Now().Add(incompleteDataTimeout)
	for errors.Is(err, errIncompleteData) && time.Now().Before(deadline) {
		source.view, err = openCompleteView(ctx, dataDirectory)
	}
	if err != nil {
		return err
	}
	source.contents, err = readBackupContents(source.view)
	return err
}

func (source *backupSource) close() {
	if source.view != nil {
		source.view.Close()
	}
}

// writeArchive omits the store, and does not call addSegments, if the store holds no ledger.
func (source *backupSource) writeArchive(backupPath string, addSegments func(*zip.Writer) error) error {
	writeFiles := func(output io.Writer) error {
		archive := zip.NewWriter(output)
		for _, name := range slices.Sorted(maps.Keys(source.paths)) {
			if err := addFile(archive, name, source.paths[name], source.keyring); err != nil {
				return err
			}
		}
		if source.contents.Round > 0 {
			err := source.view.CopyFiles(custody.BlobDirectory, func(name string, content io.Reader) error {
				return addContent(archive, dataPrefix+name, content)
			})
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
		return source.keyring.Encrypt(output, writeFiles)
	})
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

// openCurrentView gives a running validator the time to sync its latest writes, such as a checkpoint.
func openCurrentView(dataDirectory string) (*store.View, error) {
	time.Sleep(2 * store.SyncDelay)
	return store.OpenView(dataDirectory)
}

// openCompleteView refuses damaged or incomplete data, so that a bad backup never replaces a good one.
func openCompleteView(ctx context.Context, dataDirectory string) (*store.View, error) {
	view, err := openCurrentView(dataDirectory)
	if err != nil {
		return nil, err
	}
	report, err := integrity.Check(view, ctx.Err)
	if err == nil {
		err = describeDamage(report)
	}
	switch {
	case err != nil:
	case report.Snapshot != nil && report.Snapshot.Height > 0 &&
		slices.Contains(report.MissingArtifacts, report.Snapshot.Model):
		err = fmt.Errorf("%w: the current model %v is missing", errIncompleteData, report.Snapshot.Model)
	case report.Snapshot != nil && slices.Contains(report.MissingArtifacts, report.Snapshot.OptimizerState):
		err = fmt.Errorf("%w: the optimizer state %v is missing", errIncompleteData, report.Snapshot.OptimizerState)
	default:
		return view, nil
	}
	view.Close()
	return nil, err
}

// addFile adds the plaintext of path, so that a recipient of the backup needs no other key to restore it.
func addFile(archive *zip.Writer, name, path string, keyring *encryption.Keyring) error {
	source, err := os.Open(path)
	if err != nil {
		return err
	}
	plaintext, err := keyring.Decrypt(source)
	if err == nil {
		err = addContent(archive, name, plaintext)
	}
	return errors.Join(err, source.Close())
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
