package round

import (
	"slices"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func (context *Context) getCurrentModel() protocol.RetainedModel {
	return context.Models[len(context.Models)-1]
}

// carryModel sets all that next holds about the global model and its predecessors. next already has the decisions of
// the ended round, and replacement is the last of those that replaced the model, or nil.
func (state *State) carryModel(next *Snapshot, replacement *governance.Change) {
	models := state.listModelsWithResult()
	state.carryEvaluation(next, models, replacement != nil)
	if replacement != nil {
		models = state.appendReplacement(models, next, replacement)
	}
	if !state.Snapshot.IsProtocol3() {
		for index := len(state.Models); index < len(models); index++ {
			models[index-1].EndRound = state.Domain.Round
		}
	}
	current := models[len(models)-1]
	next.NormLevels = state.computeNextNormLevels()
	next.OptimizerState = state.StudyState.OptimizerState
	algorithm := state.Study.Settings.GetOptimizer().Algorithm
	if replacement != nil || state.Result.IsModelApplied {
		next.NormLevels = current.NormLevels
		next.OptimizerState = current.OptimizerState
		algorithm = current.Optimizer.Algorithm
	}
	if next.Membership.Settings.GetOptimizer().Algorithm != algorithm {
		next.OptimizerState = wire.Digest{}
	}
	state.retainArtifacts(next, models)
	next.Steps = nil
	if replacement == nil && !state.Snapshot.IsBeforeProtocol5() {
		next.Steps = state.listSteps(next.Published)
	}
}

// listSteps returns the latest steps, with that of the ended round, whose aggregates are among published.
func (state *State) listSteps(published []PublishedRound) []protocol.ModelStep {
	steps := slices.Clone(state.StudyState.Steps)
	if result := state.Result; result.IsModelApplied {
		steps = append(steps, protocol.ModelStep{
			Base: state.StudyState.Model, BaseState: state.StudyState.OptimizerState,
			Aggregate: result.AggregateDigest, Model: result.ModelDigest, State: result.OptimizerStateDigest,
			Optimizer: state.Study.Settings.GetOptimizer(), Encoding: state.GetEncoding(),
			Credited: state.Roster.sumWeights(state.listCredited()),
			Test:     model.NormTest{Norm: result.AggregateNorm, Budget: result.NormBudget, IsPassed: true},
		})
	}
	return slices.DeleteFunc(steps[max(0, len(steps)-protocol.MaxModelStepCount):], func(step protocol.ModelStep) bool {
		return len(published) == 0 || step.Encoding.Round < published[0].Round
	})
}

// listModelsWithResult returns a copy of the retained models whose last is the result of the ended round.
func (state *State) listModelsWithResult() []protocol.RetainedModel {
	result := state.Result
	models := slices.Clone(state.Models)
	// A step can be too small to change the digest. It still counts, and changes the optimizer's state.
	if result.ModelDigest != state.StudyState.Model || result.IsModelApplied && !state.Snapshot.IsProtocol3() {
		trained := newRetainedModel(state.Domain.Round, result.ModelDigest, state.Membership, state.UnixMillis)
		trained.IsTrained = true
		models = append(models, trained)
	}
	if result.IsModelApplied {
		last := &models[len(models)-1]
		last.AppliedRoundCount = state.getCurrentModel().AppliedRoundCount + 1
		last.NormLevels = state.computeNextNormLevels()
		last.Optimizer = state.Study.Settings.GetOptimizer()
		last.OptimizerState = result.OptimizerStateDigest
		stateSizeBytes := last.Optimizer.GetStateSize(state.Study.Manifest.CountParameters())
		last.MaxSizeBytes = max(last.MaxSizeBytes, stateSizeBytes)
	}
	return models
}

// appendReplacement appends the model that change, a new model or a rollback, has made the global one.
func (state *State) appendReplacement(
	models []protocol.RetainedModel, next *Snapshot, change *governance.Change,
) []protocol.RetainedModel {
	models[len(models)-1].IsReplaced = true
	added := newRetainedModel(state.Domain.Round, next.Model, &next.Membership, state.UnixMillis)
	if change.Kind != governance.RollBack {
		return append(models, added)
	}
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
	return append(models, added)
}

func listModelReferences(models []protocol.RetainedModel) []governance.ModelReference {
	references := make([]governance.ModelReference, len(models))
	for index, retained := range models {
		references[index] = retained.GetReference()
	}
	return references
}
