package governance

import (
	"errors"
	"fmt"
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

func (change *Change) applyRollback(members *membership.Membership) error {
	if _, setsPolicy := change.GetPolicy(); setsPolicy {
		// Its approvers would accept the policy for their hospitals.
		return errors.New("a rollback sets privacy or cohort, expected a settings proposal for those")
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
