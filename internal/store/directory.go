package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const temporarySuffix = ".tmp"

// prepareDirectory checks the format version of directory, or creates it durably.
func (disk *Disk) prepareDirectory(directory string) error {
	if err := checkRestoreIsFinished(disk.files, directory); err != nil {
		return err
	}
	if err := disk.createDirectory(disk.blobDirectory); err != nil {
		return err
	}
	err := checkFormatVersion(disk.files, directory)
	if errors.Is(err, fs.ErrNotExist) {
		return disk.upgradeFormatVersion()
	}
	return err
}

// upgradeFormatVersion makes the directory state FormatVersion. No record or blob of an earlier one is converted.
func (disk *Disk) upgradeFormatVersion() error {
	version, err := readFormatVersion(disk.files, disk.directory)
	if ignoreAbsence(err) != nil || version == FormatVersion {
		return err
	}
	return disk.replaceFile(disk.files.PathJoin(disk.directory, formatFileName), []byte(FormatVersion+"\n"))
}

// checkFormatVersion requires that this program can read the store in directory.
func checkFormatVersion(files vfs.FS, directory string) error {
	version, err := readFormatVersion(files, directory)
	if err == nil && !slices.Contains([]string{"1", "2", "3", "4", "5", FormatVersion}, version) {
		return fmt.Errorf("%s has format version %q, expected %q",
			files.PathJoin(directory, formatFileName), version, FormatVersion)
	}
	return err
}

func readFormatVersion(files vfs.FS, directory string) (string, error) {
	file, err := files.Open(files.PathJoin(directory, formatFileName))
	if err != nil {
		return "", err
	}
	content, err := io.ReadAll(io.LimitReader(file, 64))
	return strings.TrimSpace(string(content)), errors.Join(err, file.Close())
}

// createDirectory creates directory and its missing parents, and syncs the parent of each.
func (disk *Disk) createDirectory(directory string) error {
	if _, err := disk.files.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := disk.files.PathDir(directory)
	if err := disk.createDirectory(parent); err != nil {
		return err
	}
	if err := disk.files.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return disk.syncDirectory(parent)
}

// replaceFile atomically and durably sets the content of path to the concatenation of parts.
func (disk *Disk) replaceFile(path string, parts ...[]byte) error {
	return disk.replaceFileFrom(disk.blobDirectory, path, parts...)
}

// replaceFileFrom is replaceFile with its temporary file in temporaryDirectory, on the file system of path.
func (disk *Disk) replaceFileFrom(temporaryDirectory, path string, parts ...[]byte) error {
	temporaryPath := disk.files.PathJoin(temporaryDirectory, rand.Text()+temporarySuffix)
	file, err := disk.files.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(writeAndSync(file, parts), file.Close()); err != nil {
		return errors.Join(err, disk.files.Remove(temporaryPath))
	}
	disk.renameMutex.Lock()
	err = disk.files.Rename(temporaryPath, path)
	disk.renameMutex.Unlock()
	if err != nil {
		return err
	}
	return disk.syncDirectory(disk.files.PathDir(path))
}

// writeAndSync uses WriteAt because vfs.File.Write may modify its argument.
func writeAndSync(file vfs.File, parts [][]byte) error {
	var sizeBytes int64
	readers := make([]io.Reader, len(parts))
	for index, part := range parts {
		readers[index], sizeBytes = bytes.NewReader(part), sizeBytes+int64(len(part))
	}
	source := io.MultiReader(readers...)
	offset, err := writeDirect(file, source, sizeBytes)
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.NewOffsetWriter(file, offset), source); err != nil {
		return err
	}
	return file.SyncData()
}

func (disk *Disk) syncDirectory(directory string) error {
	handle, err := disk.files.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// removeTemporaryFiles deletes what a crash in replaceFile left behind.
func (disk *Disk) removeTemporaryFiles(directory string) error {
	fileNames, err := disk.files.List(directory)
	for _, fileName := range fileNames {
		if strings.HasSuffix(fileName, temporarySuffix) {
			err = errors.Join(err, disk.files.Remove(disk.files.PathJoin(directory, fileName)))
		}
	}
	return err
}
