package lane

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestABandIsTrimmedWhileOneLanesProducersAreMissingAndTheyComeBackWhole(t *testing.T) {
	r := newRig()
	r.folded = FoldedTo(0, 0)
	s := r.load()
	r.sendOnes(s, 0, 0, 2)
	hot := r.checkpoint(s).Hot.Object
	r.sendOnes(s, 0, 2, 4)
	saved := must(r.Store.Get(ctx, hot, objstore.Whole))
	must(0, r.Store.Delete(ctx, hot))

	for range 3 {
		r.writeOther(10)
		s = r.catchUp(s)
		names := r.names
		c := r.stage(nil)
		if left := must(r.ReadBand(ctx, rigBand)).Entries; len(left) != 1 || len(c.Carried) != 1 || r.names != names+1 {
			t.Fatalf("%d entries are left, %d are carried, and it took %d objects", len(left), len(c.Carried), r.names-names)
		}
		if kept := c.Objects(); !slices.Contains(kept, hot) || !slices.Contains(kept, c.Carried[0].Object) {
			t.Fatalf("the sweep would keep only %v", kept)
		}
	}

	must(0, r.Store.Put(ctx, hot, saved))
	loaded := r.load()
	if !reflect.DeepEqual(loaded.hot, s.hot) || loaded.Clock != s.Clock {
		t.Errorf("got %+v, want %+v", loaded, s)
	}
	expect(t, r.send(loaded, Batch{Producer: 1, Sequence: 3, Count: 1}), 3, nil)
}

func TestALaneThatIsFirstUsedInATrimmedBandHasOneStateForAllBrokers(t *testing.T) {
	r := newRig()
	follower := r.load()
	r.writeOther(10)
	follower = r.catchUp(follower)
	if c := r.checkpoint(follower); c.Position != 0 {
		t.Errorf("a lane without offsets has the checkpoint %+v", c)
	}
	expect(t, r.send(follower, Batch{Producer: 1, Count: 1}), 0, nil)
	if loaded := r.load(); loaded.Clock != follower.Clock || !reflect.DeepEqual(loaded.hot, follower.hot) {
		t.Errorf("got %+v, want %+v", loaded, follower)
	}
}

func TestTheCheckpointsOfABandThatIsFarBehindFitOneTransaction(t *testing.T) {
	const spills = 4 * 240 // four times a broker's default bound
	random := rand.New(rand.NewPCG(1, 1))
	var c Checkpoint
	for i := range Position(spills) {
		spill := Spill{Extent: Extent{
			Object: Folder + sampleName(int(i)*9, random.IntN(1000)),
			Range:  objstore.Range{Offset: random.Int64N(20 << 20), Length: 40_000 + random.Int64N(10_000)},
		}}
		last := 1_000_000 + 256*i + Position(random.IntN(64))
		for slot := range spill.Newest {
			spill.Newest[slot] = last - Position(random.IntN(10)/9)
		}
		c.Spills = append(c.Spills, spill)
	}
	if size := BandLanes * len(c.encode()); size > catalog.MaxBytes*3/4 {
		t.Errorf("they take %d bytes", size)
	}
}

// countedItems is a catalog that counts the entries that it returns.
type countedItems struct {
	catalog.Reader
	entries *int
}

func (c countedItems) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	view, err := c.Reader.Read(ctx, at, ranges...)
	for _, items := range view.Ranges {
		*c.entries += len(within(items, catalog.Prefix(BandPrefix)))
	}
	return view, err
}

func TestQueriesOfOneBandShareAReadAndGetWhatEachWouldAlone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig()
		lanes := rapid.SampledFrom([]ID{0, rigLane, otherLane})
		written := rapid.SliceOfN(lanes, 1, 30).Draw(t, "written")
		for _, id := range written {
			r.send(r.loadLane(id), Batch{Producer: record.NoProducer, Count: 1})
		}
		var queries []Query
		for _, id := range rapid.SliceOfN(lanes, 1, 5).Draw(t, "asked") {
			after := Position(rapid.IntRange(0, 32).Draw(t, "after"))
			q := Query{Lane: id, Folded: FoldedTo(1, after), Limit: rapid.IntRange(0, 8).Draw(t, "limit")}
			if rapid.Bool().Draw(t, "bounded") {
				q.Until = after + Position(rapid.IntRange(1, 10).Draw(t, "span"))
			}
			queries = append(queries, q)
		}
		var read int
		tails := must(Log{Catalog: countedItems{r.catalog, &read}, Store: r.Store}.Tails(ctx, catalog.Latest, queries...))
		if read > 1+len(written) {
			t.Fatalf("it read %d entries of %d", read, 1+len(written))
		}
		backlogs := must(r.Backlogs(ctx, catalog.Latest, queries...))
		for i, q := range queries {
			if alone := must(r.Tails(ctx, catalog.Latest, q))[0]; !reflect.DeepEqual(tails[i], alone) {
				t.Fatalf("got %+v, but alone %+v", tails[i], alone)
			}
			all := must(r.Tails(ctx, catalog.Latest, Query{Lane: q.Lane, Folded: q.Folded}))[0].Entries
			if backlogs[i].Offsets() != int64(len(all)) {
				t.Fatalf("the backlog has %d offsets, and the tail %d", backlogs[i].Offsets(), len(all))
			}
		}
	})
}

func TestABacklogBetweenOtherLanesEntriesKnowsItsSize(t *testing.T) {
	r := newRig()
	r.writeOther(50)
	r.write(r.load(), Offer{BlockBytes: 5 << 20, Batches: []Batch{{Producer: record.NoProducer, Count: 2}}})
	r.writeOther(1)
	if b := must(r.Backlogs(ctx, catalog.Latest, Query{Lane: rigLane}))[0]; b.Bytes() != 5<<20 || b.Offsets() != 2 {
		t.Errorf("it has %d bytes in %d offsets", b.Bytes(), b.Offsets())
	}
}

// writeOwn appends to a lane as levels 1 to 3 did.
func (r *rig) writeOwn(s *State, b Batch) {
	r.nowMs += 700
	entries, _ := s.Sequence([]Offer{{Batches: []Batch{b}}}, nil, r.nowMs)
	must(0, s.Apply(entries[0]))
	must(r.catalog.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(s.Lane.entryKey(s.Head), entries[0].Encode())}}))
}

func TestAnUpgradeKeepsPositionsOffsetsAndProducers(t *testing.T) {
	const deadLane, folded = 5, 4
	r := newTracingRig()
	lengths := map[ID]int32{rigLane: 10, otherLane: 30, deadLane: 50}
	for id, length := range lengths {
		s := NewState(id)
		for sequence := range length {
			r.writeOwn(s, Batch{Producer: 1, Sequence: sequence, Count: 1})
		}
	}
	lanes := [BandLanes]Staged{rigLane: {Folded: FoldedTo(1, folded)}, deadLane: {Dead: true}}
	rival := must(r.StageUpgrade(ctx, rigBand, &lanes, r.name()))
	for range 2 {
		must(r.catalog.Commit(ctx, must(r.StageUpgrade(ctx, rigBand, &lanes, r.name()))))
	}
	if _, err := r.catalog.Commit(ctx, rival); err == nil {
		t.Error("the band was begun twice")
	}
	left := must(r.catalog.Read(ctx, catalog.Latest, rigBand.LaneEntries())).Ranges[0]
	left = slices.DeleteFunc(left, func(item catalog.Item) bool { return IsMovedKey(item.Key) })
	if len(left) > 0 || r.newest().Position != 31 {
		t.Errorf("%d entries of lanes are left, and the band is at %d", len(left), r.newest().Position)
	}

	s := r.load()
	expect(t, r.send(s, Batch{Producer: 1, Sequence: 9, Count: 1}), 9, nil)
	expect(t, r.send(s, Batch{Producer: 1, Sequence: 10, Count: 1}), 10, nil)
	expect(t, r.send(r.loadLane(otherLane), Batch{Producer: 1, Sequence: 28, Count: 1}), 28, nil)
	var offsets []record.Offset
	for _, e := range must(r.Tails(ctx, catalog.Latest, Query{Lane: rigLane, Folded: lanes[rigLane].Folded}))[0].Entries {
		offsets = append(offsets, e.Runs[0].First)
	}
	if !slices.Equal(offsets, []record.Offset{4, 5, 6, 7, 8, 9, 10}) {
		t.Errorf("the table lacks the offsets %v", offsets)
	}

	r.keepBusy(s, 3*time.Second)
	r.checkpoint(s)
	if found, err := r.trace(t, s, Batch{Producer: 1, Sequence: 1, Count: 1}); found.Offset != 1 || err != nil {
		t.Errorf("a batch from before the upgrade is at %+v, with %v", found, err)
	}
}
