package audit

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSyncComparesAWitnessedHeadBeforeTheEndOfTheArchive(t *testing.T) {
	fixture := newSyncFixture(t)
	log := newTestLog(fixture.genesis).publishRound(0)
	consistent := []witnessedFile{log.cosignHead(t, 1, "a"), log.cosignHead(t, 1, "b")}
	forked := newTestLog(fixture.genesis).publishRound(1).cosignHead(t, 1, "a")
	var segmentPaths []string
	for range 2 {
		fixture.serveLogs(log.publishRound(0).cloneLog())
		_, err := fixture.syncLog(t)
		requireSuccess(t, err)
		segmentPaths = append(segmentPaths, compressAsFormat2(t, fixture.genesis, fixture.directory))
	}
	syncWithWitness := func(files ...witnessedFile) error {
		genesis, err := log.requireWitnesses(t, 0, files...)
		requireSuccess(t, err)
		_, err = Sync(t.Context(), genesis, fixture.directory, fixture.options)
		return err
	}
	requireSuccess(t, os.Remove(segmentPaths[1]))
	requireSuccess(t, syncWithWitness(consistent...))
	archivedPath := filepath.Join(t.TempDir(), "archived")
	requireSuccess(t, os.Rename(segmentPaths[0], archivedPath))
	requireError(t, syncWithWitness(forked), ErrIncomplete, "restore it from the archive")
	requireSuccess(t, os.Rename(archivedPath, segmentPaths[0]))
	requireError(t, syncWithWitness(forked), ErrFork, "witness a")
}
