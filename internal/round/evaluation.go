package round

import (
	"math"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

const (
	// dropTolerance is the share of a metric's range by which a score may be below the best without being a drop.
	dropTolerance = 0.05
	// dropDeviationCount widens that tolerance by standard deviations of the rounding to votes, because the best of
	// many rounded scores is too high.
	dropDeviationCount = 4
	// noiseDeviationCount is the number of standard deviations in auditlog.MetricValue.Noise.
	noiseDeviationCount = 2
	// voteRoundingMargin is the relative error of a heavy workstation's number of votes.
	voteRoundingMargin = 0.002
)

// evaluateModel returns what the result states about the round's model, or nil, and updates state.evaluation.
func (state *State) evaluateModel(result *protocol.Result) *auditlog.Evaluation {
	encoding := state.GetEncoding()
	if len(encoding.Metrics) == 0 {
		return nil
	}
	closure := state.GetClosure()
	current := state.getCurrentModel()
	evaluation := &auditlog.Evaluation{ModelDigest: current.Digest, ModelRound: current.Round}
	weights, largestShare := closure.listWeights()
	maxChange := encoding.ComputeMaxWeightChange(
		largestShare * float64(closure.Weight.SampleCount) / float64(closure.Weight.TotalSampleCount))
	means := encoding.DecodeMetrics(result.MetricSums, closure.Weight)
	isShownExact := state.updateReportHistory(encoding.Metrics, means)
	minPublishedCoverage := (1 + largestShare) / 2
	for index, mean := range means {
		// Half of the weight outside the largest workstation must report, so that no mean is one workstation's value.
		if mean.Coverage < minPublishedCoverage {
			continue
		}
		// After dropouts, the noise on that workstation's weight could reach this coverage alone.
		if maxChange > 0 && mean.Coverage <= largestShare*(1+maxChange+voteRoundingMargin) {
			continue
		}
		metric := encoding.Metrics[index]
		statedCoverage := mean.Coverage
		if encoding.ComputeMaxWeightChange(0) > 0 {
			// The log is permanent, so its readers could average the noise away. A step exceeds any one weight.
			step := 2 * largestShare
			statedCoverage = 1 - float64(step*math.Floor((1-mean.Coverage)/step))
		}
		deviation := encoding.GetMeanDeviation(weights, statedCoverage)
		if !isShownExact[index] {
			minCoverage := max(minPublishedCoverage, statedCoverage-float64(2*largestShare))
			deviation = encoding.GetMeanDeviation(weights, minCoverage) +
				encoding.BoundWeightDeviation(weights, mean.Score, minCoverage)
		}
		evaluation.Metrics = append(evaluation.Metrics, auditlog.MetricValue{
			Name:     metric.Name,
			Value:    auditlog.FormatDecimal(metric.ComputeValue(mean.Score)),
			Coverage: auditlog.FormatDecimal(statedCoverage),
			Noise:    auditlog.FormatDecimal(noiseDeviationCount * deviation * math.Abs(metric.Best-metric.Worst)),
		})
		// The factors on the weights are the same in each round, so only the rounding can favor one model by chance.
		if index == 0 {
			evaluation.IsBest = state.recordScore(mean.Score, encoding.GetMeanDeviation(weights, mean.Coverage))
		}
	}
	if len(evaluation.Metrics) == 0 {
		return nil
	}
	evaluation.DropRoundCount = state.evaluation.DropRoundCount
	return evaluation
}

// listWeights returns the weight of each credited member, and the largest share that one has in their sum.
func (closure *Closure) listWeights() (weights []model.Weight, largestShare float64) {
	for position, isCredited := range closure.IsCredited {
		if isCredited {
			weight := closure.Roster.GetMemberWeight(position)
			weights = append(weights, weight)
			largestShare = max(largestShare, float64(weight.SampleCount)/float64(closure.Weight.SampleCount))
		}
	}
	return weights, largestShare
}

// recordScore compares the score of the round's model, whose rounding has deviation, with the best one. An improvement
// within that error does not count, or the luckiest of many worse models would become the best.
func (state *State) recordScore(score, deviation float64) (isBest bool) {
	summary := &state.evaluation
	switch {
	case *summary == (protocol.EvaluationSummary{}) || score-summary.BestScore > noiseDeviationCount*deviation:
		current := state.getCurrentModel()
		*summary = protocol.EvaluationSummary{BestModel: current.Digest, BestRound: current.Round, BestScore: score}
		return true
	case summary.BestScore-score > dropTolerance+float64(dropDeviationCount*deviation):
		summary.DropRoundCount++
	case summary.BestScore-score <= dropTolerance+float64(noiseDeviationCount*deviation):
		// A score between the two thresholds keeps the count, or an oscillating model would never raise the alert.
		summary.DropRoundCount = 0
	}
	return false
}

// markBestModel marks the best one of models. The best model of a comparison that has ended keeps its mark.
func (state *State) markBestModel(models []protocol.RetainedModel) {
	for index := range models {
		if state.evaluation.IsBestModel(models[index]) {
			models[index].IsBest = true
		} else if state.StudyState.Evaluation.IsBestModel(models[index]) {
			models[index].IsBest = false
		}
	}
}

// getFirstMetric returns the metric that selects the best model, or the zero value.
func getFirstMetric(settings *membership.Settings) model.Metric {
	metrics := settings.ListMetrics()
	if len(metrics) == 0 {
		return model.Metric{}
	}
	return metrics[0]
}
