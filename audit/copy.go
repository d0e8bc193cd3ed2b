package audit

import (
	"bytes"
	"iter"

	"tavora.example/fedledger/internal/durable"
)

// Copy is the content of a log directory, from a source other than the network.
type Copy struct {
	// Checkpoint is the signed note.
	Checkpoint string
	// EpochProofs and Entries hold the lines of epochs.jsonl and of the whole log, without line ends.
	EpochProofs [][]byte
	Entries     iter.Seq2[[]byte, error]
}

// WriteCopy writes content to directory, which must be empty or absent. It verifies nothing; see Verify.
func WriteCopy(directory string, content Copy) error {
	err := durable.CreateOutputDirectory(directory, 0o755)
	if err != nil {
		return err
	}
	writer := &segmentWriter{directory: &logDirectory{path: directory}}
	for entry, err := range content.Entries {
		if err == nil {
			err = writer.appendEntry(entry)
		}
		if err != nil {
			return err
		}
	}
	err = writer.writeRemainderAndIndex(entriesFileName)
	if err == nil && len(content.EpochProofs) > 0 {
		lines := append(bytes.Join(content.EpochProofs, []byte("\n")), '\n')
		err = writer.directory.writeFile(epochsFileName, lines)
	}
	if err != nil {
		return err
	}
	// The checkpoint is last, so that an interrupted copy never verifies.
	return writer.directory.writeFile(checkpointFileName, []byte(content.Checkpoint))
}
