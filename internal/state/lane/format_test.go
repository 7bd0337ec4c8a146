package lane

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

var sampleOffer = Offer{
	Block: segment.Ref{Segment: "log/g00000002-0123456789abcdef-1f", Offset: 100, Length: 200}, BlockBytes: 500,
	Batches: []Batch{
		{Producer: 5, Count: 2, Slot: 1, MaxTimestamp: 40},
		{Producer: 5, Count: 2, Slot: 1, MaxTimestamp: 40}, // a duplicate
		{Producer: 6, Sequence: 9, Count: 1, Slot: 1, MaxTimestamp: 99},
		{Producer: 1 << 48, Epoch: 2, Count: 1, Slot: 1, MaxTimestamp: -1},
		{Producer: record.NoProducer, Count: 1, Slot: 4, MaxTimestamp: -1},
	},
}

func sampleEntry() *Entry {
	entries, _ := NewState(rigLane).Sequence([]Offer{sampleOffer}, nil, 1_700_000_000_000)
	return entries[0]
}

func TestStoredFormatsHaveNotChanged(t *testing.T) {
	e := sampleEntry()
	golden.Equal(t, "entry.golden", e.Encode())
	if back := must(DecodeEntry(e.Encode())); !reflect.DeepEqual(back, e) {
		t.Errorf("got %+v, want %+v", back, e)
	}

	r := newRig()
	s, _ := r.write(r.load(), sampleOffer)
	r.checkpoint(s)
	r.keepBusy(s, 2*IdleAfter+time.Second)
	r.send(s, Batch{Producer: 8, Count: 3})
	c := r.checkpoint(s)
	golden.Equal(t, "checkpoint.golden", c.encode())
	golden.Equal(t, "hot-and-spill.golden", must(r.Store.Get(ctx, c.Hot.Object, objstore.Whole)))
	golden.Equal(t, "cold.golden", must(r.Store.Get(ctx, c.Cold[0].Object, objstore.Whole)))
	c.Hold = Hold{BelowID: 9, UntilMs: 1_700_090_000_000, Object: "checkpoints/lost"}
	golden.Equal(t, "checkpoint-held.golden", c.encode())
}

func fingerprintedEntry() *Entry {
	offer := sampleOffer
	offer.Batches = slices.Clone(offer.Batches)
	for i := range offer.Batches {
		offer.Batches[i].Fingerprint = record.Fingerprint(0xa0b0c000 + uint32(i))
	}
	entries, _ := NewState(rigLane).Sequence([]Offer{offer}, nil, 1_700_000_000_000)
	return entries[0]
}

func TestStoredFingerprintsHaveNotChanged(t *testing.T) {
	e := fingerprintedEntry()
	golden.Equal(t, "entry-fingerprints.golden", e.Encode())
	if back := must(DecodeEntry(e.Encode())); !reflect.DeepEqual(back, e) {
		t.Errorf("got %+v, want %+v", back, e)
	}
	s := NewState(rigLane)
	must(0, s.Apply(e))
	golden.Equal(t, "hot-fingerprints.golden", s.encodeHot())
	golden.Equal(t, "trimmed.golden", encodeTrimmed("checkpoints/earlier", []*Entry{e}))
}

func TestRefusedAndRepeatedRecordsAreLeftOutOfABlock(t *testing.T) {
	builder := record.NewBuilder(nil, 0)
	for _, value := range []string{"a", "b", "a again", "b again", "refused", "c"} {
		builder.Add(&record.Record{Value: []byte(value)})
	}
	block := &segment.Block{Lane: rigLane, Data: builder.Finish(), Ends: []int{0, builder.Len()}}
	e := sampleEntry()

	var got []string
	must(0, record.Scan(must(e.Batches(block, 1)), func(_ record.Offset, r *record.Record) error {
		got = append(got, string(r.Value))
		return nil
	}))
	if !slices.Equal(got, []string{"a", "b", "c"}) || e.Runs[1] != (Run{0, 3, 40}) {
		t.Errorf("got %q in %v", got, e.Runs[1])
	}
	if _, err := e.Batches(block, 4); err == nil {
		t.Error("a block that lacks a record was accepted")
	}
}

func FuzzEntry(f *testing.F) {
	f.Add(must(entryFormat.Open(sampleEntry().Encode())))
	f.Add(must(entryFormat.Open(sampleHole().Encode())))
	f.Add(must(entryFormat.Open(fingerprintedEntry().Encode())))
	f.Fuzz(func(t *testing.T, payload []byte) {
		for version := entryFormat.Oldest; version <= entryFormat.Version; version++ {
			e, err := DecodeEntry(entryFormat.At(version).Seal(payload))
			if err != nil {
				continue
			}
			if again := must(DecodeEntry(e.Encode())); !reflect.DeepEqual(again, e) {
				t.Errorf("%+v became %+v", e, again)
			}
			_ = NewState(e.Lane).Apply(e)
		}
	})
}

func FuzzCheckpointObjects(f *testing.F) {
	s := NewState(rigLane)
	must(0, s.Apply(sampleEntry()))
	run, cold := encodeColdRun("", s.hot)
	_, spill := appendSpill(nil, "", []*Entry{sampleEntry()})
	f.Add(must(producersFormat.Open(cold[:run.Index.Offset])))
	f.Add(must(coldIndexFormat.Open(cold[run.Index.Offset:])))
	f.Add(must(spillFormat.Open(spill)))
	f.Add(must(trimmedFormat.Open(encodeTrimmed("earlier", []*Entry{fingerprintedEntry()}))))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_ = decodeProducers(producersFormat.Seal(payload), producers{})
		_, _ = decodeSpill(spillFormat.Seal(payload))
		if _, entries, err := decodeTrimmed(trimmedFormat.Seal(payload)); err == nil {
			(&tracer{next: 1}).goBack(entries)
		}
		pages, _ := decodeColdIndex(coldIndexFormat.Seal(payload), 1000)
		for _, page := range pages {
			if page.bytes.Offset+page.bytes.Length > 1000 {
				t.Error("a page lies outside its object")
			}
		}
	})
}
