package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/zstd"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
)

// Encode returns the segment that follows frontier, and the frontier after it. readEntries must return the entries in
// [start, end), and is called for one tile after another.
func Encode(
	frontier auditlog.Frontier, readEntries func(start, end int64) ([][]byte, error),
) (content []byte, _ auditlog.Frontier, err error) {
	// Higher levels give larger files, because they encode chance matches in the hexadecimal digests.
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<19),
		zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, frontier, err
	}
	index := Index{Start: frontier}
	var frames [][]byte
	var lines []byte
	for frontier.Size < ComputeEnd(index.Start.Size) {
		tileEnd := (frontier.Size/TileEntryCount + 1) * TileEntryCount
		entries, err := readEntries(frontier.Size, tileEnd)
		if err != nil {
			return nil, frontier, err
		}
		if end := frontier.Size + int64(len(entries)); end != tileEnd {
			return nil, frontier, fmt.Errorf("the entries end at index %d, expected %d", end, tileEnd)
		}
		var tile Tile
		lines = lines[:0]
		for _, entry := range entries {
			lines = append(append(lines, entry...), '\n')
			if round, isOpening := auditlog.ParseOpenedRound(entry); isOpening {
				index.Openings = append(index.Openings, Opening{Round: round, Index: frontier.Size})
			}
			completed := frontier.AppendAndListHashes(entry)
			if frontier.Size == tileEnd {
				tile.Root = wire.Digest(completed[tileHeight])
			}
		}
		frame := encoder.EncodeAll(lines, make([]byte, 0, len(lines)*2/5))
		tile.SizeBytes = uint32(len(frame))
		tile.Checksum = crc32.Checksum(frame, checksumTable)
		frames = append(frames, frame)
		index.Tiles = append(index.Tiles, tile)
	}
	return slices.Concat(slices.Insert(frames, 0, encodeIndex(index))...), frontier, nil
}

func encodeIndex(index Index) []byte {
	encoded := wire.Encode(index)
	frame := binary.LittleEndian.AppendUint32(nil, indexMagic)
	frame = binary.LittleEndian.AppendUint32(frame, uint32(crc32.Size+len(encoded)))
	frame = binary.LittleEndian.AppendUint32(frame, crc32.Checksum(encoded, checksumTable))
	return append(frame, encoded...)
}
