package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// outputSuffix ends the partial file of CreateSecretOutputFile, which its writer keeps locked.
const outputSuffix = ".fedledger"

// CreateSecretOutputFile is CreateFile for a path that a user gave. Only that user can read the file, whoever owns the
// directory. It also deletes what killed calls have left for other names there, because each backup has a new name.
func CreateSecretOutputFile(path string, write func(io.Writer) error) error {
	removeAbandonedOutputFiles(filepath.Dir(path))
	for {
		file, err := createPartialFile(path, outputSuffix, 0o600)
		if err != nil {
			return err
		}
		// On a file system without locks no other call can lock the file either, so none deletes it.
		unlock, lockError := lockFile(file.Name())
		_, err = os.Lstat(file.Name())
		if !errors.Is(lockError, ErrLocked) && !errors.Is(err, fs.ErrNotExist) {
			defer unlock()
			return file.commitNewFile(write)
		}
		// A concurrent call has taken the file for an abandoned one before it was locked.
		unlock()
		file.discardFile()
	}
}

// removeAbandonedOutputFiles ignores failures, as removeOtherPartialFiles does.
func removeAbandonedOutputFiles(directory string) {
	names, _ := fs.Glob(os.DirFS(directory), getPartialPrefix("*")+"*"+outputSuffix)
	for _, name := range names {
		path := filepath.Join(directory, name)
		unlock, err := lockFile(path)
		if err == nil {
			_ = os.Remove(path)
		}
		unlock()
	}
}
