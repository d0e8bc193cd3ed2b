package audit

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

// Each directory in testdata/format-5 is the copy of a real consortium of 472dff7, whose auditor calls it tampered:
//
//   - member-and-policy: a member and a policy in one round, and later a larger budget
//   - empty-cohort: a vote for cohort= in a study
//   - late-cohort: a change of a cohort study that has preceded its enrollments
//   - rollback-setting: a rollback that sets round_rho
//   - open-proposals: a model and a resumption that 1aee754 has opened, but only from the cache of that release
//
// testdata/cache holds what those releases have cached at the given segment ends.
func TestLogsOfProtocol5AreValidWithEachCache(t *testing.T) {
	for _, test := range []struct {
		name        string
		segmentEnds []int
		// needsArchive is set if the cache lacks what the later entries depend on.
		needsArchive bool
	}{
		{"member-and-policy", []int{16}, true},
		{"empty-cohort", []int{48}, false},
		{"late-cohort", []int{50}, false},
		{"rollback-setting", []int{69}, true},
		{"open-proposals", []int{16}, false},
		{"open-proposals", []int{16, 28}, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			directory := t.TempDir()
			requireSuccess(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata/format-5", test.name))))
			genesis, err := ParseGenesis(readTestFile(t, directory, "genesis.json"))
			requireSuccess(t, err)
			useEmptyCache(t)
			_, err = Verify(t.Context(), genesis, directory)
			requireSuccess(t, err)
			entries := bytes.Split(bytes.TrimSpace(readTestFile(t, directory, entriesFileName)), []byte("\n"))
			last, err := parseEntry(entries[len(entries)-1])
			requireSuccess(t, err)
			rounds := RoundRange{FirstRound: last.Round - 1, LastRound: last.Round}
			expected, err := ComputeRoundStatement(t.Context(), genesis, directory, rounds)
			requireSuccess(t, err)

			paths := splitEntries(t, directory, entries, test.segmentEnds)
			for _, isArchived := range []bool{false, true} {
				useStoredCaches(t)
				if isArchived {
					requireSuccess(t, os.Remove(paths[0]))
				}
				actual, err := ComputeRoundStatement(t.Context(), genesis, directory, rounds)
				if isArchived && test.needsArchive {
					requireError(t, err, ErrIncomplete, "restore the archived segments")
				} else if err != nil || !reflect.DeepEqual(actual, expected) {
					t.Errorf("isArchived=%t: the statement is %+v with error %v, expected %+v",
						isArchived, actual, err, expected)
				}
			}
		})
	}
}

func useStoredCaches(t *testing.T) {
	useEmptyCache(t)
	userDirectory, err := os.UserCacheDir()
	requireSuccess(t, err)
	requireSuccess(t, os.CopyFS(filepath.Join(userDirectory, "fedledger"), os.DirFS("testdata/cache")))
}
