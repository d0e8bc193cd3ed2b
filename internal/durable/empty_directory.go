package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// systemNames lists, in lower case, what file systems, file servers and file managers add to a directory.
var systemNames = []string{
	"lost+found", "system volume information", "$recycle.bin", "thumbs.db", "desktop.ini", "@eadir", "#recycle",
	"#snapshot", "~snapshot",
}

// IsSystemName reports whether a directory entry is hidden, or one that no user has put there.
func IsSystemName(name string) bool {
	return strings.HasPrefix(name, ".") || slices.Contains(systemNames, strings.ToLower(name))
}

// ContainsFiles reports whether directory exists and holds more than system entries and empty subdirectories.
func ContainsFiles(directory string) (bool, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	for _, entry := range entries {
		if IsSystemName(entry.Name()) {
			continue
		}
		if !entry.IsDir() {
			return true, nil
		}
		if hasFiles, err := ContainsFiles(filepath.Join(directory, entry.Name())); hasFiles || err != nil {
			return hasFiles, err
		}
	}
	return false, nil
}

// CreateOutputDirectory is CreateDirectory for a path that a user gave, which must not contain files.
func CreateOutputDirectory(directory string, mode fs.FileMode) error {
	hasFiles, err := ContainsFiles(directory)
	if err != nil {
		return err
	}
	if hasFiles {
		return fmt.Errorf("directory %s is not empty", directory)
	}
	return CreateDirectory(directory, mode)
}
