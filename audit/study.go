package audit

import (
	"fmt"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// firstPolicyProtocol is the first protocol version with privacy policies.
const firstPolicyProtocol = 5

// studyState is what the log has established about one study.
type studyState struct {
	// Settings follows the applied proposals from firstPolicyProtocol on, so only its privacy terms are always current.
	Settings      membership.Settings
	Configuration membership.Configuration
	Acceptances   membership.Acceptances
	// Model is the digest of the current model. It is zero from an upgrade until the next opening.
	Model      wire.Digest
	Accountant accountant
	// FrozenWeights holds, by the digest of each cohort that has had a release, the weight of each workstation.
	FrozenWeights map[wire.Digest]map[string]uint32
}

func (state *ledgerState) getRoundStudy() *studyState { return state.Studies[0] }

// startPolicies follows the upgrade to firstPolicyProtocol. The cache of an earlier version does not tell whether the
// ledger added noise, so this assumes the policy under which no rule restricts a contribution.
func (study *studyState) startPolicies() {
	study.Settings.Privacy = membership.PrivacyExact
	study.Settings.NoiseRatio = nil
	study.Model = wire.Digest{}
}

// checkModel requires that a round starts from the study's model, and ends with it unless the round has applied a step.
func (state *ledgerState) checkModel(model wire.Digest, isApplied bool) error {
	study := state.getRoundStudy()
	if state.RoundProtocol >= firstPolicyProtocol && !isApplied && study.Model != (wire.Digest{}) &&
		model != study.Model {
		return fmt.Errorf("round %d has the model %v without an aggregate or a decision, expected %v",
			state.Domain.Round, model, study.Model)
	}
	study.Model = model
	return nil
}
