package accuracy

import (
	"math"
	"math/rand/v2"
	"slices"
)

const stateCount, symbolCount, sequenceLength = 3, 24, 10

// newSequences returns codes that a hidden state emits. It starts as the class, and stays with stayProbability.
func newSequences(stayProbability float64) population {
	return population{stateCount, 60, func(random *rand.Rand, site, state int) []float64 {
		return buildValues(sequenceLength, func(int) float64 {
			symbol := stateCount*random.IntN(4) + state
			if random.Float64() < 0.1 {
				symbol = random.IntN(symbolCount - rareCodeCount*min(max(site, 0), 1))
			}
			if random.Float64() > stayProbability {
				state = (state + 1) % stateCount
			}
			return float64(symbol)
		})
	}}
}

// likelihoodFunction returns the probability of the symbols in features.
type likelihoodFunction func(tape *tape, parameters [][]variable, features []float64) variable

func listLatentKinds() []modelKind {
	emissions := newTensor("emissions", 1, 0.3, stateCount, symbolCount)
	transitions := newTensor("transitions", 1, 0.1, stateCount, stateCount)
	for state := range stateCount {
		transitions.values[state*(stateCount+1)] += 2
	}
	identity := listConstants([]float64{1, 0, 0, 0, 1, 0, 0, 0, 1})
	computeForward := func(tape *tape, emissions, transitions []variable, features []float64) (sum variable) {
		forward := listConstants(slices.Repeat([]float64{1.0 / stateCount}, stateCount))
		for _, symbol := range features {
			next := make([]variable, stateCount)
			for state, probability := range forward {
				emitted := tape.multiply(probability, emissions[state*symbolCount+int(symbol)])
				for target := range next {
					next[target] = tape.addScaled(next[target],
						tape.multiply(emitted, transitions[state*stateCount+target]), 1)
				}
			}
			forward = next
		}
		return tape.multiplyMatrix(forward, listConstants([]float64{1, 1, 1}))[0]
	}
	return []modelKind{
		newLikelihoodKind("hidden Markov model", 0.8, func(
			tape *tape, parameters [][]variable, features []float64,
		) variable {
			return computeForward(tape, parameters[0], parameters[1], features)
		}, emissions, transitions),
		newLikelihoodKind("topic mixture", 1, func(
			tape *tape, parameters [][]variable, features []float64,
		) variable {
			return computeForward(tape, parameters[0], identity, features)
		}, emissions),
		newLikelihoodKind("transition matrix", 0.8, func(
			tape *tape, parameters [][]variable, features []float64,
		) variable {
			product := variable{value: 1.0 / symbolCount}
			for index, symbol := range features[1:] {
				product = tape.multiply(product, parameters[0][int(features[index])*symbolCount+int(symbol)])
			}
			return product
		}, newTensor("transitions", 1, 0, symbolCount, symbolCount)),
		newKMeansKind(),
	}
}

// newLikelihoodKind trains rows of probabilities by multiplicative updates, which are steps of expectation
// maximization. Its score is the geometric mean of a held-out symbol's probability, relative to 1/4.
func newLikelihoodKind(
	name string, stayProbability float64, computeLikelihood likelihoodFunction, initial ...tensor,
) modelKind {
	normalizeRows := func(tensors []tensor) {
		for _, tensor := range tensors {
			for row := range slices.Chunk(tensor.values, tensor.shape[1]) {
				addScaled(row, row, 1/sumValues(row)-1)
			}
		}
	}
	sumLogLikelihoods := func(tape *tape, parameters [][]variable, patients []patient) (sum variable) {
		for _, patient := range patients {
			sum = tape.addScaled(sum, tape.computeLogarithm(computeLikelihood(tape, parameters, patient.features)), 1)
		}
		return sum
	}
	normalizeRows(initial)
	return modelKind{
		name: name, population: newSequences(stayProbability), initial: initial,
		newTrainer: fitAnew(func(tensors []tensor, patients []patient) {
			tape, gradients := &tape{}, newZeros(tensors)
			parameters := tape.listParameters(tensors)
			tape.addGradients(sumLogLikelihoods(tape, parameters, patients), parameters, gradients)
			for index, tensor := range tensors {
				for element, gradient := range gradients[index] {
					tensor.values[element] = tensor.values[element]*gradient + 1e-3
				}
			}
			normalizeRows(tensors)
		}),
		computeScore: func(tensors []tensor, heldOut []patient) float64 {
			sum := sumLogLikelihoods(nil, noTape.listParameters(tensors), heldOut)
			return 400 * math.Exp(sum.value/float64(len(heldOut)*sequenceLength))
		},
	}
}

// newKMeansKind continues from random centroids on unscaled features. Its score is the share of explained variance.
func newKMeansKind() modelKind {
	const clusterCount = 4
	spec := measurements{featureCount: 20, classCount: clusterCount, decadeCount: 2.5}
	findNearest := func(centroids, features []float64) (cluster int, squaredDistance float64) {
		distances := buildValues(clusterCount, func(cluster int) float64 {
			centroid := centroids[cluster*len(features):][:len(features)]
			return computeDotProduct(centroid, centroid) - 2*computeDotProduct(centroid, features)
		})
		return slices.Index(distances, slices.Min(distances)),
			slices.Min(distances) + computeDotProduct(features, features)
	}
	return modelKind{
		name: "k-means on unscaled features", population: spec.newPopulation(),
		initial: []tensor{newTensor("centroids", 0, 0.1, clusterCount, spec.featureCount)},
		newTrainer: fitAnew(func(tensors []tensor, patients []patient) {
			global, counts := slices.Clone(tensors[0].values), make([]float64, clusterCount)
			for _, patient := range patients {
				cluster, _ := findNearest(global, patient.features)
				counts[cluster]++
				mean := tensors[0].values[cluster*spec.featureCount:][:spec.featureCount]
				addScaled(mean, mean, -1/counts[cluster])
				addScaled(mean, patient.features, 1/counts[cluster])
			}
		}),
		computeScore: func(tensors []tensor, heldOut []patient) float64 {
			var residual, total float64
			for _, patient := range heldOut {
				_, squaredDistance := findNearest(tensors[0].values, patient.features)
				residual += squaredDistance
				total += computeDotProduct(patient.features, patient.features)
			}
			return 100 * (1 - residual/total)
		},
	}
}
