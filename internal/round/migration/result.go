package migration

import (
	"cmp"
	"math"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

// An explicit float64 conversion in this file keeps the compiler from fusing a product with an addition.
const (
	maxBudget = 94_906_265
	maxScale  = 1 << 26
	// unitNormLevel is the level of the norm limit 1. Each level doubles the limit.
	unitNormLevel        = 41
	rosterVoteCount      = 1 << 14
	metricNoiseDeviation = 0.16
)

func (round *Round) getUpdateLength() int {
	return round.members.Manifest.CountParameters() + 2*rosterVoteCount*len(round.members.Settings.ListMetrics())
}

// computeBudget returns the largest norm of the encoded update of workstation.
func (round *Round) computeBudget(workstation uint32) uint64 {
	memberCount := uint64(len(round.roster.workstations))
	allowance := min(uint64(math.Ceil(math.Sqrt(float64(round.getUpdateLength()))/2)), maxBudget/2/memberCount)
	scale := min(maxScale, maxBudget-memberCount*(allowance+1))
	totalWeight := round.roster.TotalWeight
	return (round.roster.weights[workstation]*scale+totalWeight-1)/totalWeight + allowance
}

func (round *Round) getNormLimit() float64 {
	exponent := int(cmp.Or(round.start.NormLevel, unitNormLevel)) - unitNormLevel
	return cmp.Or(round.members.Settings.NormLimit, math.Ldexp(1, exponent))
}

func (round *Round) computeNextNormLevel() uint8 {
	var levels []uint8
	for _, counted := range round.notices[payloadDropoutNotice] {
		if counted.NormLevel != 0 {
			levels = append(levels, counted.NormLevel)
		}
	}
	slices.Sort(levels)
	threshold := round.committee.GetThreshold()
	if round.members.Settings.NormLimit != 0 {
		return 0
	}
	if !round.result.IsModelApplied || len(levels) < threshold {
		return round.start.NormLevel
	}
	low := levels[threshold-1]
	high := levels[len(levels)-threshold]
	switch current := cmp.Or(round.start.NormLevel, unitNormLevel); {
	case low < current && high <= current:
		return low
	case low < current || high <= current:
		return current
	case round.start.NormLevel == 0:
		return high
	default:
		return current + 1
	}
}

// evaluateModel returns what vote states about the round's model, or nil, and updates round.evaluation.
func (round *Round) evaluateModel(vote *resultVote) *auditlog.Evaluation {
	var creditedWeight, maxWeight uint64
	for workstation := range round.credited {
		creditedWeight += round.roster.weights[workstation]
		maxWeight = max(maxWeight, round.roster.weights[workstation])
	}
	voteCount := round.roster.countVotes(creditedWeight)
	maxVoteCount := voteCount + float64(6*getVoteDeviation(len(round.roster.workstations)))
	current := round.start.getCurrentModel()
	evaluation := &auditlog.Evaluation{ModelDigest: current.Digest, ModelRound: current.Round}
	for index, metric := range round.members.Settings.ListMetrics() {
		sums := vote.MetricSums[index]
		coverage := clampFraction(float64(sums.Coverage.For) / voteCount)
		castCount := max(sums.Score.For+sums.Score.Against, sums.Coverage.For+sums.Coverage.Against)
		if float64(castCount) > maxVoteCount || coverage < (1+float64(maxWeight)/float64(creditedWeight))/2 {
			continue
		}
		offsetSum := round.getScoreSpan() * float64(sums.Score.For-sums.Score.Against) / 2
		score := clampFraction(0.5 + offsetSum/float64(sums.Coverage.For))
		evaluation.Metrics = append(evaluation.Metrics, auditlog.MetricValue{
			Name:     metric.Name,
			Value:    auditlog.FormatDecimal(metric.Worst + float64(score*(metric.Best-metric.Worst))),
			Coverage: auditlog.FormatDecimal(coverage),
		})
		switch summary := &round.evaluation; {
		case index > 0:
		case *summary == (protocol.EvaluationSummary{}) || score > summary.BestScore:
			*summary = protocol.EvaluationSummary{BestModel: current.Digest, BestRound: current.Round, BestScore: score}
			evaluation.IsBest = true
		case summary.BestScore-score > 0.05+float64(4*round.computeScoreDeviation()):
			summary.DropRoundCount++
		default:
			summary.DropRoundCount = 0
		}
	}
	if len(evaluation.Metrics) == 0 {
		return nil
	}
	evaluation.DropRoundCount = round.evaluation.DropRoundCount
	return evaluation
}

// computeScoreDeviation returns the standard deviation of the noise on a mean score.
func (round *Round) computeScoreDeviation() float64 {
	sealed := &round.roster
	roundingDeviation := round.getScoreSpan() * getVoteDeviation(len(round.credited))
	variance := float64(1.25 * roundingDeviation * roundingDeviation)
	voteCount := 0.0
	for _, id := range sealed.workstations {
		if !round.credited[id] {
			continue
		}
		weight := sealed.weights[id]
		otherWeight := float64(sealed.TotalWeight-weight) / float64(weight)
		drawCount := max(1, 5-4*otherWeight*otherWeight/float64(3*(len(sealed.workstations)-1)))
		deviation := sealed.countVotes(weight) * (round.getNoiseRatio() * metricNoiseDeviation * math.Sqrt(drawCount))
		variance += float64(deviation * deviation)
		voteCount += sealed.countVotes(weight)
	}
	return math.Sqrt(variance) / voteCount
}

func (round *Round) getNoiseRatio() float64 {
	return *cmp.Or(round.members.Settings.NoiseRatio, new(0.5))
}

func (round *Round) getScoreSpan() float64 {
	return 1 + float64(2*round.getNoiseRatio()*metricNoiseDeviation*math.Sqrt(15))
}

func (sealed *roster) countVotes(weight uint64) float64 {
	return float64(rosterVoteCount*weight) / float64(sealed.TotalWeight)
}

func getVoteDeviation(memberCount int) float64 {
	return math.Sqrt(min(float64(memberCount)/4, rosterVoteCount))
}

// clampFraction limits value to [0, 1], and maps NaN to 0.
func clampFraction(value float64) float64 {
	if value >= 0 {
		return min(value, 1)
	}
	return 0
}
