package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/wire"
)

const (
	segmentDirectoryName = "segments"
	// segmentIndexFileName lists the frontier at the end of each segment. It is outside segmentDirectoryName, so that
	// it stays when that directory is archived.
	segmentIndexFileName = "segments.jsonl"
	// remainderPrefix starts the name of the next entries.jsonl while segments are being written.
	remainderPrefix = entriesFileName + ".from-"
	// Format 2 wrote segments of any length, first as plain files and then with gzip.
	format2NameFormat = "%012d-%012d.jsonl"
	gzipSuffix        = ".gz"
)

// entryFile is a file with the entries in [start, end).
type entryFile struct {
	start, end int64
	// name is relative to the log directory. If isArchived, no such file exists.
	name       string
	isArchived bool
}

// segmentRecord is a line of the segment index. It needs no signature, because it follows from the entries.
type segmentRecord struct {
	Size   int64         `json:"size"`
	Hashes []wire.Digest `json:"hashes"`
}

func formatSegmentName(start int64) string {
	return filepath.Join(segmentDirectoryName, segment.FormatName(start))
}

// parseSegmentName accepts the name of a segment of any format inside segmentDirectoryName.
func parseSegmentName(name string) (file entryFile, isSegment bool) {
	file.name = filepath.Join(segmentDirectoryName, name)
	_, _ = fmt.Sscanf(name, format2NameFormat, &file.start, &file.end) // Any other name fails the comparison.
	suffix, hasRange := strings.CutPrefix(name, fmt.Sprintf(format2NameFormat, file.start, file.end))
	return file, hasRange && 0 <= file.start && file.start < file.end &&
		(suffix == "" || suffix == gzipSuffix || name == segment.FormatName(file.start))
}

func formatRemainderName(start int64) string { return fmt.Sprint(remainderPrefix, start) }

// findFrontier returns the tree at the last end of an indexed segment that has at most size entries.
func (directory *logDirectory) findFrontier(size int64) auditlog.Frontier {
	records := directory.segmentRecords
	count := sort.Search(len(records), func(position int) bool { return records[position].Size > size })
	if count == 0 {
		return auditlog.Frontier{}
	}
	return auditlog.Frontier(records[count-1])
}

// getSegmentedSize returns the number of entries before those of entries.jsonl.
func (directory *logDirectory) getSegmentedSize() int64 {
	if len(directory.segments) == 0 {
		return 0
	}
	return directory.segments[len(directory.segments)-1].end
}

// getArchivedFrontier returns the tree up to the end of the last archived segment. All later entries are readable.
func (directory *logDirectory) getArchivedFrontier() auditlog.Frontier {
	for index, record := range slices.Backward(directory.segmentRecords) {
		if directory.segments[index].isArchived {
			return auditlog.Frontier(record)
		}
	}
	return auditlog.Frontier{}
}

func (directory *logDirectory) loadSegments() error {
	index, err := directory.readOptionalFile(segmentIndexFileName)
	if err != nil {
		return err
	}
	for line := range bytes.Lines(index) {
		if err := requireWholeLine(segmentIndexFileName, line); err != nil {
			return err
		}
		var record segmentRecord
		if json.Unmarshal(line, &record) != nil || record.Size <= directory.getSegmentedSize() ||
			len(record.Hashes) != bits.OnesCount64(uint64(record.Size)) {
			return fmt.Errorf("%w: %s, line %d: expected a size above %d and one hash for each of its set bits",
				ErrTampered, segmentIndexFileName, len(directory.segments)+1, directory.getSegmentedSize())
		}
		directory.segmentRecords = append(directory.segmentRecords, record)
		directory.appendSegment(record.Size)
	}
	if err := directory.loadUnindexedSegments(); err != nil {
		return err
	}
	if size := directory.getSegmentedSize(); size > directory.head.Size {
		return fmt.Errorf("%w: the segments hold %d entries, but the checkpoint is missing or covers only %d",
			ErrIncomplete, size, directory.head.Size)
	}
	directory.entriesName = formatRemainderName(directory.getSegmentedSize())
	if directory.isAbsent(directory.entriesName) {
		directory.entriesName = entriesFileName
	}
	return nil
}

// loadUnindexedSegments finds what an interrupted Compress of format 2 has renamed and not yet added to the index.
func (directory *logDirectory) loadUnindexedSegments() error {
	files, err := os.ReadDir(directory.getPath(segmentDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		parsed, isSegment := parseSegmentName(file.Name())
		if isSegment && file.Name() == fmt.Sprintf(format2NameFormat, directory.getSegmentedSize(), parsed.end) {
			directory.appendSegment(parsed.end)
		}
	}
	return err
}

func (directory *logDirectory) isAbsent(name string) bool {
	_, err := os.Stat(directory.getPath(name))
	return errors.Is(err, fs.ErrNotExist)
}

// appendSegment prefers the plain file of format 2, which was removed only once the gzip file was complete.
func (directory *logDirectory) appendSegment(end int64) {
	start := directory.getSegmentedSize()
	plainName := filepath.Join(segmentDirectoryName, fmt.Sprintf(format2NameFormat, start, end))
	names := []string{plainName, plainName + gzipSuffix}
	added := entryFile{start: start, end: end, name: plainName + gzipSuffix, isArchived: true}
	if end == segment.ComputeEnd(start) {
		added.name = formatSegmentName(start)
		names = slices.Insert(names, 0, added.name)
	}
	for _, name := range names {
		if added.isArchived && !directory.isAbsent(name) {
			added.name = name
			added.isArchived = false
		}
	}
	directory.segments = append(directory.segments, added)
}

// findEntryFile returns the file that holds the entry at index. entries.jsonl is the last one, and has no end.
func (directory *logDirectory) findEntryFile(index int64) entryFile {
	for _, candidate := range directory.segments {
		if index < candidate.end {
			return candidate
		}
	}
	return entryFile{start: directory.getSegmentedSize(), end: math.MaxInt64, name: directory.entriesName}
}

// formatEntryLocation returns the file and line of the entry at index.
func (directory *logDirectory) formatEntryLocation(index int64) string {
	holder := directory.findEntryFile(index)
	return fmt.Sprintf("%s, line %d", holder.name, index-holder.start+1)
}

func (directory *logDirectory) newEntryError(index int64, cause error) error {
	verdict := ErrTampered
	if errors.Is(cause, errInheritedState) {
		verdict = ErrIncomplete
	}
	return fmt.Errorf("%w: %s: %w", verdict, directory.formatEntryLocation(index), cause)
}
