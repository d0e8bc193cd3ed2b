package artifact

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// maxUntriedCount bounds the downloads of a plan for which some source has yet to be asked, and so the work of an
// update while thousands of retained artifacts are missing.
const maxUntriedCount = 2 * maxHistoryStepCount

// Lineage holds the steps that lead to the current model of one study, whose rules are Manifest.
type Lineage struct {
	Study    membership.StudyID
	Manifest *model.Manifest
	Steps    []protocol.ModelStep
	// OmitsState is set if the plan does not ask for the optimizer's state.
	OmitsState bool
}

// route is a way to an artifact: the downloads that it needs in order, and their bytes.
type route struct {
	downloads []wire.Digest
	sizeBytes int
	// firstStep is the next step to apply, or nil.
	firstStep *protocol.ModelStep
	manifest  *model.Manifest
}

func (first route) concat(second route) route {
	first.downloads = slices.Concat(first.downloads, second.downloads)
	first.sizeBytes += second.sizeBytes
	return first
}

// application gathers the inputs of one step.
type application struct {
	step     protocol.ModelStep
	manifest *model.Manifest
	// inputs has an element for each artifact whose read has begun, which is nil until that has ended.
	inputs    map[wire.Digest][]byte
	isRunning bool
}

// planSteps returns the artifacts that the plan needs from peers, and advances the step of the most urgent artifact
// that has one.
func (downloader *Downloader) planSteps() (digests []wire.Digest) {
	plan := &downloader.plan
	maps.DeleteFunc(downloader.fileSizes, func(manifest *model.Manifest, _ int) bool {
		return !slices.ContainsFunc(plan.Lineages, func(lineage Lineage) bool { return lineage.Manifest == manifest })
	})
	var first route
	untriedCount := 0
	for _, digest := range plan.Digests {
		// The owner computes a model or a state from its base, so the download of that keeps its position.
		if slices.Contains(plan.Computed, digest) {
			digest = plan.findBase(digest)
		}
		if downloader.isExpected(digest) {
			continue
		}
		if download := downloader.downloads[digest]; download == nil || download.passCount == 0 {
			untriedCount++
		}
		if untriedCount > maxUntriedCount {
			break
		}
		best := downloader.selectRoute(digest)
		digests = append(digests, best.downloads...)
		if first.firstStep == nil {
			first = best
		}
	}
	downloader.advanceStep(first.firstStep, first.manifest)
	return digests
}

func (downloader *Downloader) selectRoute(digest wire.Digest) route {
	for _, lineage := range downloader.plan.Lineages {
		for index, step := range slices.Backward(lineage.Steps) {
			if digest == step.Model || digest == step.State {
				// Without the optimizer's state no aggregate is of use, and each round would replace the whole model.
				needsState := digest == step.State ||
					downloader.histories[lineage.Study].missedCount >= maxMissedModelCount
				return downloader.findRoute(lineage, index, digest == step.Model, needsState)
			}
		}
	}
	return route{downloads: []wire.Digest{digest}}
}

func (plan *Plan) hasStep(isMatch func(protocol.ModelStep) bool) bool {
	return slices.ContainsFunc(plan.Lineages, func(lineage Lineage) bool {
		return slices.ContainsFunc(lineage.Steps, isMatch)
	})
}

// findBase returns the model or the optimizer's state from which a step leads to the one with digest, or zero.
func (plan *Plan) findBase(digest wire.Digest) (base wire.Digest) {
	for _, lineage := range plan.Lineages {
		for _, step := range lineage.Steps {
			if step.Model == digest {
				base = step.Base
			} else if step.State == digest {
				base = step.BaseState
			}
		}
	}
	return base
}

func (plan *Plan) isInSteps(digest wire.Digest) bool {
	return plan.hasStep(func(step protocol.ModelStep) bool {
		return slices.Contains([]wire.Digest{step.Base, step.BaseState, step.Aggregate, step.Model, step.State}, digest)
	})
}

// isExpected reports whether the artifact with digest needs no download.
func (downloader *Downloader) isExpected(digest wire.Digest) bool {
	return digest == wire.Digest{} || downloader.Holder.Has(digest) || downloader.Holder.IsWriting(digest) ||
		slices.Contains(downloader.plan.Computed, digest)
}

// findRoute returns the cheaper way to the selected results of the step at index: their download, or that step.
func (downloader *Downloader) findRoute(lineage Lineage, index int, needsModel, needsState bool) route {
	manifest, steps := lineage.Manifest, lineage.Steps
	step := &steps[index]
	direct := downloader.routeDirectly(manifest, step.Optimizer, step.Model, step.State, needsModel, needsState)
	if len(direct.downloads) == 0 || downloader.failedSteps[step.Aggregate] {
		return direct
	}
	hasState := step.BaseState != wire.Digest{}
	derived := downloader.routeDirectly(manifest, step.Optimizer, step.Base, step.BaseState, true, hasState)
	if index > 0 && steps[index-1].Model == step.Base && (!hasState || steps[index-1].State == step.BaseState) {
		derived = downloader.findRoute(lineage, index-1, true, hasState)
	}
	if derived.firstStep == nil {
		derived.firstStep = step
		derived.manifest = manifest
	}
	derived = derived.concat(downloader.routeDownload(step.Aggregate, step.EstimateAggregateSize(manifest)))
	if derived.sizeBytes < direct.sizeBytes {
		return derived
	}
	return direct
}

func (downloader *Downloader) routeDirectly(
	manifest *model.Manifest, optimizer model.Optimizer, modelDigest, stateDigest wire.Digest,
	needsModel, needsState bool,
) (direct route) {
	if needsModel && !downloader.isExpected(modelDigest) {
		direct = downloader.routeDownload(modelDigest, downloader.getFileSize(manifest))
	}
	if needsState {
		stateBytes := optimizer.GetStateSize(manifest.CountParameters())
		direct = direct.concat(downloader.routeDownload(stateDigest, stateBytes))
	}
	return direct
}

// getFileSize remembers the size, because it follows from the layout of all tensors.
func (downloader *Downloader) getFileSize(manifest *model.Manifest) int {
	if downloader.fileSizes[manifest] == 0 {
		downloader.fileSizes[manifest] = manifest.GetFileSize()
	}
	return downloader.fileSizes[manifest]
}

// routeDownload counts only what is still missing of the sizeBytes in which the artifact with digest travels.
func (downloader *Downloader) routeDownload(digest wire.Digest, sizeBytes int) route {
	if downloader.isExpected(digest) {
		return route{}
	}
	download, transitBytes := downloader.downloads[digest], windowSize*getPieceSize(sizeBytes)
	if download != nil && download.assembly != nil && !download.assembly.isRestoring() {
		sizeBytes -= sizeBytes * (100_000 * download.assembly.receivedBytes / download.assembly.sizeBytes) / 100_000
	} else {
		sizeBytes -= downloader.pieces.artifactBytes[digest]
	}
	// Another route would cancel the pieces in transit, so none would arrive on a link that takes longer than a round.
	if download != nil && (download == downloader.current || download.assembly != nil) {
		sizeBytes -= transitBytes
	}
	sizeBytes = max(sizeBytes, 1)
	if download != nil {
		// Two routes to a lost artifact take turns.
		sizeBytes += download.deniedPassCount * protocol.MaxModelStepCount * downloader.plan.MaxSizeBytes
	}
	return route{downloads: []wire.Digest{digest}, sizeBytes: sizeBytes}
}

// advanceStep reads the inputs of step, which may be nil, while its aggregate arrives, and then applies it.
func (downloader *Downloader) advanceStep(step *protocol.ModelStep, manifest *model.Manifest) {
	current := downloader.application
	if current != nil && current.isRunning {
		return
	}
	if step == nil {
		downloader.application = nil
		return
	}
	if current == nil || current.step.Encoding.Round != step.Encoding.Round || current.step.Model != step.Model {
		current = &application{step: *step, manifest: manifest, inputs: map[wire.Digest][]byte{}}
		downloader.application = current
	}
	isComplete := true
	for _, digest := range []wire.Digest{step.Base, step.BaseState, step.Aggregate} {
		data, isRead := current.inputs[digest]
		isComplete = isComplete && (data != nil || digest == wire.Digest{})
		if isRead || !downloader.Holder.Has(digest) {
			continue
		}
		current.inputs[digest] = nil
		read := downloader.Holder.ReadCopy
		if digest == step.Aggregate {
			read = downloader.Holder.Read
		}
		read(digest, func(data []byte) {
			current.inputs[digest] = data
			if data == nil {
				delete(current.inputs, digest)
			}
			downloader.RequestUpdate(0)
		})
	}
	if isComplete {
		downloader.applyStep(current)
	}
}

func (downloader *Downloader) applyStep(current *application) {
	current.isRunning = true
	step := &current.step
	base := model.TrainingState{Model: current.inputs[step.Base], OptimizerState: current.inputs[step.BaseState]}
	aggregate := current.inputs[step.Aggregate]
	downloader.Host.Go(func() func() {
		next, err := step.Apply(current.manifest, base, aggregate)
		return func() {
			downloader.application = nil
			downloader.RequestUpdate(0)
			if err != nil {
				downloader.failedSteps[step.Aggregate] = true
				downloader.Logger.Warn("the model is downloaded whole instead of computed", "cause", err)
				return
			}
			downloader.storeArtifact(step.Model, next.Model, false)
			if next.OptimizerState != nil {
				downloader.storeArtifact(step.State, next.OptimizerState, false)
			}
		}
	})
}
