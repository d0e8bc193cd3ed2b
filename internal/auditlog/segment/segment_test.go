package segment

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

// testStart is inside a tile, as after the segments of an auditor's copy of format 2. Two tiles follow it.
const testStart = EntryCount - TileEntryCount - 5

func encodeTestSegment(t testing.TB) (content, lines []byte, end auditlog.Frontier) {
	var start auditlog.Frontier
	var entries [][]byte
	for index := range EntryCount {
		if index == testStart {
			start = end
		}
		entries = append(entries, fmt.Appendf(nil, `{"round":%d}`, index/100))
		end.Append(entries[index])
	}
	content, actualEnd, err := Encode(start, func(start, end int64) ([][]byte, error) {
		return entries[start:end], nil
	})
	if err != nil || !reflect.DeepEqual(actualEnd, end) {
		t.Fatalf("Encode returns frontier %v and error %v, expected %v", actualEnd, err, end)
	}
	return content, append(bytes.Join(entries[testStart:], []byte("\n")), '\n'), end
}

func TestSegmentIsAZstandardStreamOfItsEntries(t *testing.T) {
	content, expectedLines, expectedEnd := encodeTestSegment(t)
	if lines, err := getDecoder().DecodeAll(content, nil); err != nil || !bytes.Equal(lines, expectedLines) {
		t.Errorf("the file decompresses to %d bytes with error %v, expected its lines", len(lines), err)
	}
	reader, err := Open(bytes.NewReader(content), testStart)
	if err != nil {
		t.Fatal(err)
	}
	end, _ := reader.ComputeEndFrontier()
	if err := reader.VerifyEntries(); err != nil || !reflect.DeepEqual(end, expectedEnd) {
		t.Errorf("the end frontier is %v with error %v, expected %v", end, err, expectedEnd)
	}
}

func TestEachFlippedBitAndEachOtherLengthIsDamage(t *testing.T) {
	content, _, _ := encodeTestSegment(t)
	variants := [][]byte{append(slices.Clone(content), 0)}
	for position := range 8 * len(content) {
		flipped := slices.Clone(content)
		flipped[position/8] ^= 1 << (position % 8)
		variants = append(variants, flipped, content[:position/8])
	}
	for position, variant := range variants {
		reader, err := Open(bytes.NewReader(variant), testStart)
		if err == nil {
			err = reader.VerifyChecksums()
		}
		if !errors.Is(err, ErrDamaged) {
			t.Fatalf("variant %d gives error %v, expected ErrDamaged", position, err)
		}
	}
}

func TestFalseIndexWithValidChecksumsIsDamage(t *testing.T) {
	content, _, _ := encodeTestSegment(t)
	for name, falsify := range map[string]func(*Index){
		"root":       func(index *Index) { index.Tiles[1].Root[0] ^= 1 },
		"start hash": func(index *Index) { index.Start.Hashes[len(index.Start.Hashes)-1][0] ^= 1 },
		"hash count": func(index *Index) { index.Start.Hashes = nil },
		"start":      func(index *Index) { index.Start.Size++ },
		"tile count": func(index *Index) { index.Tiles = index.Tiles[:1] },
	} {
		reader, _ := Open(bytes.NewReader(content), testStart)
		falsify(reader.Index)
		reader, err := Open(bytes.NewReader(append(encodeIndex(*reader.Index), content[reader.offsets[0]:]...)),
			testStart)
		if err == nil {
			err = reader.VerifyEntries()
		}
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("a false %s gives error %v, expected ErrDamaged", name, err)
		}
	}
}
