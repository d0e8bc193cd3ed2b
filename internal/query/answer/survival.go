package answer

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"

	"tavora.example/fedledger/internal/query"
	"tavora.example/fedledger/internal/wire"
)

// minRiskDeviationCount leaves a standard error without an upper bound if its divisor is within 4.5 deviations of
// zero, of which the interval adds 2.
const minRiskDeviationCount = 2.5

// survivalPoint is the state of a Kaplan-Meier curve in one bin. survival and standardError apply from its end.
type survivalPoint struct {
	atRisk, eventCount, censoredCount, survival, standardError float64
}

// addSurvival adds the Kaplan-Meier curve, with Greenwood's standard error. All times in a bin count as its start.
func (group *group) addSurvival() {
	events, censorings, missingCount := group.splitPositives()
	eventCount := sumValues(events)
	curve := protection(0).computeCurve(events, censorings)
	median := group.findMedian(curve)
	if group.isSmall(eventCount) {
		median = suppressed
	}
	group.openTable("survival", nil, "count", "missing", "events", "median")(nil,
		group.showCount(curve[0].atRisk), group.showCount(missingCount), group.showCount(eventCount), median)
	addPoint := group.openTable(SurvivalTable, []string{"time"},
		"at_risk", "events", "censored", "survival", "standard_error")
	// count adds up differenceCount differences of two bands, each of which is off by less than a band's width.
	showStep := func(count, differenceCount float64) Value {
		if group.isSmall(count) {
			return suppressed
		}
		margin := differenceCount * max(0, float64(group.protection)-1)
		return Value{Estimate: count, Low: count - margin, High: count + margin}.clamp(0, math.Inf(1))
	}
	previousSurvival := 1.0
	lowestEstimate := 1.0
	eventTotal := 0.0
	for index, point := range group.computeCurve(events, censorings) {
		eventTotal += events[index]
		survival := group.showMean(newValue(curve[index].survival), previousSurvival, curve[index].atRisk).clamp(0, 1)
		previousSurvival = curve[index].survival
		if group.isSmall(eventTotal) {
			survival = suppressed
		}
		if group.protection > 0 && IsKnown(survival.Estimate) {
			// A later point has a larger rounding step, which must not raise the curve.
			lowestEstimate = min(lowestEstimate, survival.Estimate)
			survival.Estimate = lowestEstimate
			survival.Low = min(survival.Low, lowestEstimate)
		}
		standardError := group.showStandardError(curve[index], eventTotal)
		// A point near the noise is shown only if that has raised its number at risk, so the true number may be far
		// below that of any replicate.
		riskDeviation := group.noiseDeviation * math.Sqrt(float64(2*(len(events)-index)-1))
		isNearNoise := point.atRisk-point.eventCount < minRiskDeviationCount*riskDeviation
		if !group.isExact && (math.IsNaN(point.standardError) || isNearNoise) {
			standardError.High = math.Inf(1)
		}
		standardError = standardError.clamp(0, math.Inf(1))
		if !group.isExact || point.eventCount+point.censoredCount > 0 && !group.isSmall(curve[0].atRisk) {
			addPoint([]string{query.FormatNumber(group.columns[0].GetEdge(index))}, showStep(point.atRisk, 2),
				showStep(point.eventCount, 1), showStep(point.censoredCount, 1), survival, standardError)
		}
	}
}

// showStandardError rounds Greenwood's error at point, after eventTotal events. One row changes it by a share of about
// one in the events or in the survivors, so the grid is geometric. The grids are nested, so that equal errors at two
// points do not narrow each other down.
func (size protection) showStandardError(point survivalPoint, eventTotal float64) Value {
	survivorCount := point.atRisk - point.eventCount
	switch {
	case size == 0 || eventTotal == 0:
		return newValue(point.standardError)
	case min(eventTotal, survivorCount) < float64(size):
		return suppressed
	}
	step := math.Exp2(-math.Floor(math.Log2(min(eventTotal, survivorCount) / float64(size))))
	start := math.Floor(math.Log2(point.standardError)/step) * step
	// The factors exceed the rounding to 4 digits.
	return Value{
		Estimate: math.Exp2(start + step/2), Low: 0.999 * math.Exp2(start), High: 1.001 * math.Exp2(start+step),
	}.transform(func(number float64) float64 { return roundToDigits(number, 4) })
}

// computeCurve knows the running totals of events and censorings only by their bands.
func (size protection) computeCurve(events, censorings []float64) (curve []survivalPoint) {
	advance := func(total *float64, increment float64) float64 {
		previous := size.getBand(*total).Estimate
		*total += increment
		return size.getBand(*total).Estimate - previous
	}
	var eventTotal, censoredTotal, greenwoodSum float64
	point := survivalPoint{
		atRisk: size.getBand(sumValues(events)).Estimate + size.getBand(sumValues(censorings)).Estimate, survival: 1,
	}
	for index := range events {
		point.atRisk -= point.eventCount + point.censoredCount
		point.eventCount = advance(&eventTotal, events[index])
		point.censoredCount = advance(&censoredTotal, censorings[index])
		if point.eventCount != 0 {
			point.survival *= 1 - divide(point.eventCount, point.atRisk)
			greenwoodSum += divide(point.eventCount, point.atRisk*(point.atRisk-point.eventCount))
		}
		point.standardError = math.Abs(point.survival) * computeSignedRoot(greenwoodSum)
		curve = append(curve, point)
	}
	return curve
}

// findMedian returns the first bin in which survival is at most a half, within the error of its products. If noise
// leaves the curve undefined before that, the median has only a lower bound.
func (group *group) findMedian(curve []survivalPoint) Value {
	index := slices.IndexFunc(curve, func(point survivalPoint) bool { return !(point.survival > 0.5+1e-12) })
	if index < 0 {
		return newValue(math.Inf(1))
	}
	start := group.columns[0].GetEdge(index)
	if math.IsNaN(curve[index].survival) {
		return Value{Estimate: math.NaN(), Low: start, High: math.Inf(1)}
	}
	return Value{Estimate: start, Low: start, High: group.columns[0].GetEdge(index + 1)}
}

// testLogRank compares the groups that have no missing value. The variance of the test includes that of the noise.
func testLogRank(question string, groups []*group, noiseDeviation float64, fileDigest wire.Digest) *Table {
	const replicateCount = 400
	groups = slices.DeleteFunc(slices.Clone(groups), func(group *group) bool {
		return slices.Contains(group.labels, query.MissingLabel)
	})
	scores, covariance := computeLogRankScores(groups)
	var lowest, highest float64
	if noiseDeviation > 0 {
		lowest, highest = boundLogRankStatistic(groups, noiseDeviation, fileDigest)
		replicates := mat.NewDense(replicateCount, len(groups), nil)
		for index := range replicateCount {
			// The difference cancels the products of two added noise terms, which the noisy counts already account for.
			difference, _ := simulateLogRankScores(groups, noiseDeviation, newReplicateRandom(fileDigest, index))
			opposite, _ := simulateLogRankScores(groups, -noiseDeviation, newReplicateRandom(fileDigest, index))
			difference.SubVec(difference, opposite)
			difference.ScaleVec(0.5, difference)
			replicates.SetRow(index, difference.RawVector().Data)
		}
		var noiseCovariance mat.SymDense
		stat.CovarianceMatrix(&noiseCovariance, replicates, nil)
		covariance.AddSym(covariance, &noiseCovariance)
	}
	// The scores add up to zero, and a group may be empty, so the matrix is singular.
	var factors mat.SVD
	var solution mat.VecDense
	statistic := math.NaN()
	rank := 0
	if factors.Factorize(covariance, mat.SVDFull) {
		rank = factors.Rank(1e-10)
	}
	if rank > 0 {
		factors.SolveVecTo(&solution, scores, rank)
		statistic = mat.Dot(scores, &solution)
	}
	involvesSmallCell := slices.ContainsFunc(groups, func(group *group) bool {
		events, _, _ := group.splitPositives()
		return group.isSmall(sumValues(events))
	})
	values := groups[0].showChiSquare(statistic, rank, involvesSmallCell)
	if noiseDeviation > 0 {
		setTestBounds(values, lowest, highest, len(groups)-1)
	}
	return &Table{
		Question: question, Name: "log-rank test", Keys: []string{}, Statistics: testStatistics,
		Rows: []Row{{[]string{}, values}},
	}
}

// simulateLogRankScores is computeLogRankScores after further noise. A negative deviation negates that noise.
func simulateLogRankScores(groups []*group, deviation float64, random *rand.Rand) (*mat.VecDense, *mat.SymDense) {
	var noisyGroups []*group
	for _, original := range groups {
		noisy := *original
		noisy.tables = []tableTotals{original.tables[0].addNoise(deviation, random)}
		noisyGroups = append(noisyGroups, &noisy)
	}
	return computeLogRankScores(noisyGroups)
}

// computeLogRankScores returns each group's observed minus expected events, and their hypergeometric covariance.
func computeLogRankScores(groups []*group) (*mat.VecDense, *mat.SymDense) {
	scores := mat.NewVecDense(len(groups), nil)
	covariance := mat.NewSymDense(len(groups), nil)
	events := make([][]float64, len(groups))
	censorings := make([][]float64, len(groups))
	for index, group := range groups {
		events[index], censorings[index], _ = group.splitPositives()
	}
	atRisk := make([]float64, len(groups))
	shares := mat.NewVecDense(len(groups), nil)
	for time := range slices.Backward(events[0]) {
		eventCount := 0.0
		for index := range groups {
			atRisk[index] += events[index][time] + censorings[index][time]
			shares.SetVec(index, max(0, atRisk[index])) // Noise can make a count negative.
			eventCount += events[index][time]
		}
		total := mat.Sum(shares)
		unclampedTotal := sumValues(atRisk)
		if total <= 1 {
			continue
		}
		for index := range groups {
			// The share of the only group at risk must be exactly 1, or the rounding error counts toward the rank.
			shares.SetVec(index, shares.AtVec(index)/total)
		}
		weight := max(0, eventCount) * max(0, total-eventCount) / max(1, total-1)
		covariance.SymRankOne(covariance, -weight, shares)
		for index := range groups {
			// The clamped shares would overstate the expected events of a group that is smaller than its noise.
			score := (events[index][time]*unclampedTotal - eventCount*atRisk[index]) / total
			scores.SetVec(index, scores.AtVec(index)+score)
			covariance.SetSym(index, index, covariance.At(index, index)+weight*shares.AtVec(index))
		}
	}
	return scores, covariance
}
