package ingest

import (
	"context"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxNewTopicWait bounds the wait of a topic that has not asked for one.
const maxNewTopicWait = time.Second

// A Transcript is the copy of the catalog in the bucket, from which a lost one is restored.
type Transcript interface {
	// AwaitEntry returns once it has a lane's entries up to a position, and a
	// topic as of a change.
	AwaitEntry(context.Context, lane.ID, lane.Position, topic.Change) error
	// AwaitRevision returns once it has Reached a revision.
	AwaitRevision(context.Context, catalog.Revision) error
	Reached(catalog.Revision) bool
	// NoteUnawaited tells a restore that a topic's events are acknowledged without
	// waiting, as of a revision that it has not Reached.
	NoteUnawaited(context.Context, topic.ID, catalog.Revision) error
}

// delayedAcks are the batches of one commit that have their offsets, but are not
// acknowledged until the Transcript has caught up. The lane goes on meanwhile, and
// consumers can read the events.
type delayedAcks struct {
	// Topics wait for the entries, unless topic.AckAfterTranscript is off.
	entrySlots lane.SlotSet
	forEntry   map[topic.Change][]*Batch // by their topics' last changes
	changed    [lane.Slots]topic.Change

	// Any other that has just been created or changed waits only until that is recorded.
	// A restore cannot skip the offsets of partitions that it does not know.
	topicSlots    lane.SlotSet
	topicRevision catalog.Revision
	unrecorded    map[topic.ID]catalog.Revision
	forTopic      []*Batch
}

// delayAcks finds the slots of a lane whose acknowledgements must wait.
func (w *Writer) delayAcks(topics *topic.Set, id lane.ID) (d delayedAcks) {
	if w.cfg.Transcript == nil {
		return d
	}
	for _, tenant := range topics.Tenants(id) {
		switch revision := topics.Revision(tenant.Topic); {
		case tenant.Topic.Config.AcksAfterTranscript():
			d.entrySlots |= tenant.Slots()
			for _, slot := range tenant.Partitions() {
				d.changed[slot] = topic.Change{Name: tenant.Topic.Name, Revision: revision}
			}
		case !w.cfg.Transcript.Reached(revision):
			d.topicSlots |= tenant.Slots()
			d.topicRevision = max(d.topicRevision, revision)
			if d.unrecorded == nil {
				d.unrecorded = map[topic.ID]catalog.Revision{}
			}
			d.unrecorded[tenant.Topic.ID] = revision
		}
	}
	return d
}

// finishOrAdd answers b now, unless it is to be acknowledged and that must wait.
func (d *delayedAcks) finishOrAdd(b *Batch, offset record.Offset, err error) {
	b.Offset = offset
	switch {
	case err == nil && d.entrySlots.Has(b.slot):
		if d.forEntry == nil {
			d.forEntry = map[topic.Change][]*Batch{}
		}
		changed := d.changed[b.slot]
		d.forEntry[changed] = append(d.forEntry[changed], b)
	case err == nil && d.topicSlots.Has(b.slot):
		d.forTopic = append(d.forTopic, b)
	default:
		b.finish(offset, err)
		return
	}
	// If its bytes were held meanwhile, a broker could take no more than its memory for requests in each wait.
	b.request.noteWritten()
}

// ackLater answers d's batches. head is the lane's position after their commit, so it
// covers a duplicate's original too.
func (w *Writer) ackLater(ctx context.Context, d delayedAcks, id lane.ID, head lane.Position) {
	for changed, batches := range d.forEntry {
		w.tasks.Go(func() { w.ackAfterEntry(ctx, batches, id, head, changed) })
	}
	if batches, revision, topics := d.forTopic, d.topicRevision, d.unrecorded; len(batches) > 0 {
		w.tasks.Go(func() { w.ackAfterTopic(ctx, batches, revision, topics) })
	}
}

func (w *Writer) ackAfterEntry(ctx context.Context, batches []*Batch, id lane.ID, head lane.Position, topicChanged topic.Change) {
	// The wait has a limit of its own, since a slow store has used up some of the first. It spans the
	// Image that is under way and the next, which is four requests to the store in a row. With the
	// usual Timeout, both limits together stay below the 30 s for which clients wait.
	ctx, cancel := context.WithTimeout(ctx, w.cfg.Timeout*5/2)
	defer cancel()
	began := time.Now()
	err := w.cfg.Transcript.AwaitEntry(ctx, id, head, topicChanged)
	w.metrics.transcriptSeconds.Observe(time.Since(began).Seconds())
	if err != nil {
		err = fmt.Errorf("%w: it is committed, but the transcript does not have it yet: %v", ErrUnknown, err)
		w.metrics.refused.WithLabelValues("unknown").Add(float64(len(batches)))
		w.warn("the transcript is behind, so events are not acknowledged", "lane", id)
	}
	for _, b := range batches {
		if err != nil {
			b.Offset = -1
		}
		b.answer(b.Offset, err)
	}
}

// ackAfterTopic acknowledges whatever comes of its waits, since the events are saved either way.
func (w *Writer) ackAfterTopic(ctx context.Context, batches []*Batch, revision catalog.Revision, topics map[topic.ID]catalog.Revision) {
	recording, cancel := context.WithTimeout(ctx, maxNewTopicWait)
	defer cancel()
	if w.cfg.Transcript.AwaitRevision(recording, revision) != nil {
		// A restore goes by the settings in the last Image, where these topics may still wait.
		noting, cancel := context.WithTimeout(ctx, maxNewTopicWait)
		defer cancel()
		for id, changed := range topics {
			_ = w.cfg.Transcript.NoteUnawaited(noting, id, changed) // the next commit tries again
		}
	}
	for _, b := range batches {
		b.answer(b.Offset, nil)
	}
}
