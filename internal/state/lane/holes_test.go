package lane

import (
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

// sampleHole follows sampleEntry.
func sampleHole() *Entry {
	s := NewState(rigLane)
	must(0, s.Apply(sampleEntry()))
	return s.Skip([Slots]record.Offset{1: 100, 7: 1}, hole.LostCatalog, 1_700_000_001_000)
}

func TestTheStoredFormOfAHoleHasNotChanged(t *testing.T) {
	e := sampleHole()
	golden.Equal(t, "entry-hole.golden", e.Encode())
	if back := must(DecodeEntry(e.Encode())); !reflect.DeepEqual(back, e) {
		t.Errorf("got %+v, want %+v", back, e)
	}
}

func TestAHoleMovesTheEndsAndLeavesTheProducers(t *testing.T) {
	s := NewState(rigLane)
	must(0, s.Apply(sampleEntry()))
	must(0, s.Apply(must(DecodeEntry(sampleHole().Encode()))))
	_, outcomes := s.Sequence([]Offer{{Batches: []Batch{
		{Producer: 5, Count: 2, Slot: 1},              // sent before the hole
		{Producer: 5, Sequence: 2, Count: 1, Slot: 1}, // its next
	}}}, nil, 0)
	if want := []Outcome{{Offset: 0, Repeats: true}, {Offset: 103}}; !reflect.DeepEqual(outcomes, want) {
		t.Errorf("got %v, want %v", outcomes, want)
	}
	if err := s.Apply(sampleHole()); err == nil {
		t.Error("the same hole was applied twice")
	}
}

func TestARebuiltLaneKeepsAHoleOfAnyLengthInItsSpill(t *testing.T) {
	const long = 2*MaxHole + 5
	r := Rebuild{Lane: rigLane}
	r.Extend(sampleEntry())
	r.Skip([Slots]record.Offset{1: long, 2: 7}, hole.LostCatalog, 1_800_000_000_000)

	cat, store := catalog.NewMemory(), objstore.NewMemory()
	must(cat.Commit(ctx, catalog.Txn{Then: must(StageRebuilt(ctx, store, "name", rigBand, []*Rebuild{&r}))}))
	log := Log{Catalog: cat, Store: store}
	var holes hole.Counts
	for _, e := range must(log.Tails(ctx, catalog.Latest, Query{Lane: rigLane}))[0].Entries {
		holes = holes.Plus(e.Holes(1)).Plus(e.Holes(2))
	}
	if want := hole.Count(hole.LostCatalog, long+7); holes != want {
		t.Errorf("the tail has %v, want %v", holes, want)
	}
	checkpoint, entries, err := log.Read(ctx, rigLane)
	must(0, err)
	if s := must(log.Restore(ctx, rigLane, checkpoint, entries)); s.Ends[1] != 3+long || s.Ends[2] != 7 {
		t.Errorf("the lane ends at %v", s.Ends)
	}
}
