package lane

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

// crowdedClaim has one batch of each of some new producers, spread over the slots of the rig's lane.
func crowdedClaim(previous *BandEntry, producers int) *BandEntry {
	offer := Offer{Block: segment.Ref{Segment: sampleSegment, Length: 100}, BlockBytes: 200}
	for slot := range Slot(Slots) {
		for id := int(slot); id < producers; id += Slots {
			offer.Batches = append(offer.Batches, Batch{Producer: record.ProducerID(id), Slot: slot, Count: 1, MaxTimestamp: sampleMs - int64(slot), Fingerprint: 7})
		}
	}
	entries, _ := WithoutProducers(previous.Lane(rigLane)).Sequence([]Offer{offer}, nil, sampleMs)
	return must(previous.Claim(1, sampleSegment, sampleMs, entries))
}

// sampleLeanEntries returns one that is packed and points into its own segment, and one that points at a late one.
func sampleLeanEntries() []*BandEntry {
	own := crowdedClaim(rigBand.Opener(nil, 7, sampleMs), 50).WithCopy(2)
	return []*BandEntry{
		own.Lean(Extent{own.Object(), objstore.Range{Offset: 100, Length: 900}}),
		sampleBandEntries()[1].Lean(Extent{Object: segment.LateName(sampleName(3, 1))}),
	}
}

func TestTheStoredFormOfLeanEntriesHasNotChanged(t *testing.T) {
	for i, e := range sampleLeanEntries() {
		golden.Equal(t, fmt.Sprintf("band-entry-lean-%d.golden", i), e.Encode())
		if back := must(DecodeBandEntry(e.Encode())); !reflect.DeepEqual(back.Lane(rigLane), e.Lane(rigLane)) {
			t.Errorf("got %+v, want %+v", back.Lane(rigLane), e.Lane(rigLane))
		}
	}
}

func TestALeanEntryDoesNotGrowWithItsBatches(t *testing.T) {
	opener := rigBand.Opener(nil, 7, sampleMs)
	for _, producers := range []int{100, 1000, 16000} {
		claim := crowdedClaim(opener, producers)
		lean := must(DecodeBandEntry(claim.Lean(Extent{Object: claim.Object()}).Encode()))
		if size := len(lean.Encode()); size > 150 {
			t.Errorf("%d producers take %d bytes", producers, size)
		}
		if got, want := lean.Lane(rigLane).newcomers(), claim.Lane(rigLane).newcomers(); got != want || got == 0 {
			t.Errorf("it tells of %d new producers, want %d", got, want)
		}
	}
}

func TestReadersSeeALeanEntryAsItsClaim(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		near := func(label string, least, most int64) *rapid.Generator[int64] {
			low := rapid.Int64Range(least, most).Draw(t, label)
			return rapid.Int64Range(low, rapid.Int64Range(low, most).Draw(t, label))
		}
		firsts, counts, timestamps := near("first", 0, maxFirstOffset), near("count", 0, math.MaxInt32), near("timestamp", math.MinInt64, math.MaxInt64)
		claim := sampleBandEntries()[1]
		e := claim.Lane(rigLane)
		for slot := range e.Runs {
			first := record.Offset(firsts.Draw(t, "first"))
			e.Runs[slot] = Run{First: first, End: first}
			if count := record.Offset(counts.Draw(t, "count")); count > 0 && (slot == 0 || rapid.Bool().Draw(t, "filled")) {
				e.Runs[slot] = Run{First: first, End: first + count, MaxTimestamp: timestamps.Draw(t, "timestamp")}
			}
		}
		if run := e.Runs[0]; run.End > run.First && rapid.Bool().Draw(t, "span") {
			e.addSpan(Span{Ticket: Ticket{Owner: 1}, First: run.First, End: run.End})
		}
		claim.set(e)

		lean := must(DecodeBandEntry(claim.Lean(Extent{Object: claim.Object()}).Encode()))
		for _, id := range rigBand.Lanes() {
			if got, want := lean.LeanLane(id), claim.LeanLane(id); !reflect.DeepEqual(got, want) || lean.Filled(id) != claim.Filled(id) {
				t.Fatalf("got %+v, want %+v", got, want)
			}
		}
	})
}

// A cut gives a segment another claim, which may be for the same position and lie in the same late segment.
func TestALeanEntryTakesNoOtherClaimForItsOwn(t *testing.T) {
	r, opener := newRig(), rigBand.Opener(nil, 7, sampleMs)
	claim, rival := crowdedClaim(opener, 40), crowdedClaim(opener, 41)
	late := segment.LateName(sampleName(3, 1))
	lean := []*Entry{claim.Lean(Extent{Object: late}).Lane(rigLane)}

	must(0, r.Store.Put(ctx, late, segment.AppendTrailer(nil, [][]byte{rival.Encode()})))
	whole, err := r.Whole(ctx, lean)
	if _, named := errors.AsType[*ClaimError](err); !named || !damage.Is(err) || whole[0].CanBeApplied() {
		t.Fatalf("got %v", err)
	}
	must(0, r.Store.Put(ctx, segment.CopyName(late, 5), segment.AppendTrailer(nil, [][]byte{rival.Encode(), claim.Encode(), rival.Encode()})))
	if got := must(r.Whole(ctx, lean))[0]; !reflect.DeepEqual(got, claim.Lane(rigLane)) {
		t.Errorf("got %+v", got)
	}
}

func TestAClaimIsNotCalledLostWhileACopyDoesNotAnswerOrTheSweepMovesIt(t *testing.T) {
	claim := crowdedClaim(rigBand.Opener(nil, 7, sampleMs), 40)
	lean := claim.Lean(Extent{Object: claim.Object()})
	second := segment.CopyName(claim.Segment, 3)
	for name, sweeps := range map[string]bool{"no answer": false, "the sweep": true} {
		sound := Log{Store: objstore.NewMemory()}
		must(0, sound.Store.Put(ctx, second, segment.AppendTrailer(nil, [][]byte{claim.Encode()})))
		faulty := objstore.NewFaulty(sound.Store, 1)
		faulty.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
			if call.Name == second && !sweeps {
				return objstore.ErrInjected
			} else if call.Name == second {
				must(0, sound.SaveTrailer(ctx, lean.Pointer))
				must(0, sound.Store.Delete(ctx, second))
			}
			return do()
		})
		if _, err := (Log{Store: faulty}).Whole(ctx, []*Entry{lean.Lane(rigLane)}); damage.Is(err) || (err == nil) != sweeps {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestABandIsTrimmedInTheEndThoughAClaimIsLost(t *testing.T) {
	r := newRig()
	r.append(rigBand.Opener(nil, 7, sampleMs))
	r.append(crowdedClaim(r.newest(), 40).Lean(Extent{Object: sampleSegment}))
	var lanes [BandLanes]Staged
	if _, _, err := r.StageBand(ctx, must(r.ReadBand(ctx, rigBand)), &lanes, r.name); !damage.Is(err) {
		t.Fatalf("a checkpoint that gives up the claim got %v", err)
	}
	for range MaxUntrimmed {
		r.append(rigBand.Opener(r.newest(), 7, sampleMs))
	}
	r.folded = FoldedTo(0, 0)
	c := r.stage(nil)
	if left := len(must(r.ReadBand(ctx, rigBand)).Entries); left != 1 || !damage.Is(r.VerifyHot(ctx, c)) {
		t.Errorf("%d entries are left, or the lane's producers do not count as lost", left)
	}
}
