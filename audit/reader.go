package audit

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"

	"tavora.example/fedledger/internal/auditlog"
)

const bufferSizeBytes = 1 << 20

// entryReader reads entries.jsonl.
type entryReader struct {
	ctx       context.Context
	directory *logDirectory
	file      *os.File
	buffer    *bufio.Reader
	// entryCount counts the entries read, and offset is that of the next one.
	entryCount, offset int64
}

func (directory *logDirectory) openEntries(ctx context.Context, offset int64) (*entryReader, error) {
	file, err := os.Open(directory.getPath(entriesFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrIncomplete, err)
	} else if err != nil {
		return nil, err
	}
	buffer := bufio.NewReaderSize(io.NewSectionReader(file, offset, math.MaxInt64-offset), bufferSizeBytes)
	return &entryReader{ctx: ctx, directory: directory, file: file, buffer: buffer, offset: offset}, nil
}

func (reader *entryReader) close() { _ = reader.file.Close() }

// readEntry returns the next entry, which is valid until the next call. The end of the file, with or without an
// unterminated line before it, is ErrIncomplete.
func (reader *entryReader) readEntry() ([]byte, error) {
	if reader.ctx.Err() != nil {
		return nil, context.Cause(reader.ctx)
	}
	line, err := reader.buffer.ReadSlice('\n')
	switch {
	case len(line) > auditlog.MaxEntryBytes+1:
		return nil, newEntryError(reader.entryCount,
			fmt.Errorf("the entry has more than %d bytes", auditlog.MaxEntryBytes))
	case errors.Is(err, io.EOF):
		return nil, fmt.Errorf("%w: %s has %d entries, but the checkpoint covers %d",
			ErrIncomplete, entriesFileName, reader.entryCount, reader.directory.head.Size)
	case err != nil:
		return nil, err
	}
	reader.entryCount++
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
	switch _, err := reader.buffer.Peek(1); {
	case errors.Is(err, io.EOF):
		return nil
	case err == nil && !reader.directory.hasMarker:
		return newEntryError(head.Size, fmt.Errorf("the checkpoint covers only %d entries", head.Size))
	default:
		return err
	}
}

func newEntryError(index int64, cause error) error {
	return fmt.Errorf("%w: %s, line %d: %w", ErrTampered, entriesFileName, index+1, cause)
}
