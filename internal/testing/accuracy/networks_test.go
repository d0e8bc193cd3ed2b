package accuracy

import (
	"math"
	"slices"
)

// logitFunction returns the logit of class 1 or, in an autoencoder, that of each feature.
type logitFunction func(tape *tape, parameters [][]variable, features []float64) []variable

func listNetworkKinds() []modelKind {
	return []modelKind{
		newBatchNormKind("BatchNorm on raw laboratory values", 0.1),
		newEmbeddingKind("embedding with padding at index 0", 0),
		newEmbeddingKind("embedding with padding at index 3", 3),
		newAdapterKind(), newRecurrentKind(), newAutoencoderKind(),
	}
}

// newLogLoss returns the gradient of the cross entropy between the logits and listTargets.
func newLogLoss(computeLogits logitFunction, listTargets func(patient) []float64) gradientFunction {
	return func(tensors []tensor, patients []patient, gradients [][]float64) {
		tape := &tape{}
		parameters := tape.listParameters(tensors)
		var surrogate variable // It has the gradient of the loss, but not its value.
		for _, patient := range patients {
			targets := listTargets(patient)
			for index, logit := range computeLogits(tape, parameters, patient.features) {
				surrogate = tape.addScaled(surrogate, logit,
					(computeSigmoid(logit.value)-targets[index])/float64(len(patients)))
			}
		}
		tape.addGradients(surrogate, parameters, gradients)
	}
}

func listClass(patient patient) []float64 { return []float64{float64(patient.class)} }

func newNetworkKind(name string, population population, computeLogits logitFunction, initial ...tensor) modelKind {
	return modelKind{
		name: name, population: population, initial: initial,
		newTrainer: adam.newTrainer(newLogLoss(computeLogits, listClass)),
		computeScore: func(tensors []tensor, heldOut []patient) float64 {
			parameters := noTape.listParameters(tensors)
			return computeAccuracy(heldOut, 2, func(class int, features []float64) float64 {
				if class == 0 {
					return 0
				}
				return computeLogits(nil, parameters, features)[0].value
			})
		},
	}
}

// newBatchNormKind normalizes its inputs by each step's statistics, and in the evaluation by their moving averages.
func newBatchNormKind(name string, momentum float64) modelKind {
	spec := measurements{mean: 3, decadeCount: 4, siteOffset: 0.2}
	count := spec.getFeatureCount()
	newLogits := func(means, variances []variable) logitFunction {
		return func(tape *tape, parameters [][]variable, features []float64) []variable {
			inputs := listConstants(buildValues(count, func(index int) float64 {
				return (features[index] - means[index].value) / math.Sqrt(variances[index].value+1e-5)
			}))
			hidden := mapVariables(tape.multiplyMatrix(parameters[2], inputs), tape.computeTanh)
			return tape.multiplyMatrix(parameters[3], hidden)
		}
	}
	computeLogits := func(tape *tape, parameters [][]variable, features []float64) []variable {
		return newLogits(parameters[0], parameters[1])(tape, parameters, features)
	}
	kind := newNetworkKind(name, spec.newPopulation(), computeLogits,
		newTensor("norm.running_mean", 0, 0, count), newTensor("norm.running_var", 1, 0, count),
		newTensor("hidden", 0, 0.3, 6, count), newTensor("output", 0, 0.3, 1, 6))
	kind.newTrainer = adam.newTrainer(func(tensors []tensor, patients []patient, gradients [][]float64) {
		means, variances := make([]float64, count), make([]float64, count)
		for _, patient := range patients {
			addScaled(means, patient.features, 1/float64(len(patients)))
		}
		for _, patient := range patients {
			for index, value := range patient.features {
				residual := value - means[index]
				variances[index] += residual * residual / float64(len(patients))
			}
		}
		for index, statistics := range [][]float64{means, variances} {
			addScaled(tensors[index].values, tensors[index].values, -momentum)
			addScaled(tensors[index].values, statistics, momentum)
		}
		newLogLoss(newLogits(listConstants(means), listConstants(variances)), listClass)(tensors, patients, gradients)
	})
	return kind
}

// newEmbeddingKind sums the rows of a patient's codes, except the padding row of zeros.
func newEmbeddingKind(name string, paddingIndex int) modelKind {
	const codeCount, width = 256, 4
	embedding := newTensor("embedding", 0, 0.1, codeCount, width)
	clear(embedding.values[paddingIndex*width:][:width])
	computeLogits := func(tape *tape, parameters [][]variable, features []float64) []variable {
		sums := make([]variable, width)
		for code, indicator := range features {
			for column := 0; column < width && indicator != 0 && code != paddingIndex; column++ {
				sums[column] = tape.addScaled(sums[column], parameters[0][code*width+column], 1)
			}
		}
		return tape.multiplyMatrix(parameters[1], mapVariables(sums, tape.computeTanh))
	}
	return newNetworkKind(name, newFindings(2, codeCount, 200), computeLogits, embedding,
		newTensor("output", 0, 0.3, 1, width))
}

// newAdapterKind trains a low-rank adapter (LoRA), of which one factor starts at zero, on a frozen layer.
func newAdapterKind() modelKind {
	const featureCount, width, rank = 16, 6, 2
	base := listConstants(newTensor("base", 0, 0.1, width, featureCount).values)
	output := listConstants(newTensor("output", 0, 1, 1, width).values)
	computeLogits := func(tape *tape, parameters [][]variable, features []float64) []variable {
		inputs := listConstants(features)
		hidden := tape.multiplyMatrix(parameters[1], tape.multiplyMatrix(parameters[0], inputs))
		for index, frozen := range noTape.multiplyMatrix(base, inputs) {
			hidden[index] = tape.computeTanh(tape.addScaled(hidden[index], frozen, 1))
		}
		return tape.multiplyMatrix(output, hidden)
	}
	return newNetworkKind("low-rank adapter", measurements{featureCount: featureCount}.newPopulation(), computeLogits,
		newTensor("lora_a", 0, 0.2, rank, featureCount), newTensor("lora_b", 0, 0, width, rank))
}

// newRecurrentKind has a gated recurrent unit that reads a patient's features in three visits.
func newRecurrentKind() modelKind {
	const visitLength, width = 3, 3
	computeLogits := func(tape *tape, parameters [][]variable, features []float64) []variable {
		state := make([]variable, width)
		for visit := range slices.Chunk(listConstants(features), visitLength) {
			inputs := slices.Concat(state, visit)
			gates := mapVariables(tape.multiplyMatrix(parameters[0], inputs), tape.computeSigmoid)
			for index := range state {
				inputs[index] = tape.multiply(gates[width+index], state[index])
			}
			for index, candidate := range mapVariables(tape.multiplyMatrix(parameters[1], inputs), tape.computeTanh) {
				change := tape.multiply(gates[index], tape.addScaled(candidate, state[index], -1))
				state[index] = tape.addScaled(state[index], change, 1)
			}
		}
		return tape.multiplyMatrix(parameters[2], state)
	}
	spec := measurements{featureCount: 3 * visitLength, patientCount: 80}
	return newNetworkKind("GRU on visits", spec.newPopulation(), computeLogits,
		newTensor("gates", 0, 0.3, 2*width, width+visitLength),
		newTensor("candidate", 0, 0.3, width, width+visitLength),
		newTensor("output", 0, 0.3, 1, width))
}

// newAutoencoderKind has as its score the share of the indicators that it reconstructs.
func newAutoencoderKind() modelKind {
	const codeCount, width = 32, 4
	computeLogits := func(tape *tape, parameters [][]variable, features []float64) []variable {
		hidden := tape.multiplyMatrix(parameters[0], listConstants(addIntercept(features)))
		return tape.multiplyMatrix(parameters[1], mapVariables(hidden, tape.computeTanh))
	}
	return modelKind{
		name: "autoencoder", population: newFindings(4, codeCount, 80),
		initial: []tensor{
			newTensor("encoder", 0, 0.1, width, codeCount+1), newTensor("decoder", 0, 0.1, codeCount, width),
		},
		newTrainer: adam.newTrainer(newLogLoss(computeLogits,
			func(patient patient) []float64 { return patient.features })),
		computeScore: func(tensors []tensor, heldOut []patient) (score float64) {
			parameters := noTape.listParameters(tensors)
			for _, patient := range heldOut {
				for code, logit := range computeLogits(nil, parameters, patient.features) {
					if (logit.value > 0) == (patient.features[code] > 0) {
						score += 100.0 / codeCount / float64(len(heldOut))
					}
				}
			}
			return score
		},
	}
}
