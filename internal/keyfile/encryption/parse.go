package encryption

import (
	"strings"

	"filippo.io/age"
	"filippo.io/age/plugin"
	"filippo.io/age/tag"
)

// parseKeyFile returns the keyring of an age identity file, or nil if content is invalid or has no key. It returns no
// error, because that of a parser can quote a part of a secret key.
func parseKeyFile(content string) *Keyring {
	var keyring Keyring
	for line := range strings.Lines(content) {
		line = strings.TrimSpace(line)
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		identity, recipient := parseIdentity(line)
		if identity == nil {
			return nil
		}
		keyring.identities = append(keyring.identities, identity)
		if keyring.recipients == nil {
			keyring.recipients = []age.Recipient{recipient}
		}
	}
	if !keyring.HasRecipients() {
		return nil
	}
	return &keyring
}

func parseIdentity(text string) (age.Identity, age.Recipient) {
	if identity, err := age.ParseX25519Identity(text); err == nil {
		return identity, identity.Recipient()
	}
	if identity, err := age.ParseHybridIdentity(text); err == nil {
		return identity, identity.Recipient()
	}
	if identity, err := plugin.NewIdentity(text, pluginUI); err == nil {
		return pluginKey{identity}, pluginKey{identity}
	}
	return nil, nil
}

// parseRecipients parses one recipient of a plugin or a hardware key, or any number of native ones.
func parseRecipients(text string) ([]age.Recipient, error) {
	text = strings.TrimSpace(text)
	recipients, err := age.ParseRecipients(strings.NewReader(text))
	if err == nil {
		return recipients, nil
	}
	// The native types have the syntax of a plugin's recipient too, so they come first.
	if recipient, err := tag.ParseRecipient(text); err == nil {
		return []age.Recipient{recipient}, nil
	}
	recipient, err := plugin.NewRecipient(text, pluginUI)
	return []age.Recipient{recipient}, err
}
