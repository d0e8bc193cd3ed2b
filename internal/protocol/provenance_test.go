package protocol

import (
	"bytes"
	"strings"
	"testing"
)

// FuzzProvenance requires that a decoded provenance is valid in a log entry, and has only one encoding.
func FuzzProvenance(f *testing.F) {
	digest := strings.Repeat("d", 32)
	for _, seed := range []string{
		"", digest, digest + "2026-Q4", digest + "\n", digest + "\xff", strings.Repeat(digest, 4),
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var provenance Provenance
		if provenance.UnmarshalBinary(data) != nil {
			return
		}
		version := provenance.DataVersion
		if len(version) > MaxDataVersionBytes || strings.Contains(version, "\n") ||
			strings.ToValidUTF8(version, "") != version {
			t.Errorf("the data version %q is accepted", version)
		}
		if encoding, _ := provenance.MarshalBinary(); !bytes.Equal(encoding, data) {
			t.Errorf("%x decodes, but encodes as %x", data, encoding)
		}
	})
}
