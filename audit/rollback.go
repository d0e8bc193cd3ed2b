package audit

import (
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
)

// recordModel follows the rules for entry, and requires that a rollback restores an earlier model of its study.
func (replay *replay) recordModel(entry entry) error {
	if replay.models == nil {
		return nil
	}
	replacement := replay.state.Replacement
	model := modelKey{Study: replacement.Model.Study, Digest: replacement.Model.Digest}
	switch body := entry.body.(type) {
	case *auditlog.RoundOpen:
		model = modelKey{Study: body.Study, Digest: body.ModelDigest}
	case *auditlog.RoundResult:
		model = modelKey{Study: body.Study, Digest: body.ModelDigest}
	}
	if replacement.IsRollback && !replay.models[model] {
		return fmt.Errorf("study %d is rolled back to model %v, which it has never had", model.Study, model.Digest)
	}
	if model != (modelKey{}) {
		replay.models[model] = true
	}
	return nil
}
