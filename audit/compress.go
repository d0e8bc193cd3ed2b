package audit

import (
	"bufio"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/durable"
)

// Compress moves the entries of entries.jsonl to a gzip file in the subdirectory segments, after it has checked them
// against the checkpoint. It returns the paths of the new files. An interruption at any point leaves a valid directory.
//
// Sync, Compress and SubmitCheckpoint also work while segments are archived elsewhere. The other operations read all.
func Compress(ctx context.Context, genesis *Genesis, directory string) (paths []string, err error) {
	local, err := openDirectory(genesis, directory, durable.ExclusiveLock)
	if err != nil {
		return nil, err
	}
	defer local.close()
	if err := local.requireCheckpoint(); err != nil {
		return nil, err
	}
	if err := local.sealEntries(ctx); err != nil {
		return nil, err
	}
	for _, sealed := range local.segments {
		if path := local.getPath(sealed.name); !strings.HasSuffix(path, compressedSuffix) {
			if err := compressFile(ctx, path); err != nil {
				return nil, err
			}
			paths = append(paths, path+compressedSuffix)
		}
	}
	return paths, nil
}

// sealEntries turns entries.jsonl into a segment by one atomic rename, and then indexes all segments.
func (directory *logDirectory) sealEntries(ctx context.Context) error {
	records := directory.segmentRecords
	start := directory.getSegmentedSize()
	var ends []int64
	for _, unindexed := range directory.segments[len(records):] {
		ends = append(ends, unindexed.end)
	}
	if start < directory.head.Size {
		ends = append(ends, directory.head.Size)
	}
	err := directory.scanTree(ctx, func(frontier *auditlog.Frontier, _ []tlog.Hash) {
		if slices.Contains(ends, frontier.Size) {
			records = append(records, segmentRecord(frontier.Clone()))
		}
	})
	if err != nil {
		return err
	}
	if start < directory.head.Size {
		err := durable.CreateSubdirectory(directory.path, directory.getPath(segmentDirectoryName), 0o755)
		if err != nil {
			return err
		}
		path := directory.getPath(formatSegmentName(start, directory.head.Size))
		if err := durable.RenameFile(directory.getPath(entriesFileName), path); err != nil {
			return err
		}
		directory.appendSegment(directory.head.Size)
	}
	return directory.writeFile(segmentIndexFileName, formatLines(records))
}

// compressFile replaces the file at path by its gzip file.
func compressFile(ctx context.Context, path string) error {
	// Readers ignore the gzip file while the plain one exists, so it may be the rest of an interrupted call.
	if err := os.Remove(path + compressedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := durable.CreateFile(path+compressedSuffix, 0o644, func(output io.Writer) error {
		input, err := os.Open(path)
		if err != nil {
			return err
		}
		// Closing the input ends the copy.
		defer context.AfterFunc(ctx, func() { _ = input.Close() })()
		buffer := bufio.NewWriterSize(output, bufferSizeBytes)
		compressor := gzip.NewWriter(buffer)
		_, err = io.Copy(compressor, input)
		return errors.Join(context.Cause(ctx), err, compressor.Close(), buffer.Flush(), input.Close())
	})
	if err != nil {
		return err
	}
	return durable.RemoveFile(path)
}
