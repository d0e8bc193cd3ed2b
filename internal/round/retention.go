package round

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// retentionTiers keep the first model of each of the latest periodCount periods that have one. Periods without a
// model do not count, so a pause deletes nothing. Each period is a multiple of the one before it.
var retentionTiers = []struct {
	period      time.Duration
	periodCount int
}{{time.Hour, 24}, {24 * time.Hour, 30}, {30 * 24 * time.Hour, math.MaxInt}}

func newRetainedModel(
	round uint64, digest wire.Digest, members *membership.Membership, unixMillis int64,
) protocol.RetainedModel {
	encoding := wire.Encode(&members.Manifest)
	return protocol.RetainedModel{
		Round: round, Digest: digest, Manifest: wire.HashBytes(encoding), UnixMillis: unixMillis,
		MaxSizeBytes: max(members.Manifest.GetFileSize(), len(encoding)), Optimizer: members.Settings.GetOptimizer(),
	}
}

// retainArtifacts sets the retained rounds and models of next, which already has the decisions of the ended round.
func (state *State) retainArtifacts(next *Snapshot, models []protocol.RetainedModel) {
	result := state.Result
	next.Published = slices.Clone(state.StudyState.Published)
	if result.Outcome == auditlog.OutcomePublished {
		sizeBytes := getMaxArtifactBytes(state.Membership)
		published := PublishedRound{state.Domain.Round, result.AggregateDigest, result.ModelDigest, sizeBytes}
		next.Published = append(next.Published, published)
	}
	next.Published = next.Published[max(0, len(next.Published)-next.Membership.Settings.RetainedRounds):]
	next.Models = next.selectRetainedModels(models)
}

// selectRetainedModels returns the elements of models, which is in order of time, that snapshot must keep.
func (snapshot *Snapshot) selectRetainedModels(models []protocol.RetainedModel) (retained []protocol.RetainedModel) {
	isRequired := map[wire.Digest]bool{snapshot.Model: true}
	for _, published := range snapshot.Published {
		isRequired[published.Model] = true
	}
	for _, digest := range snapshot.listPins() {
		isRequired[digest] = true
	}
	startsPeriod := make([]bool, len(models))
	for _, tier := range retentionTiers {
		periodMillis := tier.period.Milliseconds()
		remainingCount := tier.periodCount
		for index := len(models) - 1; index >= 0 && remainingCount > 0; index-- {
			if index == 0 || models[index-1].UnixMillis/periodMillis != models[index].UnixMillis/periodMillis {
				startsPeriod[index] = true
				remainingCount--
			}
		}
	}
	isEntryRequired := snapshot.markRequiredEntries(models)
	for index, candidate := range slices.Backward(models) {
		isRestorable := candidate.IsBest || candidate.IsRestored ||
			snapshot.Governance.IsRollbackTarget(candidate.GetReference())
		if isRestorable || candidate.IsReplaced || startsPeriod[index] || isRequired[candidate.Digest] ||
			isEntryRequired[index] {
			retained = append(retained, candidate)
			// Training can return to a digest again and again, which must not make the list grow.
			delete(isRequired, candidate.Digest)
		}
	}
	slices.Reverse(retained)
	return retained
}

// markRequiredEntries marks each of models that is recent, a replacement, or the first with a pinned digest. A digest
// alone does not identify those, because entries with one digest can differ in their manifest and state.
func (snapshot *Snapshot) markRequiredEntries(models []protocol.RetainedModel) []bool {
	isRequired := make([]bool, len(models))
	if snapshot.IsProtocol3() {
		return isRequired
	}
	isPinned := map[wire.Digest]bool{}
	for _, digest := range snapshot.listPins() {
		isPinned[digest] = true
	}
	for index, candidate := range models {
		isRecent := len(snapshot.Published) > 0 &&
			max(candidate.Round+1, candidate.EndRound) > snapshot.Published[0].Round
		isReplacement := index > 0 && models[index-1].IsReplaced
		isRequired[index] = isRecent || isReplacement || isPinned[candidate.Digest]
		delete(isPinned, candidate.Digest)
	}
	return isRequired
}

// listPins returns the digests that are pinned, or proposed for a pin.
func (snapshot *Snapshot) listPins() []wire.Digest {
	return slices.Concat(snapshot.Membership.PinnedModels, snapshot.Governance.ListProposedPins())
}

// ListModels returns the retained models, oldest first; the last is the current one. The caller must not modify them.
func (snapshot *Snapshot) ListModels() []protocol.RetainedModel {
	if len(snapshot.Models) > 0 {
		return snapshot.Models
	}
	return []protocol.RetainedModel{newRetainedModel(0, snapshot.Model, &snapshot.Membership, snapshot.UnixMillis)}
}

// ListArtifacts returns the digests of the models, optimizer states, aggregates and manifests that a validator keeps,
// most urgent first. A digest may occur more than once.
func (state *State) ListArtifacts() []wire.Digest {
	digests := []wire.Digest{state.StudyState.Model}
	if state.StudyState.OptimizerState != (wire.Digest{}) {
		digests = append(digests, state.StudyState.OptimizerState)
	}
	for _, published := range slices.Backward(state.StudyState.Published) {
		digests = append(digests, published.Aggregate, published.Model)
	}
	var laterManifest wire.Digest
	for _, retained := range slices.Backward(state.Models) {
		digests = append(digests, retained.Digest)
		if retained.Manifest != laterManifest && retained.Manifest != (wire.Digest{}) {
			digests = append(digests, retained.Manifest)
		}
		laterManifest = retained.Manifest
		if retained.OptimizerState != (wire.Digest{}) {
			digests = append(digests, retained.OptimizerState)
		}
	}
	return digests
}
