package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
)

// maxTileBytes bounds a tile before and after compression.
const maxTileBytes = TileEntryCount * (auditlog.MaxEntryBytes + 64)

var getDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxTileBytes)) // The option is valid.
	return decoder
})

// Reader reads one segment. Each error is an ErrDamaged or an error of the file. It is safe for concurrent use.
type Reader struct {
	*Index
	file io.ReaderAt
	// offsets holds the position of each tile in file, and the size of file.
	offsets []int64
}

// Open reads the index of the segment in file, whose first entry must be at start.
func Open(file io.ReaderAt, start int64) (*Reader, error) {
	reader := &Reader{file: file}
	header, err := reader.readRange(0, headerSizeBytes)
	if err != nil {
		return nil, err
	}
	indexBytes := binary.LittleEndian.Uint32(header[4:]) - crc32.Size
	if binary.LittleEndian.Uint32(header) != indexMagic || indexBytes > maxIndexBytes {
		return nil, fmt.Errorf("%w: the file does not start with an index", ErrDamaged)
	}
	offset := headerSizeBytes + int64(indexBytes)
	encoded, err := reader.readRange(headerSizeBytes, offset)
	if err != nil {
		return nil, err
	}
	reader.Index, err = wire.Decode[Index](encoded)
	if err != nil || crc32.Checksum(encoded, checksumTable) != binary.LittleEndian.Uint32(header[8:]) {
		return nil, fmt.Errorf("%w: the index is malformed or fails its checksum", ErrDamaged)
	}
	if reader.Start.Size != start || len(reader.Start.Hashes) != bits.OnesCount64(uint64(start)) ||
		len(reader.Tiles) != reader.FindTile(ComputeEnd(start)) {
		return nil, fmt.Errorf("%w: the index is not that of entries %d to %d", ErrDamaged, start, ComputeEnd(start))
	}
	reader.offsets = []int64{offset}
	for _, tile := range reader.Tiles {
		offset += min(int64(tile.SizeBytes), maxTileBytes)
		reader.offsets = append(reader.offsets, offset)
	}
	return reader, nil
}

// ReadFile returns the content of the segment in file. It verifies the checksums of the returned bytes.
func ReadFile(file io.ReaderAt, start int64) ([]byte, error) {
	reader, err := Open(file, start)
	if err != nil {
		return nil, err
	}
	frames := [][]byte{encodeIndex(*reader.Index)}
	for tile := range reader.Tiles {
		frame, err := reader.readFrame(tile)
		if err != nil {
			return nil, err
		}
		frames = append(frames, frame)
	}
	return slices.Concat(frames...), nil
}

func (reader *Reader) readRange(start, end int64) ([]byte, error) {
	data := make([]byte, end-start)
	count, err := reader.file.ReadAt(data, start)
	switch {
	case count == len(data):
		return data, nil
	case errors.Is(err, io.EOF):
		return nil, ErrTruncated
	}
	return nil, err
}

func (reader *Reader) readFrame(tile int) ([]byte, error) {
	frame, err := reader.readRange(reader.offsets[tile], reader.offsets[tile+1])
	if err == nil && crc32.Checksum(frame, checksumTable) != reader.Tiles[tile].Checksum {
		return nil, fmt.Errorf("%w: tile %d fails its checksum", ErrDamaged, tile)
	}
	return frame, err
}

// VerifyChecksums finds accidental damage anywhere in the file, without decompressing it.
func (reader *Reader) VerifyChecksums() error {
	for tile := range reader.Tiles {
		if _, err := reader.readFrame(tile); err != nil {
			return err
		}
	}
	return reader.verifyEnd()
}

// VerifyEntries is VerifyChecksums that also decompresses and hashes each entry.
func (reader *Reader) VerifyEntries() error {
	for tile := range reader.Tiles {
		if _, err := reader.ReadTile(tile); err != nil {
			return err
		}
	}
	return reader.verifyEnd()
}

// verifyEnd refuses data after the last tile, which other programs would print as entries.
func (reader *Reader) verifyEnd() error {
	sizeBytes := reader.offsets[len(reader.Tiles)]
	_, err := reader.readRange(sizeBytes, sizeBytes+1)
	switch {
	case err == nil:
		return fmt.Errorf("%w: the file has more than %d bytes", ErrDamaged, sizeBytes)
	case errors.Is(err, ErrTruncated):
		return nil
	}
	return err
}

// TileContent is a decompressed tile.
type TileContent struct {
	// Start is the log before Entries.
	Start   auditlog.Frontier
	Entries [][]byte
	// hashes holds the roots of the subtrees that Entries complete, by ascending tlog storage index.
	hashes []tlog.Hash
}

func (reader *Reader) readLines(tile int) ([]byte, error) {
	frame, err := reader.readFrame(tile)
	if err != nil {
		return nil, err
	}
	lines, err := getDecoder().DecodeAll(frame, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: tile %d: %s", ErrDamaged, tile, err.Error())
	}
	return lines, nil
}

// ReadTile returns a tile whose entries give the root in the index.
func (reader *Reader) ReadTile(tile int) (*TileContent, error) {
	lines, err := reader.readLines(tile)
	if err != nil {
		return nil, err
	}
	frontier, _ := reader.ComputeFrontier(tile)
	entryCount := int(TileEntryCount - frontier.Size%TileEntryCount)
	entries := bytes.SplitN(lines, []byte("\n"), entryCount+1)
	if len(entries) <= entryCount || len(entries[entryCount]) > 0 {
		return nil, fmt.Errorf("%w: tile %d does not have %d lines", ErrDamaged, tile, entryCount)
	}
	content := &TileContent{Start: frontier, Entries: entries[:entryCount]}
	var completed []tlog.Hash
	for _, entry := range content.Entries {
		completed = frontier.AppendAndListHashes(entry)
		content.hashes = append(content.hashes, completed...)
	}
	if completed[tileHeight] != tlog.Hash(reader.Tiles[tile].Root) {
		return nil, fmt.Errorf("%w: the entries of tile %d do not give its root", ErrDamaged, tile)
	}
	return content, nil
}

// FindCompletingEntry returns the index of the last entry under the hash at a tlog storage index.
func FindCompletingEntry(hashIndex int64) int64 {
	level, position := tlog.SplitStoredHashIndex(hashIndex)
	return (position+1)<<level - 1
}

// ReadHashes implements tlog.HashReader for the hashes that the entries of this segment complete.
func (reader *Reader) ReadHashes(hashIndexes []int64) (hashes []tlog.Hash, err error) {
	contents := map[int]*TileContent{}
	for _, hashIndex := range hashIndexes {
		tile := reader.FindTile(FindCompletingEntry(hashIndex))
		if level, _ := tlog.SplitStoredHashIndex(hashIndex); level >= tileHeight {
			_, completed := reader.ComputeFrontier(tile + 1)
			hashes = append(hashes, completed[level-tileHeight])
			continue
		}
		if contents[tile] == nil {
			contents[tile], err = reader.ReadTile(tile)
			if err != nil {
				return nil, err
			}
		}
		hashes = append(hashes, contents[tile].hashes[hashIndex-tlog.StoredHashIndex(0, contents[tile].Start.Size)])
	}
	return hashes, nil
}
