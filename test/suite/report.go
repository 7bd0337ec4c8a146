package main

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// failureBytes is how much of a failed job's log is printed, from its end.
const failureBytes = 24 << 10

// causeBytes is how much is printed on either side of the first sign of failure, if that comes earlier.
const causeBytes = 4 << 10

// The last failures share summaryBytes at the report's end, which may be all that a reader is shown.
const summaryBytes, leastFailureBytes = 1800, 360

var signOfFailure = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE| *--- FAIL: )`)

// excerpt is what is printed of a failed job's log. A dump of goroutines can be far longer than that.
func excerpt(log []byte) []byte {
	tail := max(0, len(log)-failureBytes)
	sign := signOfFailure.FindIndex(log[:tail])
	if sign == nil {
		return log[tail:]
	}
	cause := log[max(0, sign[0]-causeBytes):min(sign[0]+causeBytes, tail)]
	return slices.Concat(cause, []byte("\n[...]\n"), log[tail:])
}

// verdictLine is what `go test -v` prints for a test, but not for a subtest.
var verdictLine = regexp.MustCompile(`(?m)^--- (PASS|FAIL|SKIP): (\S+) \(([\d.]+)s\)`)

// A report prints each job's end, and counts the tests.
type report struct {
	out   io.Writer
	times io.Writer // gets a line for each test
	began time.Time

	isSurvey bool

	results                 []result
	failures                []string // each a name, and its gist
	passed, failed, skipped int
}

func (rep *report) add(r result) {
	log, err := os.ReadFile(r.logPath)
	if r.err == nil {
		r.err = err
	}
	counts := map[string]int{}
	for _, verdict := range verdictLine.FindAllStringSubmatch(string(log), -1) {
		counts[verdict[1]]++
		fmt.Fprintf(rep.times, "%s\t%s\t%s\t%s\n", r.job.name, verdict[2], verdict[1], verdict[3])
	}
	rep.passed += counts["PASS"]
	rep.skipped += counts["SKIP"]

	r.failed = r.err != nil || counts["FAIL"] > 0
	rep.results = append(rep.results, r)
	switch {
	case r.failed:
		// A crash, or a linter, fails with no verdict of its own.
		rep.failed += max(counts["FAIL"], 1)
		rep.failures = append(rep.failures, fmt.Sprintf("%s (%v)%s", r.job.name, r.err, gist(log)))
		rep.line("FAIL", r)
		// In the log, a test's messages come long before its verdict, with the nodes' logs between them.
		fmt.Fprintf(rep.out, "%s\nFrom %s:\n%s\n", strings.TrimPrefix(gist(log), "\n"), r.logPath, excerpt(log))
	case counts["SKIP"] == 0 || counts["PASS"] > 0:
		rep.line("ok", r)
	}
}

func (rep *report) line(verdict string, r result) {
	fmt.Fprintf(rep.out, "%6s %-4s %6.1f s %4.1f cores  %s\n", rep.elapsed(), verdict, r.cost.seconds, r.cost.cores, r.job.name)
}

// stage reports on something that tests wait for, such as a build.
func (rep *report) stage(name string, err error) {
	if err == nil {
		fmt.Fprintf(rep.out, "%6s done %s\n", rep.elapsed(), name)
		return
	}
	rep.failed++
	rep.failures = append(rep.failures, name)
	fmt.Fprintf(rep.out, "%6s FAIL %s: %v\n", rep.elapsed(), name, err)
}

func (rep *report) elapsed() time.Duration { return time.Since(rep.began).Round(time.Second) }

// finish prints the sums. It returns an error if anything failed, or no job ran.
func (rep *report) finish() error {
	var coreSeconds float64
	for _, r := range rep.results {
		coreSeconds += r.cost.seconds * r.cost.cores
	}
	fmt.Fprintf(rep.out, "\n%d processes took %.0f core-seconds in %s.\n", len(rep.results), coreSeconds, rep.elapsed())
	// Those that the summary has no room for come before it.
	unsummed := max(0, len(rep.failures)-summaryBytes/leastFailureBytes)
	for i, failure := range rep.failures {
		if i >= unsummed {
			failure = shorten(failure, summaryBytes/(len(rep.failures)-unsummed)-len("FAILED: \n"))
		}
		fmt.Fprintln(rep.out, "FAILED:", failure)
	}
	if rep.isSurvey {
		printSurvey(rep.out, rep.results)
		return errSurvey
	}
	fmt.Fprintf(rep.out, "%d passed, %d failed, %d skipped\n", rep.passed, rep.failed, rep.skipped)
	switch {
	case rep.failed > 0:
		return fmt.Errorf("%d failed", rep.failed)
	case len(rep.results) == 0:
		return errNoTests
	}
	return nil
}
