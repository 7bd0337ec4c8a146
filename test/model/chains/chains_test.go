package chains

import (
	"flag"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/tier"
)

// The large searches have several faults at once. They are off because they take minutes
// and gigabytes. Run them after changing a rule. See journal/chains.md.
var large = flag.Bool("large", false, "also run the large searches")

var (
	window       = Chain{Segments: 3, Links: 2, Generations: 1}
	hedged       = Chain{Segments: 2, Links: 1, Generations: 1, Hedged: true, Late: true}
	buckets      = Chain{Segments: 2, Links: 1, Generations: 1, Buckets: true}
	sweep        = Chain{Segments: 2, Links: 2, Generations: 3, Sweep: true}
	stale        = Chain{Segments: 2, Links: 2, Generations: 2, Stale: true}
	records      = Chain{Segments: 2, Links: 2, Generations: 2, Sweep: true, Keys: true}
	staleRecords = Chain{Segments: 2, Links: 2, Generations: 2, Sweep: true, Keys: true, Stale: true}
	logObjects   = Chain{Segments: 2, Links: 2, Generations: 2, Sweep: true, Keys: true, LogObjects: true}
	stamps       = Stamps{Stamps: 3}

	// These have too many states to visit in passing, but a missing rule shows early.
	threeSegments = Chain{Segments: 3, Links: 1, Generations: 2, Sweep: true}
	threeLinks    = Chain{Segments: 2, Links: 3, Generations: 2, Sweep: true}
)

type model interface{ Search() Result }

func holds(t *testing.T, m model) {
	t.Helper()
	result := m.Search()
	t.Logf("%d states", result.States)
	if result.Broken != nil {
		t.Errorf("%v, after:\n%s", result.Broken, strings.Join(result.Trace, "\n"))
	}
}

func TestNothingAcknowledgedIsMissedInAnyState(t *testing.T) {
	for name, m := range map[string]model{"window": window, "hedged": hedged, "buckets": buckets, "sweep": sweep, "stale": stale, "stamps": stamps} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holds(t, m)
		})
	}
}

func TestNoConfirmedCommitOrChangeIsMissedInAnyState(t *testing.T) {
	tier.Slow(t)
	for name, m := range map[string]model{"offset records": records, "stale offset records": staleRecords, "log objects": logObjects} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holds(t, m)
		})
	}
}

func TestNothingAcknowledgedIsMissedInLargeSearches(t *testing.T) {
	if !*large {
		t.Skip("needs -large")
	}
	for name, m := range map[string]model{
		"three segments":   threeSegments,
		"three links":      threeLinks,
		"swept hedged":     Chain{Segments: 2, Links: 2, Generations: 2, Hedged: true, Sweep: true},
		"swept buckets":    Chain{Segments: 2, Links: 1, Generations: 2, Buckets: true, Sweep: true},
		"stale and hedged": Chain{Segments: 2, Links: 2, Generations: 2, Hedged: true, Stale: true},
		"stamps":           Stamps{Stamps: maxStamps},
	} {
		t.Run(name, func(t *testing.T) { holds(t, m) })
	}
}

func breaks(t *testing.T, rule Rule, m model) {
	t.Run(string(rule), func(t *testing.T) {
		t.Parallel()
		result := m.Search()
		if result.Broken == nil {
			t.Fatalf("nothing goes wrong in %d states", result.States)
		}
		t.Logf("%v, after %d states:\n%s", result.Broken, result.States, strings.Join(result.Trace, "\n"))
	})
}

func TestNoRuleCanBeLeftOut(t *testing.T) {
	tier.Slow(t)
	for m, rules := range map[Chain][]Rule{
		window:        {IfAbsent, OwnBytes, Covered, CountedCovers, LinksInOrder, LeaseCheckAfterLink, EndMarksFirst, NextLink, FoundCovers},
		hedged:        {EveryCopy, LateNames},
		buckets:       {Quorum, EveryCopy},
		sweep:         {Life, KeepFences, KeepLastLink, KeepLiveLinks},
		stale:         {NextLink},
		records:       {Ceiling, Covered, KeepLastLink, KeepLiveLinks},
		staleRecords:  {NumberBeforeSweep},
		logObjects:    {Covered, IfAbsent, NextLink},
		threeSegments: {SameGeneration},
		threeLinks:    {JudgeFirst},
	} {
		for _, rule := range rules {
			m.Without = rule
			breaks(t, rule, m)
		}
	}
	for _, rule := range []Rule{NumberAfterStamp, CompareStamp, KeyAfterObject, HighestCopy, FollowNumbers} {
		m := stamps
		m.Without = rule
		breaks(t, rule, m)
	}
}
