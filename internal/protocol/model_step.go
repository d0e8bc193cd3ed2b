package protocol

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/rice"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// MaxModelStepCount limits the steps of an opening. More aggregates than that are rarely smaller than the model.
const MaxModelStepCount = 4

// MaxArtifactRangeBytes limits a range of GetArtifact, and so what a broken download loses.
const MaxArtifactRangeBytes = 16 << 20

// ModelStep records how a round has applied its aggregate. With it, whoever holds the previous model can download the
// aggregate, which is less than half as large, instead of the next model (journal/aggregate-downloads.md).
type ModelStep struct {
	_ struct{} `cbor:",toarray"`
	// Base and BaseState, the optimizer's, lead to Model and State. The digest of an absent state is zero.
	Base, BaseState, Aggregate, Model, State wire.Digest

	Optimizer model.Optimizer
	Encoding  model.Encoding
	Credited  model.Weight
	Test      model.NormTest
}

// EstimateAggregateSize returns about the bytes of the packed aggregate.
func (step *ModelStep) EstimateAggregateSize(manifest *model.Manifest) int {
	return rice.EstimateSize(manifest.GetEncodedLength(step.Encoding), step.Test.Norm)
}

// Apply repeats the step, overwrites base with the result, and verifies its digests. aggregate must be 4-byte aligned.
func (step *ModelStep) Apply(
	manifest *model.Manifest, base model.TrainingState, aggregate []byte,
) (model.TrainingState, error) {
	if len(aggregate)%field.ElementSize != 0 {
		return base, fmt.Errorf("the aggregate has %d bytes, expected a multiple of 4", len(aggregate))
	}
	next, _ := manifest.ApplyOptimizerInPlace(step.Optimizer, base, field.AsVector[int32](aggregate), step.Encoding,
		step.Credited, step.Test)
	var actual [2]wire.Digest
	parallel.ForEach(len(actual), func(index int) {
		if content := [][]byte{next.Model, next.OptimizerState}[index]; content != nil {
			actual[index] = wire.HashBytes(content)
		}
	})
	if expected := [2]wire.Digest{step.Model, step.State}; actual != expected {
		return next, fmt.Errorf("the aggregate of round %d leads to the model and optimizer state %v, expected %v",
			step.Encoding.Round, actual, expected)
	}
	return next, nil
}

// IsAggregate reports whether digest is that of the aggregate of one of Steps.
func (opening *Opening) IsAggregate(digest wire.Digest) bool {
	return slices.ContainsFunc(opening.Steps, func(step ModelStep) bool { return step.Aggregate == digest })
}

// GetOptimizerState returns the digest of the state from which the round's step starts, or zero if Steps lacks it.
func (opening *Opening) GetOptimizerState() wire.Digest {
	count := len(opening.Steps)
	if count == 0 || opening.Steps[count-1].Optimizer.Algorithm != opening.Settings.GetOptimizer().Algorithm {
		return wire.Digest{}
	}
	return opening.Steps[count-1].State
}
