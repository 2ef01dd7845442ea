// Package knownbug marks the tests of open bugs as expected failures.
//
// Such a test does its set-up with the ordinary assertions, so that a broken set-up fails it. It then checks the
// promised result, and passes the outcome of that check to this package. docs/known-issues.md lists each bug, and docs/guarantees.md each limit.
package knownbug

import "testing"

// ExpectFailure fails the test unless violation, the result of checking the promise that bugID breaks, is non-nil.
func ExpectFailure(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known bug %s did not show: assert the promised result, and remove the bug from docs/known-issues.md", bugID)
		return
	}
	t.Logf("expected failure, known bug %s: %v", bugID, violation)
}

// ExpectRace is ExpectFailure for a bug that does not show in every run, so it accepts a nil violation.
func ExpectRace(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Logf("known bug %s did not show in this run", bugID)
		return
	}
	ExpectFailure(t, bugID, violation)
}
