package simulation

import (
	"fmt"
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const metricName = "accuracy"

// GenerateMetricSchedule is GenerateSchedule with FedAdam, a metric, and a rollback unless the
// validators change.
func GenerateMetricSchedule(seed uint64, validatorCount int) *Schedule {
	schedule := GenerateSchedule(seed, validatorCount)
	schedule.Settings.ServerOptimizer = string(model.FedAdam)
	schedule.Settings.Metrics = metricName + ":0:1"
	schedule.RoundCount = max(schedule.RoundCount, 5)
	schedule.RollsBackModel = len(schedule.Changes) == 0
	return schedule
}

// getUpdateLength returns that of the open round.
func (world *world) getUpdateLength() int {
	if len(world.history.rounds) == 0 {
		return world.history.studies[0].getUpdateLength()
	}
	return world.history.getCurrentRound().study.getUpdateLength()
}

// getScore returns the metric that the workstation reports in round.
func (workstation *workstation) getScore(round uint64) float64 {
	return float64((3*uint64(workstation.id)+round)%11) / 10
}

// encodeMetrics overwrites the values that follow those of the model.
func (current *participation) encodeMetrics(world *world, values []int32, weight model.Weight) {
	if current.study.settings.Metrics == "" {
		return
	}
	file, err := safetensors.Parse(world.initialModel)
	requireNoError(err, "parse the first model")
	score := current.getScore(current.round)
	file.Metadata = map[string]string{model.MetricKeyPrefix + metricName: fmt.Sprint(score)}
	trained, err := safetensors.Encode(file)
	requireNoError(err, "encode a trained model")
	update := make([]int32, len(values))
	_, err = world.genesis.Membership.Manifest.EncodeUpdate(update, world.initialModel, trained,
		current.participation.GetEncoding(), weight, randomReader{current.secretRandom})
	requireNoError(err, "encode a metric")
	copy(values[world.schedule.ParameterCount:current.study.getUpdateLength()], update[world.schedule.ParameterCount:])
}

// checkEvaluation requires the weighted mean of the credited workstations' scores in the result of a published round.
func (history *history) checkEvaluation(round *roundHistory) {
	if round.study.settings.Metrics == "" {
		return
	}
	var scoreSum, weightSum float64
	for _, workstation := range history.world.workstations {
		if round.credits[workstation] {
			weight := float64(round.getWeight(workstation))
			scoreSum += weight * workstation.getScore(round.opening.Round)
			weightSum += weight
		}
	}
	evaluation := round.result.Evaluation
	if evaluation == nil || evaluation.ModelDigest != round.opening.ModelDigest ||
		math.Abs(evaluation.Metrics[0].Value.GetValue()-scoreSum/weightSum) > 0.002 {
		history.world.fail("the evaluation is %+v, expected %g for the model %v",
			evaluation, scoreSum/weightSum, round.opening.ModelDigest)
	}
	history.world.count("evaluations")
}

// findRollbackTarget returns the first result that has changed the model, once a later one has changed it again.
func (history *history) findRollbackTarget() (target *auditlog.RoundResult) {
	for _, round := range history.studies[0].rounds {
		switch {
		case round.result == nil || !round.result.IsModelApplied:
		case target != nil:
			return target
		default:
			target = round.result
		}
	}
	return nil
}

// recordDecision notes an applied change.
func (history *history) recordDecision(decision *auditlog.Decision) {
	switch change := history.proposedChanges[decision.Proposal]; {
	case decision.Outcome != auditlog.OutcomeApplied:
	case change.Study != 0:
		history.applyStudyVote(change, decision.Round)
	case change.Kind == governance.HaltLedger:
		history.haltedRound = decision.Round + 1
	case change.Kind == governance.AddHospital:
		history.addedValidatorCount++
	case change.Kind == governance.RemoveHospital:
		history.addedValidatorCount--
	case change.Kind == governance.RollBack:
		target := history.findRollbackTarget()
		history.getCurrentRound().isRolledBack = true
		history.studies[0].model = target.ModelDigest
		history.studies[0].optimizerState = target.OptimizerStateDigest
		history.world.count("model rollbacks")
	}
}

// runRollbackOperator approves the rollback at its own validator. The first correct validator also proposes it.
func (validator *validator) runRollbackOperator(operator *actor) {
	history := &operator.history
	own := &client{key: validator.key, home: validator, trust: operator.newTrust()}
	proposer := slices.IndexFunc(operator.schedule.Hospitals, func(hospital Hospital) bool {
		return hospital.isCorrect()
	})
	isRestored := func(round *roundHistory) bool { return round.isRolledBack }
	for uint64(len(history.rounds)) <= history.getLastRound() && !slices.ContainsFunc(history.rounds, isRestored) {
		operator.sleep(drawDuration(operator.random, operatorInterval, 4*operatorInterval))
		target := history.findRollbackTarget()
		if target == nil {
			continue
		}
		opened := operator.connect(own, validator, pinnedTimeout)
		if opened == nil {
			continue
		}
		overview := opened.call(protocol.Request{Operation: protocol.GetGovernance}, nil).Overview
		if action := validator.selectRollbackAction(overview, target, validator.index == proposer); action != nil {
			opened.call(protocol.Request{Operation: protocol.SubmitAction, Action: action}, nil)
		}
		opened.close()
	}
}

func (validator *validator) selectRollbackAction(
	overview *governance.Overview, target *auditlog.RoundResult, isProposer bool,
) *governance.Action {
	if overview == nil {
		return nil
	}
	for _, proposal := range overview.Proposals {
		if proposal.Change.Kind != governance.RollBack || proposal.Change.Study != 0 {
			continue
		}
		if proposal.Outcome == "" && !slices.Contains(proposal.Approvers, validator.name) {
			return proposal.NewApproval()
		}
		isProposer = false
	}
	if !isProposer {
		return nil
	}
	members := &validator.world.genesis.Membership
	reference := governance.ModelReference{
		Round: target.Round, Model: target.ModelDigest, Manifest: wire.HashBytes(wire.Encode(&members.Manifest)),
	}
	return &governance.Action{Propose: &governance.Motion{
		Change:            governance.NewRollbackChange(reference, &members.Manifest, members.Settings.GetOptimizer()),
		ExpiresUnixMillis: startTime.Add(24 * time.Hour).UnixMilli(),
	}}
}
