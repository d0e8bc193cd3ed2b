package segment

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/wire"
)

// FuzzReadSegment recomputes the checksums, as a forger does, so that its input reaches the index and tile decoders.
func FuzzReadSegment(f *testing.F) {
	content, expectedLines, _ := encodeTestSegment(f)
	valid, err := Open(bytes.NewReader(content), testStart)
	if err != nil {
		f.Fatal(err)
	}
	// This is the input of the advisory GO-2026-6865, from the tests of github.com/klauspost/compress 1.20.2.
	malformedFrame, err := os.ReadFile("testdata/table-log-overflow.zst")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(wire.Encode(*valid.Index), content[valid.offsets[0]:valid.offsets[1]])
	f.Add(wire.Encode(*valid.Index), malformedFrame)
	f.Fuzz(func(t *testing.T, encodedIndex, frame []byte) {
		index, err := wire.Decode[Index](encodedIndex)
		if err != nil || len(index.Tiles) == 0 {
			return
		}
		index.Tiles[0].SizeBytes = uint32(len(frame))
		index.Tiles[0].Checksum = crc32.Checksum(frame, checksumTable)
		file := slices.Concat(encodeIndex(*index), frame, content[valid.offsets[1]:])
		reader, err := Open(bytes.NewReader(file), testStart)
		var lines []byte
		if err == nil {
			reader.ComputeEndFrontier()
			lines, err = io.ReadAll(reader.OpenLines())
			err = errors.Join(err, reader.VerifyEntries())
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("error is %v, expected ErrDamaged", err)
		}
		if err == nil && !bytes.Equal(lines, expectedLines) {
			t.Fatalf("%d bytes of other entries are accepted", len(lines))
		}
	})
}
