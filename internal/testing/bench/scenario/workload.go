package scenario

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/field"
)

// SampleCount is the sample count of every simulated workstation.
const SampleCount = 1250

const (
	updateMultiplier = 0x2c1b3c6d
	// arrivalStream separates arrival times from the draws of faults, which use their index.
	arrivalStream    = -1
	sumTileLength    = 4096
	garbageValueBits = 30
)

// deriveKey absorbs values into the seed, one SplitMix64 step each.
func (scenario *Scenario) deriveKey(values ...int) uint64 {
	key := scenario.Seed
	for _, value := range values {
		key += uint64(value) + 0x9e3779b97f4a7c15
		key ^= key >> 30
		key *= 0xbf58476d1ce4e5b9
		key ^= key >> 27
		key *= 0x94d049bb133111eb
		key ^= key >> 31
	}
	return key
}

// drawUniform returns a number in [0, 1).
func (scenario *Scenario) drawUniform(round, workstation, stream int) float64 {
	return math.Ldexp(float64(scenario.deriveKey(round, workstation, stream)>>11), -53)
}

// GetWorkstationFault returns the first fault that selects workstation in round.
func (scenario *Scenario) GetWorkstationFault(round int, workstation Workstation) WorkstationFaultKind {
	isSelected := func(list []int, value int) bool { return len(list) == 0 || slices.Contains(list, value) }
	for index, fault := range scenario.WorkstationFaults {
		if isSelected(fault.Rounds, round) && isSelected(fault.Hospitals, workstation.Hospital) &&
			scenario.drawUniform(round, workstation.Index, index) < fault.Fraction {
			return fault.Kind
		}
	}
	return NoFault
}

// GetArrivalDelay returns the time from the roster's finalization until the update of workstation is ready.
func (scenario *Scenario) GetArrivalDelay(round, workstation int) time.Duration {
	quantile, fraction := scenario.drawUniform(round, workstation, arrivalStream), 0.0
	switch scenario.Arrival.Distribution {
	case ArrivalUniform:
		fraction = quantile
	case ArrivalLognormal:
		fraction = min(1, math.Exp(math.Sqrt2*math.Erfinv(2*quantile-1))/4)
	}
	return (scenario.Arrival.Spread * Seconds(fraction)).GetDuration()
}

// FillUpdate writes the coordinates from start on of the encoded update of workstation, of GetValueBits bits each.
func (scenario *Scenario) FillUpdate(destination []int32, round, workstation, start int) {
	scenario.fillValues(destination, round, workstation, start, scenario.GetValueBits())
}

// FillGarbage is FillUpdate for the fault GarbageUpdate.
func (scenario *Scenario) FillGarbage(destination []int32, round, workstation, start int) {
	scenario.fillValues(destination, round, workstation, start, garbageValueBits)
}

func (scenario *Scenario) fillValues(destination []int32, round, workstation, start, bitCount int) {
	key := scenario.deriveKey(round, workstation)
	step := uint32(key>>32) | 1
	fillSequence(destination, uint32(key)+step*uint32(start), step, uint8(32-bitCount))
}

// fillSequencePortable hashes the arithmetic sequence that starts at word.
func fillSequencePortable(destination []int32, word, step uint32, droppedBits uint8) {
	for index := range destination {
		destination[index] = int32((word>>15^word)*updateMultiplier) >> (droppedBits % 32)
		word += step
	}
}

// ComputeSum returns the plaintext sum of the updates of workstations in round, centered modulo field.Modulus.
func (scenario *Scenario) ComputeSum(round int, workstations []int) []int32 {
	identities := scenario.ListWorkstations()
	bitCounts := slices.Repeat([]int{scenario.GetValueBits()}, len(workstations))
	for position, workstation := range workstations {
		if scenario.GetWorkstationFault(round, identities[workstation]) == GarbageUpdate {
			bitCounts[position] = garbageValueBits
		}
	}
	sum := make([]int32, scenario.ParameterCount)
	parallel.ForEachRange(len(sum), sumTileLength, func(start, end int) {
		tile := make([]int64, end-start)
		update := make([]int32, end-start)
		for position, workstation := range workstations {
			scenario.fillValues(update, round, workstation, start, bitCounts[position])
			for index := range tile {
				tile[index] += int64(update[index])
			}
		}
		const modulus = int64(field.Modulus)
		for index, value := range tile {
			sum[start+index] = int32((value%modulus+modulus+modulus/2)%modulus - modulus/2)
		}
	})
	return sum
}
