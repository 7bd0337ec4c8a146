package lane

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func newTracingRig() *rig {
	r := newRig()
	r.keepsTrimmed, r.folded = true, FoldedTo(0, 0)
	return r
}

// trace sends b, which must be older than the batches that are remembered, and traces it.
func (r *rig) trace(t failer, s *State, b Batch) (StoredBatch, error) {
	outcome := r.send(s, b)
	if outcome.Behind == 0 {
		t.Fatalf("%+v got %+v", b, outcome)
	}
	trace := Trace{Producer: b.Producer, Slot: b.Slot, Oldest: outcome.Oldest, Behind: outcome.Behind}
	err := r.Trace(ctx, rigLane, []*Trace{&trace})
	return trace.Found, err
}

// sendOnes sends batches of one event with the sequence numbers from first up to end.
func (r *rig) sendOnes(s *State, epoch int16, first, end int32) {
	for sequence := first; sequence < end; sequence++ {
		r.send(s, Batch{Producer: 1, Epoch: epoch, Sequence: sequence, Count: 1, Resumes: sequence == first})
	}
}

func TestEveryOldSequenceNumberIsTracedToItsBatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, m := newTracingRig(), &model{history: map[[2]int64][]modelBatch{}}
		s := r.load()
		for range 50 {
			var o Offer
			for _, slot := range slices.Sorted(slices.Values(rapid.SliceOfN(rapid.SampledFrom([]Slot{0, 7}), 1, 8).Draw(t, "slots"))) {
				b := m.draw(t, slot)
				m.write(b)
				o.Batches = append(o.Batches, b)
			}
			r.write(s, o)
			if rapid.IntRange(0, 5).Draw(t, "checkpoint") == 0 {
				r.checkpoint(s)
			}
		}

		var traces []*Trace
		var want []StoredBatch
		for _, past := range m.history {
			for _, old := range past[:max(0, len(past)-remembered)] {
				for within := int32(0); within < old.Count && old.Producer != record.NoProducer; within++ {
					outcome := r.send(s, Batch{Producer: old.Producer, Slot: old.Slot, Epoch: old.Epoch, Sequence: old.Sequence + within, Count: 1})
					traces = append(traces, &Trace{Producer: old.Producer, Slot: old.Slot, Oldest: outcome.Oldest, Behind: outcome.Behind})
					want = append(want, StoredBatch{Offset: old.offset, Count: old.Count, Fingerprint: old.Fingerprint, Within: within})
				}
			}
		}
		must(0, r.Trace(ctx, rigLane, traces))
		for i, trace := range traces {
			if trace.Found != want[i] {
				t.Fatalf("got %+v, want %+v", trace, want[i])
			}
		}
	})
}

func TestATraceStopsWhereNumbersNeedNotFollowOn(t *testing.T) {
	for name, scene := range map[string]func(*rig, *State) (retry Batch){
		"another epoch": func(r *rig, s *State) Batch {
			r.sendOnes(s, 0, 0, 3)
			r.sendOnes(s, 1, 0, remembered)
			return Batch{Producer: 1, Epoch: 1, Sequence: 1<<31 - 1, Count: 1}
		},
		"a producer that was forgotten": func(r *rig, s *State) Batch {
			r.sendOnes(s, 0, 0, 3)
			clear(s.hot)
			r.sendOnes(s, 0, 10, 20)
			return Batch{Producer: 1, Sequence: 9, Count: 1}
		},
		"a hole": func(r *rig, s *State) Batch {
			r.sendOnes(s, 0, 0, 3)
			r.append(s.Lane.Hole(r.newest(), [Slots]record.Offset{1}, hole.Last, r.nowMs))
			r.sendOnes(s, 0, 3, 10)
			return Batch{Producer: 1, Sequence: 2, Count: 1}
		},
		"entries that were not kept": func(r *rig, s *State) Batch {
			for i, keep := range []bool{true, false, true} {
				r.keepsTrimmed = keep
				r.sendOnes(s, 0, int32(6*i), int32(6*i+6))
				r.checkpoint(s)
			}
			return Batch{Producer: 1, Sequence: 8, Count: 1}
		},
	} {
		r := newTracingRig()
		s := r.load()
		if found, err := r.trace(t, s, scene(r, s)); found.Count != 0 || err != nil {
			t.Errorf("past %s it found %+v and %v", name, found, err)
		}
	}
}

func TestALaneGoesOnWithoutItsTrimmedEntries(t *testing.T) {
	r := newTracingRig()
	s := r.load()
	r.sendOnes(s, 0, 0, 10)
	must(0, r.Store.Delete(ctx, r.checkpoint(s).Trimmed))
	if found, err := r.trace(t, s, Batch{Producer: 1, Count: 1}); found.Count != 0 || !errors.Is(err, objstore.ErrNotFound) {
		t.Errorf("it found %+v and %v", found, err)
	}
	r.sendOnes(s, 0, 10, 20)
	r.checkpoint(s)
	if found, err := r.trace(t, r.load(), Batch{Producer: 1, Sequence: 10, Count: 1}); found.Offset != 10 || err != nil {
		t.Errorf("a later batch is at %+v, with %v", found, err)
	}
}
