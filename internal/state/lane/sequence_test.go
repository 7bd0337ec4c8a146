package lane

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

type failer interface{ Fatalf(string, ...any) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A rig is one lane in memory, which any number of States can write.
type rig struct {
	Log
	catalog *catalog.Memory
	nowMs   int64
	names   int
	folded  Folded

	boundsIDs, keepsTrimmed bool // without them, its checkpoints are as the oldest release wrote them
}

const (
	rigBand   = Band(0)
	rigLane   = 3
	otherLane = 9
)

var ctx = context.Background()

func newRig() *rig {
	cat := catalog.NewMemory()
	return &rig{Log: Log{Catalog: cat, Store: objstore.NewMemory()}, catalog: cat, nowMs: 1_700_000_000_000}
}

func (r *rig) name() string { r.names++; return fmt.Sprint("object-", r.names) }

func (r *rig) load() *State { return r.loadLane(rigLane) }

func (r *rig) loadLane(id ID) *State {
	c, entries, err := r.Read(ctx, id)
	return must(r.Restore(ctx, id, must(c, err), entries))
}

// write does what a sequencer does. It returns s, or the state that replaced it.
func (r *rig) write(s *State, offers ...Offer) (_ *State, all []Outcome) {
	for _, o := range offers {
		s = r.catchUp(s)
		recalled := must(r.Recall(ctx, s, s.Forgotten([]Offer{o}, nil)))
		entries, outcomes := s.Sequence([]Offer{o}, recalled, r.nowMs)
		claim := must(r.newest().Claim(0, o.Block.Segment, r.nowMs, entries))
		r.append(claim)
		must(0, s.Apply(r.newest().Lane(s.Lane)))
		all = append(all, outcomes...)
	}
	return s, all
}

func (r *rig) newest() *BandEntry { return must(r.ReadNewest(ctx, rigBand)) }

func (r *rig) append(e *BandEntry) {
	step := rigBand.Append(e.Position-1, [][]byte{e.Encode()})
	must(r.catalog.Commit(ctx, catalog.Txn{If: step.If, Then: step.Then}))
}

// catchUp opens a term if there is none, and returns s at the newest entry, or the state that replaced it.
func (r *rig) catchUp(s *State) *State {
	if newest := r.newest(); newest == nil || newest.Broker == Nobody {
		r.append(rigBand.Opener(newest, 0, r.nowMs))
	}
	missed := must(r.catalog.Read(ctx, catalog.Latest, rigBand.After(s.Head))).Ranges[0]
	for _, e := range must(DecodeBandEntries(missed)) {
		if s.Apply(e.Lane(s.Lane)) != nil {
			return r.loadLane(s.Lane)
		}
	}
	return s
}

func (r *rig) send(s *State, b Batch) Outcome {
	next, outcomes := r.write(s, Offer{Batches: []Batch{b}})
	*s = *next
	return outcomes[0]
}

func (r *rig) checkpoint(s *State) *Checkpoint {
	base := must(r.ReadCheckpoint(ctx, rigLane))
	if s.Adopt(base); s.Head <= base.Position {
		return base
	}
	image := s.Image(base)
	if !r.boundsIDs {
		image.next.HotBelowID = 0
	}
	next := r.stage(image)
	if !r.keepsTrimmed && next.Trimmed != base.Trimmed {
		next.setTrail(base.Trail())
		must(r.catalog.Commit(ctx, catalog.Txn{Then: []catalog.Op{s.Lane.putCheckpoint(next)}}))
	}
	s.Adopt(next)
	return next
}

// stage checkpoints the band. Its other lanes are all folded, and have no image.
func (r *rig) stage(image *Image) *Checkpoint {
	var lanes [BandLanes]Staged
	for i := range lanes {
		lanes[i].Folded = FoldedTo(0, 0)
	}
	lanes[rigLane] = Staged{Image: image, Folded: r.folded}
	next, txn, err := r.StageBand(ctx, must(r.ReadBand(ctx, rigBand)), &lanes, r.name)
	must(r.catalog.Commit(ctx, must(txn, err)))
	return next[rigLane]
}

// writeOther adds entries that are empty for the rig's lane, a second apart.
func (r *rig) writeOther(entries int) {
	s := r.loadLane(otherLane)
	for range entries {
		r.nowMs += 1000
		r.send(s, Batch{Producer: record.NoProducer, Count: 1})
	}
}

// keepBusy passes time with a commit every second.
func (r *rig) keepBusy(s *State, d time.Duration) {
	for range d / time.Second {
		r.nowMs += 1000
		r.send(s, Batch{Producer: record.NoProducer, Count: 1, Slot: Slots - 1})
	}
}

// model is Kafka's rules, written as plainly as possible.
type model struct {
	ends    [Slots]record.Offset
	history map[[2]int64][]modelBatch
}

type modelBatch struct {
	Batch
	offset record.Offset
}

func (m *model) write(b Batch) Outcome {
	key := [2]int64{int64(b.Producer), int64(b.Slot)}
	past := m.history[key]
	if b.Producer != record.NoProducer {
		switch n := len(past); {
		case n == 0 && b.Sequence != 0 && !b.Resumes:
			return refused(ErrUnknownProducer)
		case n == 0:
		case b.Epoch < past[0].Epoch:
			return refused(ErrStaleEpoch)
		case b.Epoch > past[0].Epoch && b.Sequence == 0:
			past = nil
		case b.Epoch > past[0].Epoch:
			return refused(ErrOutOfOrder)
		case b.Sequence != past[n-1].Sequence+past[n-1].Count:
			for _, old := range past[max(0, n-5):] {
				if old.Sequence == b.Sequence && old.Count == b.Count {
					return Outcome{Offset: old.offset, Repeats: true, Fingerprint: old.Fingerprint}
				}
			}
			for _, old := range past[max(0, n-5):] {
				within := b.Sequence >= old.Sequence && b.Sequence < old.Sequence+old.Count
				if within && b.Sequence+b.Count <= past[n-1].Sequence+past[n-1].Count {
					overlaps := StoredBatch{Offset: old.offset, Count: old.Count, Fingerprint: old.Fingerprint, Within: b.Sequence - old.Sequence}
					return Outcome{Offset: -1, Err: ErrUsed, Overlaps: overlaps}
				}
				if b.Sequence+b.Count <= old.Sequence+old.Count {
					oldest := past[max(0, n-5)]
					return Outcome{Offset: -1, Err: ErrUsed, Oldest: oldest.offset, Behind: oldest.Sequence - b.Sequence}
				}
			}
			return refused(ErrOutOfOrder)
		}
	}
	offset := m.ends[b.Slot]
	m.history[key], m.ends[b.Slot] = append(past, modelBatch{b, offset}), offset+record.Offset(b.Count)
	return Outcome{Offset: offset}
}

// draw returns mostly next batches and retries, and some that are wrong.
func (m *model) draw(t *rapid.T, slot Slot) Batch {
	b := Batch{
		Producer: rapid.SampledFrom([]record.ProducerID{record.NoProducer, 1, 2, 900, 1 << 50}).Draw(t, "producer"),
		Count:    rapid.Int32Range(1, 3).Draw(t, "count"), Slot: slot,
		// A broker that has not heard of an upgrade gives none.
		Fingerprint: rapid.SampledFrom([]record.Fingerprint{0, 1, 0xabcdef01}).Draw(t, "fingerprint"),
	}
	past := m.history[[2]int64{int64(b.Producer), int64(slot)}]
	if len(past) > 0 {
		last := past[len(past)-1]
		b.Epoch, b.Sequence = last.Epoch, last.Sequence+last.Count
	}
	switch kind := rapid.IntRange(0, 9).Draw(t, "kind"); {
	case kind < 3 && len(past) > 0:
		return rapid.SampledFrom(past[max(0, len(past)-7):]).Draw(t, "retry").Batch
	case kind == 3:
		b.Sequence = rapid.Int32Range(0, 5).Draw(t, "sequence")
		b.Epoch = max(0, b.Epoch+rapid.Int16Range(-1, 1).Draw(t, "epoch"))
	case kind == 4 && b.Producer != record.NoProducer:
		b.Sequence, b.Resumes = rapid.Int32Range(0, 5).Draw(t, "resumed at"), true
	}
	return b
}

func TestAnyBrokersGiveKafkasAnswersAcrossCheckpointsAndIdleness(t *testing.T) {
	tier.Slow(t)
	recalls := 0
	rapid.Check(t, func(t *rapid.T) {
		r, m := newRig(), &model{history: map[[2]int64][]modelBatch{}}
		brokers := []*State{r.load(), r.load(), r.load()}
		broker := func(t *rapid.T) **State { return &brokers[rapid.IntRange(0, 2).Draw(t, "broker")] }
		write := func(t *rapid.T) {
			var offers []Offer
			var want, got []Outcome
			for range rapid.IntRange(1, 3).Draw(t, "offers") {
				var o Offer
				slots := rapid.SliceOfN(rapid.SampledFrom([]Slot{0, 1, 7}), 1, 6).Draw(t, "slots")
				for _, slot := range slices.Sorted(slices.Values(slots)) {
					b := m.draw(t, slot)
					o.Batches, want = append(o.Batches, b), append(want, m.write(b))
				}
				offers = append(offers, o)
			}
			s := broker(t)
			recalls += len((*s).Forgotten(offers, nil))
			if *s, got = r.write(*s, offers...); !slices.Equal(got, want) {
				t.Fatalf("got %v, want %v", got, want)
			}
			counted := (*s).pairs
			if (*s).countPairs(); (*s).pairs != counted {
				t.Fatalf("it has %d pairs, and had counted %d", (*s).pairs, counted)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": write, "write again": write,
			"restart":    func(t *rapid.T) { *broker(t) = r.load() },
			"checkpoint": func(t *rapid.T) { r.checkpoint(*broker(t)) },
			"turn cold and write": func(t *rapid.T) {
				s := *broker(t)
				r.keepBusy(s, 2*IdleAfter+time.Minute)
				r.checkpoint(s)
				*broker(t) = r.load()
				write(t)
			},
			"carry": func(*rapid.T) {
				r.writeOther(1)
				r.stage(nil)
			},
			"other lane": func(t *rapid.T) { r.writeOther(rapid.SampledFrom([]int{1, 400}).Draw(t, "entries")) },
			"clock":      func(t *rapid.T) { r.nowMs += rapid.Int64Range(-60_000, 60_000).Draw(t, "ms") },
			"idle": func(t *rapid.T) {
				r.keepBusy(*broker(t), rapid.SampledFrom([]time.Duration{IdleAfter / 2, 2*IdleAfter + time.Minute}).Draw(t, "for"))
			},
		})

		// Nothing was folded, so every entry must still be there, in order.
		var ends [Slots]record.Offset
		var timeMs int64
		for _, e := range must(r.Tails(ctx, catalog.Latest, Query{Lane: rigLane}))[0].Entries {
			for slot, run := range e.Runs {
				if run.First != ends[slot] || e.TimeMs < timeMs {
					t.Fatalf("entry %d does not follow on", e.Position)
				}
				ends[slot], timeMs = run.End, e.TimeMs
			}
		}
		if !slices.Equal(ends[:Slots-1], m.ends[:Slots-1]) {
			t.Fatalf("the log ends at %v, want %v", ends, m.ends)
		}
	})
	if recalls == 0 {
		t.Error("no producer ever came back from the store")
	}
}

func expect(t failer, got Outcome, offset record.Offset, err error) {
	if got.Offset != offset || got.Err != err {
		t.Fatalf("got %v, want offset %d and error %v", got, offset, err)
	}
}

func TestSequenceNumbersWrapToZero(t *testing.T) {
	r := newRig()
	s := r.load()
	r.send(s, Batch{Producer: 1, Count: math.MaxInt32 - 1})
	across := Batch{Producer: 1, Sequence: math.MaxInt32 - 1, Count: 3}
	expect(t, r.send(s, across), math.MaxInt32-1, nil)
	expect(t, r.send(s, Batch{Producer: 1, Sequence: 1, Count: 1}), math.MaxInt32+2, nil)
	expect(t, r.send(r.load(), across), math.MaxInt32-1, nil)
}

func TestAStalledWriterCannotRecreateATrimmedEntry(t *testing.T) {
	r := newRig()
	r.folded = FoldedTo(0, 0)
	other := r.load()
	part := rigBand.Append(0, [][]byte{rigBand.Opener(nil, 1, r.nowMs).Encode()})

	r.keepBusy(other, 5*time.Second)
	r.checkpoint(other)
	if _, left, _ := r.Read(ctx, rigLane); len(left) != 1 || left[0].Position != 6 {
		t.Fatalf("%d entries are left, want just the newest", len(left))
	}
	if must(r.catalog.Commit(ctx, catalog.Txn{Parts: []catalog.Part{part}})).Parts[0].Applied {
		t.Fatal("entry 1 was written twice")
	}
}

func TestIdleProducersLeaveMemoryAndAreRememberedForADay(t *testing.T) {
	r := newRig()
	s := r.load()
	const perRound = 8000 // enough for runs that are searched by their index
	var crowd Offer
	for round := range 5 {
		crowd.Batches = nil
		for slot := range Slot(6) {
			for i := range perRound {
				crowd.Batches = append(crowd.Batches, Batch{Producer: record.ProducerID(round*perRound + i), Count: 1, Slot: slot})
			}
		}
		s, _ = r.write(s, crowd)
		r.keepBusy(s, 2*IdleAfter+time.Minute)
		if c := r.checkpoint(s); len(s.hot) > 0 || len(c.Cold) > 2 {
			t.Fatalf("%d producers in memory, and %d runs", len(s.hot), len(c.Cold))
		}
	}
	if ids := s.Forgotten([]Offer{{Batches: []Batch{{Producer: 5 * perRound}}}}, nil); len(ids) > 0 {
		t.Error("a new producer has to be looked up")
	}

	r.nowMs += (23 * time.Hour).Milliseconds()
	r.keepBusy(s, time.Second)
	r.checkpoint(s)
	expect(t, r.send(r.load(), Batch{Producer: 77, Count: 1, Slot: 2}), 77, nil)

	r.nowMs += (3 * time.Hour).Milliseconds()
	r.keepBusy(s, time.Second)
	if c := r.checkpoint(s); len(c.Cold) > 0 {
		t.Errorf("%d runs outlived their producers", len(c.Cold))
	}
	expect(t, r.send(s, Batch{Producer: 77, Sequence: 1, Count: 1}), -1, ErrUnknownProducer)
	expect(t, r.send(s, Batch{Producer: 77, Sequence: 1, Count: 1, Resumes: true}), 5*perRound, nil)
	expect(t, r.send(r.load(), Batch{Producer: 77, Sequence: 2, Count: 1}), 5*perRound+1, nil)
}

func TestAnEntryTakesAFewBytesForEachBatchEvenAfterAnOutage(t *testing.T) {
	r := newRig()
	s := r.load()
	o := Offer{Block: segment.Ref{Segment: "log/g00000001-0123456789abcdef-1"}}
	for slot := range Slot(Slots) {
		for i := range 20 {
			o.Batches = append(o.Batches, Batch{Producer: record.ProducerID((i*37 + int(slot)*11) % 600), Count: 1, Slot: slot, MaxTimestamp: r.nowMs})
		}
	}
	s, _ = r.write(s, o)
	for i := range o.Batches {
		o.Batches[i].Sequence++
	}
	entries, _ := s.Sequence([]Offer{o}, nil, r.nowMs+time.Hour.Milliseconds())
	if size := len(entries[0].Encode()); size > 3*len(o.Batches) {
		t.Errorf("%d batches take %d bytes", len(o.Batches), size)
	}
}

func TestSpillsGoOnceTheirOwnSlotsAreFolded(t *testing.T) {
	r := newRig()
	s := r.load()
	r.send(s, Batch{Producer: record.NoProducer, Count: 1, Slot: 0})
	var c *Checkpoint
	for range 4 {
		r.keepBusy(s, 10*time.Second)
		c = r.checkpoint(s)
	}
	if behind := c.Behind(&r.folded, 3); behind != 1<<(Slots-1) {
		t.Errorf("behind: %b", behind)
	}
	page := must(r.Tails(ctx, catalog.Latest, Query{Lane: rigLane, Limit: 5}))[0]
	if !page.More || page.Through != 12 || len(page.Entries) != 11 {
		t.Errorf("first page: %d entries through %d, more: %v", len(page.Entries), page.Through, page.More)
	}

	r.folded[0], r.folded[Slots-1] = 2, s.Head // slot 0's table is idle, and never gets further
	r.keepBusy(s, time.Second)
	if c = r.checkpoint(s); len(c.Spills) > 0 {
		t.Errorf("%d spills are left", len(c.Spills))
	}
}

// An entry repeats the whole state of each producer that returns. If all of a crowd's had
// to fit, no attempt ever would, and every other batch of the commit would fail with it.
func TestACrowdOfIdleProducersReturnsInSeveralCommits(t *testing.T) {
	const producers, nowMs = 4000, 1_000_000
	s, recalled := NewState(0), Recalled{}
	var waiting []Batch
	for id := range record.ProducerID(producers) {
		p := new(Producer)
		for slot := range Slot(Slots) {
			pair := p.reset(slot)
			for i := range record.Offset(remembered) {
				pair.accept(i<<30, &Batch{Count: 1})
			}
		}
		recalled[id+1] = p
		waiting = append(waiting, Batch{Producer: id + 1, Sequence: remembered, Count: 1})
	}
	for commits := 0; len(waiting) > 0; commits++ {
		neighbour := Batch{Producer: record.ProducerID(producers + 1 + commits), Count: 1, Slot: 1}
		batches := append(waiting, neighbour)
		entries, outcomes := s.Sequence([]Offer{{Batches: batches}}, recalled, nowMs)
		if bytes := len(entries[0].Encode()); bytes > catalog.MaxBytes/2 || commits > 20 {
			t.Fatalf("commit %d takes %d bytes", commits, bytes)
		}
		if err := errors.Join(s.Apply(entries[0]), outcomes[len(waiting)].Err); err != nil {
			t.Fatal(err)
		}
		waiting = nil
		for i, o := range outcomes {
			if o.Err == ErrCrowded {
				waiting = append(waiting, batches[i])
			}
		}
	}
	if s.Ends[0] != producers {
		t.Errorf("%d of %d batches were accepted", s.Ends[0], producers)
	}
}
