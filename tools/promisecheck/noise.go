package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
)

const (
	promiseNoise  = "a private release is the sum of the credited updates plus the promised noise"
	promiseBudget = "each private release is charged once to its own study, and none exceeds the budget"

	// relativeStepNorm is the norm of a simulated update as a part of clip_norm.
	relativeStepNorm = 0.99
	// A correct release fails one statistical test with a probability of 4e-8.
	maxDeviationCount = 5.5
	// maxExcessVariance allows for the margin of the sensitivity, the sampler and the rounding.
	maxExcessVariance            = 0.01
	defaultNoiseSurvivorFraction = 0.85
	// decimalUnit is the precision of the ledger's decimals.
	decimalUnit = 1e-9
)

type budget struct {
	RoundRho float64 `json:"round_rho,string"`
	MaxRho   float64 `json:"max_rho,string"`
	SpentRho float64 `json:"spent_rho,string"`
}

// checkBudget takes the ended rounds of plan.
func (check *checker) checkBudget(plan *studyPlan, rounds []*roundLog) {
	expected := budget{RoundRho: plan.Settings.RoundRho, MaxRho: plan.Settings.MaxRho}
	isExpected := func(actual budget) bool {
		return actual.RoundRho == expected.RoundRho && actual.MaxRho == expected.MaxRho &&
			math.Abs(actual.SpentRho-expected.SpentRho) < decimalUnit/2
	}
	for _, round := range rounds {
		isOpeningExpected := isExpected(round.opening.Budget)
		if round.result.Outcome != "aborted" {
			expected.SpentRho += expected.RoundRho
		}
		check.require(promiseBudget, isOpeningExpected && isExpected(round.result.Budget) &&
			expected.SpentRho < expected.MaxRho+decimalUnit/2,
			"round %d of study %s goes from %+v to %+v, expected %+v",
			round.result.Round, plan.Name, round.opening.Budget, round.result.Budget, expected)
	}
}

// readArtifact returns the file with digest, which each exported validator must have served under name.
func (check *checker) readArtifact(name, digest string) (content []byte) {
	for validator := range check.exports {
		served, err := os.ReadFile(check.getExportPath(validator, name))
		actual := sha256.Sum256(served)
		if check.require(promiseSum, err == nil && hex.EncodeToString(actual[:]) == digest,
			"%s of validator %d has digest %x, expected %s (%v)", name, validator, actual, digest, err) {
			content = served
		}
	}
	return content
}

// readModel returns the parameters after round, whose model is one F32 tensor, or nil.
func (check *checker) readModel(round *roundLog, parameterCount int) (values []float64) {
	file := check.readArtifact(fmt.Sprintf("model-%d.safetensors", round.result.Round), round.result.ModelDigest)
	for offset := len(file) - 4*parameterCount; offset >= 0 && offset < len(file); offset += 4 {
		values = append(values, float64(math.Float32frombits(binary.LittleEndian.Uint32(file[offset:]))))
	}
	return values
}

// readModelStep returns what round has added to each parameter, or nil. A study's first model is all zeros.
func (check *checker) readModelStep(log *replayedLog, round *roundLog, parameterCount int) []float64 {
	step := check.readModel(round, parameterCount)
	for _, earlier := range slices.Backward(log.rounds[:round.result.Round-1]) {
		if step != nil && earlier.opening.Study == round.opening.Study && earlier.isPublished() {
			for index, value := range check.readModel(earlier, parameterCount) {
				step[index] -= value
			}
			break
		}
	}
	return step
}

// computeSigns returns the sign of each value of an update.
func (scenario *scenarioFile) computeSigns(round, workstation int) (signs []float64) {
	for value := range slices.Chunk(scenario.computeAggregate(round, []int{workstation}, defaultValueBits), 4) {
		signs = append(signs, math.Copysign(1, float64(int32(binary.LittleEndian.Uint32(value)))))
	}
	return signs
}

func computeDotProduct(left, right []float64) (sum float64) {
	for index := range left {
		sum += left[index] * right[index]
	}
	return sum
}

// computePromisedVariance returns that of the noise in each element of the sum of round. It requires that the noise
// of the hospitals outside any coalition is enough for round_rho.
func (check *checker) computePromisedVariance(plan *studyPlan, round *roundLog) float64 {
	shares := map[string]float64{}
	for name := range round.credits {
		shares[round.workstations[name].Hospital] += 1 / float64(round.rosterCounts[name])
	}
	var total, honestTotal float64
	for rank, share := range slices.Sorted(maps.Values(shares)) {
		total += share
		if rank < len(shares)-plan.CollusionLimit {
			honestTotal = total
		}
	}
	coverage := round.roster.NoiseCoverage
	fraction := cmp.Or(plan.Settings.NoiseSurvivorFraction, defaultNoiseSurvivorFraction)
	check.require(promiseNoise, coverage >= fraction && coverage <= honestTotal+decimalUnit,
		"round %d has noise_coverage=%g, expected %g to %g", round.result.Round, coverage, fraction, honestTotal)
	return plan.Settings.ClipNorm * plan.Settings.ClipNorm / (2 * plan.Settings.RoundRho) * total / coverage
}

// checkNoise subtracts the credited updates from what round has added to the model. The residual must have the promised
// variance, and no part along the update of any workstation, credited or not. It needs privacy_unit=workstation.
func (check *checker) checkNoise(log *replayedLog, plan *studyPlan, round *roundLog, workload *scenarioFile) {
	number, length := round.result.Round, float64(workload.Parameters)
	residual := check.readModelStep(log, round, workload.Parameters)
	aggregate := check.readArtifact(fmt.Sprintf("aggregate-%d.bin", number), round.result.AggregateDigest)
	if !check.require(promiseNoise, residual != nil && len(aggregate) == 4*len(residual) && round.roster != nil,
		"round %d lacks its roster, or a model and an aggregate of %v parameters", number, length) {
		return
	}
	integers := make([]float64, len(residual))
	for index := range residual {
		residual[index] *= float64(len(round.credits))
		integers[index] = float64(int32(binary.LittleEndian.Uint32(aggregate[4*index:])))
	}
	cosine := computeDotProduct(residual, integers) /
		math.Sqrt(computeDotProduct(residual, residual)*computeDotProduct(integers, integers))
	check.require(promiseNoise, cosine > 1-1e-9,
		"the step of round %d has cosine %v with its aggregate", number, cosine)
	signsByName := map[string][]float64{}
	for _, workstation := range workload.listPlannedWorkstations(plan) {
		name, signs := formatWorkstationName(workstation), workload.computeSigns(number, workstation)
		signsByName[name] = signs
		if _, isCredited := round.credits[name]; isCredited {
			for index, sign := range signs {
				residual[index] -= sign * relativeStepNorm * plan.Settings.ClipNorm / math.Sqrt(length)
			}
		}
	}
	variance := check.computePromisedVariance(plan, round)
	ratio, tolerance := computeDotProduct(residual, residual)/length/variance, maxDeviationCount*math.Sqrt(2/length)
	fmt.Fprintf(check.output, "round %d of study %s has %.4f of the promised variance (tolerance %.4f)\n",
		number, plan.Name, ratio, tolerance)
	check.require(promiseNoise, ratio >= 1-tolerance && ratio <= 1+tolerance+maxExcessVariance,
		"the residual of round %d has %.4f of the promised variance, expected 1 ± %.4f", number, ratio, tolerance)
	for name, signs := range signsByName {
		deviationCount := computeDotProduct(residual, signs) / math.Sqrt(length*variance)
		check.require(promiseNoise, math.Abs(deviationCount) <= maxDeviationCount,
			"the residual of round %d has %.1f deviations along the update of %s", number, deviationCount, name)
	}
}
