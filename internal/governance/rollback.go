package governance

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// ModelReference identifies a retained model by the round that made it the global one, and by its two digests.
type ModelReference struct {
	Round           uint64
	Model, Manifest wire.Digest
}

// NewRollbackChange returns the change that restores target with its manifest and the settings of its optimizer.
func NewRollbackChange(target ModelReference, manifest *model.Manifest, optimizer model.Optimizer) Change {
	change := Change{
		Kind: RollBack, Round: target.Round, Model: target.Model, ManifestDigest: target.Manifest,
		Settings: membership.ListOptimizerValues(optimizer),
	}
	// A genesis file may have a larger manifest than a proposal. Its digest suffices, because the state keeps it.
	if fitsProposal(manifest) {
		change.Manifest = manifest
	}
	return change
}

// GetModelReference returns the target of a RollBack change.
func (change *Change) GetModelReference() ModelReference {
	return ModelReference{Round: change.Round, Model: change.Model, Manifest: change.ManifestDigest}
}

// ReplacesModel reports whether change sets the global model and its manifest.
func (change *Change) ReplacesModel() bool { return change.Kind == SetModel || change.Kind == RollBack }

// CarriesModel reports whether change names a model file that validators must fetch, and has its manifest.
func (change *Change) CarriesModel() bool {
	return change.Kind == SetModel || change.Kind == CreateStudy
}

// CarriesManifest reports whether change may have a manifest. It then sets the model of a study.
func (change *Change) CarriesManifest() bool { return change.CarriesModel() || change.Kind == RollBack }

// IsRollbackTarget reports whether an open proposal would restore target, which must be retained until the decision.
func (state *State) IsRollbackTarget(target ModelReference) bool {
	return slices.ContainsFunc(state.Open, func(proposal Proposal) bool {
		return proposal.Change.Kind == RollBack && proposal.Change.GetModelReference() == target
	})
}

func (executor *Executor) checkRollback(change *Change) error {
	if change.Kind != RollBack ||
		slices.Contains(executor.studies.ListModels(change.Study), change.GetModelReference()) {
		return nil
	}
	return fmt.Errorf("round %d has no retained model %v with manifest %v; 'fedledger model list' shows the retained "+
		"ones", change.Round, change.Model, change.ManifestDigest)
}

// CheckRollbackSettings requires that change, if it is a rollback, sets only the optimizer. Before protocol 6 it could
// set all but the policy.
func (change *Change) CheckRollbackSettings(isBeforeProtocol6 bool) error {
	if change.Kind != RollBack {
		return nil
	}
	if _, setsPolicy := change.GetPolicy(); setsPolicy {
		// Its approvers would accept the policy for their hospitals.
		return errors.New("a rollback sets privacy or cohort, expected a settings proposal for those")
	}
	allowed := membership.ListOptimizerValues(model.Optimizer{Algorithm: model.FedAdam})
	for _, name := range slices.Sorted(maps.Keys(change.Settings)) {
		if _, isAllowed := allowed[name]; !isAllowed && !isBeforeProtocol6 {
			return fmt.Errorf("a rollback sets %q, expected only the settings of the server optimizer", name)
		}
	}
	return nil
}

// applyRollback also executes the changes of earlier protocols, so Executor.applyChange has the later rule.
func (change *Change) applyRollback(members *membership.Membership) error {
	if err := change.CheckRollbackSettings(true); err != nil {
		return err
	}
	if change.Manifest != nil {
		members.Manifest = *change.Manifest
	}
	if digest := wire.HashBytes(wire.Encode(&members.Manifest)); digest != change.ManifestDigest {
		return fmt.Errorf("the current manifest is %v, expected %v for a rollback that carries none; a proposal "+
			"carries a manifest of at most %d bytes", digest, change.ManifestDigest, MaxManifestBytes)
	}
	return change.applySettings(members)
}
