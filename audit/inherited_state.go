package audit

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tavora.example/fedledger/internal/wire"
)

// errInheritedState makes the verdict on a broken rule ErrIncomplete instead of ErrTampered.
var errInheritedState = errors.New("the cache of an earlier release may lack what allows this; restore the archived " +
	"segments, and run the command again")

// hasArchivedSegment reports whether a segment within the first size entries is absent.
func (directory *logDirectory) hasArchivedSegment(size int64) bool {
	return slices.ContainsFunc(directory.segments, func(file entryFile) bool {
		return file.isArchived && file.start < size
	})
}

// markInherited adapts a state that an earlier version has cached. Those before protocol 5 kept neither proposals nor
// studies, and that of protocol 5 may have continued from one of them.
func (state *ledgerState) markInherited(foundingProtocol int) {
	state.IsInherited = true
	if foundingProtocol < firstPolicyProtocol {
		state.FirstKnownProposal = math.MaxUint64
		state.Studies[0].Approved.Manifest = wire.Digest{}
	}
	for id, study := range state.Studies {
		if id != 0 && study.Terms.Version == 0 {
			study.Approved.Policy = study.Settings.GetPolicy()
		}
		if study.hasEmptyCohort() {
			state.PendingCohorts[id] = []cohortDerivation{{IsInherited: true}}
		}
	}
	if state.Stage != stageEnded {
		state.resolveUnchangedCohorts()
	}
}

// applyUnknownProposal forgets what a proposal of protocols 1 to 4 can change, as far as a rule depends on it.
func (state *ledgerState) applyUnknownProposal() {
	study := state.Studies[0]
	study.Model = wire.Digest{}
	study.Approved.Manifest = wire.Digest{}
	study.IsPaused = false
}

// mayLackProposal reports that an earlier version may have ignored a decision on the round's study.
func (state *ledgerState) mayLackProposal() bool {
	return state.RoundStudy == 0 && state.FirstKnownProposal != 0
}

// qualifyError takes the result of a rule. With isUncertain, that needs what earlier versions have not tracked.
func (state *ledgerState) qualifyError(err error, isUncertain bool) error {
	if err == nil || !state.IsInherited || !isUncertain {
		return err
	}
	return fmt.Errorf("%w; %w", err, errInheritedState)
}
