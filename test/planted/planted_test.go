// Package planted shows that the checks can fail. Each patch here puts one bug into Tarn, and
// says what must catch it, in one of two ways:
//
//	Breaks: saved files-kept                        the simulation must report one of these promises,
//	Seed: 26                                        going on from this seed, which has caught it before
//	In: TestName                                    if this line is there, in that test of the simulation
//
//	Fails: ./internal/recovery/restore TestName     this test must fail
package planted

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// maxSeeds follow a patch's seed. A seed repeats the faults but not the order of goroutines, so it may not be the one that catches the bug.
const maxSeeds = "2000"

var (
	breaksLines = regexp.MustCompile(`(?m)^Breaks: (.+)\nSeed: (\d+)(?:\nIn: (Test\w+))?$`)
	failsLine   = regexp.MustCompile(`(?m)^Fails: (\S+) (Test\w+)$`)
	violation   = regexp.MustCompile(`VIOLATION ([a-z-]+):`)
	failedSeed  = regexp.MustCompile(`seed \d+ failed`)
)

func TestEveryPlantedBugIsCaught(t *testing.T) {
	tier.Outside(t)
	patches, _ := filepath.Glob("*.patch")
	if len(patches) == 0 {
		t.Fatal("found no patches")
	}
	for _, patch := range patches {
		bug := strings.TrimSuffix(patch, ".patch")
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(patch)
			harness.Must(t, err)
			breaks := breaksLines.FindStringSubmatch(string(text))
			fails := failsLine.FindStringSubmatch(string(text))
			switch {
			case breaks != nil:
				requireViolation(t, bug, strings.Fields(breaks[1]), breaks[2], cmp.Or(breaks[3], "EveryPromise"))
			case fails != nil:
				requireFailure(t, bug, fails[1], fails[2])
			default:
				t.Fatalf("%s must say what catches it", patch)
			}
		})
	}
}

// testWith runs `go test` on a tree that has the bug, and returns what it printed.
// If the patch no longer applies, plant the bug again by hand, and save `git diff -U1` in it.
func testWith(t *testing.T, bug string, args ...string) string {
	command := exec.Command("go", "test", harness.Lean, "-vet=off", "-count=1", "-timeout=15m", "-overlay", harness.Plant(t, bug))
	command.Args = append(command.Args, args...)
	command.Dir = harness.Root(t)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
	output, _ := command.CombinedOutput() // it is meant to fail
	return string(output)
}

func requireViolation(t *testing.T, bug string, promises []string, seed, test string) {
	output := testWith(t, bug, "-run="+test, "./test/sim", "-first", seed, "-seeds", maxSeeds, "-until", strings.Join(promises, ","))
	for _, found := range violation.FindAllStringSubmatch(output, -1) {
		if slices.Contains(promises, found[1]) {
			t.Logf("%s was caught as %s: %s", bug, found[1], failedSeed.FindString(output))
			return
		}
	}
	t.Errorf("found no violation of %v:\n%.4000s", promises, output)
}

func requireFailure(t *testing.T, bug, pkg, test string) {
	output := testWith(t, bug, "-run=^"+test+"$", pkg)
	if !strings.Contains(output, "--- FAIL: "+test) {
		t.Errorf("%s did not fail:\n%.4000s", test, output)
	}
}
