package keyfile

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/secagg/escrow"
)

// EncryptKeys encrypts each key file in keyDirectory for the first key of encryption.KeyFileVariable, and returns
// their paths. It changes nothing unless all are valid keys. No process may rotate the share keys meanwhile.
func EncryptKeys(keyDirectory string) ([]string, error) {
	if os.Getenv(encryption.KeyFileVariable) == "" {
		return nil, fmt.Errorf("%s is not set, expected the file of 'fedledger encryption init'",
			encryption.KeyFileVariable)
	}
	numbers, err := listShareKeyNumbers(keyDirectory)
	if err != nil {
		return nil, err
	}
	paths := []string{filepath.Join(keyDirectory, IdentityFileName)}
	for _, number := range numbers {
		paths = append(paths, getShareKeyPath(keyDirectory, number))
	}
	ciphertexts := make([]bytes.Buffer, len(paths))
	for index, path := range paths {
		content, err := encryption.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if hasHardLinks(path) {
			return nil, fmt.Errorf("%s has another hard link, which would keep the plaintext; find it with "+
				"'find / -xdev -samefile' and delete it", path)
		}
		if index == 0 {
			_, err = ParseIdentity(path, content)
		} else {
			_, err = parseFile(path, content, shareKeyType, escrow.DeriveShareKey)
		}
		if err != nil {
			return nil, err
		}
		if err := encryption.WriteContent(&ciphertexts[index], content); err != nil {
			return nil, err
		}
	}
	for index, path := range paths {
		durable.RemovePartialFiles(keyDirectory, filepath.Base(path))
		// Replacing a symbolic link would leave the plaintext in its target.
		targetPath, err := filepath.EvalSymlinks(path)
		if err != nil {
			return nil, err
		}
		durable.RemovePartialFiles(filepath.Dir(targetPath), filepath.Base(targetPath))
		if err := durable.ReplaceFile(targetPath, ciphertexts[index].Bytes(), 0o600); err != nil {
			return nil, err
		}
	}
	return paths, nil
}
