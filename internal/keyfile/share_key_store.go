package keyfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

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

// removeKeyFile durably removes path, and its target if it is a symbolic link. It removes the link first, because a
// dangling one would prevent the next start.
func removeKeyFile(path string) error {
	if _, err := os.Readlink(path); err != nil {
		return durable.RemoveFile(path)
	}
	targetPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		return durable.RemoveFile(path)
	}
	if err := durable.RemoveFile(path); err != nil {
		return err
	}
	durable.RemovePartialFiles(filepath.Dir(targetPath), filepath.Base(targetPath))
	return durable.RemoveFile(targetPath)
}
