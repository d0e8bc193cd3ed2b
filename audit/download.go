package audit

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/protocol"
)

// syncer appends to entries.jsonl. The tail is the part of that file after the entries of the local checkpoint.
type syncer struct {
	*logDirectory
	sources []*source
	local   *source
	// references holds the sources and the witnessed heads, none of which the log may contradict.
	references []*source
	// verifier has the latest epoch that any source has proven.
	verifier *auditlog.Verifier
	file     *os.File
	// tree and tailOffset describe the entries of the local checkpoint.
	tree       *sampledTree
	tailOffset int64
}

// scanEntries checks the local entries against the local checkpoint, from the first segment that a reference ends in.
func (syncer *syncer) scanEntries(ctx context.Context) error {
	start := syncer.head.Size
	for _, reference := range syncer.references {
		if reference.head.Size > 0 {
			start = min(start, reference.head.Size)
		}
	}
	start = max(start, syncer.getArchivedFrontier().Size)
	syncer.tree = newSampledTree(syncer.findFrontier(start), syncer.references)
	reader, err := syncer.openEntries(ctx, syncer.tree.Size, 0)
	if err != nil {
		return err
	}
	defer reader.close()
	if err := syncer.tree.readEntries(reader, syncer.head.Size); err != nil {
		return reader.explainMissingIndex(err)
	}
	// checkEnd moves the reader from the end of the last segment to entries.jsonl.
	err = reader.checkEnd(&syncer.tree.Frontier)
	syncer.tailOffset = reader.offset
	if err != nil {
		return err
	}
	return syncer.sampleSkippedHeads(ctx, syncer.tree)
}

// downloadLargestLog returns the source whose verified entries the file now holds.
func (syncer *syncer) downloadLargestLog(ctx context.Context) (*source, error) {
	currentHeads := syncer.genesis.witnessed.listCurrentHeads(syncer.verifier)
	if forked := syncer.tree.findForkedSource(slices.Concat(currentHeads, syncer.sources)); forked != nil {
		return nil, syncer.saveConflict(ErrFork, syncer.local, forked)
	}
	for _, known := range append([]*source{syncer.local}, currentHeads...) {
		if largest := syncer.sources[0]; largest.head.Size > 0 && largest.head.Size < known.head.Size {
			return nil, syncer.saveConflict(ErrRollback, known, largest)
		}
	}
	for _, source := range syncer.sources {
		if source.err == nil && source.head.Size >= syncer.head.Size {
			if source.err = syncer.downloadWithRetries(ctx, source); source.err == nil {
				return source, nil
			}
			_, isLocal := errors.AsType[*fs.PathError](source.err)
			_, isUnprovenFork := errors.AsType[*unprovenForkError](source.err)
			if isLocal || isUnprovenFork || errors.Is(source.err, ErrFork) || ctx.Err() != nil {
				return nil, source.err
			}
		}
	}
	return nil, explainFailures(ctx, syncer.sources)
}

func explainFailures(ctx context.Context, sources []*source) error {
	failures := make([]error, len(sources))
	var queries sync.WaitGroup
	for index, source := range sources {
		if source.err != nil {
			queries.Go(func() { failures[index] = fmt.Errorf("%s: %w", source.name, source.explainFailure(ctx)) })
		}
	}
	queries.Wait()
	return fmt.Errorf("no validator served the log:\n%w", errors.Join(failures...))
}

// downloadWithRetries repeats a download that source refuses for now. A light gateway does so until enough validators
// have certified the checkpoint that it has passed on.
func (syncer *syncer) downloadWithRetries(ctx context.Context, source *source) error {
	const firstRetryDelay, maxRetryDelay = 100 * time.Millisecond, time.Second
	for delay := firstRetryDelay; ; delay *= 2 {
		err := syncer.downloadLog(ctx, source)
		refusal, isRefusal := errors.AsType[*protocol.Refusal](err)
		if !isRefusal || refusal.Code != protocol.RefusalUnavailable || delay > maxRetryDelay {
			return err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (syncer *syncer) downloadLog(ctx context.Context, source *source) error {
	if err := syncer.writeFile(markerFileName, []byte("Entries after those of the checkpoint are unverified. Run "+
		"'fedledger audit sync' again.\n")); err != nil {
		return err
	}
	tree, err := syncer.resumeTail(ctx, source.head)
	if err != nil {
		return err
	}
	resumed, err := syncer.file.Stat()
	if err != nil {
		return err
	}
	isResumed, writer := tree.Size > syncer.head.Size, bufio.NewWriterSize(syncer.file, bufferSizeBytes)
	err = source.extendTree(ctx, tree, func(entry []byte) error {
		_, _ = writer.Write(entry) // WriteByte repeats its error.
		return writer.WriteByte('\n')
	})
	if err := writer.Flush(); err != nil {
		return err
	}
	if errors.Is(err, errRootMismatch) {
		if isResumed && syncer.hasMarker {
			if err := syncer.explainMismatch(ctx, source); !errors.Is(err, errRootMismatch) {
				return errors.Join(err, syncer.truncateEntries(resumed.Size())) // After a fork, Sync moves that tail.
			}
		}
		if err := syncer.truncateEntries(syncer.tailOffset); err != nil {
			return err
		}
		if isResumed {
			return syncer.downloadLog(ctx, source) // The resumed entries may be those of a Byzantine validator.
		}
		return syncer.explainMismatch(ctx, source)
	}
	if err != nil {
		return err
	}
	requirement := syncer.genesis.witnessed
	witnessed, unprovenError := requirement.findEndedEpochFork(syncer.verifier, tree)
	witnessed = cmp.Or(witnessed, tree.findForkedSource(requirement.listCurrentHeads(syncer.verifier)))
	if witnessed != nil {
		return errors.Join(syncer.saveConflict(ErrFork, witnessed, source), syncer.truncateEntries(syncer.tailOffset))
	}
	if forked := tree.findForkedSource(syncer.sources); forked != nil {
		return errors.Join(syncer.saveConflict(ErrFork, source, forked), syncer.truncateEntries(syncer.tailOffset))
	}
	return unprovenError
}

// resumeTail keeps the whole lines of the tail, up to the size of head, and returns the tree that ends with them.
// A tail that contradicts head stays whole.
func (syncer *syncer) resumeTail(ctx context.Context, head auditlog.Head) (*sampledTree, error) {
	reader, err := syncer.openEntries(ctx, syncer.head.Size, syncer.tailOffset)
	if err != nil {
		return nil, err
	}
	defer reader.close()
	tree := syncer.tree.cloneTree()
	if err := tree.readEntries(reader, head.Size); err != nil && !errors.Is(err, ErrIncomplete) &&
		!errors.Is(err, ErrTampered) && !errors.Is(err, ErrConvertedFile) {
		return nil, err
	}
	if tree.Size == head.Size && tree.GetRoot() != head.Root {
		return tree, nil
	}
	return tree, syncer.truncateEntries(reader.offset)
}

// truncateEntries goes by the path, because Windows does not truncate through a handle that appends.
func (syncer *syncer) truncateEntries(sizeBytes int64) error {
	return os.Truncate(syncer.file.Name(), sizeBytes)
}

// explainMismatch tells a fork from a validator that sent wrong entries: after a fork, its whole log has its root.
func (syncer *syncer) explainMismatch(ctx context.Context, mismatched *source) error {
	locals := []*source{syncer.local}
	tree := newSampledTree(auditlog.Frontier{}, locals)
	if syncer.head.Size == 0 {
		return errRootMismatch
	}
	if err := mismatched.extendTree(ctx, tree, func([]byte) error { return nil }); err != nil {
		return err
	}
	if tree.findForkedSource(locals) != nil {
		return syncer.saveConflict(ErrFork, syncer.local, mismatched)
	}
	return errRootMismatch
}

// commitCheckpoint writes in an order that leaves a valid or resumable directory after a crash at any point.
func (syncer *syncer) commitCheckpoint(source *source, epochs []auditlog.Proof) error {
	if err := syncer.file.Sync(); err != nil {
		return err
	}
	if len(epochs) > len(syncer.epochs) {
		if err := syncer.writeFile(epochsFileName, formatLines(epochs)); err != nil {
			return err
		}
	}
	if err := syncer.writeFile(checkpointFileName, []byte(source.checkpoint)); err != nil {
		return err
	}
	return durable.RemoveFile(syncer.getPath(markerFileName))
}

// sealCommittedEntries follows commitCheckpoint.
func (syncer *syncer) sealCommittedEntries(ctx context.Context, source *source) error {
	syncer.head = source.head
	syncer.hasMarker = false
	// Windows does not replace an open file.
	err := syncer.file.Close()
	if err == nil {
		_, err = syncer.sealEntries(ctx)
	}
	return err
}
