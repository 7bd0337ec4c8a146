// Package planted shows that the checker can fail. Each patch here puts one bug
// into Tarn, and its "Breaks:" line names the promises that the bug may be caught by.
package planted

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/tier"
)

const root = "../.."

// -seeds shows that the simulation catches each planted bug; there is no measured gain. Off because that builds
// and simulates once for each. Turn it on after a change to the simulation, as `make planted` does. See
// journal/bugs-found.md.
var seeds = flag.String("seeds", "", "simulate up to this many seeds with each bug")

var (
	breaksLine = regexp.MustCompile(`(?m)^Breaks: (.+)$`)
	violation  = regexp.MustCompile(`VIOLATION ([a-z-]+):`)
	failedSeed = regexp.MustCompile(`seed (\d+) failed`)
)

func eachPatch(t *testing.T, test func(t *testing.T, patch string)) {
	patches, _ := filepath.Glob("*.patch")
	if len(patches) == 0 {
		t.Fatal("found no patches")
	}
	for _, patch := range patches {
		t.Run(strings.TrimSuffix(patch, ".patch"), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(patch)
			if err != nil || !breaksLine.Match(text) {
				t.Fatalf("%s must say what it breaks (%v)", patch, err)
			}
			test(t, string(text))
		})
	}
}

func apply(t *testing.T, dir, patch string, flags ...string) {
	command := exec.Command("git", append([]string{"apply"}, flags...)...)
	command.Dir, command.Stdin = dir, strings.NewReader(patch)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("plant the bug again by hand, save `git diff -U1` in the patch, and run `make planted`: %v\n%s", err, output)
	}
}

func TestEveryPatchStillApplies(t *testing.T) {
	tier.Outside(t)
	eachPatch(t, func(t *testing.T, patch string) { apply(t, root, patch, "--check") })
}

func TestTheSimulationCatchesEveryPlantedBug(t *testing.T) {
	if *seeds == "" {
		t.Skip("takes minutes; run `make planted`")
	}
	eachPatch(t, func(t *testing.T, patch string) {
		dir := copyTree(t)
		apply(t, dir, patch)
		promises := strings.Fields(breaksLine.FindStringSubmatch(patch)[1])

		// Without -trimpath, each copy would be compiled from nothing.
		command := exec.Command("go", "test", "-trimpath", "-vet=off", "-timeout=1h", "-run=EveryPromise", "./test/sim",
			"-seeds", *seeds, "-until", strings.Join(promises, ","))
		command.Dir, command.Env = dir, append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
		output, _ := command.CombinedOutput()
		for _, found := range violation.FindAllSubmatch(output, -1) {
			if slices.Contains(promises, string(found[1])) {
				t.Logf("%s was caught as %s by seed %s", filepath.Base(t.Name()), found[1], failedSeed.FindSubmatch(output)[1])
				return
			}
		}
		t.Errorf("found no violation of %v:\n%.4000s", promises, output)
	})
}

func copyTree(t *testing.T) string {
	dir := t.TempDir()
	for _, folder := range []string{"internal", "test/knownbug", "test/sim", "test/tier"} {
		if err := os.CopyFS(filepath.Join(dir, folder), os.DirFS(filepath.Join(root, folder))); err != nil {
			t.Fatal(err)
		}
	}
	for _, file := range []string{"go.mod", "go.sum"} {
		data, err := os.ReadFile(filepath.Join(root, file))
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, file), data, 0o644)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return dir
}
