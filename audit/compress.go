package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/durable"
)

// Compress moves each whole segment's entries from entries.jsonl to a file in the subdirectory segments, as Sync does.
// It returns the paths of the new files. An interruption at any point leaves a valid directory.
func Compress(ctx context.Context, genesis *Genesis, directory string) (paths []string, err error) {
	local, err := openDirectory(genesis, directory, durable.ExclusiveLock)
	if err != nil {
		return nil, err
	}
	defer local.close()
	if err := local.requireCheckpoint(); err != nil {
		return nil, err
	}
	return local.sealEntries(ctx)
}

// sealEntries is the last use of directory. Readers ignore the new segments and the remainder until the index names
// them, which it does only once the entries have given the checkpoint's root.
func (directory *logDirectory) sealEntries(ctx context.Context) (paths []string, err error) {
	if directory.head.Size < segment.ComputeEnd(directory.getSegmentedSize()) {
		return nil, nil
	}
	writer, err := directory.writeSegments(ctx)
	if err != nil {
		return nil, err
	}
	remainderName := formatRemainderName(writer.frontier.Size)
	err = writer.writeRemainderAndIndex(remainderName)
	if err != nil {
		return nil, err
	}
	return writer.paths, durable.RenameFile(directory.getPath(remainderName), directory.getPath(entriesFileName))
}

func (directory *logDirectory) writeSegments(ctx context.Context) (*segmentWriter, error) {
	writer := &segmentWriter{directory: directory, records: slices.Clone(directory.segmentRecords)}
	tree := newSampledTree(directory.findFrontier(directory.head.Size), nil)
	reader, err := directory.openEntries(ctx, tree.Size, 0)
	if err != nil {
		return nil, err
	}
	defer reader.close()
	for _, unindexed := range directory.segments[len(writer.records):] {
		err := tree.readEntries(reader, unindexed.end)
		if err != nil {
			return nil, err
		}
		writer.records = append(writer.records, segmentRecord(tree.Frontier))
	}
	writer.frontier = tree.Frontier
	for reader.index < directory.head.Size {
		entry, err := reader.readEntry()
		if err == nil {
			err = writer.appendEntry(entry)
		}
		if err != nil {
			return nil, err
		}
	}
	frontier := writer.frontier
	for _, entry := range writer.remainder {
		frontier.Append(entry)
	}
	return writer, cmp.Or(reader.checkEnd(&frontier), reader.requireCompleteSync())
}

// finishSealing completes a sealEntries that was interrupted after its index, and deletes any other's remainder.
func (directory *logDirectory) finishSealing() (err error) {
	names, _ := fs.Glob(os.DirFS(directory.path), remainderPrefix+"*") // The pattern is valid.
	for _, name := range names {
		if name == directory.entriesName {
			err = errors.Join(err, durable.RenameFile(directory.getPath(name), directory.getPath(entriesFileName)))
		} else {
			err = errors.Join(err, durable.RemoveFile(directory.getPath(name)))
		}
	}
	directory.entriesName = entriesFileName
	return err
}

// segmentWriter writes consecutive entries to segments.
type segmentWriter struct {
	directory *logDirectory
	records   []segmentRecord
	paths     []string
	// remainder holds the entries after frontier, which is at the end of the last segment.
	frontier  auditlog.Frontier
	remainder [][]byte
}

func (writer *segmentWriter) appendEntry(entry []byte) error {
	writer.remainder = append(writer.remainder, bytes.Clone(entry))
	start := writer.frontier.Size
	if start+int64(len(writer.remainder)) < segment.ComputeEnd(start) {
		return nil
	}
	content, end, err := segment.Encode(writer.frontier, func(tileStart, tileEnd int64) ([][]byte, error) {
		return writer.remainder[tileStart-start : tileEnd-start], nil
	})
	if err != nil {
		return err
	}
	path := writer.directory.getPath(formatSegmentName(start))
	writer.frontier = end
	writer.remainder = nil
	writer.records = append(writer.records, segmentRecord(end))
	writer.paths = append(writer.paths, path)
	err = durable.CreateSubdirectory(writer.directory.path, filepath.Dir(path), 0o755)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(path, content, 0o644)
}

func (writer *segmentWriter) writeRemainderAndIndex(remainderName string) error {
	err := writer.directory.writeFile(remainderName, bytes.Join(append(writer.remainder, nil), []byte("\n")))
	if err != nil || len(writer.records) == 0 {
		return err
	}
	return writer.directory.writeFile(segmentIndexFileName, formatLines(writer.records))
}
