package round

import (
	"math"
	"slices"
	"time"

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

// pruneArtifacts drops the rounds, steps and models that view, a study of snapshot, need not keep.
func (snapshot *Snapshot) pruneArtifacts(view StudyView) {
	view.Published = view.Published[max(0, len(view.Published)-view.Membership.Settings.RetainedRounds):]
	view.Models = snapshot.selectRetainedModels(view)
	steps := slices.Clone(view.Steps[max(0, len(view.Steps)-protocol.MaxModelStepCount):])
	view.Steps = slices.DeleteFunc(steps, func(step protocol.ModelStep) bool {
		return len(view.Published) == 0 || step.Encoding.Round < view.Published[0].Round
	})
}

// selectRetainedModels returns the elements of view.Models, which is in order of time, that must be kept.
func (snapshot *Snapshot) selectRetainedModels(view StudyView) (retained []protocol.RetainedModel) {
	models := view.Models
	isRequired := map[wire.Digest]bool{view.Model: true}
	for _, published := range view.Published {
		isRequired[published.Model] = true
	}
	for _, digest := range snapshot.listPins(view) {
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
	isEntryRequired := snapshot.markRequiredEntries(view)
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

// markRequiredEntries marks each model that is recent, a replacement, or the first with a pinned digest. A digest
// alone does not identify those, because entries with one digest can differ in their manifest and state.
func (snapshot *Snapshot) markRequiredEntries(view StudyView) []bool {
	models := view.Models
	isRequired := make([]bool, len(models))
	if snapshot.IsProtocol3() {
		return isRequired
	}
	isPinned := map[wire.Digest]bool{}
	for _, digest := range snapshot.listPins(view) {
		isPinned[digest] = true
	}
	for index, candidate := range models {
		isRecent := len(view.Published) > 0 &&
			max(candidate.Round+1, candidate.EndRound) > view.Published[0].Round
		isReplacement := index > 0 && models[index-1].IsReplaced
		isRequired[index] = isRecent || isReplacement || isPinned[candidate.Digest]
		delete(isPinned, candidate.Digest)
	}
	return isRequired
}

// listPins returns the digests that are pinned, proposed for a pin, or being evaluated.
func (snapshot *Snapshot) listPins(view StudyView) []wire.Digest {
	return slices.Concat(view.Membership.PinnedModels, snapshot.Governance.ListProposedPins(),
		snapshot.Membership.ListEvaluatedModels(view.Membership.GetID()))
}

func (snapshot *Snapshot) countRetainedModels() int {
	count := len(snapshot.Models)
	for _, study := range snapshot.StudyStates {
		count += len(study.Get().Models)
	}
	return count
}

// getMaxRetainedBytes bounds the size of each result of ListArtifacts.
func (snapshot *Snapshot) getMaxRetainedBytes() (sizeBytes int) {
	for _, view := range snapshot.ListStudies() {
		for _, published := range view.Published {
			sizeBytes = max(sizeBytes, published.MaxSizeBytes)
		}
		for _, retained := range snapshot.ListStudyModels(view.Membership.GetID()) {
			sizeBytes = max(sizeBytes, retained.MaxSizeBytes)
		}
		if terms := view.Membership.Terms; terms != nil {
			sizeBytes = max(sizeBytes, terms.TrainerSizeBytes)
		}
	}
	return sizeBytes
}

// ListArtifacts returns ListStudyArtifacts of all studies, which a validator keeps, with the round's study first.
func (state *State) ListArtifacts() []wire.Digest {
	digests := state.Snapshot.ListStudyArtifacts(state.Study.GetID())
	for _, study := range state.Membership.ListStudies() {
		if study.GetID() != state.Study.GetID() {
			digests = append(digests, state.Snapshot.ListStudyArtifacts(study.GetID())...)
		}
	}
	return digests
}

// ListStudyArtifacts returns the digests of the models, optimizer states, aggregates, manifests, trainer and evaluated
// model of study id, most urgent first. A digest may occur more than once.
func (snapshot *Snapshot) ListStudyArtifacts(id membership.StudyID) []wire.Digest {
	view, isFound := snapshot.GetStudy(id)
	if !isFound {
		return nil
	}
	digests := []wire.Digest{view.Model, view.OptimizerState}
	if terms := view.Membership.Terms; terms != nil {
		digests = append(digests, terms.Trainer)
		if terms.Query != nil && !view.Membership.IsEnded {
			digests = append(digests, terms.Query.EvaluatedModel)
		}
	}
	for _, published := range slices.Backward(view.Published) {
		digests = append(digests, published.Aggregate, published.Model)
	}
	var laterManifest wire.Digest
	for _, retained := range slices.Backward(snapshot.ListStudyModels(id)) {
		digests = append(digests, retained.Digest)
		if retained.Manifest != laterManifest {
			digests = append(digests, retained.Manifest)
		}
		laterManifest = retained.Manifest
		digests = append(digests, retained.OptimizerState)
	}
	return slices.DeleteFunc(digests, func(digest wire.Digest) bool { return digest == wire.Digest{} })
}
