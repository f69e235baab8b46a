// Package xfail marks a test as an expected failure: it shows a bug that is still open.
//
// Such a test runs like any other, and a fault in its staging fails it as usual. Only its
// verdict is turned round, so that whoever mends the bug must also take the mark away.
package xfail

import "testing"

// Known takes the verdict of a test of an open bug, which docs/known-issues.md lists.
// The test passes while broken says what went wrong, and fails once it is nil.
func Known(t testing.TB, bug string, broken error) {
	t.Helper()
	if broken == nil {
		t.Fatalf("%s no longer shows: make this an ordinary test, and take it out of docs/known-issues.md", bug)
	}
	t.Logf("expected failure, %s: %v", bug, broken)
}
