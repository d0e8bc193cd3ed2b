package accuracy

import (
	"math"
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/model/safetensors"
)

// stepCount is the number of a site's steps in a round.
const stepCount = 4

// optimizer is SGD, or divides the step by the root of the squared gradients' sum if squareDecay is not 0.
type optimizer struct {
	rate, momentum, squareDecay, penalty float64
	// keepsState carries the moments from one round to the next.
	keepsState bool
	// warmUpRoundCount is the number of rounds in which the rate rises linearly from a thousandth.
	warmUpRoundCount int
}

var (
	sgd  = optimizer{rate: 0.5}
	adam = optimizer{rate: 0.01, momentum: 0.9, squareDecay: 0.999}
)

// gradientFunction adds the gradient of the mean loss of patients to gradients, which is parallel to tensors.
type gradientFunction func(tensors []tensor, patients []patient, gradients [][]float64)

// newTrainer takes each step on the next part of the patients.
func (optimizer optimizer) newTrainer(addGradients gradientFunction) func([]patient) trainer {
	return func(patients []patient) trainer {
		var moments, squares [][]float64
		roundIndex := 0
		return func(tensors []tensor) []tensor {
			if moments == nil || !optimizer.keepsState {
				moments, squares = newZeros(tensors), newZeros(tensors)
			}
			rate := optimizer.rate
			if roundIndex < optimizer.warmUpRoundCount {
				rate *= 0.001 + float64(roundIndex)/float64(optimizer.warmUpRoundCount)
			}
			roundIndex++
			for part := range slices.Chunk(patients, len(patients)/stepCount) {
				gradients := newZeros(tensors)
				addGradients(tensors, part, gradients)
				for index, tensor := range tensors {
					for element, gradient := range gradients[index] {
						gradient += optimizer.penalty * tensor.values[element]
						moment, square := &moments[index][element], &squares[index][element]
						*moment = optimizer.momentum**moment + gradient
						*square = optimizer.squareDecay**square + gradient*gradient
						if optimizer.squareDecay == 0 {
							tensor.values[element] -= rate * *moment
						} else {
							tensor.values[element] -= rate * *moment / (math.Sqrt(*square) + 1e-8)
						}
					}
				}
			}
			return tensors
		}
	}
}

func newZeros(tensors []tensor) (zeros [][]float64) {
	for _, tensor := range tensors {
		zeros = append(zeros, make([]float64, len(tensor.values)))
	}
	return zeros
}

func listLinearKinds() []modelKind {
	codes := newFindings(2, 128, 200)
	centered := codes
	centered.drawFeatures = func(random *rand.Rand, site, class int) []float64 {
		features := codes.drawFeatures(random, site, class)
		return buildValues(len(features), func(index int) float64 { return features[index] - 0.1 })
	}
	mixed := measurements{featureCount: 40, hasIndicators: true, decadeCount: 2}
	missing := mixed
	missing.isFeatureMissing = true
	unscaled := measurements{featureCount: 20, decadeCount: 2.5}.newPopulation()
	adaptive := func(momentum, squareDecay float64, keepsState bool) optimizer {
		return optimizer{rate: 0.02, momentum: momentum, squareDecay: squareDecay, penalty: 0.01,
			keepsState: keepsState}
	}
	halfPrecision := newRegressionKind("Adam with a penalty in 16 bits", codes, 0.1, adaptive(0.9, 0.999, false))
	halfPrecision.dtype = safetensors.F16
	momentum := newNewtonKind("fits under a server momentum of 0.9", unscaled, 0)
	momentum.serverMomentum = 0.9
	return []modelKind{
		newRegressionKind("sparse logistic regression", codes, 0, sgd),
		newRegressionKind("weight decay", codes, 0.1, optimizer{rate: 0.5, penalty: 0.01}),
		newRegressionKind("centered indicators", centered, 0, sgd),
		newRegressionKind("warm-up from a thousandth", codes, 0.1, optimizer{rate: 0.5, warmUpRoundCount: 5}),
		newRegressionKind("Adam with a penalty", codes, 0.1, adaptive(0.9, 0.999, false)),
		newRegressionKind("Adam that keeps its state", codes, 0.1, adaptive(0.9, 0.999, true)),
		newRegressionKind("RMSprop with a penalty", codes, 0.1, adaptive(0, 0.9, false)),
		newRegressionKind("Adagrad with a penalty", codes, 0.1, adaptive(0, 1, true)),
		newRegressionKind("Adam on codes beside raw features", mixed.newPopulation(), 0.1, adaptive(0.9, 0.999, false)),
		halfPrecision,
		newNewtonKind("codes beside raw features", mixed.newPopulation(), 0),
		newNewtonKind("a raw feature that one site lacks", missing.newPopulation(), 0),
		newNewtonKind("unscaled features from a random start", unscaled, 0.1),
		newNewtonKind("uncentered features", measurements{mean: 20, decadeCount: 2}.newPopulation(), 0),
		momentum,
	}
}

func computeSigmoid(logit float64) float64 { return 1 / (1 + math.Exp(-logit)) }

func computeFirstTensorAccuracy(tensors []tensor, heldOut []patient) float64 {
	return computeLinearAccuracy(tensors[0].values, heldOut)
}

// newRegressionKind is a logistic regression whose training continues from the global coefficients.
func newRegressionKind(name string, population population, initialDeviation float64, optimizer optimizer) modelKind {
	order := len(population.drawPatients(0, 1)[0].features) + 1
	return modelKind{
		name: name, population: population, computeScore: computeFirstTensorAccuracy,
		initial: []tensor{newTensor("coefficients", 0, initialDeviation, order)},
		newTrainer: optimizer.newTrainer(func(tensors []tensor, patients []patient, gradients [][]float64) {
			for _, patient := range patients {
				features := addIntercept(patient.features)
				residual := computeSigmoid(computeDotProduct(features, tensors[0].values)) - float64(patient.class)
				addScaled(gradients[0], features, residual/float64(len(patients)))
			}
		}),
	}
}

// newNewtonKind is a penalized logistic regression that each site fits anew. The model holds its Hessian too.
func newNewtonKind(name string, population population, initialDeviation float64) modelKind {
	order := len(population.drawPatients(0, 1)[0].features) + 1
	return modelKind{
		name: name, population: population, computeScore: computeFirstTensorAccuracy,
		initial: []tensor{
			newTensor("coefficients", 0, initialDeviation, order), newTensor("hessian", 0, 0, order, order),
		},
		newTrainer: func(patients []patient) trainer {
			coefficients, hessian := make([]float64, order), make([]float64, order*order)
			for range 6 {
				gradient := slices.Clone(coefficients)
				gradient[order-1] = 0
				clear(hessian)
				for index := range order - 1 {
					hessian[index*(order+1)] = 1
				}
				for _, patient := range patients {
					features := addIntercept(patient.features)
					probability := computeSigmoid(computeDotProduct(features, coefficients))
					addScaled(gradient, features, probability-float64(patient.class))
					addOuterProduct(hessian, features, probability*(1-probability))
				}
				addScaled(coefficients, newCholeskyFactor(hessian, order).solveSystem(gradient), -1)
			}
			return func(tensors []tensor) []tensor {
				tensors[0].values, tensors[1].values = coefficients, hessian
				return tensors
			}
		},
	}
}
