package audit

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/durable"
)

const unverifiedFileName = "unverified.jsonl"

// moveUnverifiedTail moves what an interrupted Sync has left after the checkpoint to evidenceDirectory. After a
// conflict, no later Sync may complete that download, and the copy does not verify with it.
func (directory *logDirectory) moveUnverifiedTail(ctx context.Context, evidenceDirectory string) error {
	file, err := os.Open(directory.getPath(entriesFileName))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	scanner := &syncer{logDirectory: directory, references: directory.genesis.witnessed.heads, file: file}
	if err := scanner.scanEntries(ctx); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil || info.Size() == scanner.tailOffset {
		return err
	}
	err = durable.CreateFile(filepath.Join(evidenceDirectory, unverifiedFileName), 0o644, func(output io.Writer) error {
		_, err := io.Copy(output, io.NewSectionReader(file, scanner.tailOffset, info.Size()-scanner.tailOffset))
		return err
	})
	// The file exists after an interruption before the truncation.
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return scanner.truncateEntries(scanner.tailOffset)
}
