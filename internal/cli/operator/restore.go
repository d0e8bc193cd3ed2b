package operator

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/store"
)

// backupArchive is an open backup. An encrypted one is decrypted as it is read, without a temporary file.
type backupArchive struct {
	*zip.Reader
	file      *os.File
	plaintext *io.SectionReader
	keyring   *encryption.Keyring
	// segments holds the segments of the log by name, and blobs the files of the blobs.
	segments, blobs map[string]io.ReaderAt
	// keptCopyNames is the content of keptListName, except for modelCopyName, that of the first model or "".
	keptCopyNames map[string]string
	modelCopyName string
	// modelError is set if a restore leaves out the first model, whose copy is absent or damaged.
	modelError error
	// keptError names a copy of kept tensors that visitKeptCopies has omitted.
	keptError error
}

func openBackup(backupPath string) (*backupArchive, error) {
	file, err := os.Open(backupPath)
	if err != nil {
		return nil, fmt.Errorf("open backup %s: %w", backupPath, err)
	}
	archive := &backupArchive{file: file}
	err = archive.loadDirectory()
	if err != nil {
		archive.close()
		return nil, err
	}
	return archive, nil
}

func (archive *backupArchive) close() { _ = archive.file.Close() }

func (archive *backupArchive) loadDirectory() (err error) {
	archive.keyring, err = encryption.LoadKeyring()
	if err != nil {
		return err
	}
	archive.plaintext, err = archive.keyring.Decrypt(archive.file)
	if err != nil {
		return err
	}
	archive.Reader, err = zip.NewReader(archive.plaintext, archive.plaintext.Size())
	if err == nil {
		err = archive.verifyNames()
	}
	if err == nil {
		err = errors.Join(archive.loadSegmentList(), archive.loadBlobList())
	}
	if err != nil {
		return fmt.Errorf("open backup %s: %w", archive.file.Name(), err)
	}
	if archive.Comment != backupFormat {
		return fmt.Errorf("%s has format %.40q, expected %q", archive.file.Name(), archive.Comment, backupFormat)
	}
	return nil
}

// verifyNames compares each name in the central directory with its copy before the file's content. No checksum covers
// a name, and a file under a damaged name would count as absent. A segment's damage is left to the peers.
func (archive *backupArchive) verifyNames() error {
	const maxExtraFieldBytes = 64
	for _, file := range archive.File {
		if strings.HasPrefix(file.Name, segmentPrefix) {
			continue
		}
		offset, err := file.DataOffset()
		localHeader := make([]byte, min(offset, int64(len(file.Name)+maxExtraFieldBytes)))
		if err == nil {
			_, err = archive.plaintext.ReadAt(localHeader, offset-int64(len(localHeader)))
		}
		if err != nil {
			return fmt.Errorf("%q: %w", file.Name, err)
		}
		if !bytes.Contains(localHeader, []byte(file.Name)) {
			return fmt.Errorf("the file name %q is damaged", file.Name)
		}
	}
	return nil
}

// readFile returns the content of name. Unlike fs.ReadFile, it does not allocate a size that may be damaged.
func (archive *backupArchive) readFile(name string) ([]byte, error) {
	if name == initialModelFileName && archive.modelCopyName != "" {
		return archive.readSharedModel()
	}
	var content bytes.Buffer
	err := copyFromArchive(&content, archive.Reader, name)
	return content.Bytes(), err
}

// omitData removes the files of the data directory from the lists of archive.
func (archive *backupArchive) omitData() {
	archive.segments = nil
	archive.keptCopyNames = nil
	archive.File = slices.DeleteFunc(archive.File, func(file *zip.File) bool {
		return strings.HasPrefix(file.Name, dataPrefix)
	})
}

// RestoreBackup puts the files of backupPath where the backup's configuration names them, relative to directory.
// It overwrites nothing: an existing file must equal the backup's, and a backup with data needs an empty data
// directory, or its own unfinished restore. After a loss of data, it deletes the share keys. With omitsData, it ignores
// the backup's data.
func RestoreBackup(backupPath, directory string, omitsData bool) (BackupContents, error) {
	archive, err := openBackup(backupPath)
	if err != nil {
		return BackupContents{}, err
	}
	defer archive.close()
	if omitsData {
		archive.omitData()
	}
	if archive.modelCopyName != "" {
		// Peers can supply the model, so its loss must not keep the key and the ledger from being restored.
		_, archive.modelError = archive.readSharedModel()
	}
	paths, dataDirectory, err := planRestore(archive, directory)
	if err != nil {
		return BackupContents{}, fmt.Errorf("restore %s: %w", backupPath, err)
	}
	hasData := archive.hasData()
	lostSegmentCount, err := archive.extractFiles(directory, dataDirectory, paths)
	if err != nil {
		return BackupContents{}, fmt.Errorf("restore %s: %w; remove the cause, and repeat this command",
			backupPath, err)
	}
	// The files stay if one is unusable, because the others may be the only copy of the ledger.
	contents, err := archive.checkRestoredFiles(dataDirectory, hasData)
	if err != nil {
		return BackupContents{}, fmt.Errorf("%s is restored, but no validator can start with it: %w",
			backupPath, errors.Join(err, finishDataRestore(dataDirectory)))
	}
	err = deleteShareKeysAfterLoss(directory, dataDirectory, hasData)
	if err != nil {
		return BackupContents{}, fmt.Errorf("%s is restored, but a share key remains: %w", backupPath, err)
	}
	if err := finishDataRestore(dataDirectory); err != nil {
		return BackupContents{}, fmt.Errorf("restore %s: %w", backupPath, err)
	}
	if archive.modelError != nil {
		return BackupContents{}, fmt.Errorf("%s is restored without the first model; set initial_model_path = '' "+
			"in %s before the start: %w", backupPath, config.FileName, archive.modelError)
	}
	contents.LostSegmentCount = lostSegmentCount
	return contents, nil
}

func isDataFile(file *zip.File) bool {
	return strings.HasPrefix(file.Name, dataPrefix) && !strings.HasPrefix(file.Name, segmentPrefix)
}

func (archive *backupArchive) hasData() bool { return slices.ContainsFunc(archive.File, isDataFile) }

// extractFiles writes paths and the shared files. A repetition continues it after a failure at any point.
func (archive *backupArchive) extractFiles(
	directory, dataDirectory string, paths map[string]string,
) (lostSegmentCount int, err error) {
	if archive.hasData() {
		err = beginDataRestore(directory, dataDirectory)
	}
	if err == nil {
		lostSegmentCount, err = archive.restoreSegments(directory, dataDirectory)
	}
	if err == nil {
		err = archive.restoreKeptCopies(directory, dataDirectory)
	}
	if err != nil {
		return 0, err
	}
	for _, name := range slices.Sorted(maps.Keys(paths)) {
		if err := archive.extractFile(name, directory, paths[name]); err != nil {
			return 0, err
		}
	}
	return lostSegmentCount, nil
}

// deleteShareKeysAfterLoss deletes the share keys unless the validator keeps its data or has never run. A quorum that
// has lost a round could otherwise admit one of its check-ins again, and release that workstation's other secret.
// The validator's record of its last release prevents that too, unless the directory is itself from an older snapshot.
func deleteShareKeysAfterLoss(directory, dataDirectory string, isDataRestored bool) error {
	if !isDataRestored {
		hasOwnData, err := durable.ContainsFiles(dataDirectory)
		if err != nil || hasOwnData || config.IsFirstStartAllowed(directory) {
			return err
		}
	}
	return keyfile.ShareKeyStore(config.GetKeyDirectory(directory)).DeleteAllKeys()
}

func (archive *backupArchive) checkRestoredFiles(dataDirectory string, hasData bool) (BackupContents, error) {
	files, err := archive.loadServiceFiles()
	if err != nil || !hasData {
		return BackupContents{}, err
	}
	view, err := store.OpenRestoredView(dataDirectory)
	if err != nil {
		return BackupContents{}, err
	}
	defer view.Close()
	stored, err := files.readLedger(view)
	if err != nil {
		return BackupContents{}, err
	}
	stored.contents.MissingArtifactCount = len(stored.listMissingBlobs(view.ListAllBlobs()))
	return stored.contents, nil
}

// extractFile creates path, for the owner of directory, from the file name in archive.
func (archive *backupArchive) extractFile(name, directory, path string) error {
	if !fs.ValidPath(name) {
		return fmt.Errorf("file name %q leaves the archive's root", name)
	}
	err := durable.CreateSubdirectory(directory, filepath.Dir(path), 0o700)
	if err != nil {
		return err
	}
	return durable.CreateFile(path, 0o600, func(output io.Writer) error {
		if strings.HasPrefix(name, dataPrefix) {
			return copyFromArchive(output, archive.Reader, name)
		}
		content, err := archive.readFile(name)
		if err != nil {
			return err
		}
		if name == keyfile.IdentityFileName {
			return encryption.WriteContent(output, content)
		}
		_, err = output.Write(content)
		return err
	})
}

// planRestore checks every checksum and destination, and returns the paths to create by their names in archive,
// and the data directory. It leaves out the segments.
func planRestore(archive *backupArchive, directory string) (map[string]string, string, error) {
	configuration, err := archive.loadConfiguration()
	if err != nil {
		return nil, "", err
	}
	paths := listFiles(directory, configuration)
	dataDirectory := config.ResolvePath(directory, configuration.DataDirectory)
	for name, path := range paths {
		saved, err := archive.readFile(name)
		if err != nil {
			return nil, "", fmt.Errorf("%s: %w", name, err)
		}
		if existing, err := encryption.ReadFile(path); err == nil && bytes.Equal(existing, saved) {
			delete(paths, name)
		} else if err == nil {
			return nil, "", fmt.Errorf("%s exists and differs from the backup; restore into a new directory", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, "", err
		}
	}
	for _, name := range optionalFileNames {
		err := copyFromArchive(io.Discard, archive.Reader, name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, "", fmt.Errorf("%s: %w", name, err)
		}
		if _, err := os.Stat(filepath.Join(directory, name)); errors.Is(err, fs.ErrNotExist) {
			paths[name] = filepath.Join(directory, name)
		} else if err != nil {
			return nil, "", err
		}
	}
	hasExistingData, err := durable.ContainsFiles(dataDirectory)
	if err != nil {
		return nil, "", err
	}
	var isRestored map[string]bool
	if err := store.CheckRestoreIsFinished(dataDirectory); err != nil {
		if !archive.hasData() {
			return nil, "", fmt.Errorf("this restore has no data, but %w", err)
		}
		isRestored, err = archive.listRestoredFiles(dataDirectory)
		if err != nil {
			return nil, "", err
		}
		hasExistingData = false
	}
	for _, file := range archive.File {
		if !isDataFile(file) || isRestored[file.Name] {
			continue
		}
		if hasExistingData {
			return nil, "", fmt.Errorf("the data directory %s is not empty; keep it with --include-data=false, or "+
				"stop its validator and move it aside to return to the backup's data", dataDirectory)
		}
		// Reader.Open refuses a name that leaves the archive's root.
		if err := copyFromArchive(io.Discard, archive.Reader, file.Name); err != nil {
			return nil, "", fmt.Errorf("%s: %w", file.Name, err)
		}
		paths[file.Name] = filepath.Join(dataDirectory, strings.TrimPrefix(file.Name, dataPrefix))
	}
	return paths, dataDirectory, nil
}

func copyFromArchive(destination io.Writer, archive *zip.Reader, name string) error {
	source, err := archive.Open(name)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, source.Close())
}
