package identity

import (
	"strings"
	"testing"
)

func TestParsePublicKeyRefusesEveryTypo(t *testing.T) {
	key := NewKeyFromSeed([32]byte{1}).GetPublicKey()
	text := key.FormatWithChecksum()
	for _, valid := range []string{text, strings.ToUpper(text), " " + text + "\r\n", key.String()} {
		if actual, err := ParsePublicKey(valid); err != nil || actual != key {
			t.Errorf("%q gives %v and error %v, expected %v", valid, actual, err, key)
		}
	}
	var typos []string
	for index := range len(text) {
		typos = append(typos, text[:index]+text[index+1:])
		if index > 0 {
			typos = append(typos, text[:index-1]+text[index:index+1]+text[index-1:index]+text[index+1:])
		}
		for _, digit := range "0123456789abcdef-" {
			typos = append(typos, text[:index]+string(digit)+text[index+1:], text[:index]+string(digit)+text[index:])
		}
	}
	for _, typo := range typos {
		if _, err := ParsePublicKey(typo); err == nil && typo != text {
			t.Errorf("%q is accepted for %q", typo, text)
		}
	}
}

func TestParsePublicKeyRefusesAKeyThatIsNoPoint(t *testing.T) {
	for _, text := range []string{PublicKey{2}.String(), PublicKey{2}.FormatWithChecksum()} {
		if _, err := ParsePublicKey(text); err == nil || !strings.Contains(err.Error(), "no Ed25519 public key") {
			t.Errorf("%q gives error %v, expected a refusal, because nobody can sign for it", text, err)
		}
	}
}
