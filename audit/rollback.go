package audit

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
)

// firstExactModelProtocol is the first protocol version whose retained models have the round that made them. The
// upgrade from protocol 1 derives the rounds and manifests, so only the digests of earlier models are compared.
const firstExactModelProtocol = 3

// recordModel follows the rules for entry, and requires that a rollback restores an earlier model of its study, with
// the round and the manifest that this model had.
func (replay *replay) recordModel(entry entry) error {
	state := replay.state
	history := &replay.history
	if state.IsInherited && state.Studies[0].Model == (wire.Digest{}) {
		history.FirstModelRound = state.Domain.Round + 1 // An unknown proposal may have replaced the model.
	}
	model := state.Replacement.Model
	if state.Replacement.IsRollback && !history.mayContainModel(model) {
		return fmt.Errorf("study %d is rolled back to model %v of round %d with manifest %v, which it has never had",
			model.Study, model.Digest, model.Round, model.Manifest)
	}
	isExact := state.RoundProtocol >= firstExactModelProtocol
	switch body := entry.body.(type) {
	case *auditlog.Genesis:
		model = state.getCurrentModel(0)
		isExact = state.Protocol >= firstExactModelProtocol
	case *auditlog.RoundOpen:
		if !isExact {
			model = state.getCurrentModel(body.Study)
		}
	case *auditlog.RoundResult:
		if !isExact || body.IsModelApplied {
			model = state.getCurrentModel(body.Study)
		}
	}
	if model == (modelKey{}) {
		return nil
	}
	model.Round = entry.Round
	if !isExact {
		model = modelKey{Digest: model.Digest}
	}
	if count := len(history.Models); count == 0 || history.Models[count-1] != model {
		history.Models = append(history.Models, model)
	}
	return nil
}

// mayContainModel is false if the log shows that the study has never had target.
func (history *logHistory) mayContainModel(target modelKey) bool {
	withoutManifest := modelKey{Study: target.Study, Round: target.Round, Digest: target.Digest}
	withoutRound := modelKey{Study: target.Study, Digest: target.Digest}
	return target.Round < history.FirstModelRound || slices.ContainsFunc(history.Models, func(model modelKey) bool {
		return model == target || model == withoutManifest || model == withoutRound
	})
}
