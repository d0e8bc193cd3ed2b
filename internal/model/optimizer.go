package model

import (
	"encoding/binary"
	"math"

	"tavora.example/fedledger/internal/model/safetensors"
)

// Algorithm is the rule by which the mean update of a round changes the weights.
type Algorithm string

// The algorithms have the formulas of Flower's strategies of the same names.
const (
	FedAvg  Algorithm = "fedavg"
	FedAvgM Algorithm = "fedavgm"
	FedAdam Algorithm = "fedadam"
)

// DefaultFedAvgMMomentum is the momentum that a change to FedAvgM selects.
const DefaultFedAvgMMomentum = 0.5

const (
	stepCountBytes = 8
	momentDType    = safetensors.F32
)

// Optimizer is a server optimizer. The zero value is FedAvg, which has no parameter and no state.
//
// Any other state is the number of steps as a little-endian uint64, then the first moment of each parameter as F32,
// then for FedAdam the second moments. The state before the first step is nil.
type Optimizer struct {
	Algorithm    Algorithm `json:"algorithm"`
	LearningRate float64   `json:"learning_rate"`
	// Momentum is β₁ for FedAdam.
	Momentum float64 `json:"momentum"`
	// Beta2 and Tau apply to FedAdam only.
	Beta2 float64 `json:"beta2"`
	Tau   float64 `json:"tau"`
}

// GetStateSize returns the size in bytes of the state after a step on parameterCount parameters.
func (optimizer Optimizer) GetStateSize(parameterCount int) int {
	switch optimizer.Algorithm {
	case FedAvgM:
		return stepCountBytes + momentDType.GetSize()*parameterCount
	case FedAdam:
		return stepCountBytes + 2*momentDType.GetSize()*parameterCount
	default:
		return 0
	}
}

// moments is a view of a state. A slice is empty if the state does not have it.
type moments struct{ first, second []byte }

func splitMoments(state []byte, parameterCount int) moments {
	if state == nil {
		return moments{}
	}
	end := stepCountBytes + momentDType.GetSize()*parameterCount
	return moments{state[stepCountBytes:end], state[end:]}
}

// optimizerStep computes one step of FedAvgM or FedAdam.
type optimizerStep struct {
	Optimizer
	previous, next moments
	// stepSize is the learning rate with FedAdam's bias correction.
	stepSize float64
}

// newStep returns the step that follows state, and the next state, which that step fills. Both are nil for FedAvg.
func (optimizer Optimizer) newStep(state []byte, parameterCount int) (step *optimizerStep, nextState []byte) {
	sizeBytes := optimizer.GetStateSize(parameterCount)
	if sizeBytes == 0 {
		return nil, nil
	}
	stepCount := uint64(1)
	if state != nil {
		stepCount += binary.LittleEndian.Uint64(state)
	}
	nextState = make([]byte, sizeBytes)
	binary.LittleEndian.PutUint64(nextState, stepCount)
	step = &optimizerStep{
		Optimizer: optimizer, stepSize: optimizer.LearningRate,
		previous: splitMoments(state, parameterCount), next: splitMoments(nextState, parameterCount),
	}
	if optimizer.Algorithm == FedAdam {
		// Flower's exponent is one more than the number of steps.
		step.stepSize *= math.Sqrt(1-computePower(optimizer.Beta2, stepCount+1)) /
			(1 - computePower(optimizer.Momentum, stepCount+1))
	}
	return step, nextState
}

// computePower replaces math.Pow, whose last bit depends on the CPU and the toolchain.
func computePower(base float64, exponent uint64) float64 {
	power := 1.0
	for ; exponent > 0; exponent /= 2 {
		if exponent%2 == 1 {
			power = float64(power * base)
		}
		base = float64(base * base)
	}
	return power
}

// transformTile replaces the mean differences of the parameters from offset with their steps, and writes their next
// moments. Each conversion of a product forbids a fused multiply-add.
func (step *optimizerStep) transformTile(differences []float64, offset int) {
	var firstBuffer, secondBuffer tile
	first := firstBuffer.loadMoments(step.previous.first, offset, len(differences))
	if step.Algorithm == FedAvgM {
		for index, difference := range differences {
			first[index] = clampMoment(float64(step.Momentum*first[index]) + difference)
			differences[index] = step.stepSize * first[index]
		}
	} else {
		second := secondBuffer.loadMoments(step.previous.second, offset, len(differences))
		for index, difference := range differences {
			square := float64(difference * difference)
			first[index] = clampMoment(float64(step.Momentum*first[index]) + float64((1-step.Momentum)*difference))
			second[index] = clampMoment(float64(step.Beta2*second[index]) + float64((1-step.Beta2)*square))
			differences[index] = step.stepSize * first[index] / (math.Sqrt(second[index]) + step.Tau)
		}
		momentDType.EncodeFloats(step.next.second[offset*momentDType.GetSize():], second)
	}
	momentDType.EncodeFloats(step.next.first[offset*momentDType.GetSize():], first)
}

// loadMoments returns count moments of data from offset. Without data it returns the zeros of the unused buffer.
func (buffer *tile) loadMoments(data []byte, offset, count int) []float64 {
	if len(data) == 0 {
		return buffer[:count]
	}
	return buffer.load(momentDType, data, offset, offset+count)
}

// clampMoment keeps the state finite.
func clampMoment(value float64) float64 { return clampValue(value, -math.MaxFloat32, math.MaxFloat32) }
