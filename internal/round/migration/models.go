package migration

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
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
	Round             uint64      `cbor:"round"`
	Digest            wire.Digest `cbor:"model_digest"`
	Manifest          wire.Digest `cbor:"manifest_digest,omitzero"`
	UnixMillis        int64       `cbor:"unix_millis"`
	MaxSizeBytes      int         `cbor:"max_size_bytes"`
	IsTrained         bool        `cbor:"trained"`
	IsReplaced        bool        `cbor:"replaced"`
	IsRestored        bool        `cbor:"restored,omitempty"`
	IsBest            bool        `cbor:"best,omitempty"`
	AppliedRoundCount uint64      `cbor:"applied_round_count,omitempty"`
	NormLevel         uint8       `cbor:"norm_level,omitempty"`
	// NormLevels is empty except in encodeCurrentFields.
	NormLevels     []uint8         `cbor:"norm_levels,omitempty"`
	Optimizer      model.Optimizer `cbor:"optimizer,omitzero"`
	OptimizerState wire.Digest     `cbor:"optimizer_state_digest,omitzero"`
}

// newRetainedModel describes a model of members that became the global one just before current.
func (current *snapshot) newRetainedModel(digest wire.Digest, members *membership.Membership) retainedModel {
	encoding := wire.Encode(&members.Manifest)
	return retainedModel{
		Round: current.Domain.Round - 1, UnixMillis: current.UnixMillis, Optimizer: members.Settings.GetOptimizer(),
		Digest: digest, Manifest: wire.HashBytes(encoding),
		MaxSizeBytes: max(members.Manifest.GetFileSize(), len(encoding)),
	}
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
		if current.Governance.mayHaveReplacedModel(published.Round, endRound) {
			trained.Manifest = wire.Digest{}
		}
		if index+1 < len(current.Published) {
			endRound = current.Published[index+1].Round
		}
		trained.IsReplaced = current.Governance.mayHaveReplacedModel(published.Round, endRound)
		models = append(models, trained)
	}
	if len(models) == 0 || models[len(models)-1].IsReplaced {
		models = append(models, latest)
	}
	return models
}

// mayHaveReplacedModel reports that a proposal replaced the model after a round in [startRound, endRound), or that the
// state no longer holds all decisions since startRound.
func (state *governanceState) mayHaveReplacedModel(startRound, endRound uint64) bool {
	lacksDecisions := state.ProposalCount > uint64(len(state.Open)+len(state.Closed))
	isReplacement := func(closed proposal) bool {
		return closed.Change.Kind == setModel && closed.Outcome == auditlog.OutcomeApplied &&
			closed.Round >= startRound && closed.Round < endRound
	}
	return lacksDecisions && startRound <= state.Closed[0].Round || slices.ContainsFunc(state.Closed, isReplacement)
}

// carryModel sets all that next holds about the global model and its predecessors in version 2.
func (round *Round) carryModel(next *snapshot) {
	models := round.listModelsWithResult(next)
	if round.replacement != nil {
		models[len(models)-1].IsReplaced = true
		added := next.newRetainedModel(next.Model, &next.Membership)
		if index := slices.IndexFunc(models, round.replacement.restoresModel); index >= 0 {
			target := &models[index]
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
	if current := models[len(models)-1]; round.replacement != nil || round.result.IsModelApplied {
		next.NormLevel = current.NormLevel
		next.OptimizerState = current.OptimizerState
		algorithm = current.Optimizer.Algorithm
	}
	if next.Membership.Settings.GetOptimizer().Algorithm != algorithm {
		next.OptimizerState = wire.Digest{}
	}
	next.Evaluation = evaluationSummary{}
	if round.replacement == nil && getFirstMetric(&next.Membership) == getFirstMetric(round.members) {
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
		isBestOf := func(summary evaluationSummary) bool {
			return retained.Digest == summary.BestModel && retained.Round == summary.BestRound
		}
		models[index].IsBest = isBestOf(round.evaluation) || retained.IsBest && !isBestOf(round.start.Evaluation)
	}
	return models
}

func (next *snapshot) retainModels(models []retainedModel) {
	required := append([]wire.Digest{next.Model}, next.Membership.PinnedModels...)
	for _, published := range next.Published {
		required = append(required, published.Model)
	}
	for _, open := range next.Governance.Open {
		if open.Change.Kind == pinModel {
			required = append(required, open.Change.Model)
		}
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
		isRestoredBy := func(open proposal) bool { return open.Change.restoresModel(candidate) }
		if candidate.IsBest || candidate.IsRestored || candidate.IsReplaced || startsPeriod[index] ||
			slices.Contains(required, candidate.Digest) || slices.ContainsFunc(next.Governance.Open, isRestoredBy) {
			next.Models = append(next.Models, candidate)
			required = slices.DeleteFunc(required, func(digest wire.Digest) bool { return digest == candidate.Digest })
		}
	}
	slices.Reverse(next.Models)
}
