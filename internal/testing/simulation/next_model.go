package simulation

import (
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// computeNextModel checks the norm fields of the result of round, and applies the sum of the credited plaintexts.
func (history *history) computeNextModel(round *roundHistory) (nextModel []byte, isApplied bool) {
	world := history.world
	result, study := round.result, round.study
	credited := model.Weight{TotalSampleCount: round.roster.TotalWeight}
	// Random updates report no norm, so the faulty hospitals alone must not move the limit.
	encoding := study.settings.GetRoundEncoding(nil, nil, round.roster.WorkstationCount)
	encoding.IsPacked = round.isPacked()
	encoding.ScaleLimit = round.roster.ScaleLimit
	encoding.ClipScale = round.encoding.ClipScale
	normLimit := encoding.NormLimit
	if world.schedule.Policy == CaseRepeats && study.id == 0 {
		encoding = round.encoding
		normLimit = study.manifest.GetMaxNormLimit(encoding)
	}
	manifest := study.manifest
	var budget uint64
	for workstation := range round.credits {
		weight := credited
		weight.SampleCount = uint64(round.getWeight(workstation))
		weight.NoiseVariance = round.noiseVariances[workstation]
		credited.NoiseVariance += weight.NoiseVariance
		budget += manifest.NewBudgets(encoding).ComputeBudget(weight)
		credited.SampleCount += weight.SampleCount
	}
	test := model.NewNormTest(model.ComputeNorm(round.sum), budget, round.opening.MaskLayerCount)
	if result.AggregateNorm != test.Norm || result.NormBudget != budget ||
		result.NormLimit.GetValue() != normLimit {
		world.fail("result is %+v, expected the norm test %+v and the limit %g", result, test, normLimit)
	}
	current := model.TrainingState{
		Model: history.artifacts[round.opening.ModelDigest], OptimizerState: history.artifacts[study.optimizerState],
	}
	optimizer := study.settings.GetOptimizer()
	next, isApplied := manifest.ApplyOptimizer(optimizer, current, round.sum, encoding, credited, test)
	if isInexact := isApplied && manifest.IsInexact(round.sum, encoding, credited); result.IsInexact != isInexact {
		world.fail("result is %+v, expected inexact=%t", result, isInexact)
	}
	var expectedState wire.Digest
	if isApplied && next.OptimizerState != nil {
		world.count("optimizer steps")
		expectedState = wire.HashBytes(next.OptimizerState)
		study.optimizerState = expectedState
		history.addArtifact(study, next.OptimizerState)
	}
	if result.OptimizerStateDigest != expectedState {
		world.fail("result is %+v, expected the optimizer state %v", result, expectedState)
	}
	return next.Model, isApplied
}
