package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"net/url"
	"slices"
	"strings"
	"syscall"
)

// A blob's file name is its percent-encoded name plus blobSuffix, so that one directory sync makes it durable.
//
//	| "FLB1" | CRC-32C of name and content: uint32 | content length: uint64 | content |    (big-endian)
const (
	blobMagic      = "FLB1"
	BlobHeaderSize = 16
	blobSuffix     = ".blob"
)

var (
	checksumTable  = crc32.MakeTable(crc32.Castagnoli)
	errCorruptBlob = errors.New("blob fails its checksum")
)

func computeBlobHeader(name string, parts ...[]byte) []byte {
	checksum, length := crc32.Checksum([]byte(name), checksumTable), 0
	for _, part := range parts {
		checksum = crc32.Update(checksum, checksumTable, part)
		length += len(part)
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte(blobMagic), checksum), uint64(length))
}

func (disk *Disk) getBlobPath(name string) string {
	return disk.files.PathJoin(disk.blobDirectory, url.PathEscape(name)+blobSuffix)
}

// WriteBlob implements Store.
func (disk *Disk) WriteBlob(name string, parts ...[]byte) {
	disk.blobWriters <- struct{}{}
	defer func() { <-disk.blobWriters }()
	disk.requireHealthy()
	content := append([][]byte{computeBlobHeader(name, parts...)}, parts...)
	disk.requireSuccess("write blob "+name, disk.replaceFile(disk.getBlobPath(name), content...))
}

// ReadBlob implements Store.
func (disk *Disk) ReadBlob(name string) ([]byte, bool) {
	data, err := disk.readBlobFile(name)
	if errors.Is(err, errCorruptBlob) {
		disk.renameMutex.Lock()
		defer disk.renameMutex.Unlock()
		if data, err = disk.readBlobFile(name); errors.Is(err, errCorruptBlob) {
			disk.DeleteBlob(name)
			return nil, false
		}
	}
	disk.requireSuccess("read blob "+name, ignoreAbsence(err))
	return data, err == nil
}

// ReadBlobRange implements Store.
func (disk *Disk) ReadBlobRange(name string, buffer []byte, offset int) (byteCount int) {
	return disk.readRange(disk.files, disk.getBlobPath(name), buffer, int64(BlobHeaderSize+offset))
}

func (disk *Disk) readBlobFile(name string) ([]byte, error) {
	content, err := readFile(disk.files, disk.getBlobPath(name))
	if errors.Is(err, syscall.EIO) {
		// An unreadable sector is damage that a new file repairs. ReadBlob deletes the blob only after a second read.
		return nil, errors.Join(errCorruptBlob, err)
	}
	if err != nil {
		return nil, err
	}
	return DecodeBlob(name, content)
}

// DecodeBlob verifies content, the file of the blob name, and returns its data.
func DecodeBlob(name string, content []byte) ([]byte, error) {
	if len(content) < BlobHeaderSize {
		return nil, errCorruptBlob
	}
	header, data := content[:BlobHeaderSize], content[BlobHeaderSize:]
	if !bytes.Equal(header, computeBlobHeader(name, data)) {
		return nil, errCorruptBlob
	}
	return data, nil
}

// ListBlobs implements Store.
func (disk *Disk) ListBlobs(directory string) []string {
	return SelectBlobNames(disk.listBlobNames(), directory)
}

func (disk *Disk) listBlobNames() []string {
	fileNames, err := disk.files.List(disk.blobDirectory)
	disk.requireSuccess("list blobs", err)
	var names []string
	for _, fileName := range fileNames {
		if name, isBlob := ParseBlobPath(blobDirectoryName + "/" + fileName); isBlob {
			names = append(names, name)
		}
	}
	return names
}

// ParseBlobPath returns the name of the blob whose file has the slash-separated path in the store.
func ParseBlobPath(path string) (name string, isBlob bool) {
	fileName, isInside := strings.CutPrefix(path, blobDirectoryName+"/")
	escapedName, hasSuffix := strings.CutSuffix(fileName, blobSuffix)
	name, err := url.PathUnescape(escapedName)
	return name, isInside && hasSuffix && err == nil
}

// DeleteBlob implements Store.
func (disk *Disk) DeleteBlob(name string) {
	disk.requireHealthy()
	disk.requireSuccess("delete blob "+name, ignoreAbsence(disk.files.Remove(disk.getBlobPath(name))))
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// SelectBlobNames returns the sorted base names of those names that are directly in directory.
func SelectBlobNames(names []string, directory string) []string {
	prefix := strings.TrimPrefix(strings.TrimSuffix(directory, "/")+"/", "/")
	var selected []string
	for _, name := range names {
		if baseName, isInside := strings.CutPrefix(name, prefix); isInside && !strings.Contains(baseName, "/") {
			selected = append(selected, baseName)
		}
	}
	slices.Sort(selected)
	return selected
}
