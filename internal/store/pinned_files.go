package store

import (
	"errors"
	"io"
	"maps"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// errChanged reports that a running validator flushed or compacted its records while their files were being pinned.
var errChanged = errors.New("the MANIFEST changed while the store's files were opened")

// pinnedFiles is a file system with the content that a store's directory had at one time, at the path pinnedRoot.
// Tables are immutable, so it keeps them open, which preserves them if a running validator deletes them. Blobs can
// outnumber the descriptors, so it opens them on demand. It copies the other files into memory. No change to it reaches
// the disk.
type pinnedFiles struct {
	// MemFS holds the copies, and an empty file for each table and blob.
	*vfs.MemFS
	source    vfs.FS
	directory string
	handles   map[string]vfs.File
	// names lists all files by their slash-separated paths inside the store.
	names []string
}

const pinnedRoot = "/"

func pinFiles(source vfs.FS, directory string) (_ *pinnedFiles, err error) {
	pinned := &pinnedFiles{MemFS: vfs.NewMem(), source: source, directory: directory, handles: map[string]vfs.File{}}
	defer func() {
		if err != nil {
			pinned.close()
		}
	}()
	recordDirectory := source.PathJoin(directory, recordDirectoryName)
	sizesBefore, err := listManifestSizes(source, recordDirectory)
	if err != nil {
		return nil, err
	}
	if err := pinned.addDirectory(source, directory, recordDirectoryName); err != nil {
		return nil, err
	}
	// Pebble deletes a table, or reuses a write-ahead log, only after it has extended or replaced the MANIFEST.
	sizesAfter, err := listManifestSizes(source, recordDirectory)
	if err != nil {
		return nil, err
	}
	if !maps.Equal(sizesBefore, sizesAfter) {
		return nil, errChanged
	}
	// Blobs come last, so that they include each one that was written before the records named it.
	return pinned, errors.Join(pinned.addDirectory(source, directory, blobDirectoryName),
		ignoreAbsence(pinned.addFile(source, directory, formatFileName)))
}

// listManifestSizes returns the size of each MANIFEST, and of the marker files that select one, by name.
func listManifestSizes(files vfs.FS, recordDirectory string) (map[string]int64, error) {
	names, err := files.List(recordDirectory)
	sizes := map[string]int64{}
	for _, name := range names {
		if !strings.Contains(name, "MANIFEST") {
			continue
		}
		if info, err := files.Stat(files.PathJoin(recordDirectory, name)); err == nil {
			sizes[name] = info.Size()
		} else if ignoreAbsence(err) != nil {
			return nil, err
		}
	}
	return sizes, ignoreAbsence(err)
}

func (pinned *pinnedFiles) addDirectory(source vfs.FS, directory, name string) error {
	fileNames, err := source.List(source.PathJoin(directory, name))
	if err := errors.Join(ignoreAbsence(err), pinned.MkdirAll(pinnedRoot+name, 0o700)); err != nil {
		return err
	}
	for _, fileName := range fileNames {
		// A process loses its lock when it closes any descriptor of the lock file.
		if fileName == lockFileName || strings.HasSuffix(fileName, temporarySuffix) {
			continue
		}
		if err := ignoreAbsence(pinned.addFile(source, directory, name+"/"+fileName)); err != nil {
			return err
		}
	}
	return nil
}

func (pinned *pinnedFiles) addFile(source vfs.FS, directory, name string) (err error) {
	var content []byte
	if strings.HasSuffix(name, ".sst") {
		err = pinned.pinFile(pinnedRoot + name)
	} else if !strings.HasSuffix(name, blobSuffix) {
		content, err = readFile(source, source.PathJoin(directory, name))
	}
	if err != nil {
		return err
	}
	file, err := pinned.Create(pinnedRoot+name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	pinned.names = append(pinned.names, name)
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// pinFile keeps the source of path open.
func (pinned *pinnedFiles) pinFile(path string) error {
	handle, err := pinned.openSource(path)
	if err == nil {
		pinned.handles[path] = handle
	}
	return err
}

func (pinned *pinnedFiles) openSource(path string) (vfs.File, error) {
	return pinned.source.Open(pinned.source.PathJoin(pinned.directory, path))
}

// readFile returns the content of path at a 4-byte boundary.
func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	// The runtime packs only allocations under 16 bytes.
	content := make([]byte, info.Size(), max(info.Size(), 16))
	_, err = io.ReadFull(file, content)
	return content, err
}

// Open implements vfs.FS.
func (pinned *pinnedFiles) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	handle, isPinned := pinned.handles[path]
	if !isPinned && strings.HasSuffix(path, blobSuffix) {
		return pinned.openSource(path)
	}
	if !isPinned {
		return pinned.MemFS.Open(path)
	}
	info, err := handle.Stat()
	if err != nil {
		return nil, err
	}
	return sharedFile{File: handle, reader: io.NewSectionReader(handle, 0, info.Size())}, nil
}

// Stat implements vfs.FS.
func (pinned *pinnedFiles) Stat(path string) (vfs.FileInfo, error) {
	if handle, isPinned := pinned.handles[path]; isPinned {
		return handle.Stat()
	}
	return pinned.MemFS.Stat(path)
}

func (pinned *pinnedFiles) close() {
	for _, handle := range pinned.handles {
		_ = handle.Close() // It was only read.
	}
}

// sharedFile reads an open file at its own offset, and leaves that file open.
type sharedFile struct {
	vfs.File
	reader io.Reader
}

func (file sharedFile) Read(buffer []byte) (int, error) { return file.reader.Read(buffer) }
func (sharedFile) Close() error                         { return nil }
