package lane

import (
	"testing"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestQuietLaneForgetsItsProducersAndABrokerThatRemembersThemDoesNoHarm(t *testing.T) {
	r := newRig()
	broker := r.load()
	write := func(sequence int32, nowMs int64) {
		r.nowMs = nowMs
		must(0, r.send(broker, Batch{Producer: 7, Sequence: sequence, Count: 1}).Err)
	}
	rest := func(claimsFolded Position, nowMs int64) (catalog.Txn, bool) {
		return must(r.ReadBand(ctx, rigBand)).Rest(&[BandLanes]Folded{rigLane: FoldedTo(1, 1+claimsFolded)}, nowMs)
	}

	write(0, 1000)
	later := 3000 + ForgetAfter.Milliseconds()
	stalled, _ := rest(1, later)
	write(1, 2000)
	if _, err := r.catalog.Commit(ctx, stalled); err == nil {
		t.Fatal("a lane that had woken was put to rest")
	}
	if _, ok := rest(2, later-1000); ok {
		t.Error("it rests too early")
	}
	if _, ok := rest(1, later); ok {
		t.Error("it rests with an entry that is not folded")
	}
	txn, _ := rest(2, later)
	must(r.catalog.Commit(ctx, txn))
	s, entries := r.load(), must(r.ReadBand(ctx, rigBand)).Entries
	if len(s.hot) > 0 || len(entries) != 1 || s.Ends[0] != 2 {
		t.Fatalf("%d producers and %d entries are left, and the end is %d", len(s.hot), len(entries), s.Ends[0])
	}
	if _, ok := rest(2, 2*later); ok {
		t.Error("it rests twice")
	}

	must(0, broker.Apply(entries[0].Lane(rigLane)))
	write(2, 2001) // even by a clock that stood still
	if s = r.load(); s.Ends[0] != 3 || s.Clock != broker.Clock {
		t.Errorf("restored to end %d at %v, but the broker is at %v", s.Ends[0], s.Clock, broker.Clock)
	}
}
