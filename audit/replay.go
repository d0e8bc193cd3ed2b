package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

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
	state *ledgerState
	tree  *sampledTree
	// epochEndCount counts the elements of epochEnds that the log has reached.
	epochEndCount int
	// roundEpoch is the epoch of the latest round_open entry.
	roundEpoch uint64
	// firstUnwitnessedResult is nil without a witness policy.
	firstUnwitnessedResult *auditlog.RoundResult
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

// replayDirectory verifies the directory at path, and then calls finish while it still holds the lock.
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
	reader, err := directory.openEntries(ctx, 0, 0)
	if err != nil {
		return err
	}
	defer reader.close()
	replay := &replay{logDirectory: directory, state: newLedgerState(genesis)}
	replay.tree = newSampledTree(auditlog.Frontier{}, genesis.witnessed.heads)
	if err := replay.checkEntries(reader, visit); err != nil {
		return err
	}
	err = cmp.Or(reader.checkEnd(&replay.tree.Frontier), replay.checkProtocol(), replay.checkSigningEpoch(),
		reader.requireCompleteSync(), replay.checkWitnesses())
	if err != nil {
		return err
	}
	return finish(replay)
}

// checkEntries returns the error of the first invalid entry.
func (replay *replay) checkEntries(reader *entryReader, visit visitor) error {
	var verification errgroup.Group
	for replay.tree.Size < replay.head.Size {
		lines, readError := readWindow(reader)
		contributions, ruleError := replay.applyWindow(lines, visit)
		if err := verification.Wait(); err != nil {
			return err
		}
		verification.Go(func() error { return replay.verifySignatures(contributions) })
		if err := cmp.Or(ruleError, readError); err != nil {
			return cmp.Or(verification.Wait(), err)
		}
	}
	return verification.Wait()
}

// readWindow also returns the lines before an error.
func readWindow(reader *entryReader) (lines [][]byte, err error) {
	sizeBytes := 0
	for sizeBytes < maxWindowBytes && len(lines) < maxWindowEntries && reader.index < reader.directory.head.Size {
		line, err := reader.readEntry()
		if err != nil {
			return lines, err
		}
		lines = append(lines, bytes.Clone(line))
		sizeBytes += len(line)
	}
	return lines, nil
}

func (replay *replay) applyWindow(lines [][]byte, visit visitor) ([]signedContribution, error) {
	entries, parseErrors := make([]entry, len(lines)), make([]error, len(lines))
	parallel.ForEachRange(len(lines), batchSize, func(start, end int) {
		for position := start; position < end; position++ {
			entries[position], parseErrors[position] = parseEntry(lines[position])
		}
	})
	contributions := make([]signedContribution, 0, len(lines))
	for position, entry := range entries {
		if replay.state.protocol > wire.Version {
			// The rules are unknown, but the root still shows whether a quorum has signed the upgrade entry.
			replay.tree.appendEntry(lines[position])
			continue
		}
		index, err := replay.tree.Size, parseErrors[position]
		if err == nil {
			err = replay.applyEntry(entry, lines[position])
		}
		if err != nil {
			return contributions, replay.newEntryError(index, err)
		}
		if contribution, isContribution := entry.body.(*auditlog.Contribution); isContribution {
			contributions = append(contributions, signedContribution{
				contribution, index, replay.state.workstations[contribution.Workstation].Key, replay.state.domain,
			})
		}
		visit(replay, entry, lines[position])
	}
	return contributions, nil
}

// applyEntry also requires that each epoch's last checkpoint is one of this log. Without that, an epoch entry would
// be certified only by the validators that it names.
func (replay *replay) applyEntry(entry entry, line []byte) error {
	if replay.roundEpoch > replay.head.Epoch {
		return fmt.Errorf("the entry is of epoch %d, but the validators of epoch %d signed the checkpoint",
			replay.roundEpoch, replay.head.Epoch)
	}
	if err := replay.state.applyEntry(entry); err != nil {
		return err
	}
	if entry.Type == auditlog.TypeRoundOpen {
		replay.roundEpoch = replay.state.domain.Epoch
	}
	replay.tree.appendEntry(line)
	if replay.firstUnwitnessedResult == nil && !replay.genesis.witnessed.isWitnessed(replay.tree.Size) {
		replay.firstUnwitnessedResult, _ = entry.body.(*auditlog.RoundResult)
	}
	if remaining := replay.epochEnds[replay.epochEndCount:]; len(remaining) > 0 &&
		remaining[0].Size == replay.tree.Size {
		if replay.epochEndCount++; remaining[0].Root != replay.tree.GetRoot() {
			return fmt.Errorf("the log up to here is not the one that the validators of epoch %d signed last",
				remaining[0].Epoch)
		}
	}
	return nil
}

func (replay *replay) checkProtocol() error {
	if replay.state.protocol > wire.Version {
		return fmt.Errorf("%w: round %d upgrades to protocol %d, expected at most %d",
			ErrNewerProtocol, replay.state.domain.Round, replay.state.protocol, wire.Version)
	}
	return nil
}

// checkSigningEpoch requires that the log reaches the epoch whose validators signed its checkpoint.
func (replay *replay) checkSigningEpoch() error {
	if remaining := replay.epochEnds[replay.epochEndCount:]; len(remaining) > 0 &&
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
			digest := protocol.ComputeContributionDigest(signed.domain, signed.SampleCount,
				signed.GetUpdateDigest(), signed.BatchBinding)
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
