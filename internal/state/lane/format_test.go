package lane

import (
	"os"
	"path/filepath"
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
	golden.Equal(t, "band-object.golden", must(r.Store.Get(ctx, c.Hot.Object, objstore.Whole)))
	golden.Equal(t, "band-trimmed.golden", sampleTrail())
	golden.Equal(t, "band-cold.golden", must(r.Store.Get(ctx, c.Cold[0].Object, objstore.Whole)))

	r.send(s, Batch{Producer: 8, Sequence: 3, Count: 1})
	c = r.stage(nil)
	golden.Equal(t, "carried.golden", must(r.Store.Get(ctx, c.Carried[0].Object, c.Carried[0].Range)))
	c.Hold = Hold{BelowID: 9, UntilMs: 1_700_090_000_000, Object: "checkpoints/lost"}
	// Another compressor may give other bytes.
	for _, value := range [][]byte{c.encode(), golden.File(t, "checkpoint-3.golden", c.encode())} {
		back := &Checkpoint{revision: c.revision}
		if err := back.decode(value); err != nil || !reflect.DeepEqual(back, c) {
			t.Errorf("got %+v and %v, want %+v", back, err, c)
		}
	}
}

// Each is decoded, and must give the same bytes again.
func TestCheckpointsOfEarlierLevelsStayReadable(t *testing.T) {
	stored := func(name string) []byte { return must(os.ReadFile(filepath.Join("testdata", name))) }
	var c Checkpoint
	for i, name := range []string{"checkpoint.golden", "checkpoint-held.golden"} {
		must(0, c.decode(stored(name)))
		golden.Equal(t, name, checkpointFormat.At(byte(1+i)).Marshal(&c))
	}
	log := Log{Store: objstore.NewMemory()}
	must(0, log.Store.Put(ctx, c.Hot.Object, stored("hot-and-spill.golden")))
	must(0, log.Store.Put(ctx, c.Cold[0].Object, stored("cold.golden")))

	s := NewState(rigLane)
	must(0, log.readHot(ctx, &c, s.hot))
	var u upload
	u.add(s.encodeHot())
	u.spill(must(log.ReadSpill(ctx, c.Spills[0])))
	golden.Equal(t, "hot-and-spill.golden", slices.Concat(u.parts...))

	idle := producers{}
	must(0, log.readCold(ctx, c.Cold[0], idle))
	_, cold := encodeColdRun("", idle)
	golden.Equal(t, "cold.golden", cold)
}

func sampleTrail() []byte {
	band := must(newRig().ReadBand(ctx, rigBand))
	band.Checkpoints[rigLane].setTrail(Extent{"checkpoints/earlier", objstore.Range{Offset: 10, Length: 20}})
	return encodeTrimmedBand(band, sampleBandEntries())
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
	var u upload
	u.spill([]*Entry{sampleEntry()})
	u.carry(&Checkpoint{}, []*Entry{fingerprintedEntry()})
	f.Add(must(producersFormat.Open(cold[:run.Index.Offset])))
	f.Add(must(coldIndexFormat.Open(cold[run.Index.Offset:])))
	f.Add(must(spillFormat.Open(u.parts[0])))
	f.Add(must(carriedFormat.Open(u.parts[1])))
	f.Add(must(trimmedBandFormat.Open(sampleTrail())))
	f.Add(must(checkpointFormat.Open(new(Checkpoint).encode())))
	f.Add(must(trimmedFormat.Open(encodeTrimmed("earlier", []*Entry{fingerprintedEntry()}))))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_ = decodeProducers(producersFormat.Seal(payload), producers{})
		_, _ = decodeSpill(spillFormat.Seal(payload))
		_ = applyCarried(carriedFormat.Seal(payload), producers{})
		_ = new(Checkpoint).decode(checkpointFormat.Seal(payload))
		_, _, _ = ID(rigLane).decodeTrail(trimmedBandFormat.Seal(payload))
		if _, entries, err := decodeTrimmed(trimmedFormat.Seal(payload)); err == nil && len(entries) > 0 {
			(&tracer{ends: entries[len(entries)-1].ends()}).goBack(entries)
		}
		pages, _ := decodeColdIndex(coldIndexFormat.Seal(payload), 1000)
		for _, page := range pages {
			if page.bytes.Offset+page.bytes.Length > 1000 {
				t.Error("a page lies outside its object")
			}
		}
	})
}

func TestACheckpointsGapsStayReadable(t *testing.T) {
	c := &Checkpoint{Gaps: [Slots]record.Offset{1: 7, Slots - 1: 1 << 40}}
	var back Checkpoint
	if err := back.decode(golden.File(t, "checkpoint-gaps.golden", c.encode())); err != nil || back.Gaps != c.Gaps {
		t.Errorf("got %v and %v, want %v", back.Gaps, err, c.Gaps)
	}
}
