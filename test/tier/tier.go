// Package tier divides the tests between `make test` and `make test-all`.
//
// `make test` runs `go test -short`. It needs only Go and a C compiler, and must
// fit in 15 minutes on two cores, build included. A test is part of it unless it
// calls one of these functions, which it does before it starts anything.
package tier

import (
	"os"
	"testing"
)

// Slow leaves a test to `make test-all`, because it takes more than about ten
// seconds of a core, or keeps a cluster for more than about half a minute.
func Slow(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow: run `make test-all`")
	}
}

// Long leaves a test to `make test-long`, because it takes minutes or gigabytes. `make test-all` does without it.
func Long(t testing.TB) {
	t.Helper()
	// TARN_TEST_LONG plays bugs at their first size; what more that finds was not measured. Off because it takes
	// minutes and gigabytes. Turn it on, on a quiet machine, before a release. See
	// journal/checks-that-no-longer-fit.md.
	if os.Getenv("TARN_TEST_LONG") != "1" {
		t.Skip("long: run `make test-long`")
	}
}

// Outside leaves a test to `make test-all`, because it needs what `make tools`
// installs, or another program than Go, make and a C compiler.
func Outside(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("needs outside programs: run `make test-all`")
	}
}

// Kernel leaves a test to `make test-all` if lack, which says what this machine's kernel
// cannot do, is not nil. There it fails: skipping would pass for having been tested.
func Kernel(t testing.TB, lack error) {
	t.Helper()
	switch {
	case lack == nil:
	case testing.Short():
		t.Skip(lack)
	default:
		t.Fatal(lack)
	}
}

// Fleet leaves a test to `make test-fleet`, because it needs root and a whole machine of 32 cores.
func Fleet(t testing.TB) {
	t.Helper()
	if !FleetIsWanted() {
		t.Skip("the whole fleet: run `make test-fleet`")
	}
}

// FleetIsWanted reports whether this is a run of `make test-fleet`.
func FleetIsWanted() bool {
	// TARN_TEST_FLEET finds what only 240 nodes show. Off because it needs the machine to itself for a quarter
	// of an hour. Turn it on after any change to what all nodes do. See journal/fleet-on-one-machine.md.
	return os.Getenv("TARN_TEST_FLEET") == "1"
}

// KafkaSuite leaves a test to `make test-kafka`, because it starts hundreds of clusters.
func KafkaSuite(t testing.TB) {
	t.Helper()
	// TARN_TEST_KAFKA finds answers that differ from Kafka's. Off because it takes about an hour of a core. Turn it
	// on after a change to api/kafka or to groups. See journal/kafkas-own-tests.md.
	if os.Getenv("TARN_TEST_KAFKA") != "1" {
		t.Skip("Kafka's own tests: run `make test-kafka`")
	}
}

// OpenBug leaves a test to `make test-open-bugs`, because it needs root, and its bug may not show on a busy machine.
func OpenBug(t testing.TB) {
	t.Helper()
	// TARN_TEST_OPEN_BUGS tells which known issues are still there. Off because a bug that failed to show would
	// fail CI. Turn it on before a release, and for the bug that you are fixing. See journal/tests-of-open-bugs.md.
	if os.Getenv("TARN_TEST_OPEN_BUGS") != "1" {
		t.Skip("an open bug's script: run `make test-open-bugs`")
	}
}
