package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/wire"
)

const (
	checkpointFileName = "checkpoint"
	entriesFileName    = "entries.jsonl"
	epochsFileName     = "epochs.jsonl"
	// markerFileName exists while entries.jsonl may hold unverified entries after those of the checkpoint.
	markerFileName = "sync-in-progress"
)

// logDirectory is a locked copy of a log, whose checkpoint and epoch proofs have valid signatures.
type logDirectory struct {
	path    string
	unlock  func()
	genesis *Genesis
	// checkpoint is empty, and head.Size is 0, if there is no checkpoint file.
	checkpoint string
	head       auditlog.Head
	epochs     []auditlog.Proof
	// epochEnds holds the last checkpoint of each ended epoch.
	epochEnds []auditlog.Head
	// trusted has followed epochs and those of the genesis file.
	trusted   *auditlog.Verifier
	hasMarker bool
	// segmentRecords is parallel to segments, and shorter after an interrupted Compress of format 2.
	segments       []entryFile
	segmentRecords []segmentRecord
	// entriesName is entriesFileName, or the remainder that an interrupted sealEntries has not renamed.
	entriesName string
}

// openDirectory takes a lock of lockMode, which close releases.
func openDirectory(genesis *Genesis, path string, lockMode durable.LockMode) (*logDirectory, error) {
	unlock, err := durable.LockDirectory(path, lockMode)
	switch {
	case errors.Is(err, durable.ErrLocked):
		return nil, fmt.Errorf("lock %s, which another audit command may be using: %w", path, err)
	case errors.Is(err, errors.ErrUnsupported):
		// The file system has no locks. Verification detects what concurrent commands do to the copy.
		unlock = func() {}
	case err != nil:
		return nil, err
	}
	directory := &logDirectory{path: path, unlock: unlock, genesis: genesis}
	err = directory.loadCheckpoint()
	if err == nil {
		err = directory.loadSegments()
	}
	if err == nil && lockMode == durable.ExclusiveLock {
		err = directory.finishSealing()
	}
	if err != nil {
		directory.close()
		return nil, err
	}
	return directory, nil
}

func (directory *logDirectory) close() { directory.unlock() }

func (directory *logDirectory) getPath(name string) string {
	return filepath.Join(directory.path, name)
}

// readOptionalFile returns nil only if the file does not exist.
func (directory *logDirectory) readOptionalFile(name string) ([]byte, error) {
	data, err := os.ReadFile(directory.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return data, checkUnconverted(name, data)
}

// requireWholeLine refuses a line of JSON that an interrupted transfer has cut.
func requireWholeLine(fileName string, line []byte) error {
	if bytes.HasSuffix(line, []byte("\n")) || json.Valid(line) {
		return nil
	}
	return fmt.Errorf("%w: the last line of %s is truncated", ErrIncomplete, fileName)
}

// formatLines returns one line of JSON for each value.
func formatLines[T any](values []T) (lines []byte) {
	for _, value := range values {
		lines = append(append(lines, auditlog.FormatEntry(value)...), '\n')
	}
	return lines
}

// writeFile replaces a file atomically and durably.
func (directory *logDirectory) writeFile(name string, data []byte) error {
	return durable.ReplaceFile(directory.getPath(name), data, 0o644)
}

func (directory *logDirectory) loadCheckpoint() error {
	checkpoint, checkpointError := directory.readOptionalFile(checkpointFileName)
	epochsFile, epochsError := directory.readOptionalFile(epochsFileName)
	marker, markerError := directory.readOptionalFile(markerFileName)
	if err := cmp.Or(checkpointError, epochsError, markerError); err != nil {
		return err
	}
	if checkpoint != nil && !bytes.HasSuffix(checkpoint, []byte("\n")) {
		return fmt.Errorf("%w: the last line of %s has no line end", ErrIncomplete, checkpointFileName)
	}
	directory.checkpoint = string(checkpoint)
	directory.hasMarker = marker != nil
	if err := directory.genesis.requireOwnLedger(directory.checkpoint); err != nil {
		return fmt.Errorf("%s: %w", directory.getPath(checkpointFileName), err)
	}
	verifier := auditlog.NewVerifier(directory.genesis.parsed.GetCommittee())
	for line := range bytes.Lines(epochsFile) {
		err := requireWholeLine(epochsFileName, line)
		if err != nil {
			return err
		}
		verifier, err = directory.followEpoch(verifier, line)
		if err != nil {
			return fmt.Errorf("%w: %s, line %d: %w", ErrTampered, epochsFileName, len(directory.epochs)+1, err)
		}
	}
	trusted, err := auditlog.NewGenesisVerifier(directory.genesis.parsed)
	if err != nil {
		return err
	}
	directory.trusted, err = trusted.Extend(directory.epochs)
	if err != nil {
		return fmt.Errorf("%w: %s contradicts the genesis file: %w", ErrTampered, epochsFileName, err)
	}
	if checkpoint == nil {
		return nil
	}
	head, err := auditlog.ParseHead(directory.checkpoint)
	if err == nil && head.Ledger == verifier.GetCommittee().Ledger && head.Epoch > verifier.GetEpoch() {
		return fmt.Errorf("%w: the validators of epoch %d signed the checkpoint, but %s proves only those up to "+
			"epoch %d",
			ErrIncomplete, head.Epoch, epochsFileName, verifier.GetEpoch())
	}
	// Sync continues from a checkpoint of an ended epoch, because it compares that with the log of the latest one.
	directory.head, err = verifier.Rewind(head.Epoch).VerifyCheckpoint(directory.checkpoint)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrTampered, err)
	}
	end, _ := directory.trusted.Rewind(head.Epoch + 1).GetEpochStart()
	if end.Epoch == head.Epoch && head.Size > end.Size {
		return fmt.Errorf("%w: the checkpoint's size is %d, but epoch %d ended at size %d",
			ErrTampered, head.Size, head.Epoch, end.Size)
	}
	return nil
}

func (directory *logDirectory) requireCheckpoint() error {
	if directory.checkpoint == "" {
		return fmt.Errorf("%w: %s does not exist", ErrIncomplete, directory.getPath(checkpointFileName))
	}
	return nil
}

// requireCurrentCheckpoint refuses a copy for which only the keys of an ended epoch vouch.
func (directory *logDirectory) requireCurrentCheckpoint() error {
	_, err := directory.trusted.VerifyCheckpoint(directory.checkpoint)
	if err != nil {
		return fmt.Errorf("%w: %w; run 'fedledger audit sync' for a current one", ErrIncomplete, err)
	}
	return nil
}

func (directory *logDirectory) followEpoch(verifier *auditlog.Verifier, line []byte) (*auditlog.Verifier, error) {
	var proof auditlog.Proof
	if err := json.Unmarshal(line, &proof); err != nil {
		return nil, err
	}
	next, err := verifier.Extend([]auditlog.Proof{proof})
	if err != nil {
		return nil, err
	}
	if next == verifier {
		return nil, fmt.Errorf("it repeats a known epoch, expected epoch %d", verifier.GetEpoch()+1)
	}
	end, _ := next.GetEpochStart()
	directory.epochs = append(directory.epochs, proof)
	directory.epochEnds = append(directory.epochEnds, end)
	return next, nil
}

func formatRoot(root wire.Digest) string { return tlog.Hash(root).String() }
