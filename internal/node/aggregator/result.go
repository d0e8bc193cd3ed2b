package aggregator

import (
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// aggregateAssembly holds the aggregate while workers decode its stripes, of which stripeCount are finished.
type aggregateAssembly struct {
	isAllocating bool
	aggregate    []int32
	stripeCount  int
	// digest is set by storeAggregate, whose first call sets isStoring.
	digest    wire.Digest
	isStoring bool
}

// updateResult stores the artifacts once all stripes are known, and then votes for them.
func (aggregator *Aggregator) updateResult() {
	if !aggregator.isPublishing {
		hasInputs := aggregator.loadInputs()
		isComplete := aggregator.updateAggregate()
		if isComplete && hasInputs {
			aggregator.publish()
		} else if isComplete && aggregator.State.Result != nil {
			// The inputs may arrive after this aggregator is dropped, and the aggregate would then be downloaded again.
			aggregator.storeAggregate()
		}
	}
	// Other validators may supply every stripe, but the seed comes only from the own recovery of the secrets.
	hasSeed := aggregator.masks != nil
	// The ledger records the release of the shares before the result that they open.
	isReleaseOrdered := aggregator.State.CountRecoveryMessages() >= aggregator.State.Committee.GetThreshold()
	if aggregator.vote != nil && aggregator.unsyncedCount == 0 && hasSeed && isReleaseOrdered {
		aggregator.vote.Seed = aggregator.seed
		aggregator.vote.Aggregate = aggregator.assembly.digest
		aggregator.submit(protocol.PayloadResult, aggregator.vote)
		aggregator.vote = nil
	}
}

// updateAggregate decodes each known stripe into the aggregate, and reports whether that is complete.
func (aggregator *Aggregator) updateAggregate() (isComplete bool) {
	assembly := &aggregator.assembly
	if !assembly.isAllocating {
		assembly.isAllocating = true
		length := aggregator.State.Study.Manifest.GetEncodedLength(aggregator.State.GetEncoding())
		aggregator.runWork(func() func() {
			aggregate := make([]int32, length)
			return func() { assembly.aggregate = aggregate }
		})
	}
	aggregate, packing := assembly.aggregate, aggregator.getPacking()
	for _, part := range aggregator.stripes {
		if aggregate == nil || !part.isKnown || part.isAssembled {
			continue
		}
		part.isAssembled = true
		content := aggregator.StripeServer.contents[part.index]
		aggregator.runWork(func() func() {
			if err := part.decodeContent(aggregate, content, packing); err != nil {
				// f+1 validators have announced that content, so more than f are Byzantine.
				return func() { aggregator.Logger.Error("cannot unmask the round", "error", err) }
			}
			return func() { assembly.stripeCount++ }
		})
	}
	return assembly.stripeCount == len(aggregator.stripes)
}

// publish overwrites the inputs with the next model and optimizer state, and stores those and the aggregate.
func (aggregator *Aggregator) publish() {
	aggregator.isPublishing = true
	aggregator.Statistics.UnmaskedAt = aggregator.GetWallTime()
	aggregate, result := aggregator.assembly.aggregate, &protocol.Result{}
	aggregator.storeAggregate()
	aggregator.assembly.aggregate = nil
	current := model.TrainingState{Model: aggregator.model.data, OptimizerState: aggregator.optimizerState.data}
	aggregator.model = inputArtifact{}
	aggregator.optimizerState = inputArtifact{}
	optimizer := aggregator.State.Study.Settings.GetOptimizer()
	manifest := &aggregator.State.Study.Manifest
	encoding := aggregator.State.GetEncoding()
	closure := aggregator.closure
	aggregator.runWork(func() func() {
		metricsEnd := manifest.GetUpdateLength(encoding.Metrics)
		metricSums := model.SumMetrics(aggregate[manifest.GetUpdateLength(nil):metricsEnd])
		test := model.NewNormTest(model.ComputeNorm(aggregate), closure.Budget, closure.Roster.MaskLayerCount)
		next, isApplied := manifest.ApplyOptimizerInPlace(optimizer, current, aggregate, encoding, closure.Weight, test)
		isInexact := isApplied && manifest.IsInexact(aggregate, encoding, closure.Weight)
		return func() {
			result.MetricSums = metricSums
			result.AggregateNorm = test.Norm
			result.IsModelApplied = isApplied
			result.IsInexact = isInexact
			aggregator.storeArtifact(&result.Model, next.Model, aggregator.Artifacts.Write)
			if isApplied && next.OptimizerState != nil {
				aggregator.storeArtifact(&result.OptimizerState, next.OptimizerState, aggregator.Artifacts.Write)
			}
			aggregator.vote = result
		}
	})
}

// storeAggregate stores the complete aggregate. Further calls do nothing.
func (aggregator *Aggregator) storeAggregate() {
	if assembly := &aggregator.assembly; !assembly.isStoring {
		assembly.isStoring = true
		data := field.AsBytes(assembly.aggregate)
		aggregator.storeArtifact(&assembly.digest, data, aggregator.Artifacts.WriteAggregate)
	}
}

// storeArtifact sets digest to that of data, and syncs data with write.
func (aggregator *Aggregator) storeArtifact(digest *wire.Digest, data []byte, write func(wire.Digest, []byte, func())) {
	aggregator.unsyncedCount++
	aggregator.runWork(func() func() {
		computed := wire.HashBytes(data)
		return func() {
			*digest = computed
			endJob := aggregator.beginJob()
			write(computed, data, func() {
				aggregator.unsyncedCount--
				endJob()
			})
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
	study := aggregator.State.StudyState
	hasModel := aggregator.loadInput(&aggregator.model, study.Model)
	if study.OptimizerState == (wire.Digest{}) {
		return hasModel
	}
	hasState := aggregator.loadInput(&aggregator.optimizerState, study.OptimizerState)
	return hasModel && hasState
}

func (aggregator *Aggregator) loadInput(input *inputArtifact, digest wire.Digest) (isLoaded bool) {
	if input.data == nil && !input.isLoading && aggregator.Artifacts.Has(digest) {
		input.isLoading = true
		endJob := aggregator.beginJob()
		aggregator.Artifacts.ReadCopy(digest, func(data []byte) {
			*input = inputArtifact{data: data}
			endJob()
		})
	}
	return input.data != nil
}
