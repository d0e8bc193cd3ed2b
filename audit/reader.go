package audit

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"strings"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
)

const bufferSizeBytes = 1 << 20

// entryReader reads the segments and then entries.jsonl.
type entryReader struct {
	ctx       context.Context
	directory *logDirectory
	current   entryFile
	// segment is nil unless current is a segment of format 3.
	segment *segment.Reader
	file    *os.File
	buffer  *bufio.Reader
	// index is that of the next entry in the log, and offset is its position in the content of current.
	index, offset int64
	// unterminatedLine holds the bytes after the last line end, once readEntry has reached the end of the file.
	unterminatedLine []byte
}

// openEntries starts at the entry at index, which is at offset in its file. Only entries.jsonl allows an offset.
func (directory *logDirectory) openEntries(ctx context.Context, index, offset int64) (*entryReader, error) {
	reader := &entryReader{
		ctx: ctx, directory: directory, buffer: bufio.NewReaderSize(nil, bufferSizeBytes), index: index,
	}
	if err := reader.openSegment(offset); err != nil {
		reader.close()
		return nil, err
	}
	return reader, nil
}

func (reader *entryReader) close() { _ = reader.file.Close() }

func (reader *entryReader) openSegment(offset int64) (err error) {
	reader.current = reader.directory.findEntryFile(reader.index)
	reader.offset = offset
	reader.segment = nil
	path := reader.directory.getPath(reader.current.name)
	if reader.current.isArchived {
		return fmt.Errorf("%w: %s is absent; restore it from the archive, or link to it", ErrIncomplete, path)
	}
	reader.file, err = os.Open(path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && reader.index == reader.directory.head.Size:
		// Compress of format 2 has moved all entries to segments.
		reader.buffer.Reset(bytes.NewReader(nil))
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %w", ErrIncomplete, err)
	case err != nil:
		return err
	}
	var content io.Reader = io.NewSectionReader(reader.file, offset, math.MaxInt64-offset)
	switch {
	case strings.HasSuffix(path, gzipSuffix):
		content, err = gzip.NewReader(bufio.NewReaderSize(content, bufferSizeBytes))
	case strings.HasSuffix(path, segment.Suffix):
		reader.segment, err = segment.Open(reader.file, reader.current.start)
		content = reader.segment.OpenLines()
	}
	if err != nil {
		return reader.classifyReadError(err)
	}
	reader.buffer.Reset(content)
	return nil
}

// classifyReadError turns the end of a file and invalid compressed data into verdicts. A failed read is no verdict.
func (reader *entryReader) classifyReadError(err error) error {
	_, isSystemError := errors.AsType[*fs.PathError](err)
	switch current := reader.current; {
	case err == nil || isSystemError:
		return err
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, segment.ErrTruncated):
		return fmt.Errorf("%w: %s has %d entries, but the checkpoint covers %d", ErrIncomplete,
			current.name, reader.index-current.start, min(current.end, reader.directory.head.Size)-current.start)
	default:
		return fmt.Errorf("%w: %s: %w", ErrTampered, current.name, err)
	}
}

// hasMoreData reports whether the current file has unread content.
func (reader *entryReader) hasMoreData() (bool, error) {
	_, err := reader.buffer.Peek(1)
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return err == nil, reader.classifyReadError(err)
}

// advanceSegment opens the next file once all entries of the current one are read.
func (reader *entryReader) advanceSegment() error {
	if reader.index < reader.current.end {
		return nil
	}
	hasMoreData, err := reader.hasMoreData()
	if err != nil {
		return err
	}
	if hasMoreData {
		return fmt.Errorf("%w: %s has more than the %d entries that its name states",
			ErrTampered, reader.current.name, reader.current.end-reader.current.start)
	}
	reader.close()
	return reader.openSegment(0)
}

// readEntry returns the next entry, which is valid until the next call. The end of the file, with or without an
// unterminated line before it, is ErrIncomplete.
func (reader *entryReader) readEntry() ([]byte, error) {
	if reader.ctx.Err() != nil {
		return nil, context.Cause(reader.ctx)
	}
	if err := reader.advanceSegment(); err != nil {
		return nil, err
	}
	line, err := reader.buffer.ReadSlice('\n')
	if err != nil {
		reader.unterminatedLine = line
	}
	switch conversion := detectConversion(line); {
	case conversion != "":
		return nil, newConversionError(reader.directory.formatEntryLocation(reader.index), conversion)
	case len(line) > auditlog.MaxEntryBytes+1:
		return nil, reader.directory.newEntryError(reader.index,
			fmt.Errorf("the entry has more than %d bytes", auditlog.MaxEntryBytes))
	case len(line) > 0 && errors.Is(err, io.EOF):
		return nil, fmt.Errorf("%w; its last line has no line end", reader.classifyReadError(err))
	case err != nil:
		return nil, reader.classifyReadError(err)
	}
	reader.index++
	reader.offset += int64(len(line))
	return line[:len(line)-1], nil
}

// checkEnd requires that the entries read, whose tree is frontier, are exactly those of the checkpoint. It allows
// more entries after an interrupted Sync.
func (reader *entryReader) checkEnd(frontier *auditlog.Frontier) error {
	head := reader.directory.head
	if root := frontier.GetRoot(); head.Size > 0 && root != head.Root {
		return fmt.Errorf("%w: the first %d entries have root %s, but the checkpoint has %s",
			ErrTampered, head.Size, formatRoot(root), formatRoot(head.Root))
	}
	if err := reader.advanceSegment(); err != nil {
		return err
	}
	hasMoreData, err := reader.hasMoreData()
	if !hasMoreData || reader.directory.hasMarker {
		return err
	}
	if _, err := reader.readEntry(); errors.Is(err, ErrConvertedFile) {
		return err
	}
	return reader.directory.newEntryError(head.Size, fmt.Errorf("the checkpoint covers only %d entries", head.Size))
}

// requireCompleteSync follows checkEnd.
func (reader *entryReader) requireCompleteSync() error {
	hasMoreData, err := reader.hasMoreData()
	if hasMoreData {
		return fmt.Errorf("%w: an interrupted sync left entries that the checkpoint does not cover; sync again",
			ErrIncomplete)
	}
	return err
}
