package groupstore

import (
	"net/url"
	"slices"

	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A Write is one compare-and-swap for a group, of about Bytes bytes.
type Write struct {
	catalog.Part
	Bytes int
}

// MaxWriteOps bounds each list of a Write.
const MaxWriteOps = 4

// A Sender commits a Write and returns its revision.
type Sender func(Write) (catalog.Revision, error)

// Save stores all changes at once, and reports whether there were any. topics
// must be what the changes were decided by, and newer than the group's read.
func (l *Group) Save(topics *topic.Set, nowMs int64, send Sender) (wrote bool, err error) {
	rec := record{roster: l.Roster.Changes()}
	var touched bool
	rec.offsets, touched = l.Offsets.takeChanges()
	// A commit of the very offsets that are stored still rewrites the head, to
	// stop an earlier write of unknown outcome from landing on top of it.
	headChanged := l.seeksChanged || l.claimed && l.Roster.Len() > 0
	if rec.roster == nil && !touched && !headChanged {
		return false, nil
	}
	l.seeksChanged = false

	head := l.Head
	head.Summary, head.ActiveMs = l.Roster.Summary(), max(head.ActiveMs, nowMs)
	var final Write
	if rec.roster != nil || len(rec.offsets) > 0 {
		if l.changes.chunks >= maxChunks || l.changes.bytes > max(2*l.snapshot.bytes, minLogBytes) {
			rec, head.First = l.whole(topics), head.Next
			final.Then = []catalog.Op{catalog.Delete(catalog.Range{Start: logKeys(l.name).Start, End: chunkKey(l.name, head.First)})}
			l.snapshot, l.changes = weight{}, weight{}
		}
		packed := rec.pack()
		chunks := slices.Collect(slices.Chunk(packed, chunkBytes))
		for i, chunk := range chunks {
			last := i == len(chunks)-1
			put := catalog.Put(chunkKey(l.name, head.Next), sealChunk(chunk, last))
			if head.Next++; last {
				final.Then, final.Bytes = append(final.Then, put), len(chunk)
			} else if err := l.swap(l.Head, Write{catalog.Part{Then: []catalog.Op{put}}, len(chunk)}, send); err != nil {
				return true, err // the head never named this chunk
			}
		}
		l.count(weight{len(chunks), len(packed)})
	}
	if touched {
		// An offset acknowledged for a topic's old id would never be seen again.
		final.If = []catalog.Cond{topics.Guard()}
	}
	return true, l.swap(head, final, send)
}

// whole returns a record of everything, less the offsets of deleted topics.
func (l *Group) whole(topics *topic.Set) record {
	rec := record{roster: &membership.Change{Header: l.Roster.Header, Members: l.Roster.Members()}}
	for p, o := range l.Offsets.All() {
		if topics.Gone(p.Topic) {
			l.Offsets.apply(edit{Partition: p, deleted: true})
		} else {
			rec.offsets = append(rec.offsets, edit{Partition: p, Offset: o})
		}
	}
	return rec
}

// swap sends w together with a new head.
func (l *Group) swap(head Head, w Write, send Sender) (err error) {
	if !l.Exists() {
		w.If = append(w.If, catalog.Unchanged(tombstoneKey(l.name), l.tombstone))
	}
	value := headFormat.Marshal(head)
	w.Then, w.Bytes = append(w.Then, catalog.Put(headKey(l.name), value)), w.Bytes+len(value)
	l.revision, err = send(l.guarded(w))
	l.Head, l.claimed = head, false
	return err
}

// guarded makes w depend on the head's being as l knows it.
func (l *Group) guarded(w Write) Write {
	w.If = append(w.If, catalog.Unchanged(headKey(l.name), l.revision))
	w.Bytes += (len(w.If) + 2*len(w.Then)) * len(chunkKey(l.name, 0))
	return w
}

// Check succeeds if nobody else has written for the group.
func (l *Group) Check(send Sender) error {
	_, err := send(l.guarded(Write{}))
	return err
}

// Delete removes the group from the catalog. l is void afterwards.
// No transaction can hold two deletions.
func (l *Group) Delete(send Sender) error {
	value := tombstoneFormat.Marshal(tombstone{Name: url.PathEscape(l.name), Owner: l.Head.Owner})
	_, err := send(l.guarded(Write{Bytes: len(value), Part: catalog.Part{Then: []catalog.Op{
		catalog.Delete(catalog.Key(headKey(l.name))),
		catalog.Delete(logKeys(l.name)),
		catalog.Put(tombstoneKey(l.name), value),
	}}}))
	return err
}

// Deletes reports whether w comes from Group.Delete.
func (w Write) Deletes() bool {
	return catalog.Txn{Then: w.Then}.Writes(catalog.Prefix(tombstonePrefix))
}
