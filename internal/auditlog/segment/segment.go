// Package segment defines the immutable file that holds consecutive entries of the audit log. Validators, their
// backups and auditors' copies share it.
//
// A segment is a Zstandard stream of JSON lines, so `zstd -dc` prints its entries. It starts with a skippable frame
// that holds its Index, and has one frame for each tile, so that a proof decompresses one tile.
//
//	| 0x184D2A50 | size of the next two fields | CRC-32C of the index | index in CBOR | tiles |   (little-endian)
package segment

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
)

// A segment ends at a multiple of EntryCount, and a tile at a multiple of TileEntryCount, so each completes a subtree
// of the log. With 2,400 workstations a segment holds five hours in 9 MB; see journal/log-segments.md.
const (
	Height         = 16
	EntryCount     = 1 << Height
	tileHeight     = 10
	TileEntryCount = 1 << tileHeight
)

const (
	// Suffix ends the name of each segment.
	Suffix     = ".jsonl.zst"
	nameFormat = "%012d-%012d" + Suffix

	indexMagic      = 0x184D2A50
	headerSizeBytes = 12
	// maxIndexBytes holds a segment in which each entry opens a round.
	maxIndexBytes = 2 << 20
)

var (
	// ErrDamaged reports a file that is no segment, or whose parts contradict each other.
	ErrDamaged = errors.New("damaged segment")
	// ErrTruncated is the ErrDamaged of a file that ends too early.
	ErrTruncated = fmt.Errorf("%w: the file is absent or truncated", ErrDamaged)

	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// Index describes a segment. The segment is part of a log if the frontier at its end is.
type Index struct {
	// Start is the log before the first entry.
	Start    auditlog.Frontier
	Tiles    []Tile
	Openings []Opening
}

// Tile describes one compressed frame.
type Tile struct {
	_                   struct{} `cbor:",toarray"`
	SizeBytes, Checksum uint32
	// Root is that of the subtree of TileEntryCount entries that ends with this tile.
	Root wire.Digest
}

// Opening locates a round_open entry.
type Opening struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	Index int64
}

// ComputeEnd returns the index after the segment that holds the entry at index.
func ComputeEnd(index int64) int64 { return (index/EntryCount + 1) * EntryCount }

// FormatName returns the file name of the segment whose first entry is at start.
func FormatName(start int64) string { return fmt.Sprintf(nameFormat, start, ComputeEnd(start)) }

// ParseName is the inverse of FormatName.
func ParseName(name string) (start int64, isValid bool) {
	_, _ = fmt.Sscanf(name, "%12d", &start) // Any other name fails the comparison.
	return start, start >= 0 && name == FormatName(start)
}

// FindTile returns the position in Tiles of the entry at entryIndex.
func (index *Index) FindTile(entryIndex int64) int {
	return int(entryIndex/TileEntryCount - index.Start.Size/TileEntryCount)
}

// ComputeFrontier returns the log after tileCount tiles. It also returns the roots of the subtrees that the last of
// them completes, from its own upwards.
func (index *Index) ComputeFrontier(tileCount int) (frontier auditlog.Frontier, completed []tlog.Hash) {
	if tileCount == 0 {
		return index.Start, nil
	}
	// The roots of the tiles are the leaves of a smaller tree, which has the upper hashes of the log.
	frontier.Size = index.Start.Size / TileEntryCount
	frontier.Hashes = index.Start.Hashes[:bits.OnesCount64(uint64(frontier.Size))]
	for _, tile := range index.Tiles[:tileCount] {
		completed = frontier.AppendHash(tlog.Hash(tile.Root))
	}
	frontier.Size *= TileEntryCount
	return frontier, completed
}

// ComputeEndFrontier returns the log after the segment, and the roots of the subtrees from level Height upwards that
// the segment completes.
func (index *Index) ComputeEndFrontier() (frontier auditlog.Frontier, completed []tlog.Hash) {
	frontier, completed = index.ComputeFrontier(len(index.Tiles))
	return frontier, completed[Height-tileHeight:]
}
