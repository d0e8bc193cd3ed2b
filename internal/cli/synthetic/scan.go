// Package synthetic is the demo's learning task: detecting a lesion in small generated scans.
//
// Hospitals differ in scanner gain, noise, prevalence and common disease subtypes. A workstation's scans are a
// function of its indexes and are generated on demand, so 60 hospitals of 40 workstations hold 3 million scans and
// store none. The package has no I/O and no clock, and its functions are safe for concurrent use.
package synthetic

import (
	"math"
	"math/rand/v2"
)

// SampleCount is the number of scans of each workstation.
const SampleCount = 1250

const (
	imageWidth = 12
	pixelCount = imageWidth * imageWidth

	// A subtype is a lesion in one cell of a 3x3 grid.
	gridWidth          = 3
	subtypeCount       = gridWidth * gridWidth
	commonSubtypeCount = 3     // subtypes that are common in one hospital
	referralFraction   = 0.003 // fraction of a hospital's cases whose subtype is drawn from all subtypes
	lesionRadius       = 1.2   // standard deviation of the lesion's Gaussian profile, in pixels
)

// Purposes of the independent random streams.
const (
	hospitalStream = iota
	trainingStream
	heldOutStream
	weightStream
	shuffleStream
)

// newRandom returns the stream for a purpose and a tuple of indexes.
func newRandom(purpose uint64, indexes ...uint64) *rand.Rand {
	source := rand.NewPCG(purpose, 0)
	for _, index := range indexes {
		source.Seed(source.Uint64(), source.Uint64()^index)
	}
	return rand.New(source)
}

// scan is an image with its diagnosis: label is 1 with a lesion and 0 without.
type scan struct {
	pixels [pixelCount]float32
	label  float32
}

// hospitalProfile holds what distinguishes the scans of one hospital.
type hospitalProfile struct {
	gain, noise, prevalence float64
	commonSubtypes          []int
}

func newHospitalProfile(hospital int) hospitalProfile {
	random := newRandom(hospitalStream, uint64(hospital))
	return hospitalProfile{
		gain:           drawUniform(random, 0.7, 1.3),
		noise:          drawUniform(random, 0.3, 0.6),
		prevalence:     drawUniform(random, 0.35, 0.65),
		commonSubtypes: random.Perm(subtypeCount)[:commonSubtypeCount],
	}
}

func drawUniform(random *rand.Rand, low, high float64) float64 {
	return low + (high-low)*random.Float64()
}

func (profile hospitalProfile) generateScans(random *rand.Rand, scanCount int) []scan {
	scans := make([]scan, scanCount)
	for index := range scans {
		profile.generateScan(random, &scans[index])
	}
	return scans
}

// generateScan draws a sloped tissue background, a lesion for a positive case, and the scanner's noise.
func (profile hospitalProfile) generateScan(random *rand.Rand, scan *scan) {
	var lesionRows, lesionColumns [imageWidth]float64
	if random.Float64() < profile.prevalence {
		subtype := profile.commonSubtypes[random.IntN(commonSubtypeCount)]
		if random.Float64() < referralFraction {
			subtype = random.IntN(subtypeCount)
		}
		scan.label = 1
		lesionRows = drawLesionProfile(random, subtype/gridWidth, drawUniform(random, 1, 2))
		lesionColumns = drawLesionProfile(random, subtype%gridWidth, 1)
	}
	level, rowSlope, columnSlope := 0.2*random.NormFloat64(), 0.03*random.NormFloat64(), 0.03*random.NormFloat64()
	const center = (imageWidth - 1) / 2.0
	for row := range imageWidth {
		for column := range imageWidth {
			tissue := level + rowSlope*(float64(row)-center) + columnSlope*(float64(column)-center)
			signal := tissue + lesionRows[row]*lesionColumns[column]
			scan.pixels[row*imageWidth+column] = float32(profile.gain*signal + profile.noise*random.NormFloat64())
		}
	}
}

// drawLesionProfile returns one axis of a lesion near the center of a grid cell.
func drawLesionProfile(random *rand.Rand, cellIndex int, amplitude float64) (profile [imageWidth]float64) {
	center := (float64(cellIndex)+0.5)*imageWidth/gridWidth - 0.5 + drawUniform(random, -0.7, 0.7)
	for index := range profile {
		distance := (float64(index) - center) / lesionRadius
		profile[index] = amplitude * math.Exp(-distance*distance/2)
	}
	return profile
}

func generateTrainingScans(hospital, workstation int) []scan {
	random := newRandom(trainingStream, uint64(hospital), uint64(workstation))
	return newHospitalProfile(hospital).generateScans(random, SampleCount)
}
