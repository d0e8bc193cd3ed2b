package operator

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// keptListName maps the path of each blob of kept tensors in the store to its copy, and so initialModelFileName if that
// file has minSharedModelBytes. The archives of an incremental backup share those copies, as they share the segments.
const keptListName = "kept-tensors.json"

const keptCopyPrefix = "kept-"

// checksumPrefix names the SHA-256 of a copy's file, by which a backup without the key of the copy finds its damage.
const checksumPrefix = "sha256-"

// minSharedModelBytes keeps the archives of a small model self-contained. Tests lower it.
var minSharedModelBytes = 1 << 20

// shareFile replaces the file name by a copy in copyDirectory, which it creates unless an intact one exists. id changes
// with the content.
func (source *backupSource) shareFile(name, id string, content io.Reader) error {
	tag := wire.HashBytes(append([]byte(id), source.options.Keyring.FormatRecipients()...))
	copyName := fmt.Sprintf("%s%.16s.%.8x", keptCopyPrefix, path.Base(id), tag[:])
	source.keptCopyNames[name] = copyName
	copyPath := filepath.Join(source.copyDirectory, copyName)
	checksumPath := filepath.Join(source.copyDirectory, checksumPrefix+copyName)
	checksum, err := computeFileChecksum(copyPath)
	if expected, _ := os.ReadFile(checksumPath); err == nil && bytes.Equal(checksum, expected) {
		return nil
	}
	// Earlier archives need the copy, so it stays until the next one is complete. It may lack only its checksum.
	nextName := "next-" + copyName
	nextPath := filepath.Join(source.copyDirectory, nextName)
	if err := os.Remove(nextPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = source.createSharedCopy(nextName, content)
	if err == nil {
		checksum, err = computeFileChecksum(nextPath)
	}
	if err == nil {
		err = durable.RenameFile(nextPath, copyPath)
	}
	if err != nil {
		return err
	}
	return durable.ReplaceFile(checksumPath, checksum, 0o600)
}

func computeFileChecksum(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	hasher := sha256.New()
	_, err = io.Copy(hasher, file)
	return fmt.Appendf(nil, "%x\n", hasher.Sum(nil)), err
}

// addServiceFile adds a file outside the data directory.
func (source *backupSource) addServiceFile(archive *zip.Writer, name string) error {
	content := bytes.NewReader(source.plaintexts[name])
	if name == initialModelFileName && content.Len() >= minSharedModelBytes && source.copyDirectory != "" &&
		source.contents.Round > 0 {
		return source.shareFile(name, source.genesis.Model.String(), content)
	}
	return addContent(archive, name, content)
}

// readSharedModel returns the first model from its copy, whose name has the start of its digest.
func (archive *backupArchive) readSharedModel() ([]byte, error) {
	shared := archive.openSharedCopy(archive.modelCopyName)
	content, err := shared.readAll()
	if err == nil && !strings.HasPrefix(archive.modelCopyName, fmt.Sprintf("kept-%.16s.", wire.HashBytes(content))) {
		err = fmt.Errorf("%s is damaged", shared.path)
	}
	return content, err
}

// loadBlobList finds the files of the blobs in the archive, or beside it.
func (archive *backupArchive) loadBlobList() (err error) {
	archive.keptCopyNames, err = archive.readCopyNames(keptListName)
	if err != nil {
		return err
	}
	archive.modelCopyName = archive.keptCopyNames[initialModelFileName]
	delete(archive.keptCopyNames, initialModelFileName)
	archive.blobs, err = archive.indexFiles(dataPrefix, archive.keptCopyNames, store.ParseBlobPath)
	return err
}

// visitKeptCopies omits the copies that are absent or damaged, and sets keptError. Their models count as missing.
func (archive *backupArchive) visitKeptCopies(visit func(blobPath, name string, content []byte) error) error {
	for _, blobPath := range slices.Sorted(maps.Keys(archive.keptCopyNames)) {
		name, _ := store.ParseBlobPath(blobPath)
		shared := archive.openSharedCopy(archive.keptCopyNames[blobPath])
		content, err := shared.readAll()
		if errors.Is(err, fs.ErrPermission) {
			return err
		}
		if _, damage := store.DecodeBlob(name, content); err != nil || damage != nil {
			archive.keptError = fmt.Errorf("%s is absent or damaged; the next backup replaces it", shared.path)
			continue
		}
		if err := visit(blobPath, name, content); err != nil {
			return err
		}
	}
	return nil
}

func (archive *backupArchive) restoreKeptCopies(directory, dataDirectory string) error {
	return archive.visitKeptCopies(func(blobPath, _ string, content []byte) error {
		return restoreFile(directory, filepath.Join(dataDirectory, blobPath), content)
	})
}

// ReadBlobRange implements store.Store.
func (backup backupStore) ReadBlobRange(name string, buffer []byte, offset int) (byteCount int) {
	if file := backup.blobs[name]; file != nil {
		byteCount, _ = file.ReadAt(buffer, int64(store.BlobHeaderSize+offset)) // verifyChecksums reports damage.
	}
	return byteCount
}
