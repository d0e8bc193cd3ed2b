// Package keyfile stores secret keys in a directory: identity.key and any number of share-NUMBER.key files.
//
// A file is one line: its type, its format version, and the hexadecimal 32-byte seed and public key. The public key
// lets an operator identify the file and lets the loader detect corruption. Files have mode 0600, are durable once
// created, and never change their key. Errors never show their content. Package encryption may wrap the line.
package keyfile

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// IdentityFileName is the name of the identity key inside a key directory.
const IdentityFileName = "identity.key"

const (
	formatVersion    = "v1"
	identityType     = "fedledger-identity-key"
	shareKeyType     = "fedledger-share-key"
	shareKeyNameForm = "share-%06d.key"
)

// CreateIdentity makes a new identity key in keyDirectory. The error wraps fs.ErrExist if there already is one.
func CreateIdentity(keyDirectory string) (*identity.PrivateKey, error) {
	seed := generateSeed()
	key := identity.NewKeyFromSeed(seed)
	if err := createFile(filepath.Join(keyDirectory, IdentityFileName), identityType, seed,
		key.GetPublicKey()); err != nil {
		return nil, err
	}
	return key, nil
}

// LoadIdentity reads the identity key in keyDirectory.
func LoadIdentity(keyDirectory string) (*identity.PrivateKey, error) {
	return loadFile(filepath.Join(keyDirectory, IdentityFileName), identityType, identity.NewKeyFromSeed)
}

// ParseIdentity decodes content, the plaintext of the identity key at path.
func ParseIdentity(path string, content []byte) (*identity.PrivateKey, error) {
	return parseFile(path, content, identityType, identity.NewKeyFromSeed)
}

// CreateShareKey adds a new share key to keyDirectory, numbered after the existing ones.
func CreateShareKey(keyDirectory string) (*escrow.PrivateShareKey, error) {
	numbers, err := listShareKeyNumbers(keyDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	number := 1
	if len(numbers) > 0 {
		number = numbers[len(numbers)-1] + 1
	}
	seed := generateSeed()
	key := escrow.DeriveShareKey(seed)
	if err := createFile(getShareKeyPath(keyDirectory, number), shareKeyType, seed, key.GetPublicKey()); err != nil {
		return nil, err
	}
	return key, nil
}

// LoadShareKeys reads all share keys in keyDirectory, oldest first. There must be at least one.
func LoadShareKeys(keyDirectory string) ([]*escrow.PrivateShareKey, error) {
	numbers, err := listShareKeyNumbers(keyDirectory)
	if err != nil {
		return nil, err
	}
	if len(numbers) == 0 {
		return nil, fmt.Errorf("key directory %s has no share-NUMBER.key file: %w", keyDirectory, fs.ErrNotExist)
	}
	keys := make([]*escrow.PrivateShareKey, len(numbers))
	for index, number := range numbers {
		if keys[index], err = loadFile(getShareKeyPath(keyDirectory, number), shareKeyType,
			escrow.DeriveShareKey); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

func getShareKeyPath(keyDirectory string, number int) string {
	return filepath.Join(keyDirectory, fmt.Sprintf(shareKeyNameForm, number))
}

func listShareKeyNumbers(keyDirectory string) (numbers []int, err error) {
	entries, err := os.ReadDir(keyDirectory)
	if err != nil {
		return nil, fmt.Errorf("list share keys: %w", err)
	}
	for _, entry := range entries {
		var number int
		if _, err := fmt.Sscanf(entry.Name(), shareKeyNameForm, &number); err == nil &&
			entry.Name() == fmt.Sprintf(shareKeyNameForm, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, nil
}

func generateSeed() (seed [32]byte) {
	_, _ = rand.Read(seed[:]) // It never fails.
	return seed
}

func createFile(path, keyType string, seed [32]byte, publicKey fmt.Stringer) error {
	err := durable.CreateDirectory(filepath.Dir(path), 0o700)
	if err != nil {
		return err
	}
	line := fmt.Appendln(nil, keyType, formatVersion, hex.EncodeToString(seed[:]), publicKey)
	return durable.CreateFile(path, 0o600, func(file io.Writer) error { return encryption.WriteContent(file, line) })
}

// hasPublicShareKey also accepts the P-256 key that a file of version 1 states for the seed of a share key.
func hasPublicShareKey(key any, publicKeyText string) bool {
	shareKey, isShareKey := key.(*escrow.PrivateShareKey)
	var publicKey escrow.PublicShareKey
	err := publicKey.UnmarshalText([]byte(publicKeyText))
	return isShareKey && err == nil && shareKey.HasPublicKey(publicKey)
}

func loadFile[Public fmt.Stringer, Private interface{ GetPublicKey() Public }](
	path, keyType string, derive func([32]byte) Private,
) (Private, error) {
	var noKey Private
	content, err := encryption.ReadFile(path)
	if err != nil {
		return noKey, fmt.Errorf("load key: %w", err)
	}
	return parseFile(path, content, keyType, derive)
}

func parseFile[Public fmt.Stringer, Private interface{ GetPublicKey() Public }](
	path string, content []byte, keyType string, derive func([32]byte) Private,
) (Private, error) {
	var noKey Private
	fields := strings.Fields(string(content))
	if len(fields) < 2 || fields[0] != keyType {
		return noKey, fmt.Errorf("key file %s does not start with %q", path, keyType)
	}
	if fields[1] != formatVersion {
		return noKey, fmt.Errorf("key file %s has an unsupported format version, expected %s", path, formatVersion)
	}
	var seed [32]byte
	if len(fields) == 4 && wire.DecodeHex(seed[:], []byte(fields[2])) == nil {
		if key := derive(seed); key.GetPublicKey().String() == fields[3] || hasPublicShareKey(key, fields[3]) {
			return key, nil
		}
	}
	return noKey, fmt.Errorf("key file %s is corrupt: expected a 32-byte seed and the public key that it gives", path)
}
