package catchup

import (
	"testing"

	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// Only the certified parts may pass for a snapshot, whatever digests the answer states.
func FuzzStatedDigestsCoverNoOtherPart(f *testing.F) {
	certified := round.NewEncodedSnapshot([]byte("head"), []byte("study"), []byte("state"))
	for _, head := range []string{"head", "forged"} {
		f.Add(joinDigests(certified.Digests), wire.Encode([][]byte{[]byte(head), {}, {}}))
	}
	f.Fuzz(func(t *testing.T, partDigests, body []byte) {
		encoded, err := round.SplitSnapshot(body)
		if err != nil || setOmittedDigests(encoded, partDigests) != nil ||
			encoded.ComputeDigest() != certified.ComputeDigest() || len(encoded.Parts) == 1 {
			return
		}
		for index, part := range encoded.Parts {
			if len(part) > 0 && string(part) != string(certified.Parts[index]) {
				t.Errorf("part %d is %q, expected %q", index, part, certified.Parts[index])
			}
		}
	})
}

func TestDamagedPartOnTheDiskCompletesNoSnapshot(t *testing.T) {
	encoded := round.NewEncodedSnapshot([]byte("head"), []byte("study"), []byte("state"))
	encoded.Parts[1] = nil
	held := heldParts{encoded.Digests[1]: func() []byte { return []byte("other") }}
	if progress := held.completeParts(encoded); progress == nil || progress.intact[1] != (wire.Digest{}) {
		t.Errorf("the progress is %+v, expected an incomplete snapshot without part 1", progress)
	}
}
