package accuracy

import (
	"math"
	"math/rand/v2"
	"slices"
)

// rareCodeCount is the number of findings that only the first site has.
const rareCodeCount = 8

// newFindings returns patients with indicators, of which the rates depend on the class.
func newFindings(classCount, findingCount, patientCount int) population {
	effects := newTensor("effects", 0, 0.7, classCount*findingCount).values
	return population{classCount, patientCount, func(random *rand.Rand, site, class int) []float64 {
		return buildValues(findingCount, func(finding int) float64 {
			if site > 0 && finding >= findingCount-rareCodeCount {
				return 0
			}
			rate := 0.4 / math.Sqrt(float64(1+finding)) * math.Exp(effects[class*findingCount+finding])
			return math.Floor(min(rate, 0.95) + random.Float64())
		})
	}}
}

// table has one row for each class.
type table struct {
	name                                   string
	classCount, findingCount, patientCount int
	// shape replaces that of the matrix in the file.
	shape []int
	// computeCell gets the global value, the cell's count, its row's total and its class's number of patients.
	computeCell func(cell tableCell) float64
	// isLogarithm and isCentroid select the classifier, which is otherwise multinomial naive Bayes.
	isLogarithm, isCentroid bool
}

type tableCell struct {
	class, finding                     int
	global, count, total, patientCount float64
}

func listTableKinds() (kinds []modelKind) {
	const findingCount = 256
	count := func(cell tableCell) float64 { return cell.count }
	smooth := func(prior float64) func(tableCell) float64 {
		return func(cell tableCell) float64 { return (cell.count + prior) / (cell.total + prior*findingCount) }
	}
	addPrior := func(classFactor, findingFactor int) func(tableCell) float64 {
		return func(cell tableCell) float64 {
			return cell.count + 0.1 + float64((classFactor*cell.class+findingFactor*cell.finding)%20)/10
		}
	}
	for _, table := range []table{
		{name: "counts", computeCell: count},
		{name: "summed counts", computeCell: func(cell tableCell) float64 { return cell.global + cell.count }},
		{name: "counts with small priors", computeCell: addPrior(0, 0)},
		{name: "priors by finding", computeCell: addPrior(0, 1)},
		{name: "priors by class", computeCell: addPrior(4, 0)},
		{name: "priors by cell", computeCell: addPrior(7, 3)},
		{name: "sparse counts beside large ones", shape: []int{5 * findingCount}, computeCell: func(
			cell tableCell,
		) float64 {
			return cell.count * math.Pow(10, float64(cell.class))
		}},
		{name: "frequencies", computeCell: smooth(0)},
		{name: "frequencies of few findings", findingCount: 12 + rareCodeCount, computeCell: smooth(0)},
		{name: "frequencies in tall rows", shape: []int{findingCount, 5}, computeCell: smooth(0)},
		{name: "frequencies in three dimensions", shape: []int{5, 16, 16}, computeCell: smooth(0)},
		{name: "flattened frequencies", shape: []int{5 * findingCount}, computeCell: smooth(0)},
		{name: "rates", computeCell: func(cell tableCell) float64 { return cell.count / cell.patientCount }},
		{name: "Laplace smoothing", computeCell: smooth(1)},
		{name: "40 classes of 5 patients", classCount: 40, patientCount: 200, computeCell: smooth(1)},
		{name: "smoothing by 0.1", computeCell: smooth(0.1)},
		{name: "Bernoulli probabilities", computeCell: func(cell tableCell) float64 {
			return (cell.count + 1) / (cell.patientCount + 2)
		}},
		{name: "log probabilities", isLogarithm: true, computeCell: func(cell tableCell) float64 {
			return math.Log(smooth(1)(cell))
		}},
		{name: "centroids of centered indicators", isCentroid: true, computeCell: func(cell tableCell) float64 {
			return cell.count/cell.patientCount - 0.1
		}},
	} {
		if table.classCount == 0 {
			table.classCount, table.patientCount = 5, 100
		}
		if table.findingCount == 0 {
			table.findingCount = findingCount
		}
		if table.shape == nil {
			table.shape = []int{table.classCount, table.findingCount}
		}
		kinds = append(kinds, modelKind{
			name: table.name, population: newFindings(table.classCount, table.findingCount, table.patientCount),
			initial: []tensor{newTensor("table", 0, 0, table.shape...)}, newTrainer: fitAnew(table.fitCells),
			computeScore: table.computeScore,
		})
	}
	return append(kinds, newSurvivalKind())
}

func (table table) fitCells(tensors []tensor, patients []patient) {
	counts := make([]float64, len(tensors[0].values))
	for _, patient := range patients {
		for finding, value := range patient.features {
			counts[patient.class*table.findingCount+finding] += value
		}
	}
	for class := range table.classCount {
		start := class * table.findingCount
		row := counts[start:][:table.findingCount]
		total := sumValues(row)
		for finding, count := range row {
			value := &tensors[0].values[start+finding]
			*value = table.computeCell(
				tableCell{class, finding, *value, count, total, float64(len(patients) / table.classCount)})
		}
	}
}

func (table table) computeScore(tensors []tensor, heldOut []patient) float64 {
	rows := slices.Collect(slices.Chunk(slices.Clone(tensors[0].values), table.findingCount))
	offsets := make([]float64, len(rows))
	for class, row := range rows {
		total := sumValues(row)
		for finding, value := range row {
			if table.isCentroid {
				offsets[class] -= value * (value/2 + 0.1)
			} else if !table.isLogarithm {
				row[finding] = math.Log(value/total + 1e-4)
			}
		}
	}
	return computeAccuracy(heldOut, table.classCount, func(class int, features []float64) float64 {
		return offsets[class] + computeDotProduct(features, rows[class])
	})
}

// newSurvivalKind has the deaths and the patients at risk of each week. Its score is the survival after a year.
func newSurvivalKind() modelKind {
	const weekCount = 52
	return modelKind{
		name: "deaths and patients at risk",
		population: population{1, 2000, func(random *rand.Rand, site, _ int) []float64 {
			return []float64{random.ExpFloat64() * float64(70+10*site)}
		}},
		initial: []tensor{newTensor("counts", 0, 0, 2, weekCount)},
		newTrainer: fitAnew(func(tensors []tensor, patients []patient) {
			counts := tensors[0].values
			clear(counts)
			for _, patient := range patients {
				lastWeek := int(patient.features[0])
				for week := range min(lastWeek+1, weekCount) {
					counts[weekCount+week]++
				}
				if lastWeek < weekCount {
					counts[lastWeek]++
				}
			}
		}),
		computeScore: func(tensors []tensor, _ []patient) float64 {
			survival, counts := 100.0, tensors[0].values
			for week := range weekCount {
				survival *= (counts[weekCount+week] - counts[week]) / max(1, counts[weekCount+week])
			}
			return survival
		},
	}
}
