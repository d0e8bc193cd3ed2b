package encryption

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log"

	"filippo.io/age"
	"filippo.io/age/plugin"
)

// ErrPluginFailure reports an age plugin that is missing or cannot use its key. The file may be intact.
var ErrPluginFailure = errors.New("the age plugin failed")

// pluginUI asks for a PIN on the terminal. Without a terminal, the plugin's request fails.
var pluginUI = plugin.NewTerminalUI(log.Printf, log.Printf)

// pluginKey is the identity and the recipient of a key that the program age-plugin-NAME holds, as in a TPM or a token.
type pluginKey struct{ identity *plugin.Identity }

// Unwrap implements age.Identity.
func (key pluginKey) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	fileKey, err := key.identity.Unwrap(stanzas)
	if err != nil && !errors.Is(err, age.ErrIncorrectIdentity) {
		return nil, newPluginError(err)
	}
	return fileKey, err
}

// Wrap implements age.Recipient. A plugin can encrypt without its device, so Wrap also decrypts the result. Otherwise
// the identity of an absent or erased token would make the only copy of a key unreadable.
func (key pluginKey) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	stanzas, err := key.identity.Recipient().Wrap(fileKey)
	if err != nil {
		return nil, newPluginError(err)
	}
	decrypted, err := key.identity.Unwrap(stanzas)
	if err == nil && !bytes.Equal(decrypted, fileKey) {
		err = errors.New("the file key differs")
	}
	if err != nil {
		return nil, newPluginError(fmt.Errorf("decrypt its own output: %w", err))
	}
	return stanzas, nil
}

// String identifies the key by a hash, because a plugin's identity has no public key and can be secret.
func (key pluginKey) String() string {
	return fmt.Sprintf("%s:%x", key.identity.Name(), sha256.Sum256([]byte(key.identity.String())))
}

// newPluginError does not wrap cause, because callers take fs.ErrNotExist for a missing key and create a new one.
func newPluginError(cause error) error {
	return fmt.Errorf("%w: %s", ErrPluginFailure, cause.Error())
}
