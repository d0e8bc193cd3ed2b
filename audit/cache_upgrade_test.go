package audit

import (
	"os"
	"path/filepath"
	"testing"
)

// testdata/cache is what 275925f has cached of newSegmentedLog.
func TestUpgradeNeedsNoArchivedSegment(t *testing.T) {
	useEmptyCache(t)
	log := newSegmentedLog(newTestGenesis(8))
	directory := log.writeDirectory(t)
	expected, err := queryRound(t, log.genesis, directory, 6)
	requireSuccess(t, err)
	for _, path := range requireNewSegments(t, log.genesis, directory, 2) {
		requireSuccess(t, os.Remove(path))
	}
	useEmptyCache(t)
	userDirectory, err := os.UserCacheDir()
	requireSuccess(t, err)
	cacheDirectory := filepath.Join(userDirectory, "fedledger")
	stored := os.DirFS("testdata/cache/audit-3.1")

	requireSuccess(t, os.CopyFS(filepath.Join(cacheDirectory, "audit-3.0"), stored))
	_, err = queryRound(t, log.genesis, directory, 6)
	requireError(t, err, ErrIncomplete, "restore it from the archive")

	requireSuccess(t, os.CopyFS(filepath.Join(cacheDirectory, "audit-3.1"), stored))
	if actual, err := queryRound(t, log.genesis, directory, 6); err != nil || actual != expected {
		t.Fatalf("round 6 gives %s with error %v, expected %s", actual, err, expected)
	}
}
