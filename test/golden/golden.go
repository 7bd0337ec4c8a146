// Package golden pins stored formats to files in testdata/.
package golden

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

// File returns testdata/name. With TARN_UPDATE_GOLDEN=1 it first writes got
// there; do that only for a new version of a format.
func File(t testing.TB, name string, got []byte) []byte {
	t.Helper()
	path := filepath.Join("testdata", name)
	// TARN_UPDATE_GOLDEN writes the file; there is no measured gain. Off because it would hide a change of a stored
	// format. Turn it on only for a new version. See journal/format-levels.md.
	if os.Getenv("TARN_UPDATE_GOLDEN") == "1" {
		if err := os.MkdirAll("testdata", 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, got, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	want, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return want
}

// Equal fails the test unless got is exactly testdata/name.
func Equal(t testing.TB, name string, got []byte) {
	t.Helper()
	if want := File(t, name, got); !bytes.Equal(got, want) {
		t.Errorf("%s has changed, so stored data may have become unreadable:\n got %q\nwant %q", name, got, want)
	}
}
