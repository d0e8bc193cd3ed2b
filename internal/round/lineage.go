package round

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func (context *Context) getCurrentModel() protocol.RetainedModel {
	return context.Models[len(context.Models)-1]
}

// advanceModel gives next the result of the ended round.
func (state *State) advanceModel(next *StudyState) {
	result := state.Result
	next.Model = result.ModelDigest
	next.ReportHistory = state.reportHistory
	next.Models = state.listModelsWithResult()
	state.markBestModel(next.Models)
	next.Evaluation = state.evaluation
	next.setAdaptiveEncoding(state.computeNextEncoding())
	if result.Outcome == auditlog.OutcomePublished {
		next.Published = append(slices.Clip(next.Published), PublishedRound{
			state.Domain.Round, result.AggregateDigest, result.ModelDigest,
			max(getMaxArtifactBytes(state.Membership), state.getAggregateBytes()),
		})
	}
	if !result.IsModelApplied {
		return
	}
	next.OptimizerState = result.OptimizerStateDigest
	next.Steps = append(slices.Clip(next.Steps), protocol.ModelStep{
		Base: state.StudyState.Model, BaseState: state.StudyState.OptimizerState,
		Aggregate: result.AggregateDigest, Model: result.ModelDigest, State: result.OptimizerStateDigest,
		Optimizer: state.Study.Settings.GetOptimizer(), Encoding: state.GetEncoding(),
		Credited: state.Roster.sumWeights(state.listCredited()),
		Test:     model.NormTest{Norm: result.AggregateNorm, Budget: result.NormBudget, IsPassed: true},
	})
}

// applyModelChanges applies the ended round's decisions to next, whose settings were previous. replacement is the one
// that has replaced the model, or nil. A new model, a rollback or another first metric starts a new comparison.
func (state *State) applyModelChanges(next StudyView, previous *membership.Settings, replacement *governance.Change) {
	settings := &next.Membership.Settings
	algorithm := previous.GetOptimizer().Algorithm
	if replacement != nil {
		added := state.appendReplacement(next, replacement)
		next.Model = added.Digest
		next.setAdaptiveEncoding(AdaptiveEncoding{Levels: added.NormLevels})
		next.OptimizerState = added.OptimizerState
		next.Steps = nil
		algorithm = added.Optimizer.Algorithm
	}
	if settings.GetOptimizer().Algorithm != algorithm {
		next.OptimizerState = wire.Digest{}
	}
	if replacement != nil || getFirstMetric(settings) != getFirstMetric(previous) {
		next.Evaluation = protocol.EvaluationSummary{}
	}
}

// appendModel makes added the current one of models, which the caller owns.
func (state *State) appendModel(
	models []protocol.RetainedModel, added protocol.RetainedModel,
) []protocol.RetainedModel {
	models[len(models)-1].EndRound = state.Domain.Round
	return append(models, added)
}

// listModelsWithResult returns a copy of the retained models whose last is the result of the ended round.
func (state *State) listModelsWithResult() []protocol.RetainedModel {
	result := state.Result
	models := slices.Clone(state.Models)
	// A step can be too small to change the digest. It still counts, and changes the optimizer's state.
	if result.ModelDigest != state.StudyState.Model || result.IsModelApplied && !state.Snapshot.IsProtocol3() {
		trained := newRetainedModel(state.Domain.Round, result.ModelDigest, state.Membership, state.UnixMillis)
		trained.IsTrained = true
		models = state.appendModel(models, trained)
	}
	if result.IsModelApplied {
		last := &models[len(models)-1]
		last.AppliedRoundCount = state.getCurrentModel().AppliedRoundCount + 1
		last.NormLevels = state.computeRetainedLevels()
		last.Optimizer = state.Study.Settings.GetOptimizer()
		last.OptimizerState = result.OptimizerStateDigest
		stateSizeBytes := last.Optimizer.GetStateSize(state.Study.Manifest.CountParameters())
		last.MaxSizeBytes = max(last.MaxSizeBytes, stateSizeBytes)
	}
	return models
}

// appendReplacement appends and returns the model that change, a new model or a rollback, has made the global one.
func (state *State) appendReplacement(next StudyView, change *governance.Change) protocol.RetainedModel {
	models := slices.Clone(next.Models)
	models[len(models)-1].IsReplaced = true
	added := newRetainedModel(state.Domain.Round, change.Model, next.Membership, state.UnixMillis)
	if change.Kind == governance.RollBack {
		state.restoreModel(&added, models, change)
	}
	next.Models = state.appendModel(models, added)
	return added
}

// restoreModel gives added the training state of the target of change, a rollback to one of models.
func (state *State) restoreModel(
	added *protocol.RetainedModel, models []protocol.RetainedModel, change *governance.Change,
) {
	// The proposal was checked against the retained models, and has kept its target among them.
	references := listModelReferences(models)
	index := slices.Index(references, change.GetModelReference())
	// A round's result and its replacement can be equal in all three fields. The latter is the round's model.
	if !state.Snapshot.IsProtocol3() && slices.Contains(references[index+1:], references[index]) {
		index++
	}
	target := &models[index]
	target.IsRestored = true
	added.AppliedRoundCount = target.AppliedRoundCount
	added.NormLevels = target.NormLevels
	added.Optimizer = target.Optimizer
	added.OptimizerState = target.OptimizerState
	added.MaxSizeBytes = target.MaxSizeBytes
	added.IsTrained = target.IsTrained
}

func listModelReferences(models []protocol.RetainedModel) []governance.ModelReference {
	references := make([]governance.ModelReference, len(models))
	for index, retained := range models {
		references[index] = retained.GetReference()
	}
	return references
}
