package governance

import (
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// The names of the preconditions that are not settings.
const (
	PreconditionTerms    = "terms"
	PreconditionManifest = "manifest"
)

// NewPreconditions returns the value of Change.Preconditions for a change that is derived from the values in study
// with names.
func NewPreconditions(study *membership.Study, names ...string) (preconditions map[string]wire.Digest) {
	if len(names) == 0 {
		return nil
	}
	preconditions = map[string]wire.Digest{}
	settings := study.Settings.ListValues()
	for _, name := range names {
		var value any = settings[name]
		if name == PreconditionManifest {
			value = &study.Manifest
		} else if name == PreconditionTerms && study.Terms != nil {
			value = &study.Terms.Plan
		}
		preconditions[name] = wire.HashBytes(wire.Encode(value))
	}
	return preconditions
}

// addTermsPrecondition returns motion or, if that sets terms without a precondition, a copy with that of the current
// ones. A plan restates all terms, so it would otherwise undo each change between its approvals.
func (executor *Executor) addTermsPrecondition(motion *Motion) *Motion {
	study := executor.next.GetStudy(motion.Change.Study)
	_, isStated := motion.Change.Preconditions[PreconditionTerms]
	if motion.Change.Kind != SetTerms || isStated || study == nil || executor.isBeforeProtocol6 {
		return motion
	}
	completed := *motion
	completed.Change.Preconditions = NewPreconditions(study, PreconditionTerms)
	maps.Copy(completed.Change.Preconditions, motion.Change.Preconditions)
	return &completed
}

// checkPreconditions refuses a change that would undo another, which was applied after its proposer read members.
func (change *Change) checkPreconditions(members *membership.Membership) error {
	study := members.GetStudy(change.Study)
	if study == nil {
		return nil // The change itself is invalid.
	}
	if change.Kind == SetTerms && len(change.Preconditions) == 0 && study.Terms != nil && study.Terms.Version > 1 {
		return fmt.Errorf("the proposal precedes protocol 6, and could undo a change of the terms of study %q; "+
			"propose it again", study.GetName())
	}
	names := slices.Sorted(maps.Keys(change.Preconditions))
	current := NewPreconditions(study, names...)
	for _, name := range names {
		if current[name] != change.Preconditions[name] {
			return fmt.Errorf("the proposal is based on an earlier value of %q in study %q, and could undo the "+
				"change of that; propose it again", name, study.GetName())
		}
	}
	return nil
}
