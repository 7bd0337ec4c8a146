package lane

import (
	"testing"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestQuietLaneForgetsItsProducersAndABrokerThatRemembersThemDoesNoHarm(t *testing.T) {
	ctx, cat := t.Context(), catalog.NewMemory()
	log := Log{cat, objstore.NewMemory()}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	broker := NewState(0)
	write := func(sequence int32, nowMs int64) {
		t.Helper()
		entries, outcomes := broker.Sequence([]Offer{{Batches: []Batch{{Producer: 7, Sequence: sequence, Count: 1}}}}, nil, nowMs)
		check(outcomes[0].Err)
		_, err := cat.Commit(ctx, catalog.Txn{Parts: []catalog.Part{broker.Lane.Append(broker.Head, [][]byte{entries[0].Encode()})}})
		check(err)
		check(broker.Apply(entries[0]))
	}
	rest := func(foldedTo Position, nowMs int64) (catalog.Txn, bool) {
		c, entries, err := log.Read(ctx, 0)
		check(err)
		return Rest(c, entries, new(FoldedTo(1, foldedTo)), nowMs)
	}
	restore := func() (*State, []*Entry) {
		t.Helper()
		c, entries, err := log.Read(ctx, 0)
		check(err)
		s, err := log.Restore(ctx, 0, c, entries)
		check(err)
		return s, entries
	}

	write(0, 1000)
	later := 3000 + ForgetAfter.Milliseconds()
	stalled, _ := rest(1, later)
	write(1, 2000)
	if _, err := cat.Commit(ctx, stalled); err == nil {
		t.Fatal("a lane that had woken was put to rest")
	}
	if _, ok := rest(2, later-1000); ok {
		t.Error("it rests too early")
	}
	if _, ok := rest(1, later); ok {
		t.Error("it rests with an entry that is not folded")
	}
	txn, _ := rest(2, later)
	_, err := cat.Commit(ctx, txn)
	check(err)
	s, entries := restore()
	if len(s.hot) > 0 || len(entries) != 1 || s.Ends[0] != 2 {
		t.Fatalf("%d producers and %d entries are left, and the end is %d", len(s.hot), len(entries), s.Ends[0])
	}
	if _, ok := rest(2, 2*later); ok {
		t.Error("it rests twice")
	}

	check(broker.Apply(entries[0]))
	write(2, 2001) // even by a clock that stood still
	if s, _ = restore(); s.Ends[0] != 3 || s.Clock != broker.Clock {
		t.Errorf("restored to end %d at %v, but the broker is at %v", s.Ends[0], s.Clock, broker.Clock)
	}
}
