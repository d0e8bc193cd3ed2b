package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

const (
	testClassCount   = 5
	testFindingCount = 256
)

// classCell holds what a site knows of one finding in one class.
type classCell struct {
	class, finding int
	// count is that of the finding, totalCount that of all findings of the class.
	count, totalCount, patientCount float64
}

// classEstimators give the value of a cell in the usual kinds of table.
var classEstimators = map[string]func(cell classCell) float64{
	"frequencies": func(cell classCell) float64 { return cell.count / max(1, cell.totalCount) },
	"Laplace":     estimateLaplace,
	"logarithms":  func(cell classCell) float64 { return math.Log(estimateLaplace(cell)) },
	"Bernoulli":   func(cell classCell) float64 { return (cell.count + 1) / (cell.patientCount + 2) },
	"centroids": func(cell classCell) float64 {
		return cell.count/max(1, cell.patientCount) - min(1, cell.patientCount)*computeBaseRate(cell.finding)
	},
	"priors by finding": func(cell classCell) float64 { return cell.count + computePrior(cell.finding) },
}

func estimateLaplace(cell classCell) float64 {
	return (cell.count + 1) / (cell.totalCount + testFindingCount)
}

func estimateWithCellPriors(cell classCell) float64 {
	return cell.count + computePrior(cell.class*testFindingCount+cell.finding)
}

// computePrior returns a value from 0.5 to 2 that differs for each index.
func computePrior(index int) float64 { return 0.5 + 1.5*math.Mod(float64(index)*math.Phi, 1) }

func computeBaseRate(finding int) float64 { return 0.4 / float64(1+finding%32) }

// classTable describes four sites that have 50 patients in each class. In the last round, the first site gets one more
// patient of the last class, who has every fourth finding of the second half.
type classTable struct {
	estimate func(cell classCell) float64
	// hasNewClass leaves the last class without other patients. Otherwise nobody else has the second half's findings.
	hasNewClass bool
	// rowCount is testClassCount, testFindingCount for a transposed table, or 1.
	rowCount int
}

func (table classTable) getIndex(class, finding int) int {
	if table.rowCount == testFindingCount {
		return finding*testClassCount + class
	}
	return class*testFindingCount + finding
}

// estimateSite returns the trained values of a site whose patients follow from seed.
func (table classTable) estimateSite(seed uint64, hasPatient bool) []float64 {
	random := rand.New(rand.NewPCG(seed, 1))
	values := make([]float64, testClassCount*testFindingCount)
	for class := range testClassCount {
		isLast := class == testClassCount-1
		patientCount := 50
		if isLast && table.hasNewClass {
			patientCount = 0
		}
		counts := make([]float64, testFindingCount)
		for index := range patientCount * testFindingCount {
			finding := index % testFindingCount
			if random.Float64() < computeBaseRate(finding) && (table.hasNewClass || finding < testFindingCount/2) {
				counts[finding]++
			}
		}
		if isLast && hasPatient {
			patientCount++
			for finding := testFindingCount / 2; finding < testFindingCount; finding += 4 {
				counts[finding]++
			}
		}
		for finding, count := range counts {
			cell := classCell{class, finding, count, sumValues(counts), float64(patientCount)}
			values[table.getIndex(class, finding)] = table.estimate(cell)
		}
	}
	return values
}

// checkPatientIsHidden requires a quarter as many errors as the patient has findings, on average over four consortia.
func (table classTable) checkPatientIsHidden() error { return table.checkPatientIsHiddenAfter(8) }

func (table classTable) checkPatientIsHiddenAfter(roundCount int) error {
	const consortiumCount, secretCount = 4, testFindingCount / 8
	errorCount := 0
	for seed := range consortiumCount {
		consortium := newTestConsortium(buildTable(table.rowCount, make([]float64, testClassCount*testFindingCount)))
		consortium.source = rand.NewChaCha8([32]byte{byte(seed)})
		var changes, scores []float64
		for round := 1; round <= roundCount; round++ {
			var sites [4][]float64
			for site := range sites {
				sites[site] = table.estimateSite(uint64(site), site == 0 && round == roundCount)
			}
			changes = consortium.trainTable(4, func(site, index int, _ float64) float64 { return sites[site][index] })
		}
		for finding := testFindingCount / 2; finding < testFindingCount; finding++ {
			scores = append(scores, changes[table.getIndex(testClassCount-1, finding)])
		}
		errorCount += countThresholdErrors(scores, func(index int) bool { return index%4 == 0 })
	}
	if expected := consortiumCount * secretCount / 4; errorCount < expected {
		return fmt.Errorf("the best thresholds make %d errors, expected at least %d", errorCount, expected)
	}
	return nil
}

func TestTablesDoNotShowTheFirstPatientOfAClass(t *testing.T) {
	for _, rowCount := range []int{testClassCount, testFindingCount} {
		for name, estimate := range classEstimators {
			if err := (classTable{estimate, true, rowCount}).checkPatientIsHidden(); err != nil {
				t.Errorf("%s, rowCount=%d: %v", name, rowCount, err)
			}
		}
		if err := (classTable{estimateWithCellPriors, true, rowCount}).checkPatientIsHidden(); err != nil {
			t.Errorf("priors by cell, rowCount=%d: %v", rowCount, err)
		}
	}
}

func TestTablesDoNotShowTheRareFindingsOfAPatient(t *testing.T) {
	for _, rowCount := range []int{testClassCount, testFindingCount} {
		for name, estimate := range classEstimators {
			if err := (classTable{estimate, false, rowCount}).checkPatientIsHidden(); err != nil {
				t.Errorf("%s, rowCount=%d: %v", name, rowCount, err)
			}
		}
	}
}

func TestLargePriorsByCellDoNotShowRareFindings(t *testing.T) {
	knownissue.ExpectFailure(t, "priors above 0.5 that differ in each cell hide which counts are zero",
		classTable{estimateWithCellPriors, false, testClassCount}.checkPatientIsHidden)
}

func TestFlattenedTablesDoNotShowTheFirstPatientOfAClass(t *testing.T) {
	for _, name := range []string{"frequencies", "Laplace", "Bernoulli", "priors by finding"} {
		if err := (classTable{classEstimators[name], true, 1}).checkPatientIsHidden(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestFlattenedCentroidsDoNotShowTheFirstPatientOfAClass(t *testing.T) {
	knownissue.ExpectFailure(t, "nothing tells steps from large units in a signed vector",
		classTable{classEstimators["centroids"], true, 1}.checkPatientIsHidden)
}

func TestFlattenedTableDoesNotShowAPatientInItsFirstRound(t *testing.T) {
	knownissue.ExpectFailure(t, "a vector of zeros gives no units that tell steps from large values",
		func() error { return classTable{classEstimators["frequencies"], true, 1}.checkPatientIsHiddenAfter(1) })
}

// In each class, a site is 24 above the mean in eight hourly platelet counts, and 0.02 in the other features.
func TestLargeUnitsAreNotSwapped(t *testing.T) {
	const rowLength = 40
	random := rand.New(rand.NewPCG(1, 1))
	means := drawNormalValues(random, 2*rowLength)
	for index := range means {
		means[index] += []float64{250, 7, 7, 7, 7}[index%5]
	}
	changes := newTestConsortium(buildTable(2, means)).trainTable(4, func(_, index int, value float64) float64 {
		return value + []float64{24, 0.02, 0.02, 0.02, 0.02}[index%5]*(1+random.NormFloat64()/10)
	})
	for index, change := range changes {
		if index%5 != 0 && math.Abs(change) > 0.1 {
			t.Fatalf("mean %d has changed by %g, expected about 0.02", index, change)
		}
	}
}

func TestReportedNoiseIncludesSwaps(t *testing.T) {
	const drawCount = 200
	table := classTable{classEstimators["frequencies"], true, testClassCount}
	global := buildTable(testClassCount, table.estimateSite(0, false))
	trained := table.estimateSite(1, true)
	consortium := newTestConsortium(global)
	consortium.encoding.NormLimit = 64
	initial := consortium.global
	reports, _, err := consortium.manifest.ReportUpdate(initial, buildTable(testClassCount, trained),
		consortium.encoding, Weight{1, 1})
	squaredNorm := 0.0
	for range drawCount {
		consortium.global = initial
		consortium.applyRound(buildTable(testClassCount, trained))
		noise := readValues(consortium.global, "table")
		if slices.Min(noise) < 0 {
			t.Fatalf("a frequency is %g, expected at least 0", slices.Min(noise))
		}
		subtractFrom(noise, trained)
		squaredNorm += sumFloatSquares(noise)
	}
	measured := math.Sqrt(squaredNorm / drawCount / float64(len(trained)))
	if reported := requireValue(reports, err)[0].NoiseDeviation; math.Abs(reported/measured-1) > 0.05 {
		t.Errorf("the reported deviation is %.3g, expected %.3g", reported, measured)
	}
}
