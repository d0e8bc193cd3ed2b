package operator

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/node/checkpoint"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/integrity"
)

// LogExport describes an exported log.
type LogExport struct {
	EntryCount int64 `json:"entries"`
	// UncertifiedCount counts the later entries, which are omitted because no stored checkpoint covers them.
	UncertifiedCount int64 `json:"uncertified_entries"`
	// Warning is empty unless damaged records make UncertifiedCount a lower bound.
	Warning string `json:"warning,omitempty"`
}

// ExportLog writes the certified log of the validator in directory to outputDirectory, in the format of package audit.
// It needs no key and no network, and the validator may be running.
func ExportLog(ctx context.Context, directory, outputDirectory string) (*LogExport, error) {
	dataDirectory, err := config.LoadDataDirectory(directory)
	if err != nil {
		return nil, err
	}
	view, err := openCurrentView(dataDirectory)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dataDirectory, err)
	}
	defer view.Close()
	export, err := exportStoredLog(ctx, view, outputDirectory)
	if err != nil {
		return nil, fmt.Errorf("export the log in %s: %w", dataDirectory, err)
	}
	return export, nil
}

// ExportBackupLog is ExportLog for a backup. It temporarily extracts the records in outputDirectory.
func ExportBackupLog(ctx context.Context, backupPath, outputDirectory string) (*LogExport, error) {
	archive, err := openBackup(backupPath)
	if err != nil {
		return nil, err
	}
	defer archive.close()
	if err := durable.CreateOutputDirectory(outputDirectory, 0o755); err != nil {
		return nil, err
	}
	view, closeView, err := archive.openView(outputDirectory)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", backupPath, err)
	}
	defer closeView()
	export, err := exportStoredLog(ctx, view, outputDirectory)
	if err != nil {
		return nil, fmt.Errorf("export the log in %s: %w", backupPath, err)
	}
	return export, nil
}

// exportStoredLog does not require an intact store, because the checkpoint's root shows whether the log is intact.
func exportStoredLog(ctx context.Context, view *store.View, outputDirectory string) (_ *LogExport, err error) {
	defer store.RecoverFailure(&err)
	certifier := checkpoint.New(checkpoint.Config{Store: view})
	text, size := certifier.GetLatest()
	if size == 0 {
		return nil, errors.New("it holds no ledger with a checkpoint")
	}
	head, err := auditlog.ParseHead(text)
	if err != nil {
		return nil, err
	}
	log := logstore.New(view)
	content := audit.Copy{Checkpoint: text, Entries: iterateEntries(ctx, log, head)}
	for _, proof := range certifier.ListEpochs(0) {
		content.EpochProofs = append(content.EpochProofs, auditlog.FormatEntry(proof))
	}
	if err := audit.WriteCopy(outputDirectory, content); err != nil {
		return nil, err
	}
	export := &LogExport{EntryCount: size, UncertifiedCount: log.GetSize() - size}
	// A crash can lose the latest entries with their checkpoint, although they have receipts. Their blocks are synced.
	state, err := integrity.ReplayBlocks(view, nil)
	if err != nil {
		export.Warning = "later entries may exist, because the stored blocks are unreadable: " + err.Error()
	} else if state != nil {
		export.UncertifiedCount = max(export.UncertifiedCount, state.Frontier.Size-size)
	}
	return export, nil
}

// iterateEntries yields the entries that head covers, and ends with an error unless they give its root.
func iterateEntries(ctx context.Context, log *logstore.Log, head auditlog.Head) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var frontier auditlog.Frontier
		for frontier.Size < head.Size {
			entries, err := readEntries(log, frontier.Size, head.Size)
			if err := errors.Join(err, ctx.Err()); err != nil {
				yield(nil, err)
				return
			}
			for _, entry := range entries {
				frontier.Append(entry)
				if !yield(entry, nil) {
					return
				}
			}
		}
		if frontier.GetRoot() != head.Root {
			yield(nil, auditlog.ErrCorruptLog)
		}
	}
}

// readEntries returns at least one of the entries in [start, end).
func readEntries(log *logstore.Log, start, end int64) (entries [][]byte, err error) {
	defer store.RecoverFailure(&err)
	entries = log.ReadEntries(start, min(end, start+integrity.StepEntryCount))
	if len(entries) == 0 {
		return nil, fmt.Errorf("%w: entry %d of %d is missing; let the validator fetch it, or export from a backup",
			audit.ErrIncomplete, start, end)
	}
	return entries, nil
}
