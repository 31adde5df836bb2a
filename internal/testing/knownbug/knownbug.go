// Package knownbug marks the tests of docs/known-issues.md as expected to fail.
package knownbug

import "testing"

// ExpectFailure takes the result of checking a promise that an open bug breaks. The test passes while
// violation is an error, and fails once it is nil. A test reports errors of its setup in the usual way, so
// that they do not count as the bug.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Error("the known bug no longer shows: make this an ordinary test, and remove the bug from docs/known-issues.md")
		return
	}
	t.Logf("expected failure: %v", violation)
}
