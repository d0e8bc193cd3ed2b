package auditlog

import (
	"strings"
	"testing"
)

// setPaddingBit returns another base64 encoding of the same bytes. line must end with one padding character.
func setPaddingBit(line string) string {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	last := len(line) - 2
	return line[:last] + string(alphabet[strings.IndexByte(alphabet, line[last])|1]) + "="
}

func TestProofsThatC2SPForbidsAreRefused(t *testing.T) {
	committee := newTestCommittee(1, 4)
	verifier, valid := NewVerifier(committee.Committee), newTestProof(committee)
	lines := strings.Split(valid.Text, "\n")
	hash, signature := lines[2], lines[len(lines)-2]
	root := strings.Split(valid.GetCheckpoint(), "\n")[2]
	replace := func(old, replacement string) string { return strings.Replace(valid.Text, old, replacement, 1) }
	const foreign = "— witness.example AAAAAAA=\n"
	for name, text := range map[string]string{
		"unknown key":                     valid.Text + foreign,
		"one name with two key IDs":       valid.Text + foreign + "— witness.example BAAAAAA=\n",
		"one key ID with two names":       valid.Text + foreign + "— other.example AAAAAAA=\n",
		"validator's name with other key": valid.Text + "— " + strings.Fields(signature)[1] + " AAAAAAA=\n",
	} {
		if _, _, err := verifier.VerifyProof(Proof{valid.Entry, text}); err != nil {
			t.Errorf("%s: error is %v, expected nil", name, err)
		}
	}
	for name, text := range map[string]string{
		"padding bit in a hash":               replace(hash, setPaddingBit(hash)),
		"padding bit in the root":             replace(root, setPaddingBit(root)),
		"padding bit in a signature":          replace(signature, setPaddingBit(signature)),
		"padding bit in an unknown signature": valid.Text + "— witness.example AAAAAAB=\n",
		"padding bit in extra":                replace("index", "extra AAB=\nindex"),
		"extra without base64":                replace("index", "extra not base64\nindex"),
		"empty extra":                         replace("index", "extra \nindex"),
		"carriage return after a hash":        replace(hash, hash+"\r"),
		"carriage return in extra":            replace("index", "extra AAAA\r\nindex"),
		"carriage return after a signature":   replace(signature, signature+"\r"),
		"leading zero in the index":           replace("index 6", "index 06"),
		"leading zero in the size":            replace("\n7\n", "\n07\n"),
		"repeated signature":                  valid.Text + signature + "\n",
		"second signature of a validator":     valid.Text + signature[:len(signature)-8] + "AAAAAAA=\n",
		"repeated unknown signature":          valid.Text + foreign + foreign,
		"second signature of an unknown key":  valid.Text + foreign + "— witness.example AAAAAAE=\n",
		"plus in a key name":                  valid.Text + "— a+b AAAAAAA=\n",
		"invalid UTF-8":                       valid.Text + "— \xff AAAAAAA=\n",
		"no final newline":                    strings.TrimSuffix(valid.Text, "\n"),
		"empty line after the signatures":     valid.Text + "\n",
	} {
		if _, _, err := verifier.VerifyProof(Proof{valid.Entry, text}); err == nil {
			t.Errorf("%s: the proof is accepted", name)
		}
	}
}
