package audit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
)

// keptHistoryCount lets copies of different lengths share the cache. A history grows with the log, so keeping one for
// each segment would take quadratic space.
const keptHistoryCount = 8

// logHistory locates the rounds of a log, from round 1 on. Its slices only grow, so a copy describes a prefix.
type logHistory struct {
	// OpeningIndexes holds the index of each round's first entry.
	OpeningIndexes []int64
	Results        []roundEnd
	// EpochEnds holds the last checkpoints of epochs that the log has been compared with.
	EpochEnds []auditlog.Head
	// Models lists the models of all studies from FirstModelRound on, which is 0 unless the history is inherited. A
	// zero Manifest is unknown, and with a zero Round so is that.
	Models          []modelKey
	FirstModelRound uint64
}

// roundEnd is the index and the agreed time of a round's result.
type roundEnd struct {
	Index int64
	Time  time.Time
}

func (directory *logDirectory) getStateCache() cache {
	return newCache(directory.head.Ledger, "states")
}

func (directory *logDirectory) getHistoryCache() cache {
	return newCache(directory.head.Ledger, "histories")
}

// findOpening returns the index of the first entry of round, or the size of the log if that round has not opened.
func (replay *replay) findOpening(round uint64) int64 {
	if round-1 < uint64(len(replay.history.OpeningIndexes)) {
		return replay.history.OpeningIndexes[round-1]
	}
	return replay.head.Size
}

// prepareSave returns the function that caches the state at the end of a segment, once its signatures are verified.
func (replay *replay) prepareSave() (saveState func()) {
	frontier := replay.tree.Frontier
	state := replay.state
	if replay.findFrontier(frontier.Size).Size != frontier.Size || state.Protocol > wire.Version {
		return func() {}
	}
	storeState := replay.getStateCache().prepareStore(frontier, state.prepareForCache())
	history := replay.history
	return func() {
		storeState()
		replay.saveHistory = func() {
			replay.getHistoryCache().deleteOldValues(keptHistoryCount)
			replay.getHistoryCache().prepareStore(frontier, history)()
		}
	}
}

// loadState moves replay to frontier if the cache has the state there. An inherited one counts only if the segments
// cannot give the exact one.
func (replay *replay) loadState(frontier auditlog.Frontier) (isFound bool) {
	saved := newLedgerState(replay.genesis) // The cached state has each of these hospitals and workstations too.
	isFound, isEarlier := replay.getStateCache().loadValue(frontier, saved)
	if !isFound || saved.RoundEpoch > replay.head.Epoch {
		return false
	}
	if isEarlier {
		saved.markInherited(replay.genesis.parsed.Version)
	}
	if saved.IsInherited && !replay.hasArchivedSegment(frontier.Size) {
		return false
	}
	if err := saved.restoreInvestigations(); err != nil {
		return false
	}
	replay.state = saved
	replay.history.FirstModelRound = saved.Domain.Round + 1
	replay.tree = newSampledTree(frontier, replay.genesis.witnessed.heads)
	return true
}

// skipVerifiedPrefix moves a new replay past the segments that this user has verified. The index of segments may be
// false, but then the remaining entries do not give the checkpoint's root.
func (replay *replay) skipVerifiedPrefix() {
	for _, record := range slices.Backward(replay.segmentRecords) {
		var history logHistory
		isFound, isEarlier := replay.getHistoryCache().loadValue(auditlog.Frontier(record), &history)
		if isEarlier {
			history.FirstModelRound = uint64(len(history.OpeningIndexes)) + 1
		}
		if !isFound || history.FirstModelRound != 0 && !replay.hasArchivedSegment(record.Size) {
			continue
		}
		epochEnds := slices.DeleteFunc(slices.Clone(replay.epochEnds), func(end auditlog.Head) bool {
			return end.Size > record.Size
		})
		isLoaded := slices.Equal(history.EpochEnds, epochEnds) && replay.loadState(auditlog.Frontier(record))
		if isLoaded {
			replay.history = history
			return
		}
	}
}

// sampleSkippedHeads adds the roots at the witnessed heads that precede the start of tree.
func (directory *logDirectory) sampleSkippedHeads(ctx context.Context, tree *sampledTree) error {
	for _, witnessed := range directory.genesis.witnessed.heads {
		if _, isSampled := tree.roots[witnessed.head.Size]; !isSampled && witnessed.head.Size > 0 {
			prefix, err := directory.provePrefix(ctx, witnessed.head.Size)
			if err != nil {
				return err
			}
			tree.roots[witnessed.head.Size] = prefix.Root
		}
	}
	return nil
}

// visitEntries passes visit the entries in [start, end) of a verified log, and those before them back to the nearest
// cached state. What visit collects is unverified until this succeeds, because the files may have changed.
func (directory *logDirectory) visitEntries(ctx context.Context, start, end int64, visit visitor) error {
	replay := newReplay(directory)
	for _, record := range slices.Backward(directory.segmentRecords) {
		isLoaded := record.Size <= start && replay.loadState(auditlog.Frontier(record))
		if isLoaded {
			break
		}
	}
	reader, err := directory.openEntries(ctx, replay.tree.Size, 0)
	if err != nil {
		return err
	}
	defer reader.close()
	for replay.tree.Size < end {
		lines, err := readWindow(reader, end)
		if err == nil {
			err = replay.applyWindow(lines, visit)
		}
		if err != nil {
			return err
		}
	}
	prefix, err := directory.provePrefix(ctx, end)
	if err == nil && prefix.Root != replay.tree.GetRoot() {
		return fmt.Errorf("%w: the first %d entries do not lead to the checkpoint's root", ErrTampered, end)
	}
	return err
}

// visitRound is visitEntries for the entries of round.
func (replay *replay) visitRound(ctx context.Context, round uint64, visit visitor) error {
	return replay.visitEntries(ctx, replay.findOpening(round), replay.findOpening(round+1), visit)
}
