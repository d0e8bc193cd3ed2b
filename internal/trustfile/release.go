package trustfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/wire"
)

// ReleaseFileName is the record of the last release of secret shares. No backup holds it.
const ReleaseFileName = "last-release.json"

type release struct {
	Version int         `json:"version"`
	Round   *uint64     `json:"round"`
	Closure wire.Digest `json:"closure"`
}

func (directory Directory) getReleasePath() string {
	return filepath.Join(string(directory), ReleaseFileName)
}

// LoadRelease implements core.ReleaseStore. A damaged file counts as absent.
func (directory Directory) LoadRelease() (round uint64, closure wire.Digest, err error) {
	encoded, err := os.ReadFile(directory.getReleasePath())
	if err != nil {
		return 0, wire.Digest{}, err
	}
	var loaded release
	err = json.Unmarshal(encoded, &loaded)
	if err != nil || loaded.Version != formatVersion || loaded.Round == nil {
		return 0, wire.Digest{}, fmt.Errorf("%s is damaged: %w", directory.getReleasePath(), fs.ErrNotExist)
	}
	return *loaded.Round, loaded.Closure, nil
}

// SaveRelease implements core.ReleaseStore.
func (directory Directory) SaveRelease(round uint64, closure wire.Digest) error {
	encoded, err := json.Marshal(release{Version: formatVersion, Round: &round, Closure: closure})
	if err != nil {
		return err
	}
	content := append(encoded, '\n')
	err = durable.ReplaceFile(directory.getReleasePath(), content, 0o644)
	if err != nil && overwriteFile(directory.getReleasePath(), content) == nil {
		return nil
	}
	return err
}

// overwriteFile reuses the block of an existing file, so it works on most full file systems. A power loss may leave a
// damaged file.
func overwriteFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err == nil {
		err = file.Truncate(int64(len(content)))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// DeleteRelease implements core.ReleaseStore.
func (directory Directory) DeleteRelease() error {
	// A read-only file system also refuses the removal of an absent file.
	_, err := os.Lstat(directory.getReleasePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return durable.RemoveFile(directory.getReleasePath())
}
