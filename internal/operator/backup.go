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
	"tavora.example/fedledger/internal/custody"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/store"
)

// A backup is a ZIP archive with backupFormat as its comment. It holds no share key and no secret share, so that an
// old backup opens no recorded ciphertext; the restored validator announces a new share key.
const (
	backupFormat = "fedledger-backup v1"
	dataPrefix   = "data/"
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

// WriteBackup creates the file backupPath from the validator in directory, which must be stopped if includesData.
func WriteBackup(directory, backupPath string, includesData bool) error {
	configuration, err := config.Load(directory)
	if err != nil {
		return err
	}
	if _, err := keyfile.LoadIdentity(config.GetKeyDirectory(directory)); err != nil {
		return err
	}
	paths := listFiles(directory, configuration)
	if dataDirectory := config.ResolvePath(directory, configuration.DataDirectory); includesData {
		lock, err := store.LockDirectory(dataDirectory)
		if err != nil {
			return err
		}
		defer func() { _ = lock.Close() }()
		if err := fs.WalkDir(os.DirFS(dataDirectory), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && store.IsBackedUp(name, custody.BlobDirectory) {
				paths[dataPrefix+name] = filepath.Join(dataDirectory, name)
			}
			return err
		}); err != nil {
			return fmt.Errorf("list %s: %w", dataDirectory, err)
		}
	}
	return createFile(backupPath, func(output io.Writer) error {
		archive := zip.NewWriter(output)
		for _, name := range slices.Sorted(maps.Keys(paths)) {
			if err := addFile(archive, name, paths[name]); err != nil {
				return err
			}
		}
		return errors.Join(archive.SetComment(backupFormat), archive.Close())
	})
}

func addFile(archive *zip.Writer, name, path string) error {
	source, err := os.Open(path)
	if err != nil {
		return err
	}
	header := &zip.FileHeader{Name: name, Method: zip.Store}
	header.SetMode(0o600)
	destination, err := archive.CreateHeader(header)
	if err == nil {
		_, err = io.Copy(destination, source)
	}
	return errors.Join(err, source.Close())
}

// RestoreBackup puts the files of backupPath where the backup's configuration names them, relative to directory.
// It overwrites nothing: an existing file must equal the backup's, and a backup with data needs an empty data directory.
func RestoreBackup(backupPath, directory string) error {
	archive, err := zip.OpenReader(backupPath)
	if err != nil {
		return fmt.Errorf("open backup %s: %w", backupPath, err)
	}
	defer func() { _ = archive.Close() }()
	if archive.Comment != backupFormat {
		return fmt.Errorf("%s has format %.40q, expected %q", backupPath, archive.Comment, backupFormat)
	}
	paths, err := planRestore(&archive.Reader, directory)
	if err != nil {
		return fmt.Errorf("restore %s: %w", backupPath, err)
	}
	for _, name := range slices.Sorted(maps.Keys(paths)) {
		if err := createFile(paths[name], func(output io.Writer) error { return copyFromArchive(output, &archive.Reader, name) }); err != nil {
			return fmt.Errorf("restore %s: %w", backupPath, err)
		}
	}
	return nil
}

// planRestore checks every checksum and destination, and returns the paths to create by their names in archive.
func planRestore(archive *zip.Reader, directory string) (map[string]string, error) {
	configuration := config.GetDefault()
	content, err := fs.ReadFile(archive, config.FileName)
	if err == nil {
		err = config.DecodeFile(config.FileName, content, &configuration)
	}
	if err != nil {
		return nil, err
	}
	paths, dataDirectory := listFiles(directory, configuration), config.ResolvePath(directory, configuration.DataDirectory)
	for name, path := range paths {
		saved, err := fs.ReadFile(archive, name)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		if existing, err := os.ReadFile(path); err == nil && bytes.Equal(existing, saved) {
			delete(paths, name)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s exists and differs from the backup; restore into a new directory", path)
		}
	}
	existingData, _ := os.ReadDir(dataDirectory)
	for _, file := range archive.File {
		name, isData := strings.CutPrefix(file.Name, dataPrefix)
		if !isData {
			continue
		}
		if len(existingData) > 0 {
			return nil, fmt.Errorf("the data directory %s is not empty", dataDirectory)
		}
		// Reader.Open refuses a name that leaves the archive's root.
		if err := copyFromArchive(io.Discard, archive, file.Name); err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name, err)
		}
		paths[file.Name] = filepath.Join(dataDirectory, name)
	}
	return paths, nil
}

func copyFromArchive(destination io.Writer, archive *zip.Reader, name string) error {
	source, err := archive.Open(name)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, source.Close())
}

// createFile writes and syncs the new private file path, and removes it if write fails.
func createFile(path string, write func(io.Writer) error) error {
	if err := durable.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.CreateFile(path, 0o600, write)
}
