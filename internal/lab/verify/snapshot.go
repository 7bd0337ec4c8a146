package verify

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// tableHistory is what has been seen of one topic's tables.
type tableHistory struct {
	manifests memo[[]dataFile]
	files     memo[[]run]

	mu     sync.Mutex
	latest *Coverage // of the newest committed snapshot
}

// Coverage is the part of the stream that a snapshot holds.
type Coverage struct {
	Rows, Bytes, Files int64

	manifestList string
	sequence     int64
	// By partition. An end outlasts the expiry of the rows below it.
	ends    []int64
	hasRows []bool
}

// Check reads a snapshot and judges it. An error means that it could not be
// read, which by itself breaks no promise. Unless the error wraps ErrMissing or
// ErrUnparsable, another try may succeed.
func (t *Tables) Check(ctx context.Context, s *Snapshot) (*Coverage, error) {
	history := t.topics[s.Topic]
	history.mu.Lock()
	latest := history.latest
	history.mu.Unlock()
	if s.Namespace == Committed && latest != nil && latest.manifestList == s.manifestList {
		return latest, nil
	}

	coverage := &Coverage{manifestList: s.manifestList, sequence: s.sequence}
	// The ranges first, since reading the files can outlast the grace period.
	ranges, err := t.readRanges(ctx, s)
	var runs []run
	if err == nil {
		runs, err = t.readSnapshot(ctx, s, coverage)
	}
	if err != nil {
		t.judgeUnreadable(ctx, s, err)
		return nil, err
	}
	t.snapshots.Add(1)
	coverage.ends = t.joinRuns(s, append(runs, t.holeRuns(s, ranges, runs)...))
	for _, end := range coverage.ends {
		coverage.hasRows = append(coverage.hasRows, end > 0)
	}

	if s.Namespace == Live {
		t.unionReads.Add(1)
		t.requireEnds(s, coverage, s.ackedEnds, UnionRead, "was acknowledged before the load")
		return coverage, nil
	}
	if latest != nil && latest.sequence <= s.sequence {
		t.requireEnds(s, coverage, latest.ends, ExactTable, "was in an earlier snapshot")
	}
	history.mu.Lock()
	defer history.mu.Unlock()
	if history.latest == nil || history.latest.sequence <= s.sequence {
		history.latest = coverage
	}
	return coverage, nil
}

func (t *Tables) judgeUnreadable(ctx context.Context, s *Snapshot, err error) {
	switch {
	case errors.Is(err, ErrUnparsable):
		t.checker.Violate(WellFormed, "%v: %v", s, err)
	case !errors.Is(err, ErrMissing):
	case time.Since(s.Asked) < t.config.Grace:
		t.checker.Violate(FilesKept, "%v, %v after it was loaded: %v", s, time.Since(s.Asked), err)
	default:
		if again, _ := t.Load(ctx, s.catalog, s.Namespace, s.Topic); again != nil && again.manifestList == s.manifestList {
			t.checker.Violate(FilesKept, "%v is still current: %v", s, err)
		}
	}
}

// joinRuns requires one contiguous prefix of each partition, and returns where each ends.
func (t *Tables) joinRuns(s *Snapshot, runs []run) []int64 {
	slices.SortFunc(runs, func(a, b run) int {
		if a.partition != b.partition {
			return int(a.partition - b.partition)
		}
		return cmp.Compare(a.first, b.first)
	})
	ends, answered := make([]int64, len(s.Topic.Partitions)), s.Asked.Add(s.Took)
	for i, r := range runs {
		p, end := s.Topic.Partitions[r.partition], ends[r.partition]
		switch {
		case i == 0 || runs[i-1].partition != r.partition:
			if !p.mayStartAt(r.first, answered) {
				t.checker.Violate(ExactTable, "%v starts %v at offset %d, before retention has expired", s, p, r.first)
			}
		case r.first > end:
			t.checker.Violate(ExactTable, "%v lacks offsets [%d, %d) of %v", s, end, r.first, p)
		case r.first < end:
			t.checker.Violate(ExactTable, "%v has offsets [%d, %d) of %v twice", s, r.first, min(end, r.end), p)
		}
		ends[r.partition] = max(end, r.end)
	}
	for i, end := range ends {
		s.Topic.Partitions[i].reached(end)
	}
	return ends
}

// requireEnds requires the snapshot to reach the given ends, except where a
// partition has no rows because all of them have expired.
func (t *Tables) requireEnds(s *Snapshot, c *Coverage, ends []int64, promise Promise, because string) {
	for i, p := range s.Topic.Partitions {
		switch {
		case c.ends[i] >= ends[i]:
		case s.mayHaveExpired(c, p, ends[i]):
			c.ends[i] = ends[i]
		default:
			t.checker.Violate(promise, "%v ends %v at %d, but offset %d %s", s, p, c.ends[i], ends[i]-1, because)
		}
	}
}

// mayHaveExpired reports whether retention explains that c has no rows of p below end.
func (s *Snapshot) mayHaveExpired(c *Coverage, p *Partition, end int64) bool {
	return !c.hasRows[p.Index] && p.mayStartAt(end, s.Asked.Add(s.Took))
}

// Lag is how long before the load the oldest event was sent that had been
// acknowledged and that c lacks. It reports false if c lacks nothing.
func (s *Snapshot) Lag(c *Coverage) (lag time.Duration, behind bool) {
	for i, p := range s.Topic.Partitions {
		if c.ends[i] < s.ackedEnds[i] && !s.mayHaveExpired(c, p, s.ackedEnds[i]) {
			lag, behind = max(lag, s.Asked.Sub(p.sentAt(c.ends[i], 0))), true
		}
	}
	return lag, behind
}
