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

// optimizerStep computes one step of FedAvgM or FedAdam.
type optimizerStep struct {
	Optimizer
	firstMoments, secondMoments []byte
	// stepSize is the learning rate with FedAdam's bias correction.
	stepSize float64
}

// newStep returns the step that follows state, and the next state, which overwrites any state. Both are nil for FedAvg.
func (optimizer Optimizer) newStep(state []byte, parameterCount int) (step *optimizerStep, nextState []byte) {
	sizeBytes := optimizer.GetStateSize(parameterCount)
	if sizeBytes == 0 {
		return nil, nil
	}
	nextState = state
	if state == nil {
		nextState = make([]byte, sizeBytes)
	}
	stepCount := binary.LittleEndian.Uint64(nextState) + 1
	binary.LittleEndian.PutUint64(nextState, stepCount)
	end := stepCountBytes + momentDType.GetSize()*parameterCount
	step = &optimizerStep{
		Optimizer: optimizer, stepSize: optimizer.LearningRate,
		firstMoments: nextState[stepCountBytes:end], secondMoments: nextState[end:],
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
	first := firstBuffer.load(momentDType, step.firstMoments, offset, offset+len(differences))
	if step.Algorithm == FedAvgM {
		for index, difference := range differences {
			first[index] = clampMoment(float64(step.Momentum*first[index]) + difference)
			differences[index] = step.stepSize * first[index]
		}
	} else {
		second := secondBuffer.load(momentDType, step.secondMoments, offset, offset+len(differences))
		for index, difference := range differences {
			square := float64(difference * difference)
			first[index] = clampMoment(float64(step.Momentum*first[index]) + float64((1-step.Momentum)*difference))
			second[index] = clampMoment(float64(step.Beta2*second[index]) + float64((1-step.Beta2)*square))
			differences[index] = step.stepSize * first[index] / (math.Sqrt(second[index]) + step.Tau)
		}
		momentDType.EncodeFloats(step.secondMoments[offset*momentDType.GetSize():], second)
	}
	momentDType.EncodeFloats(step.firstMoments[offset*momentDType.GetSize():], first)
}

// clampMoment keeps the state finite.
func clampMoment(value float64) float64 { return clampValue(value, -math.MaxFloat32, math.MaxFloat32) }
