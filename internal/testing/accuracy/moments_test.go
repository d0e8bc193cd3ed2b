package accuracy

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/model/safetensors"
)

// measurements describes normal features. mean, siteOffset and the class's effect are in units of their deviations.
type measurements struct {
	classCount, featureCount, patientCount int
	// The deviations span decadeCount decades, and sharedShare of each variance comes from one common factor.
	mean, siteOffset, decadeCount, sharedShare float64
	// Every second feature is an indicator if hasIndicators is set. Only the first site has the last one.
	hasIndicators, isFeatureMissing bool
}

func (spec measurements) getFeatureCount() int { return cmp.Or(spec.featureCount, 8) }

func (spec measurements) getDeviation(feature int) float64 {
	if spec.hasIndicators && feature%2 == 1 {
		return 1
	}
	return math.Pow(10, spec.decadeCount*(float64(feature)/float64(spec.getFeatureCount()-1)-0.3))
}

func (spec measurements) newPopulation() population {
	classCount, count := cmp.Or(spec.classCount, 2), spec.getFeatureCount()
	effects := newTensor("effects", 0, 1.8/math.Sqrt(float64(count)), classCount*count).values
	return population{classCount, cmp.Or(spec.patientCount, 200), func(random *rand.Rand, site, class int) []float64 {
		factor := random.NormFloat64()
		return buildValues(count, func(feature int) float64 {
			value := math.Sqrt(1-spec.sharedShare)*(random.NormFloat64()+effects[class*count+feature]) +
				math.Sqrt(spec.sharedShare)*factor
			switch {
			case site == 1 && spec.isFeatureMissing && feature == 0,
				site > 0 && spec.hasIndicators && feature == count-1:
				return 0
			case spec.hasIndicators && feature%2 == 1:
				return math.Floor(min(max(value, 0), 1))
			case site >= 0:
				value += spec.siteOffset * float64(2*((site+feature/2)%2)-1)
			}
			return (value + spec.mean) * spec.getDeviation(feature)
		})
	}}
}

// covarianceForm is the form of the covariance of a Gaussian classifier.
type covarianceForm int

const (
	formIdentity covarianceForm = iota
	formDiagonal
	formPooled
	formPerClass
)

func listMomentKinds() []modelKind {
	raw := measurements{mean: 20, decadeCount: 2}
	nineDecades := newGaussianKind("covariance over nine decades", formPooled, measurements{decadeCount: 4.5})
	nineDecades.dtype = safetensors.F64
	return []modelKind{
		newGaussianKind("class means", formIdentity, measurements{mean: 0.8}),
		newGaussianKind("Gaussian naive Bayes", formDiagonal, measurements{siteOffset: 0.5}),
		newGaussianKind("Gaussian naive Bayes on raw values", formDiagonal, raw),
		newGaussianKind("Gaussian naive Bayes with 5 classes", formDiagonal,
			measurements{classCount: 5, siteOffset: 1}),
		newGaussianKind("linear discriminant", formPooled, measurements{sharedShare: 0.9}),
		newGaussianKind("linear discriminant with offsets", formPooled,
			measurements{sharedShare: 0.9, siteOffset: 0.4}),
		newGaussianKind("linear discriminant on raw values", formPooled, measurements{mean: 1000, decadeCount: 2}),
		newGaussianKind("singular covariance of each site", formPooled, measurements{patientCount: 8, mean: 20}),
		newGaussianKind("quadratic discriminant", formPerClass, measurements{sharedShare: 0.9}),
		nineDecades,
		newNormalEquationsKind("normal equations", 0, measurements{}),
		newNormalEquationsKind("normal equations on raw values", 0, raw),
		newNormalEquationsKind("normal equations of few patients", 0, measurements{patientCount: 10, mean: 20}),
		newNormalEquationsKind("normal equations of different sites", 0, measurements{mean: 20, siteOffset: 3}),
		newNormalEquationsKind("normal equations of collinear features", 0, measurements{sharedShare: 0.999}),
		newNormalEquationsKind("normal equations of 24 features on one factor", 0,
			measurements{featureCount: 24, sharedShare: 0.9, mean: 20}),
		newNormalEquationsKind("normal equations of indicators with a ridge", 0.01,
			measurements{featureCount: 24, hasIndicators: true, mean: 20, decadeCount: 1}),
		newPrincipalComponentKind(),
	}
}

// newGaussianKind has the mean of each class, and one covariance or one for each class.
func newGaussianKind(name string, form covarianceForm, spec measurements) modelKind {
	population, order := spec.newPopulation(), spec.getFeatureCount()
	matrixCount := population.classCount
	if form == formPooled {
		matrixCount = 1
	}
	getMatrix := func(tensors []tensor, class int) []float64 {
		return tensors[1].values[class%matrixCount*order*order:][:order*order]
	}
	fit := func(tensors []tensor, patients []patient) {
		means := tensors[0].values
		clear(means)
		clear(tensors[1].values)
		for _, patient := range patients {
			addScaled(means[patient.class*order:], patient.features,
				float64(population.classCount)/float64(len(patients)))
		}
		for _, patient := range patients {
			residual := slices.Clone(patient.features)
			addScaled(residual, means[patient.class*order:][:order], -1)
			matrix := getMatrix(tensors, patient.class)
			addOuterProduct(matrix, residual, float64(matrixCount)/float64(len(patients)))
			for index := range matrix {
				if form == formIdentity || form == formDiagonal && index%(order+1) != 0 {
					matrix[index] = 0
				}
			}
		}
	}
	return modelKind{
		name: name, population: population, newTrainer: fitAnew(fit),
		initial: []tensor{
			newTensor("means", 0, 0, population.classCount, order),
			newTensor("covariances", 0, 0, matrixCount, order, order),
		},
		computeScore: func(tensors []tensor, heldOut []patient) float64 {
			var factors []choleskyFactor
			for class := range population.classCount {
				factors = append(factors, newCholeskyFactor(getMatrix(tensors, class), order))
			}
			return computeAccuracy(heldOut, len(factors), func(class int, features []float64) (logLikelihood float64) {
				residual := slices.Clone(features)
				addScaled(residual, tensors[0].values[class*order:][:order], -1)
				if form != formIdentity {
					residual = factors[class].whitenVector(residual)
					for index, row := range factors[class] {
						logLikelihood -= math.Log(row[index])
					}
				}
				return logLikelihood - computeDotProduct(residual, residual)/2
			})
		},
	}
}

// newNormalEquationsKind has XᵀX and Xᵀy of a regression with an intercept on labels of ±1.
func newNormalEquationsKind(name string, ridge float64, spec measurements) modelKind {
	order := spec.getFeatureCount() + 1
	fit := func(tensors []tensor, patients []patient) {
		clear(tensors[0].values)
		clear(tensors[1].values)
		for _, patient := range patients {
			addOuterProduct(tensors[0].values, addIntercept(patient.features), 1)
			addScaled(tensors[1].values, addIntercept(patient.features), float64(2*patient.class-1))
		}
		for index := range order {
			tensors[0].values[index*(order+1)] += ridge
		}
	}
	return modelKind{
		name: name, population: spec.newPopulation(), newTrainer: fitAnew(fit), dtype: safetensors.F64,
		initial: []tensor{newTensor("xtx", 0, 0, order, order), newTensor("xty", 0, 0, order)},
		computeScore: func(tensors []tensor, heldOut []patient) float64 {
			coefficients := newCholeskyFactor(tensors[0].values, order).solveSystem(tensors[1].values)
			return computeLinearAccuracy(coefficients, heldOut)
		},
	}
}

// newPrincipalComponentKind takes one step of the power method in a round. Its score is the explained variance.
func newPrincipalComponentKind() modelKind {
	spec := measurements{featureCount: 24, sharedShare: 0.6}
	return modelKind{
		name: "principal component", population: spec.newPopulation(),
		initial: []tensor{newTensor("component", 0, 1, spec.featureCount)},
		newTrainer: fitAnew(func(tensors []tensor, patients []patient) {
			product := make([]float64, spec.featureCount)
			for _, patient := range patients {
				addScaled(product, patient.features, computeDotProduct(patient.features, tensors[0].values))
			}
			clear(tensors[0].values)
			addScaled(tensors[0].values, product, 1/math.Sqrt(computeDotProduct(product, product)))
		}),
		computeScore: func(tensors []tensor, heldOut []patient) float64 {
			var explained, total float64
			component := tensors[0].values
			for _, patient := range heldOut {
				explained += math.Pow(computeDotProduct(patient.features, component), 2)
				total += computeDotProduct(patient.features, patient.features)
			}
			return 100 * explained / total / computeDotProduct(component, component)
		},
	}
}

// computeLinearAccuracy takes the coefficients of two classes, of which the last is the intercept.
func computeLinearAccuracy(coefficients []float64, heldOut []patient) float64 {
	return computeAccuracy(heldOut, 2, func(class int, features []float64) float64 {
		return float64(class) * (computeDotProduct(features, coefficients) + coefficients[len(features)])
	})
}

func addIntercept(features []float64) []float64 { return append(slices.Clip(features), 1) }

func addScaled(sum, values []float64, factor float64) {
	for index, value := range values {
		sum[index] += factor * value
	}
}

func addOuterProduct(matrix, vector []float64, factor float64) {
	for row, value := range vector {
		addScaled(matrix[row*len(vector):], vector, factor*value)
	}
}

// choleskyFactor holds the rows of a lower triangle. That of an indefinite matrix has NaN, which predicts no class.
type choleskyFactor [][]float64

func newCholeskyFactor(matrix []float64, order int) (factor choleskyFactor) {
	for index := range order {
		row := factor.whitenVector(matrix[index*order:][:index])
		factor = append(factor, append(row, math.Sqrt(matrix[index*(order+1)]-computeDotProduct(row, row))))
	}
	return factor
}

func (factor choleskyFactor) whitenVector(vector []float64) (whitened []float64) {
	for index, row := range factor {
		whitened = append(whitened, (vector[index]-computeDotProduct(whitened, row))/row[index])
	}
	return whitened
}

func (factor choleskyFactor) solveSystem(vector []float64) []float64 {
	solution := factor.whitenVector(vector)
	for index, row := range slices.Backward(factor) {
		solution[index] /= row[index]
		addScaled(solution, row[:index], -solution[index])
	}
	return solution
}
