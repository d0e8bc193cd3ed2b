// Package encryption encrypts key files and backups at rest, in the age format.
package encryption

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"filippo.io/age"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/durable/textfile"
)

// KeyFileVariable is the environment variable that holds the path of an age identity file.
const KeyFileVariable = "FEDLEDGER_ENCRYPTION_KEY_FILE"

const formatPrefix = "age-encryption.org/"

// ErrNoKeyFile and ErrKeyMismatch report a file that may be intact, but whose key is not in the keyring.
var (
	ErrNoKeyFile   = errors.New(KeyFileVariable + " is not set")
	ErrKeyMismatch = errors.New("encrypted for another key than those in " + KeyFileVariable)
)

// Keyring holds the keys that decrypt, and the recipients of new files. The zero value writes plaintext.
type Keyring struct {
	identities []age.Identity
	recipients []age.Recipient
}

// CreateKeyFile writes a new age identity to the new file path, and returns its recipient.
func CreateKeyFile(path string) (recipient string, err error) {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return "", err
	}
	return key.Recipient().String(), durable.CreateSecretOutputFile(path, func(output io.Writer) error {
		_, err := fmt.Fprintf(output, "# public key: %v\n%v\n", key.Recipient(), key)
		return err
	})
}

// LoadKeyring reads the file of KeyFileVariable, if that is set. Its first key encrypts, and each key decrypts.
func LoadKeyring() (*Keyring, error) {
	path := os.Getenv(KeyFileVariable)
	if path == "" {
		return &Keyring{}, nil
	}
	content, err := textfile.ReadFile(path)
	if err != nil {
		// The cause is not wrapped, because callers take fs.ErrNotExist for a missing key and create a new one.
		return nil, fmt.Errorf("%s: %s", KeyFileVariable, err.Error())
	}
	if keyring := parseKeyFile(string(content)); keyring != nil {
		return keyring, nil
	}
	return nil, fmt.Errorf("%s is %q, expected an age identity file, as 'fedledger encryption init' writes it",
		KeyFileVariable, path)
}

// AddRecipient makes new files readable with the key of the age recipient text too.
func (keyring *Keyring) AddRecipient(text string) error {
	recipients, err := parseRecipients(text)
	if err != nil {
		return errors.New("invalid recipient, expected a public key that starts with age1")
	}
	keyring.recipients = append(keyring.recipients, recipients...)
	return nil
}

// HasRecipients reports whether Encrypt encrypts.
func (keyring *Keyring) HasRecipients() bool { return len(keyring.recipients) > 0 }

// FormatRecipients returns the sorted public keys for which Encrypt encrypts.
func (keyring *Keyring) FormatRecipients() string {
	var keys []string
	for _, recipient := range keyring.recipients {
		keys = append(keys, fmt.Sprint(recipient))
	}
	slices.Sort(keys)
	return strings.Join(keys, " ")
}

// IsMixed reports whether a classic recipient cancels the protection of a post-quantum one.
func (keyring *Keyring) IsMixed() bool {
	postQuantumCount := 0
	for _, recipient := range keyring.recipients {
		if text := fmt.Sprint(recipient); strings.HasPrefix(text, "age1pq1") || strings.HasPrefix(text, "age1tagpq1") {
			postQuantumCount++
		}
	}
	return postQuantumCount > 0 && postQuantumCount < len(keyring.recipients)
}

// Encrypt sends what write produces to output, as plaintext if keyring has no recipients.
func (keyring *Keyring) Encrypt(output io.Writer, write func(io.Writer) error) error {
	if !keyring.HasRecipients() {
		return write(output)
	}
	// age refuses to mix post-quantum and classic recipients unless their labels are hidden. A hospital cannot change
	// the key on its host and its offline recovery key in one step, so callers report IsMixed instead.
	var recipients []age.Recipient
	for _, recipient := range keyring.recipients {
		recipients = append(recipients, struct{ age.Recipient }{recipient})
	}
	plaintext, err := age.Encrypt(output, recipients...)
	if err != nil {
		return err
	}
	return errors.Join(write(plaintext), plaintext.Close())
}

// IsEncrypted reports whether content starts like an age file.
func IsEncrypted(content io.ReaderAt) (bool, error) {
	prefix, err := io.ReadAll(io.NewSectionReader(content, 0, int64(len(formatPrefix))))
	return string(prefix) == formatPrefix, err
}

// Decrypt returns the plaintext of file, which need not be encrypted. Each read is authenticated.
func (keyring *Keyring) Decrypt(file *os.File) (*io.SectionReader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	isEncrypted, err := IsEncrypted(file)
	if err != nil {
		return nil, err
	}
	if !isEncrypted {
		return io.NewSectionReader(file, 0, info.Size()), nil
	}
	if len(keyring.identities) == 0 {
		return nil, fmt.Errorf("%s is encrypted, and %w", file.Name(), ErrNoKeyFile)
	}
	plaintext, sizeBytes, err := age.DecryptReaderAt(file, info.Size(), keyring.identities...)
	if _, isOtherKey := errors.AsType[*age.NoIdentityMatchError](err); isOtherKey {
		return nil, fmt.Errorf("%s is %w; append its key to that file, as 'Encrypt keys and backups' in "+
			"docs/hospital.md describes", file.Name(), ErrKeyMismatch)
	}
	if errors.Is(err, ErrPluginFailure) {
		return nil, fmt.Errorf("decrypt %s: %w", file.Name(), err)
	}
	if err != nil {
		return nil, fmt.Errorf("encrypted file %s is corrupt: %w", file.Name(), err)
	}
	return io.NewSectionReader(plaintext, 0, sizeBytes), nil
}

// ReadFile returns the plaintext of path, using the keyring of the environment.
func ReadFile(path string) ([]byte, error) {
	keyring, err := LoadKeyring()
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	plaintext, err := keyring.Decrypt(file)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(plaintext)
}

// WriteContent writes content to output, using the keyring of the environment.
func WriteContent(output io.Writer, content []byte) error {
	keyring, err := LoadKeyring()
	if err != nil {
		return err
	}
	return keyring.Encrypt(output, func(plaintext io.Writer) error {
		_, err := plaintext.Write(content)
		return err
	})
}
