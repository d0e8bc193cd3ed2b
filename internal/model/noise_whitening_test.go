package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

const discriminantFeatureCount = 16

// drawMeasurements returns patients whose first latent factor is 3 times, and whose others are 0.1 times standard
// normal values. Each feature is the first factor plus its own. The classes alternate, and differ in the small factors.
func drawMeasurements(random *rand.Rand, patientCount int) []float64 {
	measurements := drawNormalValues(random, patientCount*discriminantFeatureCount)
	for patient := range patientCount {
		common := 3 * random.NormFloat64()
		row := measurements[patient*discriminantFeatureCount:][:discriminantFeatureCount]
		for feature := range row {
			row[feature] = common + 0.1*row[feature] + 0.03*float64(1-2*((patient+feature)%2))
		}
	}
	return measurements
}

// fitDiscriminant returns the means of two classes and their pooled covariance matrix.
func fitDiscriminant(measurements []float64) []byte {
	const order = discriminantFeatureCount
	patientCount := float64(len(measurements) / order)
	means := make([]float64, 2*order)
	for index, value := range measurements {
		means[index%len(means)] += 2 * value / patientCount
	}
	covariances := make([]float64, order*order)
	for start := 0; start < len(measurements); start += order {
		row := measurements[start:][:order]
		rowMeans := means[start%len(means):]
		for index := range covariances {
			left, right := index/order, index%order
			covariances[index] += (row[left] - rowMeans[left]) * (row[right] - rowMeans[right]) / patientCount
		}
	}
	return buildDiscriminant(means, covariances)
}

func buildDiscriminant(means, covariances []float64) []byte {
	meanTensor := newF32("0", means...)
	meanTensor.Shape = []int{2, discriminantFeatureCount}
	covarianceTensor := newF32("1", covariances...)
	covarianceTensor.Shape = []int{discriminantFeatureCount, discriminantFeatureCount}
	return buildFile(nil, meanTensor, covarianceTensor)
}

// computeDiscriminantAccuracy returns a percentage, which is 50 unless the covariance matrix is positive definite.
func computeDiscriminantAccuracy(file []byte, measurements []float64) float64 {
	const order = discriminantFeatureCount
	factor, isPositiveDefinite := squareMatrix{order, readValues(file, "1")}.computeCholeskyFactor()
	if !isPositiveDefinite {
		return 50
	}
	means := readValues(file, "0")
	whitened := slices.Clone(measurements)
	factor.solveRows(means)
	factor.solveRows(whitened)
	correctCount := 0
	for patient := range len(whitened) / order {
		row := whitened[patient*order:][:order]
		if (computeDistance(row, means[:order]) < computeDistance(row, means[order:])) == (patient%2 == 0) {
			correctCount++
		}
	}
	return 100 * float64(correctCount) / float64(len(whitened)/order)
}

func fitDiscriminantSites(random *rand.Rand) (sites [][]byte, pooled []byte) {
	measurements := drawMeasurements(random, 4*400)
	for siteMeasurements := range slices.Chunk(measurements, len(measurements)/4) {
		sites = append(sites, fitDiscriminant(siteMeasurements))
	}
	return sites, fitDiscriminant(measurements)
}

func TestLinearDiscriminantKeepsItsAccuracy(t *testing.T) {
	const order, warmUpRoundCount, roundCount = discriminantFeatureCount, 6, 10
	random := rand.New(rand.NewPCG(1, 1))
	sites, pooled := fitDiscriminantSites(random)
	heldOut := drawMeasurements(random, 4000)
	consortium := newTestConsortium(buildDiscriminant(make([]float64, 2*order), make([]float64, order*order)))
	actual := 0.0
	for round := range warmUpRoundCount + roundCount {
		consortium.applyRound(sites...)
		if round >= warmUpRoundCount {
			actual += computeDiscriminantAccuracy(consortium.global, heldOut) / roundCount
		}
	}
	if expected := computeDiscriminantAccuracy(pooled, heldOut); actual < expected-2 || expected < 85 {
		t.Errorf("accuracy=%.1f%%, expected within 2 points of %.1f%%, and that above 85%%", actual, expected)
	}
}

// A single workstation sends the same model in each draw.
func TestWhitenedNoiseIsUnbiasedAndCoversEachElement(t *testing.T) {
	const drawCount = 1000
	sites, pooled := fitDiscriminantSites(rand.New(rand.NewPCG(1, 1)))
	consortium := newTestConsortium(pooled)
	consortium.encoding.NormLimit = 1024
	initial := consortium.global
	reports, _, err := consortium.manifest.ReportUpdate(initial, sites[0], consortium.encoding, Weight{1, 1})
	for _, report := range requireValue(reports, err) {
		trained := readValues(sites[0], report.Name)
		sums := make([]float64, len(trained))
		variances := make([]float64, len(trained))
		for range drawCount {
			consortium.global = initial
			consortium.applyRound(sites[0])
			for index, value := range readValues(consortium.global, report.Name) {
				sums[index] += value - trained[index]
				variances[index] += (value - trained[index]) * (value - trained[index]) / drawCount
			}
		}
		for index, global := range readValues(initial, report.Name) {
			deviation := math.Sqrt(variances[index])
			difference := math.Abs(trained[index] - global)
			if bias := sums[index] / drawCount; deviation < 0.45*difference || math.Abs(bias) > 0.15*deviation {
				t.Fatalf("%s[%d]: the noise has the deviation %.3g and the bias %.3g, for a difference of %.3g",
					report.Name, index, deviation, bias, difference)
			}
		}
		measured := math.Sqrt(sumValues(variances) / float64(len(variances)))
		if math.Abs(report.NoiseDeviation/measured-1) > 0.1 {
			t.Errorf("%s: the reported deviation is %.3g, expected %.3g", report.Name, report.NoiseDeviation, measured)
		}
	}
}

// Pairs of codes that nobody has are zeros of a positive definite matrix, and keep their floor.
func TestCooccurrenceCountsAreNotWhitened(t *testing.T) {
	manifest, global := inferModel(buildTable(3, make([]float64, 9)))
	trained := buildTable(3, []float64{4, 1, 0, 1, 3, 1, 0, 1, 2})
	update := requireValue(manifest.parseUpdate(global, trained, newDefaultEncoding(), Weight{1, 4}))
	if err := update.measureTensors(); err != nil || update.tensors[0].whitening != nil {
		t.Errorf("error=%v and whitening=%v, expected neither", err, update.tensors[0].whitening)
	}
}

// Two features with the variance 10⁻⁴ have a correlation of 0.99, and stand beside one with the variance 10⁵.
func TestCovariancesInTinyUnitsStayPositiveDefinite(t *testing.T) {
	knownissue.ExpectFailure(t, "one integer unit exceeds the small eigenvalues of raw covariances", func() error {
		covariances := []float64{1e5, 0.1, 0.1, 0.1, 1e-4, 0.99e-4, 0.1, 0.99e-4, 1e-4}
		consortium := newTestConsortium(buildTable(3, covariances))
		for round := 1; round <= 20; round++ {
			consortium.trainTable(4, func(workstation, index int, _ float64) float64 {
				return (1 + 0.1*float64(workstation)) * covariances[index]
			})
			if values := readValues(consortium.global, "table"); values[4]*values[8] <= values[5]*values[7] {
				return fmt.Errorf("round %d: covariances=%g, expected a positive minor", round, values)
			}
		}
		return nil
	})
}

// The differences of coefficients are large where their Hessian is small.
func TestCoefficientsBesideAHessianAreNotWhitened(t *testing.T) {
	buildModel := func(scale float64, coefficients ...float64) []byte {
		hessian := newF32("1", scale, 0.99*scale, 0.99*scale, scale)
		hessian.Shape = []int{2, 2}
		return buildFile(nil, newF32("0", coefficients...), hessian)
	}
	manifest, global := inferModel(buildModel(100, 1, 1))
	for secondValue, isWhitened := range map[float64]bool{0.51: false, 1.49: true} {
		trained := buildModel(110, 1.5, secondValue)
		update := requireValue(manifest.parseUpdate(global, trained, newDefaultEncoding(), Weight{1, 4}))
		if err := update.measureTensors(); err != nil || (update.tensors[0].whitening != nil) != isWhitened {
			t.Errorf("secondValue=%g: error=%v, expected none and isWhitened=%t", secondValue, err, isWhitened)
		}
	}
}
