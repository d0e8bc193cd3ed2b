//go:build unix

package encryption

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"filippo.io/age/plugin"
	"filippo.io/age/tag"
)

const (
	pluginName = "testtoken"
	secretText = "the content of a key file"
	// deviceVariable names the file that represents the token's secret key.
	deviceVariable = "TEST_TOKEN_DEVICE"
)

// TestMain runs the test binary as the plugin if it has the plugin's name.
func TestMain(tests *testing.M) {
	if filepath.Base(os.Args[0]) != "age-plugin-"+pluginName {
		os.Exit(tests.Run())
	}
	token, err := plugin.New(pluginName)
	if err != nil {
		panic(err)
	}
	// As with a hardware token, the identity holds only the public key, and only decryption needs the device.
	parseRecipient := func(data []byte) (age.Recipient, error) { return age.ParseX25519Recipient(string(data)) }
	token.HandleRecipient(parseRecipient)
	token.HandleIdentityAsRecipient(parseRecipient)
	token.HandleIdentity(func([]byte) (age.Identity, error) {
		content, err := os.ReadFile(os.Getenv(deviceVariable))
		if err != nil {
			return nil, errors.New("the token is absent")
		}
		return age.ParseX25519Identity(string(content))
	})
	os.Exit(token.Main())
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeTemporaryFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// connectToken installs the plugin and connects a new token.
func connectToken(t *testing.T) (identity, recipient string) {
	t.Helper()
	executable, err := os.Executable()
	requireSuccess(t, err)
	directory := t.TempDir()
	requireSuccess(t, os.Symlink(executable, filepath.Join(directory, "age-plugin-"+pluginName)))
	t.Setenv("PATH", directory)
	key, err := age.GenerateX25519Identity()
	requireSuccess(t, err)
	t.Setenv(deviceVariable, writeTemporaryFile(t, key.String()))
	publicKey := []byte(key.Recipient().String())
	return plugin.EncodeIdentity(pluginName, publicKey), plugin.EncodeRecipient(pluginName, publicKey)
}

func selectKeyFile(t *testing.T, content string) *Keyring {
	t.Helper()
	t.Setenv(KeyFileVariable, writeTemporaryFile(t, content))
	keyring, err := LoadKeyring()
	requireSuccess(t, err)
	return keyring
}

func encryptSecret(t *testing.T, keyring *Keyring) (path string) {
	t.Helper()
	var ciphertext bytes.Buffer
	requireSuccess(t, keyring.Encrypt(&ciphertext, func(output io.Writer) error {
		_, err := io.WriteString(output, secretText)
		return err
	}))
	if strings.Contains(ciphertext.String(), secretText) {
		t.Fatal("the output contains the plaintext")
	}
	return writeTemporaryFile(t, ciphertext.String())
}

func requireSecret(t *testing.T, path string) {
	t.Helper()
	if actual, err := ReadFile(path); err != nil || string(actual) != secretText {
		t.Fatalf("ReadFile = %q, %v, expected %q", actual, err, secretText)
	}
}

func TestPluginReplacesNativeKey(t *testing.T) {
	identity, _ := connectToken(t)
	native, err := age.GenerateX25519Identity()
	requireSuccess(t, err)
	earlierPath := encryptSecret(t, selectKeyFile(t, native.String()))
	path := encryptSecret(t, selectKeyFile(t, "\ufeff# Slot: 1\r\n\r\n"+identity+" \r\n"+native.String()))
	requireSecret(t, path)
	requireSecret(t, earlierPath)

	// The native key works without the token, and the first key alone has encrypted.
	t.Setenv(deviceVariable, "")
	requireSecret(t, earlierPath)
	selectKeyFile(t, native.String())
	if _, err := ReadFile(path); !errors.Is(err, ErrKeyMismatch) {
		t.Errorf("ReadFile with the second key returns %v, expected ErrKeyMismatch", err)
	}
}

func TestPluginRecipientNeedsNoDevice(t *testing.T) {
	identity, recipient := connectToken(t)
	devicePath := os.Getenv(deviceVariable)
	t.Setenv(deviceVariable, "")
	var keyring Keyring
	requireSuccess(t, keyring.AddRecipient(recipient))
	path := encryptSecret(t, &keyring)
	t.Setenv(deviceVariable, devicePath)
	selectKeyFile(t, identity)
	requireSecret(t, path)
}

func TestTaggedRecipientNeedsNoPlugin(t *testing.T) {
	t.Setenv("PATH", "")
	key, err := ecdh.P256().GenerateKey(rand.Reader)
	requireSuccess(t, err)
	point := key.PublicKey().Bytes()
	recipient, err := tag.NewClassicRecipient(append([]byte{2 + point[64]%2}, point[1:33]...))
	requireSuccess(t, err)
	var keyring Keyring
	requireSuccess(t, keyring.AddRecipient(recipient.String()))
	encryptSecret(t, &keyring)
}

func TestPluginFailureIsNeitherCorruptionNorMissingKey(t *testing.T) {
	for _, variable := range []string{deviceVariable, "PATH", "TMPDIR"} {
		t.Run(variable, func(t *testing.T) {
			identity, _ := connectToken(t)
			path := encryptSecret(t, selectKeyFile(t, identity))
			t.Setenv(variable, filepath.Join(t.TempDir(), "absent"))
			_, readError := ReadFile(path)
			for _, err := range []error{readError, WriteContent(io.Discard, []byte(secretText))} {
				if !errors.Is(err, ErrPluginFailure) || errors.Is(err, fs.ErrNotExist) ||
					strings.Contains(err.Error(), "corrupt") || !strings.Contains(err.Error(), pluginName) {
					t.Errorf("the error is %v, expected only ErrPluginFailure with the plugin's name", err)
				}
			}
		})
	}
}

func TestIdentityOfAnotherTokenEncryptsNothing(t *testing.T) {
	identity, _ := connectToken(t)
	connectToken(t)
	selectKeyFile(t, identity)
	if err := WriteContent(io.Discard, []byte(secretText)); !errors.Is(err, ErrPluginFailure) {
		t.Errorf("WriteContent returns %v, expected ErrPluginFailure", err)
	}
}

// An incremental backup reuses a file while FormatRecipients is unchanged.
func TestFormatRecipientsDistinguishesPluginKeys(t *testing.T) {
	first, _ := connectToken(t)
	second, _ := connectToken(t)
	actual := selectKeyFile(t, first).FormatRecipients()
	if actual == selectKeyFile(t, second).FormatRecipients() || strings.Contains(actual, first) {
		t.Errorf("FormatRecipients = %q, expected a value for each key that does not contain its identity", actual)
	}
}

func FuzzParseKeyFile(f *testing.F) {
	f.Add("# comment\r\n" + plugin.EncodeIdentity(pluginName, []byte{1}))
	f.Add("AGE-SECRET-KEY-1")
	f.Fuzz(func(t *testing.T, content string) {
		keyring := parseKeyFile(content)
		if keyring != nil && (len(keyring.recipients) != 1 || len(keyring.identities) == 0) {
			t.Errorf("the keyring has %d recipients and %d identities, expected 1 and at least 1",
				len(keyring.recipients), len(keyring.identities))
		}
	})
}
