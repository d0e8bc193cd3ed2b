package governance

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// ListProposedPins returns the models that open proposals would pin or evaluate. They must be retained until the
// decision.
func (state *State) ListProposedPins() (digests []wire.Digest) {
	for _, proposal := range state.Open {
		if proposal.Change.Kind == PinModel {
			digests = append(digests, proposal.Change.Model)
		} else if plan := proposal.Change.Plan; plan != nil && plan.Query != nil {
			digests = append(digests, plan.Query.EvaluatedModel)
		}
	}
	return digests
}

// checkPinProposal allows each hospital one open pin proposal, because that alone makes all validators keep a file.
func (executor *Executor) checkPinProposal(proposer string, change *Change) error {
	if change.Kind != PinModel {
		return nil
	}
	hasDigest := func(retained ModelReference) bool { return retained.Model == change.Model }
	if !slices.ContainsFunc(executor.studies.ListModels(change.Study), hasDigest) {
		return fmt.Errorf("model %v is not retained; 'fedledger model list' shows those that are", change.Model)
	}
	for _, other := range executor.state.Open {
		if other.Proposer == proposer && other.Change.Kind == PinModel && executor.isBlockingProposal(other) {
			return fmt.Errorf("hospital %q has the open proposal %d for a pin, and may have only one",
				proposer, other.ID)
		}
	}
	return nil
}

func (change *Change) applyPin(study *membership.Study) error {
	pinned := study.PinnedModels
	switch index := slices.Index(pinned, change.Model); {
	case change.Kind == PinModel && index >= 0:
		return fmt.Errorf("model %v is already pinned", change.Model)
	case change.Kind == PinModel:
		study.PinnedModels = append(slices.Clip(pinned), change.Model)
	case index < 0:
		return fmt.Errorf("model %v is not pinned", change.Model)
	default:
		study.PinnedModels = slices.Concat(pinned[:index], pinned[index+1:])
	}
	return nil
}
