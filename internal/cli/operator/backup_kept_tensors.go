package operator

import (
	"archive/zip"
	"bytes"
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

// keptListName maps the path of each blob of kept tensors in the store to its copy, and so initialModelFileName if that
// file has minSharedModelBytes. The archives of an incremental backup share those copies, as they share the segments.
const keptListName = "kept-tensors.json"

// minSharedModelBytes keeps the archives of a small model self-contained. Tests lower it.
var minSharedModelBytes = 1 << 20

// shareFile replaces the file name by a copy in copyDirectory, which it creates unless it exists. id changes with the
// content.
func (source *backupSource) shareFile(name, id string, content io.Reader) error {
	tag := wire.HashBytes(append([]byte(id), source.options.Keyring.FormatRecipients()...))
	copyName := fmt.Sprintf("kept-%.16s.%.8x", path.Base(id), tag[:])
	source.keptCopyNames[name] = copyName
	_, err := os.Stat(filepath.Join(source.copyDirectory, copyName))
	if errors.Is(err, fs.ErrNotExist) {
		return source.createSharedCopy(copyName, content)
	}
	return err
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
	if name := archive.keptCopyNames[initialModelFileName]; filepath.IsLocal(name) {
		archive.modelCopyName = name
	}
	delete(archive.keptCopyNames, initialModelFileName)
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
