package erasure

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/golden"
)

func TestASetHasExactlyTheOffsetsOfItsRanges(t *testing.T) {
	const partitions, offsets = 4, 40
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() Range {
		first := record.Offset(random.IntN(offsets - 5))
		return Range{random.Int32N(partitions), first, first + record.Offset(random.IntN(5))}
	}
	for range 2000 {
		var model [partitions][offsets]bool
		var ranges []Range
		var count int64
		firsts := map[int32]record.Offset{1: draw().First}
		for range random.IntN(20) {
			r := draw()
			ranges = append(ranges, r)
			for o := max(r.First, firsts[r.Partition]); o < r.End; o++ {
				if !model[r.Partition][o] {
					count++
				}
				model[r.Partition][o] = true
			}
		}
		text, _ := NewSet(ranges...).From(firsts).MarshalText()
		var s Set
		if err := s.UnmarshalText(text); err != nil || s.Count() != count {
			t.Fatalf("%v from %v gives %v, %v", ranges, firsts, s, err)
		}
		cut := NewSet(draw(), draw(), draw(), draw(), draw(), draw())
		rest := s.Without(cut)
		for range 50 {
			if r := draw(); rest.Has(r.Partition, r.First) != (model[r.Partition][r.First] && !cut.Has(r.Partition, r.First)) {
				t.Fatalf("%v without %v is %v", s, cut, rest)
			}
			r := draw()
			if s.Overlaps(r) != slices.Contains(model[r.Partition][r.First:r.End], true) || s.Has(r.Partition, r.First) != model[r.Partition][r.First] {
				t.Fatalf("%v is wrong about %v", s, r)
			}
		}
	}
}

func keepsItsForm[T any](t *testing.T, name string, format envelope.Format, value T) {
	t.Helper()
	var got T
	if err := format.Unmarshal(golden.File(t, name, format.Marshal(value)), &got); err != nil || !reflect.DeepEqual(got, value) {
		t.Errorf("%s gives %+v, %v", name, got, err)
	}
}

func TestStoredFormsStayReadable(t *testing.T) {
	request := Request{ID: "g1", Topic: "t", TopicID: topic.ID{1}, User: "ana", Events: 3, RequestedMs: 4, KeepSnapshots: true}
	receipt := Receipt{Request: request, Stage: Hidden, Left: 1, HiddenMs: 5, ExpectedMs: 7, GoneMs: 6, Why: "why"}
	keepsItsForm(t, "order.v1", orderFormat, Order{Request: request, Offsets: Set{{0, 0, 1}, {7, 1 << 40, 1<<40 + 2}}, Expired: Set{{7, 0, 9}}})
	keepsItsForm(t, "receipt.v1", receiptFormat, receipt)
	keepsItsForm(t, "copies.v1", copiesFormat, []string{"a", "b"})
	keepsItsForm(t, "record.v1", recordFormat, Record{
		Receipt: receipt, Epoch: 1, Reached: map[int32]record.Offset{7: 9}, Sequence: 2, RemovedIn: 3, Expiring: true, Copies: "c", Salvage: []topic.ID{{2}},
	})

	request.Gaps = Gaps{Unsure: 8, Warned: true, Unmatched: 10, Excused: 9}
	receipt.Request = request
	keepsItsForm(t, "order.v2", orderFormat, Order{Request: request, Offsets: Set{{0, 0, 1}}})
	keepsItsForm(t, "order-with-slots.v2", orderFormat, Order{Request: request, Offsets: Set{{0, 0, 1}}, Slots: map[lane.ID]lane.SlotSet{3: 4}, Epoch: 1})
	keepsItsForm(t, "receipt.v2", receiptFormat, receipt)
	keepsItsForm(t, "record.v2", recordFormat, Record{Receipt: receipt, Epoch: 1})
}

func FuzzDecodeErasure(f *testing.F) {
	f.Add(envelope.JSON(Order{Offsets: Set{{0, 0, 1}, {7, 5, 9}}}))
	f.Add(envelope.JSON(Record{Reached: map[int32]record.Offset{7: 9}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_ = recordFormat.Unmarshal(recordFormat.Seal(payload), new(Record)) // it must only not panic
		var o Order
		if orderFormat.Unmarshal(orderFormat.Seal(payload), &o) == nil && !slices.Equal(o.Offsets, NewSet(o.Offsets...)) {
			t.Errorf("%v breaks the invariant", o.Offsets)
		}
	})
}
