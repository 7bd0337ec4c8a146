package txn

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/golden"
)

func TestNoCutoffPassesATransactionThatCommittedAfterIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s, id := newState(), topic.ID{1}
	var all []Period
	nowMs, longestMs := int64(someMs), int64(0)
	for range 500 {
		nowMs += random.Int64N(1 << random.IntN(24))
		length := random.Int64N(1 << random.IntN(21))
		longestMs = max(longestMs, length)
		s.notePeriod(&Producer{BeganMs: nowMs - length, Scope: ScopeOf(id, 0)}, nowMs)
		all = append(all, Period{FromMs: nowMs - length, ToMs: nowMs})
	}
	if n := len(s.periods[id]); n > maxPeriods {
		t.Errorf("it keeps %d periods", n)
	}
	for _, p := range all {
		for _, at := range []int64{p.FromMs, (p.FromMs + p.ToMs) / 2, p.ToMs} {
			if cutoff := s.periods[id].Cutoff(at); cutoff > p.FromMs || cutoff < at-longestMs-skewMs {
				t.Fatalf("the cutoff for %d is %d, beside %+v", at, cutoff, p)
			}
		}
	}
}

func TestALongTransactionHoldsBackNothingFromOtherTimes(t *testing.T) {
	const hourMs = 3600_000
	s, id := newState(), topic.ID{1}
	for _, endedMs := range []int64{someMs, someMs + 10*hourMs} {
		s.notePeriod(&Producer{BeganMs: endedMs - hourMs, Scope: ScopeOf(id, 0)}, endedMs)
	}
	for _, at := range []int64{someMs - 2*hourMs, someMs + 1, someMs + 8*hourMs} {
		if cutoff := s.periods[id].Cutoff(at); cutoff != at {
			t.Errorf("the cutoff for %d is %d", at, cutoff)
		}
	}
}

func TestASnapshotKeepsThePeriods(t *testing.T) {
	pg, want := fullPage(), newState()
	must(0, want.apply(pg, 1))
	want.notePeriod(&Producer{BeganMs: someMs - 60_000, Scope: somePartition}, someMs)
	s := want.snapshot()
	s.Parts = 1

	got := must(s.load([]catalog.Item{{Key: s.partKey(0), Value: golden.File(t, "part-v2.golden", partFormat.Seal(s.encode()))}}))
	if len(got.periods) == 0 || !reflect.DeepEqual(got.periods, want.periods) || !reflect.DeepEqual(got.byOwner, want.byOwner) {
		t.Errorf("the snapshot is read as %+v, want %+v", got, want)
	}
}
