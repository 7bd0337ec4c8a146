package latest

// What events mean: which of them delete a key, and which rows a truncation has ended.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/format/change"
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/eventkey"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
)

// maxReordering is how much later than a truncation a row may be sent or committed, and still be asked which came first.
const maxReordering = 5 * time.Minute

// rules are all that it takes to read a topic's events. A copy does not change.
type rules struct {
	readers     *readers
	truncations []index.Truncation
	overtaken   erasure.Set
	stale       erasure.Set // while a draft is being read
	// inspect, if set, is shown each event that has a key, from several goroutines.
	inspect func(*tablefile.Event, sighting, *change.Reader)
}

func (r rules) isStale(row spot) bool { return r.stale.Has(row.partition(), row.offset) }

func (r rules) isOvertaken(event spot) bool { return r.overtaken.Has(event.partition(), event.offset) }

// readers are those of one layout. Each may have compiled it, so they are kept.
type readers struct {
	version       int
	keySchemas    int                                     // rises whenever more is known of them
	findKeySchema func(shred.SchemaName) *shred.KeySchema // may be nil
	idle          sync.Pool
}

// An eventReader is for one goroutine.
type eventReader struct {
	*change.Reader
	keyReader
}

func (r *readers) take() (_ *eventReader, done func()) {
	reader := r.idle.Get().(*eventReader)
	return reader, func() { r.idle.Put(reader) }
}

// adoptLayout has events decoded by that of the table, as it was last read.
func (v *view) adoptLayout(ctx context.Context) error {
	layout := v.table.Layout
	var find func(shred.SchemaName) *shred.Layout
	if v.Schemas != nil {
		find = v.Schemas.LayoutOf
	}
	// The layout lacks the schemas of values that are kept whole, and of keys from other subjects.
	hasNews := len(v.table.Proposals) > 0 || !v.stored.Covers(v.table.Root)
	if find != nil && hasNews {
		if err := v.Schemas.Sync(ctx); err != nil {
			return err
		}
	}
	before := v.rules.readers
	if before != nil && before.version == layout.Version {
		return nil
	}
	// Keys that went by their bytes may have a value now.
	keySchemas := aliasesOf(layout)
	for _, k := range layout.Keys {
		if k.Type != "" {
			keySchemas++
		}
		if k.Aliases != nil { // an earlier release's has learned the rest of its names
			keySchemas++
		}
	}
	if before != nil && before.keySchemas != keySchemas {
		v.forget()
	}
	v.rules.readers = &readers{version: layout.Version, keySchemas: keySchemas}
	if t := v.Topics.Current().ByID(v.topic); t != nil && v.Schemas != nil {
		v.rules.readers.findKeySchema = func(name shred.SchemaName) *shred.KeySchema { return v.Schemas.KeySchemaOf(t.Name, name) }
	}
	v.rules.readers.idle.New = func() any { return &eventReader{change.NewReader(layout, find), newKeyReader(layout)} }
	return nil
}

func aliasesOf(layout tablefile.Layout) (count int) {
	for _, k := range layout.Keys {
		count += len(k.Aliases)
	}
	return count
}

// truncations returns all that are stored.
func (v *view) truncations() []index.Truncation {
	if v.floor == nil {
		return v.stored.Truncations
	}
	return withTruncations(v.stored.Truncations, v.floor.Truncations...)
}

// placeOf returns where any event lies, in the form of a truncation.
func placeOf(e *tablefile.Event, origin change.Origin) index.Truncation {
	return index.Truncation{Origin: origin, Partition: e.Partition, Offset: e.Offset, CommitMs: e.CommitMillis, Timestamp: e.Timestamp}
}

// comesBefore orders two events of one table. A truncation has no key, so it goes to any partition, and is often committed
// with or before rows that were sent earlier. Between partitions, commits therefore count only if nothing else tells.
func comesBefore(a, b index.Truncation) bool {
	if a.Partition == b.Partition {
		return a.Offset < b.Offset
	}
	if isLongAfter(a, b) || isLongAfter(b, a) {
		return a.CommitMs < b.CommitMs
	}
	bySending := 0
	if a.Timestamp != record.NoTimestamp && b.Timestamp != record.NoTimestamp {
		bySending = cmp.Compare(a.Timestamp, b.Timestamp)
	}
	return cmp.Or(a.Origin.Compare(b.Origin), bySending, cmp.Compare(a.CommitMs, b.CommitMs), cmp.Compare(a.Partition, b.Partition)) < 0
}

// isLongAfter holds even if the database's log has begun again meanwhile.
func isLongAfter(a, b index.Truncation) bool {
	wasSentLater := a.Timestamp == record.NoTimestamp || a.Timestamp > b.Timestamp
	return wasSentLater && a.CommitMs > b.CommitMs+maxReordering.Milliseconds()
}

// withTruncations returns the last truncation of each table, by its name. It changes neither argument.
func withTruncations(last []index.Truncation, more ...index.Truncation) []index.Truncation {
	last = slices.Clone(last)
	for _, t := range more {
		i, found := slices.BinarySearchFunc(last, t, func(a, b index.Truncation) int { return cmp.Compare(a.Origin.Table, b.Origin.Table) })
		if !found {
			last = slices.Insert(last, i, t)
		} else if comesBefore(last[i], t) {
			last[i] = t
		}
	}
	return last
}

// truncates reports whether a truncation has ended a row. It decodes only those that may be earlier than one.
func (r rules) truncates(e *tablefile.Event, reader *change.Reader) bool {
	row, isDecoded := placeOf(e, change.Origin{}), false
	for _, t := range r.truncations {
		if row.Partition == t.Partition && row.Offset > t.Offset || row.Partition != t.Partition && isLongAfter(row, t) {
			continue
		}
		if !isDecoded {
			row.Origin, isDecoded = reader.OriginOf(e), true
		}
		if row.Origin.Table == t.Origin.Table && comesBefore(row, t) {
			return true
		}
	}
	return false
}

// truncate makes some truncations the view's, and drops the rows that they have ended.
func (v *view) truncate(ctx context.Context, all []index.Truncation) error {
	v.rules.truncations = all
	for b, err := range v.inBatches(ctx, v.errands, v.pieces) {
		if err != nil {
			return err
		}
		sightings, _, err := v.sightAll(ctx, v.rules, b.pieces)
		if err != nil {
			return err
		}
		for _, some := range sightings {
			for _, s := range some {
				if s.truncated {
					v.keys.dropIf(s.key, func(row spot) bool { return row == s.spot })
				}
			}
		}
	}
	return nil
}

// reconsider looks through the table for the events that were taken for rows, or passed over. It only drops
// rows: a rebuild could bring back a key whose tombstone has left.
func (v *view) reconsider(ctx context.Context) error {
	if !mayGainByDecoding(v.table.Layout) || len(v.pieces) == 0 {
		return nil
	}
	files, err := v.filesOf(ctx, v.table.Root)
	if err != nil {
		return err
	}
	last := map[*eventkey.Kind]sighting{}
	found, err := v.scan(ctx, rules{readers: v.rules.readers, overtaken: v.rules.overtaken}, files, func(s sighting) {
		if s.kind != nil && s.commitMs() >= last[s.kind].commitMs() {
			last[s.kind] = s
		}
		if s.tombstone && s.offset < v.keys.end(s.partition()) {
			v.keys.deletedMs = max(v.keys.deletedMs, s.commitMs())
			v.keys.dropIf(s.key, func(row spot) bool { return !row.isAfter(s.spot) })
		}
	})
	v.noteKinds(slices.Collect(maps.Values(last)))
	if err != nil || len(found) == 0 {
		return err
	}
	return v.truncate(ctx, withTruncations(v.rules.truncations, found...))
}

// mayHaveMisread reports whether the extracts are of an earlier edition, or may have rows whose schema has become known since.
func (v *view) mayHaveMisread() bool {
	stored, layout := v.stored, v.table.Layout
	knowsMore := len(layout.Plans) > stored.Plans || layout.Refilled() > stored.Refilled
	isBinary := func(p shred.Plan) bool { return p.Type == shred.Avro || p.Type == shred.Protobuf }
	// Until a table has a plan, a value that none reads gets no error.
	mayBeUnread := func(e index.Extract) bool { return e.Errors > 0 || stored.Plans == 0 && e.Done < e.Rows }
	joinsMore := aliasesOf(layout) > stored.Aliases
	return stored.IsOutdated() || joinsMore || knowsMore && slices.ContainsFunc(layout.Plans, isBinary) && slices.ContainsFunc(stored.Extracts, mayBeUnread)
}

// mayGainByDecoding reports whether a table may have envelopes, or keys with schemas.
func mayGainByDecoding(l tablefile.Layout) bool {
	isOfOne := func(c column.Column) bool {
		return c.Name == "op" || c.Name == "before" || c.Name == shred.PayloadMember
	}
	return len(l.Typed) == 0 || l.Whole || len(l.Keys) > 0 || slices.ContainsFunc(l.Typed, isOfOne)
}
