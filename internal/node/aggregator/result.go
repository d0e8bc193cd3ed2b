package aggregator

import (
	"errors"
	"slices"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// updateResult stores the artifacts once all stripes are known, and then votes for them.
func (aggregator *Aggregator) updateResult(hasStripes bool) {
	// The shard sums take memory too, so the model is read only once the quota is decoded.
	if !aggregator.isPublishing && (hasStripes || !aggregator.isDecoding(blockQuota)) {
		hasInputs := aggregator.loadInputs()
		if hasInputs && hasStripes {
			aggregator.publish()
		}
	}
	// Other validators may supply every stripe, but the seed comes only from the own recovery of the secrets.
	hasSeed := aggregator.masks != nil
	// The ledger records the release of the shares before the result that they open.
	isReleaseOrdered := aggregator.State.CountRecoveryMessages() >= aggregator.State.Committee.GetThreshold()
	if aggregator.vote != nil && hasSeed && isReleaseOrdered {
		aggregator.vote.Seed = aggregator.seed
		aggregator.submit(protocol.PayloadResult, aggregator.vote)
		aggregator.vote = nil
	}
}

// publish computes the aggregate, the next model and its optimizer state, and syncs them.
func (aggregator *Aggregator) publish() {
	aggregator.isPublishing = true
	stripes, contents := aggregator.stripes, slices.Clone(aggregator.StripeServer.contents)
	packing := aggregator.getPacking()
	current := model.TrainingState{Model: aggregator.model.data, OptimizerState: aggregator.optimizerState.data}
	aggregator.model = inputArtifact{}
	aggregator.optimizerState = inputArtifact{}
	optimizer := aggregator.State.Study.Settings.GetOptimizer()
	manifest := &aggregator.State.Study.Manifest
	encoding := aggregator.State.GetEncoding()
	closure := aggregator.closure
	var result protocol.Result
	aggregator.runWork(func() func() {
		aggregate := make([]int32, manifest.GetUpdateLength(encoding.Metrics))
		errs := make([]error, len(stripes))
		parallel.ForEach(len(stripes), func(index int) {
			errs[index] = stripes[index].decodeContent(aggregate, contents[index], packing)
		})
		if err := errors.Join(errs...); err != nil {
			// f+1 validators have announced that content, so more than f are Byzantine.
			return func() { aggregator.Logger.Error("cannot unmask the round", "error", err) }
		}
		result.MetricSums = model.SumMetrics(aggregate[manifest.GetUpdateLength(nil):])
		var next model.TrainingState
		parallel.ForEach(2, func(index int) {
			if index == 0 {
				result.Aggregate = wire.HashBytes(field.AsBytes(aggregate))
				return
			}
			test := model.NewNormTest(model.ComputeNorm(aggregate), closure.Budget, closure.Roster.MaskLayerCount)
			result.AggregateNorm = test.Norm
			next, result.IsModelApplied = manifest.ApplyOptimizer(optimizer, current, aggregate, encoding,
				closure.Weight, test)
			result.Model = wire.HashBytes(next.Model)
			if result.IsModelApplied && next.OptimizerState != nil {
				result.OptimizerState = wire.HashBytes(next.OptimizerState)
			}
		})
		return func() {
			aggregator.Statistics.UnmaskedAt = aggregator.GetWallTime()
			endJob, unsyncedCount := aggregator.beginJob(), 2
			countSync := func() {
				if unsyncedCount--; unsyncedCount == 0 {
					aggregator.vote = &result
					endJob()
				}
			}
			if result.OptimizerState != (wire.Digest{}) {
				unsyncedCount++
				aggregator.Artifacts.Write(result.OptimizerState, next.OptimizerState, countSync)
			}
			aggregator.Artifacts.WriteAggregate(result.Aggregate, field.AsBytes(aggregate), countSync)
			aggregator.Artifacts.Write(result.Model, next.Model, countSync)
		}
	})
}

// inputArtifact is an artifact of the previous round that the result depends on.
type inputArtifact struct {
	data      []byte
	isLoading bool
}

// loadInputs starts to read the round's model and optimizer state, and reports whether both are in memory.
func (aggregator *Aggregator) loadInputs() (isLoaded bool) {
	snapshot := aggregator.State.Snapshot
	hasModel := aggregator.loadInput(&aggregator.model, snapshot.Model)
	if snapshot.OptimizerState == (wire.Digest{}) {
		return hasModel
	}
	hasState := aggregator.loadInput(&aggregator.optimizerState, snapshot.OptimizerState)
	return hasModel && hasState
}

func (aggregator *Aggregator) loadInput(input *inputArtifact, digest wire.Digest) (isLoaded bool) {
	if input.data == nil && !input.isLoading && aggregator.Artifacts.Has(digest) {
		input.isLoading = true
		endJob := aggregator.beginJob()
		aggregator.Artifacts.Read(digest, func(data []byte) {
			*input = inputArtifact{data: data}
			endJob()
		})
	}
	return input.data != nil
}
