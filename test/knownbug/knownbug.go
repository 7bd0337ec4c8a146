// Package knownbug marks the tests that are expected to fail, because they show a
// bug that is still open, or a limit of a promise. Each has a file in docs/reference/known-issues or
// docs/reference/limits, or else is a client's own fault, which docs/use/compatibility.md describes.
//
// Such a test sets its scene like any other, and fails like any other if it cannot.
// Only its verdict goes through this package.
package knownbug

import "testing"

// Shows takes the verdict of a test that shows its bug in every run: an error
// that says what went wrong. Without one the test fails, so that whoever fixes
// the bug also turns the test into an ordinary one, and deletes that file.
func Shows(t testing.TB, verdict error) {
	t.Helper()
	if verdict == nil {
		t.Fatal("this known bug did not show: make this an ordinary test, and delete the bug's file from docs/reference/known-issues or docs/reference/limits")
	}
	t.Logf("failed as expected, on a known bug: %v", verdict)
}
