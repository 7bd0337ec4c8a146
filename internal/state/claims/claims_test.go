package claims

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const band lane.Band = 3

const (
	era     = 7
	horizon = 10
)

// A bucket takes the segments of one band's history.
type bucket struct {
	t     testing.TB
	store *objstore.Memory
	names uint64
	// Those of the next claim.
	era        uint64
	generation cluster.Generation
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newBucket also returns the band's first opener.
func newBucket(t testing.TB) (*bucket, *lane.BandEntry) {
	return &bucket{t: t, store: objstore.NewMemory(), era: era, generation: horizon}, open(nil)
}

func open(after *lane.BandEntry) *lane.BandEntry { return band.Opener(after, 1, 0) }

// issue returns the next claim, for a new segment that is not stored.
func (b *bucket) issue(after *lane.BandEntry) *lane.BandEntry {
	b.names++
	return must(after.Claim(b.era, segment.Name(cluster.NameOf(b.generation, b.names)), 0, nil))
}

func (b *bucket) put(object string, claims ...*lane.BandEntry) {
	var encoded [][]byte
	for _, c := range claims {
		encoded = append(encoded, c.Encode())
	}
	must(0, b.store.Put(b.t.Context(), object, segment.AppendTrailer([]byte("blocks"), encoded)))
}

// claim is issue, and stores the segment.
func (b *bucket) claim(after *lane.BandEntry) *lane.BandEntry {
	c := b.issue(after)
	b.put(c.Segment, c)
	return c
}

func (b *bucket) follow(head *lane.BandEntry) Result {
	from := Anchor{Era: era, Horizon: horizon}
	if head != nil {
		from.Heads = map[lane.Band]Head{band: HeadOf(head)}
	}
	return must(Follow(b.t.Context(), b.store, from))
}

func describe(s *Sequel) string {
	if s == nil {
		return "nothing"
	}
	names := func(entries []*lane.BandEntry) (all []string) {
		for _, e := range entries {
			all = append(all, fmt.Sprintf("%d in term %d: %s", e.Position, e.Term, e.Object()))
		}
		return all
	}
	return fmt.Sprintf("%q up to %d, stranded %q, lost %v", names(s.Entries), s.End, names(s.Stranded), s.Lost)
}

func (b *bucket) want(head *lane.BandEntry, want *Sequel) {
	b.t.Helper()
	if got := b.follow(head); describe(got.Bands[band]) != describe(want) || len(got.Unreadable) > 0 {
		b.t.Errorf("\n got %s, and %v\nwant %s", describe(got.Bands[band]), got.Unreadable, describe(want))
	}
}

func entries(all ...*lane.BandEntry) []*lane.BandEntry { return all }

func TestClaimsFollowAnyHead(t *testing.T) {
	b, opener := newBucket(t)
	first := b.claim(opener)
	second := b.claim(first)
	b.want(nil, &Sequel{Entries: entries(first, second), End: 3})
	b.want(opener, &Sequel{Entries: entries(first, second), End: 3})
	b.want(first, &Sequel{Entries: entries(second), End: 3})
	b.want(second, nil)

	if !b.follow(nil).Bands[band].IsProvenBeyond(Head{}) || b.follow(opener).Bands[band].IsProvenBeyond(HeadOf(opener)) {
		t.Error("claims prove their opener, and not themselves")
	}
}

func TestAnOpenerBeatsTheClaimsThatItCut(t *testing.T) {
	b, opener := newBucket(t)
	first := b.claim(opener)
	b.claim(b.claim(b.claim(first)))
	again := b.claim(open(first))
	b.want(opener, &Sequel{Entries: entries(first, again), End: 4})
}

func TestAClaimProvesTheOpenersOfTermsThatLeftNone(t *testing.T) {
	b, opener := newBucket(t)
	first := b.claim(opener)
	b.claim(first)
	again := b.claim(open(open(first)))
	b.want(first, &Sequel{Entries: entries(again), End: 5})
}

func TestAClaimOfAnEarlierTermFollowsNoLaterOne(t *testing.T) {
	b, opener := newBucket(t)
	b.claim(b.claim(opener))
	b.want(open(opener), &Sequel{End: 2})
}

func TestALateClaimNeedsItsBlocks(t *testing.T) {
	b, opener := newBucket(t)
	late := b.issue(opener)
	next := b.issue(late)
	b.put(next.Segment, late, next)
	b.want(opener, &Sequel{End: 1, Stranded: entries(late, next)})
	b.put(segment.CopyName(late.Segment, 5))
	b.want(opener, &Sequel{Entries: entries(late.WithCopy(5), next), End: 3})
}

// No commit could have named them, and a sweep may be about to delete them.
func TestNoBlocksBelowTheHorizonAreAdopted(t *testing.T) {
	b, opener := newBucket(t)
	b.generation = horizon - 1
	late := b.issue(opener)
	b.put(late.Segment)
	b.generation = horizon
	b.put(b.issue(late).Segment, late)
	b.want(opener, &Sequel{End: 1, Stranded: entries(late)})
}

// A catalog that was rolled back gives out the same terms again.
func TestClaimsOfOtherErasAreNotAdopted(t *testing.T) {
	b, opener := newBucket(t)
	b.era = era - 1
	b.claim(b.claim(opener))
	b.era = era
	own := b.claim(opener)
	b.want(opener, &Sequel{Entries: entries(own), End: 2})

	b.era = era + 1
	later := b.claim(opener)
	b.want(own, &Sequel{End: 2, Stranded: entries(later), Lost: true})
}

func TestClaimsBeyondAMissingSegmentAreStranded(t *testing.T) {
	b, opener := newBucket(t)
	first := b.claim(opener)
	beyond := b.claim(b.issue(first))
	b.want(opener, &Sequel{Entries: entries(first), End: 2, Stranded: entries(beyond)})
	proof := b.claim(open(beyond))
	b.want(opener, &Sequel{Entries: entries(first), End: 2, Stranded: entries(beyond, proof), Lost: true})
}

func TestASegmentIsUnreadableOnlyIfAllItsCopiesAre(t *testing.T) {
	for _, damaged := range []string{"", "short", "this ends in no trailer"} {
		b, opener := newBucket(t)
		c := b.issue(opener)
		must(0, b.store.Put(t.Context(), c.Segment, []byte(damaged)))
		must(0, b.store.Put(t.Context(), segment.Folder+cluster.NameOf(horizon, 99), []byte("of level 3")))
		if got := b.follow(opener); len(got.Unreadable) != 1 || len(got.Bands) > 0 {
			t.Errorf("%q gives %v", damaged, got)
		}
		b.put(segment.CopyName(c.Segment, 1), c)
		b.want(opener, &Sequel{Entries: entries(c.WithCopy(1)), End: 2})
	}
}

func TestATrailerOfAnySizeIsRead(t *testing.T) {
	b, opener := newBucket(t)
	all := entries(b.issue(opener))
	for len(all) < segment.TrailerGuess/16 {
		all = append(all, must(all[len(all)-1].Claim(era, all[0].Segment, 0, nil)))
	}
	shuffled := slices.Clone(all)
	slices.Reverse(shuffled)
	b.put(all[0].Segment, shuffled...)
	b.want(opener, &Sequel{Entries: all, End: lane.Position(len(all)) + 1})
}

func TestAStoreThatFailsGivesNoShorterHistory(t *testing.T) {
	b, opener := newBucket(t)
	b.claim(opener)
	for _, op := range []objstore.Op{objstore.OpList, objstore.OpGet} {
		store := objstore.NewFaulty(b.store, 1)
		store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op == op {
				return objstore.ErrInjected
			}
			return do()
		})
		if got, err := Follow(t.Context(), store, Anchor{Era: era}); err == nil {
			t.Errorf("without %v: %v", op, got)
		}
	}
}

// The horizon trails by 45 s, in which the peak stores so many segments.
func BenchmarkThePeaksTrailers(b *testing.B) {
	bucket, last := newBucket(b)
	for range 11_000 {
		last = bucket.claim(last)
	}
	store := objstore.NewFaulty(bucket.store, 1)
	store.SetFaults(objstore.Faults{MinDelay: 20 * time.Millisecond, MaxDelay: 120 * time.Millisecond})
	for b.Loop() {
		if got := must(Follow(b.Context(), store, Anchor{Era: era})).Bands[band].End; got != last.Position {
			b.Fatal(got)
		}
	}
}
