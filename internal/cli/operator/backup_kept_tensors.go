package operator

import (
	"archive/zip"
	"encoding/json"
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

// keptListName maps the path of each blob of kept tensors in the store to its copy. The archives of an incremental
// backup share those copies, as they share the segments.
const keptListName = "kept-tensors.json"

// copyKeptBlob copies the blob with blobName and content into copyDirectory, unless it is there, and returns its name.
func (source *backupSource) copyKeptBlob(blobName string, content io.Reader) (string, error) {
	tag := wire.HashBytes(append([]byte(blobName), source.options.Keyring.FormatRecipients()...))
	copyName := fmt.Sprintf("kept-%.16s.%.8x", path.Base(blobName), tag[:])
	_, err := os.Stat(filepath.Join(source.copyDirectory, copyName))
	if errors.Is(err, fs.ErrNotExist) {
		err = source.createSharedCopy(copyName, content)
	}
	return copyName, err
}

// loadBlobList finds the files of the blobs in the archive, or beside it.
func (archive *backupArchive) loadBlobList() error {
	archive.blobs = map[string]io.ReaderAt{}
	for _, file := range archive.File {
		name, isBlob := store.ParseBlobPath(strings.TrimPrefix(file.Name, dataPrefix))
		if isBlob && file.Method == zip.Store {
			offset, err := file.DataOffset()
			if err != nil {
				return err
			}
			archive.blobs[name] = io.NewSectionReader(archive.plaintext, offset, int64(file.CompressedSize64))
		}
	}
	list, err := fs.ReadFile(archive, keptListName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	err = json.Unmarshal(list, &archive.keptCopyNames)
	for blobPath, copyName := range archive.keptCopyNames {
		name, isBlob := store.ParseBlobPath(blobPath)
		if !isBlob || !filepath.IsLocal(blobPath) || !filepath.IsLocal(copyName) {
			return fmt.Errorf("%s maps %q to %q, expected names of blobs", keptListName, blobPath, copyName)
		}
		archive.blobs[name] = archive.openSharedCopy(copyName)
	}
	return err
}

// visitKeptCopies omits the copies that are absent or damaged. Their models then count as missing.
func (archive *backupArchive) visitKeptCopies(visit func(blobPath, name string, content []byte) error) error {
	for _, blobPath := range slices.Sorted(maps.Keys(archive.keptCopyNames)) {
		name, _ := store.ParseBlobPath(blobPath)
		content, err := archive.openSharedCopy(archive.keptCopyNames[blobPath]).readAll()
		if errors.Is(err, fs.ErrPermission) {
			return err
		}
		if _, damage := store.DecodeBlob(name, content); err != nil || damage != nil {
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
		target := filepath.Join(dataDirectory, blobPath)
		err := durable.CreateSubdirectory(directory, filepath.Dir(target), 0o700)
		if err != nil {
			return err
		}
		return durable.ReplaceFile(target, content, 0o600)
	})
}

// ReadBlobRange implements store.Store.
func (backup backupStore) ReadBlobRange(name string, buffer []byte, offset int) (byteCount int) {
	if file := backup.blobs[name]; file != nil {
		byteCount, _ = file.ReadAt(buffer, int64(store.BlobHeaderSize+offset)) // verifyChecksums reports damage.
	}
	return byteCount
}
