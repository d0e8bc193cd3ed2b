package audit

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/durable"
)

// Copy is the content of a log directory, from a source other than the network.
type Copy struct {
	// Checkpoint is the signed note.
	Checkpoint string
	// EpochProofs and Entries hold the lines of epochs.jsonl and entries.jsonl, without line ends.
	EpochProofs [][]byte
	Entries     iter.Seq2[[]byte, error]
}

// WriteCopy writes content to directory, which must be empty or absent. It verifies nothing; see Verify.
func WriteCopy(directory string, content Copy) error {
	if existing, _ := os.ReadDir(directory); len(existing) > 0 {
		return fmt.Errorf("directory %s is not empty", directory)
	}
	if err := durable.CreateDirectory(directory, 0o755); err != nil {
		return err
	}
	err := durable.CreateFile(filepath.Join(directory, entriesFileName), 0o644, func(file io.Writer) error {
		writer := bufio.NewWriterSize(file, bufferSizeBytes)
		for entry, err := range content.Entries {
			_, _ = writer.Write(entry) // WriteByte repeats its error.
			if err := errors.Join(err, writer.WriteByte('\n')); err != nil {
				return err
			}
		}
		return writer.Flush()
	})
	if err == nil && len(content.EpochProofs) > 0 {
		lines := append(bytes.Join(content.EpochProofs, []byte("\n")), '\n')
		err = durable.ReplaceFile(filepath.Join(directory, epochsFileName), lines, 0o644)
	}
	if err != nil {
		return err
	}
	// The checkpoint is last, so that an interrupted copy never verifies.
	return durable.ReplaceFile(filepath.Join(directory, checkpointFileName), []byte(content.Checkpoint), 0o644)
}
