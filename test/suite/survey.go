package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
)

// A survey looks for tests that fail now and then. It repeats each job, and counts and keeps every failure.

// errSurvey ends every survey, so that nobody can take one for a test that passed at some try.
var errSurvey = errors.New("a survey passes nothing; `make test-all` does")

// repeated returns the jobs of a survey with some rounds, or the jobs themselves for none.
func repeated(jobs []*job, rounds int) []*job {
	if rounds == 0 {
		return jobs
	}
	var all []*job
	for round := range rounds {
		for _, j := range jobs {
			again := *j
			again.round = round + 1
			all = append(all, &again)
		}
	}
	return all
}

// printSurvey says how often each job has failed.
func printSurvey(out io.Writer, results []result) {
	runs, failures := map[string]int{}, map[string]int{}
	for _, r := range results {
		runs[r.job.name]++
		if r.failed {
			failures[r.job.name]++
		}
	}
	names := slices.Sorted(maps.Keys(runs))
	slices.SortStableFunc(names, func(a, b string) int { return failures[a] - failures[b] })
	fmt.Fprintln(out)
	for _, name := range names {
		fmt.Fprintf(out, "%3d of %3d failed  %s\n", failures[name], runs[name], name)
	}
}
