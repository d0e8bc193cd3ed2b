package governance

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/model"
)

func TestSecondModelOfARoundWaitsForTheNext(t *testing.T) {
	ledger := newTestLedger(t, 4)
	first := NewModelChange(model.NewFlatModel(3))
	second := NewModelChange(model.NewFlatModel(4))
	ledger.proposeChange(first, 0, 1, 2)
	secondID := ledger.proposeChange(second, 1, 2, 3)
	laterID := ledger.proposeChange(Change{Kind: PauseTraining}, 0, 1, 2)
	for _, step := range []struct {
		replacement Change
		outcome     string
	}{{first, ""}, {second, auditlog.OutcomeApplied}} {
		if actual := ledger.finishRound().Replacements[0]; actual == nil || actual.Model != step.replacement.Model {
			t.Fatalf("the replacement is %v, expected %v", actual, step.replacement)
		}
		ledger.requireOutcome(secondID, step.outcome)
		ledger.requireOutcome(laterID, step.outcome)
	}
}

func TestZeroDoesNotSelectADefault(t *testing.T) {
	for name, value := range map[string]string{
		"server_learning_rate": "0", "statistics_limit": "-0.0", "weight_cap_ratio": "0", "mask_layer_count": "0",
		"investigation_interval": "0", "server_optimizer": "",
	} {
		t.Run(name, func(t *testing.T) {
			newTestLedger(t, 4).requireRefused(0, newProposeAction(newSettingsChange(name, value)), name+" is")
		})
	}
	for _, name := range []string{"norm_limit", "min_neighbor_hospitals", "server_momentum"} {
		newTestLedger(t, 4).requireAccepted(0, newProposeAction(newSettingsChange(name, "0")))
	}
}

func TestChangeOfOptimizerSelectsItsDefaultMomentum(t *testing.T) {
	ledger := newTestLedger(t, 4)
	for index, step := range []struct {
		isProtocol3 bool
		settings    map[string]string
		expected    float64
	}{
		{true, map[string]string{"server_optimizer": "fedavgm"}, 0.9},
		{false, map[string]string{"server_optimizer": "fedavgm", "server_learning_rate": "0.5"}, 0.9},
		{false, map[string]string{"server_optimizer": "fedadam", "server_momentum": "0.95"}, 0.95},
		{false, map[string]string{"server_optimizer": "fedavgm"}, 0.5},
		{false, map[string]string{"norm_limit": "0.25"}, 0.5},
		{false, map[string]string{"server_optimizer": "fedadam"}, 0.9},
		{false, map[string]string{"server_optimizer": "fedavgm", "server_momentum": "0"}, 0},
		{true, map[string]string{"server_optimizer": "fedadam"}, 0},
	} {
		if step.isProtocol3 {
			ledger.executor.UseProtocol3Rules()
		}
		id := ledger.proposeChange(Change{Kind: SetSettings, Settings: step.settings}, 0, 1, 2)
		ledger.finishRound()
		ledger.requireOutcome(id, auditlog.OutcomeApplied)
		if actual := ledger.members.Settings.GetOptimizer().Momentum; actual != step.expected {
			t.Errorf("step %d: server_momentum=%g after %v, expected %g", index, actual, step.settings, step.expected)
		}
	}
}

func TestUnsafeProposalOfAnEarlierProtocolIsRejected(t *testing.T) {
	unsigned := newAddition("joining")
	unsigned.RequestProof = RequestProof{}
	unsigned.ShareKey = deriveShareKey("chosen by the proposer")
	for name, change := range map[string]Change{
		"share key": unsigned, "zero": newSettingsChange("server_learning_rate", "0"),
	} {
		t.Run(name, func(t *testing.T) {
			ledger := newTestLedger(t, 4)
			proposer := formatHospital(0)
			ledger.executor = NewExecutor(1, State{ProposalCount: 1, Open: []Proposal{{
				ID: 1, Proposer: proposer, Motion: *newProposeAction(change).Propose, Approvers: []string{proposer},
			}}}, ledger.members)
			ledger.requireAccepted(1, ledger.newApproval(1))
			ledger.requireAccepted(2, ledger.newApproval(1))
			ledger.finishRound()
			ledger.requireOutcome(1, auditlog.OutcomeRejected)
		})
	}
}

func TestWithdrawnProposalDoesNotBlockTheNext(t *testing.T) {
	proposed := NewModelChange(model.NewFlatModel(3))
	for _, change := range []Change{proposed, {Kind: PinModel, Model: proposed.Model}} {
		ledger := newTestLedger(t, 4)
		ledger.setRetainedModels([]ModelReference{{Model: proposed.Model}})
		ledger.requireAccepted(0, Action{Withdraw: ledger.proposeChange(change, 0)})
		id := ledger.proposeChange(change, 0, 1, 2)
		ledger.finishRound()
		ledger.requireOutcome(id, auditlog.OutcomeApplied)
	}
}
