package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/durable"
)

// checkRedundantFiles requires that each file that the replay has not read, but another program would take for a part
// of the log, repeats verified entries exactly. An interrupted Compress leaves such files. It returns their names.
func (directory *logDirectory) checkRedundantFiles(ctx context.Context) (names []string, err error) {
	files, err := directory.listRedundantSegments()
	if err != nil {
		return nil, err
	}
	if directory.entriesName != entriesFileName {
		lineCount, err := directory.countLines(entriesFileName)
		if err != nil {
			return nil, err
		}
		size := directory.head.Size
		start := min(max(size-lineCount, 0), directory.getSegmentedSize())
		files = append(files, entryFile{start: start, end: size, name: entriesFileName})
	}
	log := &entryReader{index: math.MaxInt64}
	defer func() { log.close() }()
	for _, file := range files {
		if start := directory.findEntryFile(file.start).start; log.index > file.start || log.index < start {
			reopened, err := directory.openEntries(ctx, start, 0)
			if err != nil {
				return nil, err
			}
			log.close()
			log = reopened
		}
		if err := log.compareWithFile(file); err != nil {
			return nil, err
		}
		names = append(names, file.name)
	}
	return names, nil
}

// listRedundantSegments returns the unused files that segments/* matches, and refuses any that is not a segment.
func (directory *logDirectory) listRedundantSegments() (files []entryFile, err error) {
	listing, err := os.ReadDir(directory.getPath(segmentDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, listed := range listing {
		file, isSegment := parseSegmentName(listed.Name())
		switch {
		case listed.IsDir() || durable.IsSystemName(listed.Name()):
		case !isSegment && slices.Contains([]string{".jsonl", ".zst", gzipSuffix}, filepath.Ext(file.name)):
			return nil, fmt.Errorf("%w: %s is not a segment of the log", ErrTampered, file.name)
		case !isSegment:
			return nil, fmt.Errorf("%s is not a segment of the log; move it away", directory.getPath(file.name))
		case file.end > directory.head.Size:
			return nil, fmt.Errorf("%w: %s: the checkpoint covers only %d entries",
				ErrTampered, file.name, directory.head.Size)
		case file.name != directory.findEntryFile(file.start).name:
			files = append(files, file)
		}
	}
	return files, nil
}

// compareWithFile advances reader, which must not be after the start of file.
func (reader *entryReader) compareWithFile(file entryFile) error {
	for reader.index < file.start {
		if _, err := reader.readEntry(); err != nil {
			return err
		}
	}
	isolated := *reader.directory
	isolated.segments = []entryFile{{start: file.start, end: math.MaxInt64, name: file.name}}
	duplicate, err := isolated.openEntries(reader.ctx, file.start, 0)
	if err != nil {
		return ignoreTruncation(file, err)
	}
	defer duplicate.close()
	for duplicate.index < file.end {
		actual, err := duplicate.readEntry()
		isTruncated := err != nil
		if err := ignoreTruncation(file, err); err != nil {
			return err
		}
		expected, err := reader.readEntry()
		if err != nil {
			return err
		}
		if isTruncated && bytes.HasPrefix(expected, duplicate.unterminatedLine) {
			return nil
		}
		if !bytes.Equal(actual, expected) {
			return fmt.Errorf("%w: %s, line %d differs from the verified entry in %s", ErrTampered,
				file.name, reader.index-file.start, reader.directory.formatEntryLocation(reader.index-1))
		}
	}
	hasMoreData, err := duplicate.hasMoreData()
	if hasMoreData {
		return fmt.Errorf("%w: %s has more than %d entries", ErrTampered, file.name, file.end-file.start)
	}
	return ignoreTruncation(file, err)
}

// ignoreTruncation accepts an unfinished gzip file, because format 2 wrote those under their final names.
func ignoreTruncation(file entryFile, err error) error {
	if errors.Is(err, ErrIncomplete) && strings.HasSuffix(file.name, gzipSuffix) {
		return nil
	}
	return err
}

// explainMissingIndex replaces cause, a verdict on the entries, if entries.jsonl continues segments that the index
// omits. Its entries were then read at the wrong positions, which shows nothing about them.
func (reader *entryReader) explainMissingIndex(cause error) error {
	directory := reader.directory
	isVerdict := errors.Is(cause, ErrTampered) || errors.Is(cause, ErrIncomplete)
	if !isVerdict || reader.current.name != directory.entriesName {
		return cause
	}
	// The verdict stands if either read fails.
	lineCount, err := directory.countLines(directory.entriesName)
	listing, _ := os.ReadDir(directory.getPath(segmentDirectoryName))
	start := directory.head.Size - lineCount
	indexedSize := directory.getSegmentedSize()
	hasNextSegment := slices.ContainsFunc(listing, func(listed fs.DirEntry) bool {
		file, isSegment := parseSegmentName(listed.Name())
		return isSegment && file.start >= indexedSize
	})
	if err != nil || start <= indexedSize || !hasNextSegment && start%segment.EntryCount != 0 {
		return cause
	}
	return fmt.Errorf("%w: %s is absent or truncated: it lists %d entries and %s has %d, but the checkpoint covers "+
		"%d; copy it again, or sync into a new directory",
		ErrIncomplete, segmentIndexFileName, indexedSize, directory.entriesName, lineCount, directory.head.Size)
}

func (directory *logDirectory) countLines(name string) (lineCount int64, err error) {
	file, err := os.Open(directory.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%w: %w", ErrIncomplete, err)
	} else if err != nil {
		return 0, err
	}
	_, err = io.Copy((*lineCounter)(&lineCount), file)
	return lineCount, errors.Join(err, file.Close())
}

type lineCounter int64

// Write implements io.Writer.
func (counter *lineCounter) Write(data []byte) (int, error) {
	*counter += lineCounter(bytes.Count(data, []byte("\n")))
	return len(data), nil
}
