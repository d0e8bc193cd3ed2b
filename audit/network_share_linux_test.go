package audit

import (
	"testing"

	"golang.org/x/sys/unix"

	"tavora.example/fedledger/internal/testing/syscallfault"
)

func TestSyncWorksWithoutLocksOrModes(t *testing.T) {
	fixture := newSyncFixture(t)
	logs := []*testLog{newTestLog(fixture.genesis).publishRound(0, 1, 2, 4), newGovernedLog(fixture.genesis)}
	syscallfault.Inject(t, unix.SYS_FLOCK, unix.ENOLCK)
	syscallfault.Inject(t, unix.SYS_FCHMOD, unix.EPERM)
	for _, log := range logs {
		fixture.serveLogs(log, log, log, log)
		fixture.requireSync(t, log)
	}
}

func TestVerifyIgnoresTheFilesOfAFileManager(t *testing.T) {
	useEmptyCache(t)
	log := newTestLog(newTestGenesis(8)).publishRound(0).padToSegmentEnd(2).publishRound(0, 1)
	directory := log.writeDirectory(t)
	requireNewSegments(t, log.genesis, directory, 1)
	for _, name := range []string{"Thumbs.db", "desktop.ini"} {
		writeTestFile(t, directory, "segments/"+name, []byte{1})
	}
	_, err := Verify(t.Context(), log.genesis, directory)
	requireSuccess(t, err)
}
