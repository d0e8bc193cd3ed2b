package keyfile

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/secagg/escrow"
)

// ShareKeyStore is the path of a key directory whose share keys rotate.
type ShareKeyStore string

// CreateKey adds a new share key.
func (directory ShareKeyStore) CreateKey() (*escrow.PrivateShareKey, error) {
	return CreateShareKey(string(directory))
}

// DeleteKey durably removes the share key with publicKey, if there is one.
func (directory ShareKeyStore) DeleteKey(publicKey escrow.PublicShareKey) error {
	numbers, err := listShareKeyNumbers(string(directory))
	if err != nil {
		return err
	}
	for _, number := range numbers {
		path := getShareKeyPath(string(directory), number)
		key, err := loadFile(path, shareKeyType, escrow.DeriveShareKey)
		if err == nil && key.GetPublicKey() == publicKey {
			durable.RemovePartialFiles(string(directory), filepath.Base(path))
			err = removeKeyFile(path)
		}
		if err != nil {
			return err
		}
	}
	return durable.SyncDirectory(string(directory))
}

// DeleteAllKeys durably removes every share key, also an unreadable one. The directory need not exist.
func (directory ShareKeyStore) DeleteAllKeys() error {
	numbers, err := listShareKeyNumbers(string(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	durable.RemovePartialFiles(string(directory), "share-*.key")
	for _, number := range numbers {
		err = errors.Join(err, removeKeyFile(getShareKeyPath(string(directory), number)))
	}
	return err
}

// deletedKeyPrefix starts the name of a key from the first step of its deletion to the last.
const deletedKeyPrefix = ".deleted-"

// FinishDeletions erases the keys whose deletion has failed or was interrupted.
func (directory ShareKeyStore) FinishDeletions() error {
	entries, err := os.ReadDir(string(directory))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), deletedKeyPrefix) {
			err = errors.Join(err, eraseKeyFile(filepath.Join(string(directory), entry.Name())))
		}
	}
	return err
}

// removeKeyFile renames path first. A dangling link or an empty key would prevent the next start, and without the link
// nothing would find its target after a crash.
func removeKeyFile(path string) error {
	deletedPath := filepath.Join(filepath.Dir(path), deletedKeyPrefix+rand.Text())
	if err := durable.RenameFile(path, deletedPath); err != nil {
		return err
	}
	return eraseKeyFile(deletedPath)
}

// eraseKeyFile durably removes path, its target if it is a symbolic link, and its content under other hard links.
func eraseKeyFile(path string) error {
	if hasHardLinks(path) {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if err != nil {
			return err
		}
	}
	_, linkErr := os.Readlink(path)
	if targetPath, err := filepath.EvalSymlinks(path); linkErr == nil && err == nil {
		durable.RemovePartialFiles(filepath.Dir(targetPath), filepath.Base(targetPath))
		if err := durable.RemoveFile(targetPath); err != nil {
			return err
		}
	}
	return durable.RemoveFile(path)
}
