package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/integrity"
)

// incompleteDataTimeout is how long a command waits for a running validator to store the model of the round that has
// just opened, or to close a gap in its log.
const incompleteDataTimeout = 10 * time.Second

var errIncompleteData = errors.New("the data is incomplete")

// backupSource is a validator's directory at one time.
type backupSource struct {
	*serviceFiles
	storedLedger
	options       BackupOptions
	directory     string
	dataDirectory string
	role          founding.Role
	// requiresLedger is false for a light gateway, and for a validator that has executed no block.
	requiresLedger bool
	// copyDirectory holds the files that the archives of an incremental backup share. It is "" for any other.
	copyDirectory string
	// keptCopyNames is the content of keptListName.
	keptCopyNames map[string]string
	// view is nil if the backup omits the data.
	view *store.View
}

// openBackupSource refuses damaged or incomplete data, so that a bad backup never replaces a good one.
func openBackupSource(ctx context.Context, directory string, options BackupOptions) (*backupSource, error) {
	source, err := loadBackupSource(directory, options)
	if err != nil || options.OmitsData {
		return source, err
	}
	err = source.openData(ctx, describeDamage)
	if errors.Is(err, errMissingArtifacts) {
		return nil, fmt.Errorf("back up %s: %w; let the validator run until it has fetched them from its peers, "+
			"or add --allow-missing-models", source.dataDirectory, err)
	} else if err != nil {
		return nil, fmt.Errorf("back up %s ('fedledger doctor' names the fix): %w", source.dataDirectory, err)
	}
	return source, nil
}

// loadBackupSource precedes openData, so that a change of validators in between cannot put the trust file in a later
// epoch than the data.
func loadBackupSource(directory string, options BackupOptions) (*backupSource, error) {
	configuration, err := config.Load(directory)
	if err != nil {
		return nil, err
	}
	role, err := founding.LoadRole(directory)
	if err != nil {
		return nil, err
	}
	files, err := loadServiceFiles(directory, configuration, func(_, path string) ([]byte, error) {
		return encryption.ReadFile(path)
	})
	if err != nil {
		return nil, err
	}
	founding.AddFallbackRole(files.plaintexts, files.key, role)
	return &backupSource{
		serviceFiles: files, options: options, directory: directory, role: role,
		dataDirectory:  config.ResolvePath(directory, configuration.DataDirectory),
		requiresLedger: role == founding.RoleValidator && !config.IsFirstStartAllowed(directory),
	}, nil
}

// openData sets view, once the data is complete and checkReport accepts it.
func (source *backupSource) openData(ctx context.Context, checkReport func(*integrity.Report) error) error {
	err := source.openDataOnce(ctx, checkReport)
	// The timeout starts now, because one check of a large store takes longer than that.
	deadline := time.Now().Add(incompleteDataTimeout)
	for errors.Is(err, errIncompleteData) && time.Now().Before(deadline) && ctx.Err() == nil {
		err = source.openDataOnce(ctx, checkReport)
	}
	return err
}

func (source *backupSource) openDataOnce(ctx context.Context, checkReport func(*integrity.Report) error) (err error) {
	source.view, err = openCurrentView(source.dataDirectory)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			source.close()
		}
	}()
	if err := source.view.VerifyBatches(); err != nil {
		return err
	}
	// A standby of format 2 stored a ledger without its models, which no light gateway uses.
	if source.role == founding.RoleValidator {
		source.storedLedger, err = source.readLedger(source.view)
		if err != nil {
			return err
		}
	}
	if source.requiresLedger && source.contents.Round == 0 {
		message := "the data directory is absent or holds no ledger; is its disk mounted?"
		if founding.IsRoleUnknown(source.directory) {
			message += " " + founding.FormatUnknownRoleAdvice(source.directory)
		}
		return errors.New(message)
	}
	err = source.view.PinBlobs(source.listAllBlobs())
	if err == nil {
		err = cmp.Or(source.checkpointError, source.checkBlobs(source.view.ListAllBlobs()))
	}
	if err != nil {
		return err
	}
	report, err := integrity.Check(source.view, ctx.Err)
	if err != nil {
		return err
	}
	return checkReport(report)
}

// checkBlobs counts the required blobs that are not in presentNames, and fails unless the options allow that.
func (source *backupSource) checkBlobs(presentNames []string) error {
	source.contents.MissingArtifactCount = len(source.listMissingBlobs(presentNames))
	if source.options.AllowsMissingArtifacts {
		return nil
	}
	return source.requireBlobs(presentNames)
}

func (source *backupSource) close() {
	if source.view != nil {
		source.view.Close()
		source.view = nil
	}
}

// openCurrentView gives a running validator the time to sync its latest writes, such as a checkpoint.
func openCurrentView(dataDirectory string) (*store.View, error) {
	time.Sleep(2 * store.SyncDelay)
	return store.OpenView(dataDirectory)
}
