package audit

import (
	"errors"
	"testing"
)

func TestSyncGivesAVerdictIfTheValidatorsReturnToAnEndedEpoch(t *testing.T) {
	fixture := newSyncFixture(t)
	local := newGovernedLog(fixture.genesis)
	fixture.serveLogs(local, local)
	fixture.requireSync(t, local)
	restored := newTestLog(fixture.genesis).publishRound(0, 1, 2, 4)
	longer := restored.cloneLog()
	for len(longer.entries) <= len(local.entries) {
		longer.publishRound(3)
	}
	for served, expected := range map[*testLog]error{
		restored: ErrRollback, restored.cloneLog().publishRound(3): ErrFork, longer: ErrFork,
	} {
		fixture.serveLogs(served, served, served, served)
		_, err := fixture.syncLog(t)
		requireError(t, err, expected, "in the ended epoch 1")
		conflict, _ := errors.AsType[*ConflictError](err)
		for name, log := range map[string]*testLog{"accepted": local, "refused": served} {
			if actual := string(readTestFile(t, conflict.EvidenceDirectory, name)); actual != log.signCheckpoint() {
				t.Errorf("%s is %q, expected %q", name, actual, log.signCheckpoint())
			}
		}
	}
	// hospital-0 has left, and one faulty validator may hold all keys of an ended epoch.
	fixture.serveLogs(longer, longer)
	_, err := fixture.syncLog(t)
	requireError(t, err, ErrRollback, "in the ended epoch 1")
	fixture.requireCopy(t, local)
}
