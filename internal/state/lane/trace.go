package lane

// A lane remembers five batches of a producer, and stored events do not say whose they
// are. Entries do, so an older batch is found by counting its producer's batches backwards.
//
// Entries leave the catalog within a minute, which is sooner than a client may retry. So
// each checkpoint stores those that it trims, whole, in an object, which names the one before.
// Nothing keeps these objects from the sweep. A restore turns to them only for entries that it lacks.

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxTraceReads bounds the trails that one call of Trace reads.
	maxTraceReads = 256
	// tracedAtOnce is how many lean entries' claims it reads side by side.
	tracedAtOnce = 64
)

var (
	trimmedBandFormat = envelope.Format{Tag: "TB", Version: 1}
	// trimmedFormat holds a lane's entries from before level 4.
	trimmedFormat = envelope.Format{Tag: "TE", Version: 1}
)

// trailSuffix turns the name of a checkpoint's object into that of the entries which it trimmed.
const trailSuffix = ".trimmed"

// IsTrail reports whether an object holds trimmed entries.
func IsTrail(object string) bool {
	return strings.HasPrefix(object, Folder) && strings.HasSuffix(object, trailSuffix)
}

// A Trace asks which stored batch has a producer's sequence number.
type Trace struct {
	Producer record.ProducerID
	Slot     Slot
	// Oldest and Behind are those of the Outcome that refused the number.
	Oldest record.Offset
	Behind int32

	// Found is the answer. Its Count is zero if the entries do not tell.
	Found StoredBatch
}

// A StoredBatch is what an entry knows of a batch that it accepted.
type StoredBatch struct {
	Offset      record.Offset
	Count       int32
	Fingerprint record.Fingerprint
	// Within is how many of its sequence numbers come before the one that was asked for.
	Within int32
}

// Trace answers traces as far as the lane's entries are left. After an error some may have their answers.
func (l Log) Trace(ctx context.Context, id ID, traces []*Trace) error {
	c, entries, err := l.Read(ctx, id)
	if err != nil || len(entries) == 0 {
		return err
	}
	t := tracer{open: map[record.ProducerID][]*openTrace{}, ends: entries[len(entries)-1].ends()}
	for _, trace := range traces {
		t.open[trace.Producer] = append(t.open[trace.Producer], &openTrace{trace, trace.Behind})
	}
	at := c.Trail()
	for reads := 0; ; reads++ {
		if more, err := l.traceBack(ctx, &t, entries); !more || at.Object == "" || reads == maxTraceReads {
			return err
		}
		if at, entries, err = l.ReadTrail(ctx, id, at); err != nil {
			return err
		}
	}
}

// traceBack is tracer.goBack for entries that may be lean. It reads few more claims than it needs.
func (l Log) traceBack(ctx context.Context, t *tracer, entries []*Entry) (more bool, _ error) {
	for len(entries) > 0 {
		first := max(0, len(entries)-tracedAtOnce)
		whole, err := l.Whole(ctx, entries[first:])
		if !t.goBack(whole) {
			if len(t.open) == 0 {
				return false, nil
			}
			return false, err
		}
		entries = entries[:first]
	}
	return true, nil
}

// ReadTrail returns a lane's entries at a checkpoint's Trail, oldest first, and where those before them are.
// That names no object if there are none.
func (l Log) ReadTrail(ctx context.Context, id ID, at Extent) (previous Extent, entries []*Entry, _ error) {
	data, err := l.Store.Get(ctx, at.Object, at.Range)
	if err != nil {
		return Extent{}, nil, err
	}
	if previous, entries, err = id.decodeTrail(data); err != nil {
		return Extent{}, nil, fmt.Errorf("%s: %w", at.Object, err)
	}
	return previous, entries, nil
}

// ReadTrimmedWith returns all of a spill's entries without reading it, and perhaps more, for reading only.
// They come from those that its checkpoint trimmed, which are swept after a while.
func (l Log) ReadTrimmedWith(ctx context.Context, id ID, spill Spill) (spilled []*Entry, _ error) {
	_, entries, err := l.ReadTrail(ctx, id, Extent{Object: spill.Object + trailSuffix})
	for _, e := range entries {
		if e.Filled() != 0 {
			spilled = append(spilled, e.ForReading())
		}
	}
	return spilled, err
}

// A tracer goes through a lane's entries from the newest back, and leaves none out.
type tracer struct {
	open    map[record.ProducerID][]*openTrace
	ends    [Slots]record.Offset // of the entry that must come next; positions leap at an upgrade
	batches []Batch
}

type openTrace struct {
	*Trace
	left int32 // of Behind
}

// goBack passes entries, which are oldest first, and reports whether earlier ones could answer more.
func (t *tracer) goBack(entries []*Entry) bool {
	for _, e := range slices.Backward(entries) {
		if e.ends() != t.ends || !e.CanBeApplied() || !t.pass(e) || len(t.open) == 0 {
			return false
		}
		t.ends = e.firsts()
	}
	return true
}

// pass reports whether e could be read.
func (t *tracer) pass(e *Entry) bool {
	if e.IsHole() {
		// Nobody knows whose numbers its offsets took.
		for id := range t.open {
			t.close(id, func(o *openTrace) bool { return e.Filled().Has(o.Slot) && e.Runs[o.Slot].First < o.Oldest })
		}
		return true
	}
	r := envelope.NewReader(e.progress)
	returned := producers{}
	for range r.Count() {
		id := record.ProducerID(r.Varint())
		returned[id] = readProducer(r)
	}
	t.batches = readItems(t.batches[:0], r, e)
	if r.Close() != nil || e.giveFingerprints(t.batches) != nil {
		return false
	}

	ends := e.ends()
	for _, b := range slices.Backward(t.batches) {
		ends[b.Slot] -= record.Offset(b.Count)
		t.close(b.Producer, func(o *openTrace) bool { return o.pass(&b, ends[b.Slot]) })
	}
	// If the lane did not know a producer, its numbers need not follow on from earlier ones.
	for id, before := range returned {
		t.close(id, func(o *openTrace) bool { return e.Runs[o.Slot].First <= o.Oldest && !before.find(o.Slot).known() })
	}
	return true
}

// close drops those of a producer's traces that are over.
func (t *tracer) close(id record.ProducerID, over func(*openTrace) bool) {
	open, some := t.open[id]
	if !some {
		return
	}
	if t.open[id] = slices.DeleteFunc(open, over); len(t.open[id]) == 0 {
		delete(t.open, id)
	}
}

// pass counts a batch of o's producer, and reports whether o is over.
func (o *openTrace) pass(b *Batch, offset record.Offset) (over bool) {
	if b.Slot != o.Slot || offset > o.Oldest {
		return false
	}
	if offset < o.Oldest {
		o.left -= b.Count
	}
	if o.left <= 0 {
		o.Found = StoredBatch{Offset: offset, Count: b.Count, Fingerprint: b.Fingerprint, Within: -o.left}
		return true
	}
	return b.Sequence == 0 // the batches before it are of another epoch
}

func encodeTrimmedBand(b *BandLog, entries []*BandEntry) []byte {
	data := trimmedBandFormat.Begin(nil)
	for _, c := range b.Checkpoints {
		data = envelope.AppendBytes(data, c.Trimmed)
		data = binary.AppendUvarint(data, uint64(c.TrimmedRange.Offset))
		data = binary.AppendUvarint(data, uint64(c.TrimmedRange.Length))
	}
	for _, e := range entries {
		data = envelope.AppendBytes(data, e.Encode())
	}
	return trimmedBandFormat.End(data, 0)
}

func (id ID) decodeTrail(data []byte) (previous Extent, entries []*Entry, err error) {
	if bytes.HasPrefix(data, []byte(trimmedFormat.Tag)) {
		previous.Object, entries, err = decodeTrimmed(data)
		return previous, entries, err
	}
	previous, trimmed, err := id.decodeBandTrail(data)
	return previous, id.In(trimmed), err
}

// ReadBandTrail is ReadTrail for the whole entries of the lane's band. It fails at those from before level 4.
func (l Log) ReadBandTrail(ctx context.Context, id ID, at Extent) (previous Extent, entries []*BandEntry, _ error) {
	data, err := l.Store.Get(ctx, at.Object, at.Range)
	if err != nil {
		return Extent{}, nil, err
	}
	return id.decodeBandTrail(data)
}

func (id ID) decodeBandTrail(data []byte) (previous Extent, entries []*BandEntry, _ error) {
	payload, err := trimmedBandFormat.Open(data)
	if err != nil {
		return Extent{}, nil, err
	}
	r := envelope.NewReader(payload)
	for i := range BandLanes {
		at := Extent{string(r.Bytes()), objstore.Range{Offset: r.AtMost(math.MaxInt64), Length: r.AtMost(math.MaxInt32)}}
		if i == id.InBand() {
			previous = at
		}
	}
	for r.Len() > 0 {
		e, err := DecodeBandEntry(r.Bytes())
		if err != nil {
			return Extent{}, nil, err
		}
		entries = append(entries, e)
	}
	return previous, entries, r.Close()
}

func encodeTrimmed(previous string, entries []*Entry) []byte {
	data := envelope.AppendBytes(trimmedFormat.Begin(nil), previous)
	data = binary.AppendUvarint(data, uint64(len(entries)))
	for _, e := range entries {
		data = envelope.AppendBytes(data, e.Encode())
	}
	return trimmedFormat.End(data, 0)
}

func decodeTrimmed(data []byte) (previous string, _ []*Entry, _ error) {
	payload, err := trimmedFormat.Open(data)
	if err != nil {
		return "", nil, err
	}
	r := envelope.NewReader(payload)
	previous = string(r.Bytes())
	entries, err := readEntries(r)
	return previous, entries, err
}
