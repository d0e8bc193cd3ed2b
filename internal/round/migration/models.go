package migration

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// retainedPeriodCounts states for how many of the latest periods of each length the first model is kept.
var retainedPeriodCounts = map[time.Duration]int{time.Hour: 24, 24 * time.Hour: 30, 30 * 24 * time.Hour: math.MaxInt}

var optimizerMomentCounts = map[model.Algorithm]int{model.FedAvgM: 1, model.FedAdam: 2}

type publishedRound struct {
	Round            uint64
	Aggregate, Model wire.Digest
	MaxSizeBytes     int
}

type retainedModel struct {
	protocol.RetainedModel
	// NormLevel applies to all tensors. NormLevels is empty except in encodeCurrentFields.
	NormLevel uint8 `cbor:"norm_level,omitempty"`
}

// findRollbackTarget returns the element of models that change restores, or nil.
func findRollbackTarget(models []retainedModel, change *governance.Change) *retainedModel {
	for index, retained := range models {
		if change.Kind == governance.RollBack && retained.GetReference() == change.GetModelReference() {
			return &models[index]
		}
	}
	return nil
}

// newRetainedModel describes a model of members that became the global one just before current.
func (current *snapshot) newRetainedModel(digest wire.Digest, members *membership.Membership) retainedModel {
	encoding := wire.Encode(&members.Manifest)
	return retainedModel{RetainedModel: protocol.RetainedModel{
		Round: current.Domain.Round - 1, UnixMillis: current.UnixMillis, Optimizer: members.Settings.GetOptimizer(),
		Digest: digest, Manifest: wire.HashBytes(encoding),
		MaxSizeBytes: max(members.Manifest.GetFileSize(), len(encoding)),
	}}
}

func (current *snapshot) getCurrentModel() retainedModel {
	models := current.listModels()
	return models[len(models)-1]
}

// listModels returns a copy of the retained models, oldest first. It derives them for a snapshot of the genesis or of
// version 1, which has none.
func (current *snapshot) listModels() (models []retainedModel) {
	if len(current.Models) > 0 {
		return slices.Clone(current.Models)
	}
	latest := current.newRetainedModel(current.Model, &current.Membership)
	for index, published := range current.Published {
		trained := latest
		trained.Round = published.Round
		trained.Digest = published.Model
		trained.MaxSizeBytes = max(trained.MaxSizeBytes, published.MaxSizeBytes)
		trained.IsTrained = true
		endRound := current.Domain.Round
		if current.mayHaveReplacedModel(published.Round, endRound) {
			trained.Manifest = wire.Digest{}
		}
		if index+1 < len(current.Published) {
			endRound = current.Published[index+1].Round
		}
		trained.IsReplaced = current.mayHaveReplacedModel(published.Round, endRound)
		models = append(models, trained)
	}
	if len(models) == 0 || models[len(models)-1].IsReplaced {
		models = append(models, latest)
	}
	return models
}

// mayHaveReplacedModel reports that a proposal replaced the model after a round in [startRound, endRound), or that the
// state no longer holds all decisions since startRound.
func (current *snapshot) mayHaveReplacedModel(startRound, endRound uint64) bool {
	state := &current.Governance
	lacksDecisions := state.ProposalCount > uint64(len(state.Open)+len(state.Closed))
	isReplacement := func(closed governance.Proposal) bool {
		return closed.Change.Kind == governance.SetModel && closed.Outcome == auditlog.OutcomeApplied &&
			closed.Round >= startRound && closed.Round < endRound
	}
	return lacksDecisions && startRound <= state.Closed[0].Round || slices.ContainsFunc(state.Closed, isReplacement)
}

// carryModel sets all that next holds about the global model and its predecessors in version 2.
func (round *Round) carryModel(next *snapshot, replacement *governance.Change) {
	models := round.listModelsWithResult(next)
	if replacement != nil {
		models[len(models)-1].IsReplaced = true
		added := next.newRetainedModel(next.Model, &next.Membership)
		if target := findRollbackTarget(models, replacement); target != nil {
			target.IsRestored = true
			added.AppliedRoundCount = target.AppliedRoundCount
			added.NormLevel = target.NormLevel
			added.Optimizer = target.Optimizer
			added.OptimizerState = target.OptimizerState
			added.MaxSizeBytes = target.MaxSizeBytes
			added.IsTrained = target.IsTrained
		}
		models = append(models, added)
	}
	next.NormLevel = round.computeNextNormLevel()
	algorithm := round.members.Settings.GetOptimizer().Algorithm
	if current := models[len(models)-1]; replacement != nil || round.result.IsModelApplied {
		next.NormLevel = current.NormLevel
		next.OptimizerState = current.OptimizerState
		algorithm = current.Optimizer.Algorithm
	}
	if next.Membership.Settings.GetOptimizer().Algorithm != algorithm {
		next.OptimizerState = wire.Digest{}
	}
	next.Evaluation = protocol.EvaluationSummary{}
	if replacement == nil && getFirstMetric(&next.Membership) == getFirstMetric(round.members) {
		next.Evaluation = round.evaluation
	}
	next.retainModels(models)
}

func getFirstMetric(members *membership.Membership) model.Metric {
	return append(members.Settings.ListMetrics(), model.Metric{})[0]
}

func (round *Round) listModelsWithResult(next *snapshot) []retainedModel {
	models := round.start.listModels()
	if round.result.ModelDigest != round.start.Model {
		models = append(models, next.newRetainedModel(round.result.ModelDigest, round.members))
		models[len(models)-1].IsTrained = true
	}
	if last := &models[len(models)-1]; round.result.IsModelApplied {
		last.AppliedRoundCount = round.start.getCurrentModel().AppliedRoundCount + 1
		last.NormLevel = round.computeNextNormLevel()
		last.Optimizer = round.members.Settings.GetOptimizer()
		last.OptimizerState = round.result.OptimizerStateDigest
		momentBytes := 4 * round.members.Manifest.CountParameters()
		last.MaxSizeBytes = max(last.MaxSizeBytes, 8+optimizerMomentCounts[last.Optimizer.Algorithm]*momentBytes)
	}
	for index, retained := range models {
		isBestOf := func(summary protocol.EvaluationSummary) bool {
			return retained.Digest == summary.BestModel && retained.Round == summary.BestRound
		}
		models[index].IsBest = isBestOf(round.evaluation) || retained.IsBest && !isBestOf(round.start.Evaluation)
	}
	return models
}

func (next *snapshot) retainModels(models []retainedModel) {
	required := slices.Concat([]wire.Digest{next.Model}, next.Membership.PinnedModels,
		next.Governance.ListProposedPins())
	for _, published := range next.Published {
		required = append(required, published.Model)
	}
	startsPeriod := make([]bool, len(models))
	for period, remainingCount := range retainedPeriodCounts {
		periodMillis := period.Milliseconds()
		for index := len(models) - 1; index >= 0 && remainingCount > 0; index-- {
			if index == 0 || models[index-1].UnixMillis/periodMillis != models[index].UnixMillis/periodMillis {
				startsPeriod[index] = true
				remainingCount--
			}
		}
	}
	next.Models = nil
	for index, candidate := range slices.Backward(models) {
		if candidate.IsBest || candidate.IsRestored || candidate.IsReplaced || startsPeriod[index] ||
			slices.Contains(required, candidate.Digest) || next.Governance.IsRollbackTarget(candidate.GetReference()) {
			next.Models = append(next.Models, candidate)
			required = slices.DeleteFunc(required, func(digest wire.Digest) bool { return digest == candidate.Digest })
		}
	}
	slices.Reverse(next.Models)
}
