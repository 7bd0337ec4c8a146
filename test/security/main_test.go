// Package security tests a secured cluster from outside, as unauthenticated clients, users
// and operators meet it. See docs/operate/security.md.
package security

import (
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
