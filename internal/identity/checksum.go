package identity

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"filippo.io/edwards25519"
)

// FormatWithChecksum returns the form of key that people copy: its 64 hexadecimal digits, a hyphen and its CRC-32.
// Unlike a truncated hash, a CRC detects every wrong digit and every swap of adjacent digits.
func (key PublicKey) FormatWithChecksum() string {
	return fmt.Sprintf("%v-%08x", key, crc32.ChecksumIEEE(key[:]))
}

// ParsePublicKey parses the result of FormatWithChecksum, or a key without a checksum, as JSON and older files hold it.
func ParsePublicKey(text string) (PublicKey, error) {
	var key PublicKey
	text = strings.Trim(text, " \t\r\n")
	digits, checksumText, hasChecksum := strings.Cut(text, "-")
	if key.UnmarshalText([]byte(digits)) != nil {
		return PublicKey{}, fmt.Errorf("key is %.80q, expected 64 hexadecimal digits, a hyphen and a checksum", text)
	}
	checksum, err := strconv.ParseUint(checksumText, 16, 32)
	if hasChecksum && (err != nil || len(checksumText) != 8 || uint32(checksum) != crc32.ChecksumIEEE(key[:])) {
		return PublicKey{}, fmt.Errorf("key %.80q does not match its checksum; copy it again from its owner", text)
	}
	if _, err := new(edwards25519.Point).SetBytes(key[:]); err != nil {
		return PublicKey{}, fmt.Errorf("key %.80q is no Ed25519 public key; copy it again from its owner", text)
	}
	return key, nil
}
