package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func endedWith(t *testing.T, j *job, log string) result {
	path := filepath.Join(t.TempDir(), "log")
	if err := os.WriteFile(path, []byte(log), 0o600); err != nil {
		t.Fatal(err)
	}
	return result{job: j, logPath: path}
}

func TestEachFailuresCauseFollowsItsVerdictAndIsAtTheEnd(t *testing.T) {
	const failures = 4
	var out strings.Builder
	rep := &report{out: &out, times: io.Discard}
	for i := range failures {
		log := fmt.Sprintf("=== RUN   Test%d\n    a_test.go:1: cause-%d %s\n", i, i, strings.Repeat("é", 400))
		for n := range 20 {
			log += fmt.Sprintf("    a_test.go:1: consequence %d %s\n        in detail\n", n, strings.Repeat("x", 400))
		}
		log += "    cluster.go:9: the end of store-0.log:\n" + strings.Repeat("        a node's line\n", 3000)
		rep.add(endedWith(t, &job{name: fmt.Sprint("race test/a Test", i)}, log+fmt.Sprintf("--- FAIL: Test%d (1.00s)\nFAIL\n", i)))
	}
	if rep.finish() == nil {
		t.Error("the run has passed")
	}

	_, afterVerdict, _ := strings.Cut(out.String(), "--- FAIL")
	if !strings.Contains(afterVerdict[:200], "cause-0") {
		t.Errorf("the first verdict is followed by %s", afterVerdict[:200])
	}
	end := out.String()[out.Len()-1900:] // make adds a line
	for i := range failures {
		if !strings.Contains(end, fmt.Sprint("FAILED: race test/a Test", i)) || !strings.Contains(end, fmt.Sprint("cause-", i)) {
			t.Errorf("the end lacks failure %d:\n%s", i, end)
		}
	}
}

func TestASurveyCountsEveryFailureAndPassesNothing(t *testing.T) {
	for failures := range 3 {
		var out strings.Builder
		rep := &report{out: &out, times: io.Discard, isSurvey: true}
		logs := t.TempDir()
		for _, j := range repeated([]*job{{name: "flaky", timed: true}}, 3) {
			verdict := "PASS"
			if j.round <= failures {
				verdict = "FAIL"
			}
			j.command = []string{"echo", "--- " + verdict + ": TestA (0.10s)"}
			rep.add(runJob(t.Context(), j, logs))
		}
		err := rep.finish()
		if !errors.Is(err, errSurvey) || !strings.Contains(out.String(), fmt.Sprint(failures, " of   3 failed  flaky")) {
			t.Errorf("got the error %v, and:\n%s", err, &out)
		}
		if kept, _ := os.ReadDir(logs); len(kept) != 3 {
			t.Errorf("the logs are %v", kept)
		}
	}
}

func TestAJobsTimeIsThatOfAllItsDescendants(t *testing.T) {
	var all []process
	for _, stat := range []string{
		"10 (a test) S 1 10 10 0 -1 0 0 0 0 0 100 50 25 25 20 0",
		"11 (tarn) (x) R 10 11 10 0 -1 0 0 0 0 0 300 0 0 0 20 0",
		"12 (java) S 11 11 10 0 -1 0 0 0 0 0 100 0 0 0 20 0",
		"13 (stranger) S 1 13 13 0 -1 0 0 0 0 0 900 0 0 0 20 0",
		"",
	} {
		if p, ok := parseProcess([]byte(stat)); ok {
			all = append(all, p)
		}
	}
	if got := treeSeconds(all, 10); got != 6 {
		t.Errorf("got %v s of %v", got, all)
	}
}
