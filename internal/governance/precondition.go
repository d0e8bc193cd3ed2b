package governance

import (
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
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

// AddPreconditions follows the upgrade to protocol 6. It gives each open proposal of a model or of settings the
// preconditions that a command may have omitted, with the values in members.
func (state *State) AddPreconditions(members *membership.Membership) {
	state.Open = slices.Clone(state.Open)
	for index := range state.Open {
		proposal := &state.Open[index]
		study := members.GetStudy(proposal.Change.Study)
		if study == nil {
			continue
		}
		current := study.Settings.ListValues()
		current[PreconditionManifest] = wire.HashBytes(wire.Encode(&study.Manifest)).String()
		for name, value := range proposal.Change.listCopyableValues() {
			isOutdated := value != current[name] && state.hasLaterChange(proposal, name)
			if !isOutdated && value != current[name] && name != PreconditionManifest {
				continue // The proposer has chosen the value.
			}
			preconditions := NewPreconditions(study, name)
			if isOutdated {
				preconditions[name] = wire.Digest{}
			}
			maps.Copy(preconditions, proposal.Change.Preconditions)
			proposal.Change.Preconditions = preconditions
		}
	}
}

// listCopyableValues returns those of change that a command fills in from the current ones, by precondition.
func (change *Change) listCopyableValues() map[string]string {
	values := map[string]string{}
	if change.Kind == SetModel {
		values[PreconditionManifest] = change.ManifestDigest.String()
	}
	for _, name := range []string{"privacy", "privacy_unit", "max_rho", "cohort"} {
		if value, isSet := change.Settings[name]; isSet && change.Kind == SetSettings {
			values[name] = value
		}
	}
	return values
}

// hasLaterChange reports whether a proposal that was opened after earlier has set the value with name in its study.
func (state *State) hasLaterChange(earlier *Proposal, name string) bool {
	return slices.ContainsFunc(state.Closed, func(later Proposal) bool {
		_, isSet := later.Change.listCopyableValues()[name]
		return isSet && later.ID > earlier.ID && later.Change.Study == earlier.Change.Study &&
			later.Outcome == auditlog.OutcomeApplied
	})
}
