// Package knownissue runs the tests of the open bugs that docs/known-issues.md lists, and of the limits
// that docs/guarantees.md states under "Beyond the fault limit".
package knownissue

import "testing"

// ExpectFailure runs check, which returns an error while the bug shows. The test fails if check returns nil, so that a
// fix also updates the test and the page. check reports an error in its setup through t.
func ExpectFailure(t testing.TB, issue string, check func() error) {
	t.Helper()
	err := check()
	if err == nil {
		t.Fatalf("the known issue %q no longer shows; require the correct behavior, and update docs/", issue)
	}
	t.Logf("known issue %q: %v", issue, err)
}
