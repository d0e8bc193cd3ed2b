package auditlog

// Packages note and tlog accept encodings that C2SP forbids. Other verifiers would refuse such a receipt or checkpoint.

import (
	"encoding/base64"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/note"
)

const keyIDLength = 4

// DecodeBase64 refuses all but the canonical encoding of at least one byte.
func DecodeBase64(text string) ([]byte, error) {
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil || text == "" || base64.StdEncoding.EncodeToString(data) != text {
		return nil, fmt.Errorf("text is %.120q, expected canonical base64", text)
	}
	return data, nil
}

// OpenNote is note.Open that also requires canonical base64, and at most one signature line for each key.
func OpenNote(signedNote string, verifiers ...note.Verifier) (*note.Note, error) {
	opened, err := note.Open([]byte(signedNote), note.VerifierList(verifiers...))
	if err != nil {
		return nil, err
	}
	hasSigned := map[string]bool{}
	// note.Open has checked that each line has a dash, a name, and a signature that starts with a key ID.
	for line := range strings.Lines(signedNote[len(opened.Text)+1:]) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), " ", 3)
		signature, err := DecodeBase64(fields[2])
		if err != nil {
			return nil, fmt.Errorf("signature of %.120q: %w", fields[1], err)
		}
		key := fields[1] + string(signature[:keyIDLength])
		if hasSigned[key] {
			return nil, fmt.Errorf("key %.120q has several signature lines, expected 1", key)
		}
		hasSigned[key] = true
	}
	return opened, nil
}
