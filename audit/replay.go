package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	// A window is the entries that are in memory at once. Its limits give every core many signature batches.
	maxWindowEntries = 1 << 16
	maxWindowBytes   = 32 << 20
	batchSize        = 128
)

// replay checks all entries of a directory. While the signatures of one window are verified on all cores, it parses
// the next window and applies the rules to it in order.
type replay struct {
	*logDirectory
	state   *ledgerState
	tree    *sampledTree
	history logHistory
	// saveHistory caches the history as of the last cached state.
	saveHistory func()
	// indexError names the first index of segments that contradicts the entries. It counts only if those are valid.
	indexError error
}

func newReplay(directory *logDirectory) *replay {
	return &replay{
		logDirectory: directory, state: newLedgerState(directory.genesis), saveHistory: func() {},
		tree: newSampledTree(auditlog.Frontier{}, directory.genesis.witnessed.heads),
	}
}

// signedContribution is a contribution with the key and the domain that the log gives for it.
type signedContribution struct {
	*auditlog.Contribution
	index  int64
	key    identity.PublicKey
	domain wire.Domain
}

// visitor sees each entry after the rules were applied to it. What it collects is unverified until the replay succeeds.
type visitor func(replay *replay, entry entry, line []byte)

// replayDirectory verifies the directory at path, and then calls finish while it still holds the lock. If visit is nil,
// it skips the segments that this user has verified before.
func replayDirectory(
	ctx context.Context, genesis *Genesis, path string, visit visitor, finish func(*replay) error,
) error {
	directory, err := openDirectory(genesis, path, durable.SharedLock)
	if err != nil {
		return err
	}
	defer directory.close()
	if err := directory.requireCheckpoint(); err != nil {
		return err
	}
	replay := newReplay(directory)
	if visit == nil {
		replay.skipVerifiedPrefix()
	}
	reader, err := directory.openEntries(ctx, replay.tree.Size, 0)
	if err != nil {
		return err
	}
	defer reader.close()
	// The verified prefix also counts after an interruption or a later fault.
	defer func() { replay.saveHistory() }()
	if err := replay.checkEntries(reader, visit); err != nil {
		return reader.explainMissingIndex(err)
	}
	err = cmp.Or(reader.checkEnd(&replay.tree.Frontier), replay.indexError, replay.checkProtocol(),
		replay.checkSigningEpoch(), reader.requireCompleteSync(), replay.sampleSkippedHeads(ctx, replay.tree),
		replay.checkWitnesses())
	if err != nil {
		return err
	}
	return finish(replay)
}

// checkEntries returns the error of the first invalid entry.
func (replay *replay) checkEntries(reader *entryReader, visit visitor) error {
	var verification errgroup.Group
	for replay.tree.Size < replay.head.Size {
		lines, readError := readWindow(reader, replay.head.Size)
		contributions := make([]signedContribution, 0, len(lines))
		windowError := cmp.Or(replay.applyWindow(lines, newCollector(&contributions, visit)), readError)
		if err := verification.Wait(); err != nil {
			return err
		}
		if windowError != nil {
			return cmp.Or(replay.verifySignatures(contributions), windowError)
		}
		replay.indexError = cmp.Or(replay.indexError, replay.checkIndexes(reader))
		saveState := replay.prepareSave()
		verification.Go(func() error {
			err := replay.verifySignatures(contributions)
			if err == nil {
				saveState()
			}
			return err
		})
	}
	return verification.Wait()
}

// checkIndexes compares the tree with the hashes from which proofs are made, if reader is at the end of a segment.
func (replay *replay) checkIndexes(reader *entryReader) error {
	tree := replay.tree
	if indexed := replay.findFrontier(tree.Size); indexed.Size == tree.Size &&
		!slices.Equal(indexed.Hashes, tree.Hashes) {
		return fmt.Errorf("%w: %s has wrong hashes for size %d", ErrTampered, segmentIndexFileName, tree.Size)
	}
	if reader.segment == nil || tree.Size < reader.current.end {
		return nil
	}
	end, _ := reader.segment.ComputeEndFrontier()
	start := replay.findFrontier(reader.current.start)
	if !slices.Equal(end.Hashes, tree.Hashes) || !slices.Equal(reader.segment.Start.Hashes, start.Hashes) {
		return fmt.Errorf("%w: the index in %s has wrong hashes", ErrTampered, reader.current.name)
	}
	return nil
}

// newCollector returns a visitor that appends to contributions, and then calls visit unless that is nil.
func newCollector(contributions *[]signedContribution, visit visitor) visitor {
	return func(replay *replay, entry entry, line []byte) {
		if contribution, isContribution := entry.body.(*auditlog.Contribution); isContribution {
			key := replay.state.Workstations[contribution.Workstation].Key
			signed := signedContribution{contribution, replay.tree.Size - 1, key, replay.state.Domain}
			*contributions = append(*contributions, signed)
		}
		if visit != nil {
			visit(replay, entry, line)
		}
	}
}

// readWindow stops at end, and at the end of a segment. It also returns the lines before an error.
func readWindow(reader *entryReader, end int64) (lines [][]byte, err error) {
	end = min(end, reader.directory.findEntryFile(reader.index).end)
	sizeBytes := 0
	for sizeBytes < maxWindowBytes && len(lines) < maxWindowEntries && reader.index < end {
		line, err := reader.readEntry()
		if err != nil {
			return lines, err
		}
		lines = append(lines, bytes.Clone(line))
		sizeBytes += len(line)
	}
	return lines, nil
}

func (replay *replay) applyWindow(lines [][]byte, visit visitor) error {
	entries, parseErrors := make([]entry, len(lines)), make([]error, len(lines))
	parallel.ForEachRange(len(lines), batchSize, func(start, end int) {
		for position := start; position < end; position++ {
			entries[position], parseErrors[position] = parseEntry(lines[position])
		}
	})
	for position, entry := range entries {
		if replay.state.Protocol > wire.Version {
			// The rules are unknown, but the root still shows whether a quorum has signed the upgrade entry.
			replay.tree.appendEntry(lines[position])
			continue
		}
		index, err := replay.tree.Size, parseErrors[position]
		if err == nil {
			err = replay.applyEntry(entry, lines[position])
		}
		if err != nil {
			return replay.newEntryError(index, err)
		}
		visit(replay, entry, lines[position])
	}
	return nil
}

// applyEntry also requires that each epoch's last checkpoint is one of this log. Without that, an epoch entry would
// be certified only by the validators that it names.
func (replay *replay) applyEntry(entry entry, line []byte) error {
	if replay.state.RoundEpoch > replay.head.Epoch {
		return fmt.Errorf("the entry is of epoch %d, but the validators of epoch %d signed the checkpoint",
			replay.state.RoundEpoch, replay.head.Epoch)
	}
	if err := replay.state.applyEntry(entry); err != nil {
		return err
	}
	if err := replay.recordModel(entry); err != nil {
		return err
	}
	history := &replay.history
	switch body := entry.body.(type) {
	case *auditlog.RoundOpen:
		// An upgrade may open a round a second time.
		if body.Round > uint64(len(history.OpeningIndexes)) {
			history.OpeningIndexes = append(history.OpeningIndexes, replay.tree.Size)
		}
	case *auditlog.RoundResult:
		history.Results = append(history.Results, roundEnd{replay.tree.Size, body.Time})
	}
	replay.tree.appendEntry(line)
	if remaining := replay.epochEnds[len(history.EpochEnds):]; len(remaining) > 0 &&
		remaining[0].Size == replay.tree.Size {
		history.EpochEnds = append(history.EpochEnds, remaining[0])
		if remaining[0].Root != replay.tree.GetRoot() {
			return fmt.Errorf("the log up to here is not the one that the validators of epoch %d signed last",
				remaining[0].Epoch)
		}
	}
	return nil
}

func (replay *replay) checkProtocol() error {
	if replay.state.Protocol > wire.Version {
		return fmt.Errorf("%w: round %d upgrades to protocol %d, expected at most %d",
			ErrNewerProtocol, replay.state.Domain.Round, replay.state.Protocol, wire.Version)
	}
	return nil
}

// checkSigningEpoch requires that the log reaches the epoch whose validators signed its checkpoint.
func (replay *replay) checkSigningEpoch() error {
	if remaining := replay.epochEnds[len(replay.history.EpochEnds):]; len(remaining) > 0 &&
		remaining[0].Epoch < replay.head.Epoch {
		return fmt.Errorf("%w: the validators of epoch %d signed %d entries, but epoch %d ended at %d entries",
			ErrTampered, replay.head.Epoch, replay.head.Size, remaining[0].Epoch, remaining[0].Size)
	}
	return replay.requireCurrentCheckpoint()
}

func (replay *replay) verifySignatures(contributions []signedContribution) error {
	batchErrors := make([]error, (len(contributions)+batchSize-1)/batchSize)
	parallel.ForEachRange(len(contributions), batchSize, func(start, end int) {
		claims := make([]identity.Claim, end-start)
		for position, signed := range contributions[start:end] {
			digest := protocol.ComputeEntryDigest(signed.domain, signed.Contribution)
			claims[position] = identity.Claim{Key: signed.key, Digest: digest, Signature: signed.Signature}
		}
		if invalid := identity.FindInvalidClaims(claims); len(invalid) > 0 {
			signed := contributions[start+invalid[0]]
			batchErrors[start/batchSize] = replay.newEntryError(signed.index,
				fmt.Errorf("the signature is not by the key that workstation %q had in round %d",
					signed.Workstation, signed.Round))
		}
	})
	return cmp.Or(batchErrors...)
}
