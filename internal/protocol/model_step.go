package protocol

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// MaxModelStepCount limits the steps of an opening. More aggregates than that are rarely smaller than the model.
const MaxModelStepCount = 4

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

// Apply repeats the step on base, and verifies the digests of the result. aggregate must be 4-byte aligned.
func (step *ModelStep) Apply(
	manifest *model.Manifest, base model.TrainingState, aggregate []byte,
) (model.TrainingState, error) {
	if len(aggregate)%field.ElementSize != 0 {
		return base, fmt.Errorf("the aggregate has %d bytes, expected a multiple of 4", len(aggregate))
	}
	next, _ := manifest.ApplyOptimizer(step.Optimizer, base, field.AsVector[int32](aggregate), step.Encoding,
		step.Credited, step.Test)
	if actual := wire.HashBytes(next.Model); actual != step.Model {
		return base, fmt.Errorf("the aggregate of round %d leads to model %v, expected %v",
			step.Encoding.Round, actual, step.Model)
	}
	if next.OptimizerState != nil && wire.HashBytes(next.OptimizerState) != step.State {
		return base, fmt.Errorf("the aggregate of round %d does not lead to optimizer state %v",
			step.Encoding.Round, step.State)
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
