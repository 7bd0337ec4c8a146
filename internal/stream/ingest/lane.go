package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/intake"
)

const (
	// maxOffers is the most blocks that a lane commits at once. A lane that
	// loses races makes larger commits, and so takes part in fewer.
	maxOffers = 16
	// idleLaneLife is how long the state of an unused lane stays in memory.
	idleLaneLife = 2 * time.Minute
)

// A laneWriter commits one lane's offers, in order. Its goroutine alone
// touches the lane's state.
type laneWriter struct {
	w    *Writer
	id   lane.ID
	wake chan struct{}

	chorePatience catalog.Patience // with checkpoints that fail

	// Guarded by Writer.mu.
	gathered      []*Batch
	gatheredBytes int
	queue         []*offer
	running       bool
	work          int          // for Traffic
	behind        lane.SlotSet // refused until their tables catch up

	state       *lane.State   // nil if it must be loaded
	recalled    lane.Recalled // for the offers in hand; no checkpoint is adopted meanwhile
	producers   int           // its part of Writer.producers
	visit       int64         // its part of Writer.visitors
	uncontested uncontested
	untouched   lane.SlotSet              // no other broker has written them since the Writer began
	othersFound [lane.Slots]time.Time     // when another broker's write was last found
	knownEnds   [lane.Slots]record.Offset // of the last state, kept when that is dropped
	checkpointer

	holdReviewed time.Time
	badReads     int // of its stored producers
}

func newLaneWriter(w *Writer, id lane.ID) *laneWriter {
	return &laneWriter{w: w, id: id, wake: make(chan struct{}, 1), checkpointer: checkpointer{chores: make(chan func(), 1)}}
}

func (l *laneWriter) run(ctx context.Context) {
	quiet, idle := time.NewTimer(quietAfter), time.NewTimer(idleLaneLife)
	defer quiet.Stop()
	defer idle.Stop()
	for {
		if front := l.front(); front != nil {
			// The lane waits for its oldest upload even if later ones are done, which keeps the order.
			if l.state == nil {
				l.preload(ctx, front.upload)
			}
			<-front.upload.done
			l.write(ctx, l.take())
			l.recountProducers()
			l.quiet = false
			quiet.Reset(quietAfter)
			idle.Reset(idleLaneLife)
		} else if ctx.Err() != nil && l.retire() {
			return
		}
		l.maintain(ctx)
		l.endVisit()
		select {
		case chore := <-l.chores:
			chore()
		case <-l.wake:
		case <-ctx.Done():
		case <-quiet.C:
			l.quiet = true
		case <-idle.C:
			if !l.busy && l.retire() {
				return
			}
			idle.Reset(idleLaneLife)
		}
	}
}

func (l *laneWriter) front() *offer {
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	if len(l.queue) == 0 {
		return nil
	}
	return l.queue[0]
}

// take removes the front offer, whose upload is done, and as many of those
// after it as can be committed with it.
func (l *laneWriter) take() []*offer {
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	n, batches := 1, len(l.queue[0].batches)
	for ; l.queue[0].upload.err == nil && n < min(len(l.queue), maxOffers) && l.queue[n].uploaded(); n++ {
		batches += len(l.queue[n].batches)
		if batches > maxOfferBatches {
			break
		}
	}
	offers := slices.Clone(l.queue[:n])
	l.queue = slices.Delete(l.queue, 0, n)
	if len(l.queue) > 0 {
		nudge(l.wake)
	}
	return offers
}

// putBack makes offers that lost a race the next to be taken, with any that have
// been uploaded since. There is no pause: the loser has just been told the
// lane's newest entries, and its chance of winning only falls as they age.
func (l *laneWriter) putBack(offers []*offer) {
	l.w.metrics.conflicts.Inc()
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	l.queue = slices.Insert(l.queue, 0, offers...)
	nudge(l.wake)
}

func (o *offer) uploaded() bool {
	select {
	case <-o.upload.done:
		return o.upload.err == nil
	default:
		return false
	}
}

// retire reports whether the goroutine may end. The next flush starts another.
func (l *laneWriter) retire() bool {
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	if len(l.queue) > 0 {
		return false
	}
	l.running = false
	l.unload()
	l.behind = 0
	if len(l.gathered) == 0 && l.w.cfg.Topics.Current().Dead(l.id) {
		delete(l.w.lanes, l.id)
	}
	return true
}

// write commits offers and answers their batches.
func (l *laneWriter) write(ctx context.Context, offers []*offer) {
	first, began := offers[0].upload, time.Now()
	running, deadline := ctx, first.flushed.Add(l.w.cfg.Timeout)
	ctx, cancel := context.WithDeadline(running, deadline)
	defer cancel()

	var outcomes []lane.Outcome
	var head lane.Position
	err := first.err
	if err == nil {
		outcomes, head, err = l.commit(ctx, offers)
	}
	l.recalled = nil
	if errors.Is(err, errLostRace) {
		l.putBack(offers)
		return
	}
	newest := offers[len(offers)-1]
	l.w.cfg.Intake.Committed(intake.Commit{
		Bytes: newest.bytes, Submitted: newest.upload.submitted, Took: newest.upload.took + time.Since(began), Failed: err != nil,
	})
	if err != nil {
		l.w.reportFailure(l.id, offers, err)
		for _, o := range offers {
			o.fail(err)
		}
		return
	}
	l.w.metrics.count(offers, outcomes)
	if l.refuseHeld(outcomes) {
		defer l.reviewHold(ctx)
	}

	// The commit saw no deletion that these topics do not show. Events for a
	// deleted topic went into a slot that nobody reads, and are not confirmed.
	topics := l.w.cfg.Topics.Current()
	vacated := topics.Unclaimed(l.id)
	delayed := l.w.delayAcks(topics, l.id)
	var retries []retry
	for _, o := range offers {
		for i, b := range o.batches {
			switch {
			case vacated.Has(b.slot):
				b.finish(-1, topic.ErrNotFound)
			case outcomes[i].Err == lane.ErrWithdrawn:
				b.finish(-1, ErrOvertaken)
			case outcomes[i].Err == lane.ErrCrowded:
				b.finish(-1, errCrowded)
			case outcomes[i].Repeats || outcomes[i].Err == lane.ErrUsed:
				retries = append(retries, newRetry(b, outcomes[i]))
			default:
				delayed.finishOrAdd(b, outcomes[i].Offset, outcomes[i].Err)
			}
		}
		outcomes = outcomes[len(o.batches):]
	}
	l.w.ackLater(running, delayed, l.id, head)
	// Their originals must be read, which must not hold up the lane.
	if len(retries) > 0 {
		l.w.tasks.Go(func() { l.w.answerRetries(running, retries, l.id, head) })
	}
}

// preload loads the state while the first upload is under way. If it fails,
// prepare tries again and reports why.
func (l *laneWriter) preload(ctx context.Context, u *upload) {
	ctx, cancel := context.WithDeadline(ctx, u.flushed.Add(l.w.cfg.Timeout))
	defer cancel()
	_ = l.load(ctx)
}

func (l *laneWriter) load(ctx context.Context) error {
	l.unload() // those who have the turns to load may be waiting for its room
	select {
	case l.w.loads <- struct{}{}:
		defer func() { <-l.w.loads }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx = objstore.Foreground(ctx)
	checkpoint, entries, untouched, err := l.w.log.ReadUntouched(ctx, l.id, l.w.began)
	if err != nil {
		return err
	}
	loaded, err := l.awaitRoom(ctx, checkpoint.ProducersAfter(entries))
	if err != nil {
		return err
	}
	l.state, err = l.w.log.Restore(ctx, l.id, checkpoint, entries)
	loaded()
	if err != nil {
		l.unload()
		return err
	}
	l.recalled = nil
	l.noteLoaded(untouched)
	l.noteCheckpoint(checkpoint)
	l.w.metrics.loads.Inc()
	return nil
}

// unload drops the state, and gives up its room.
func (l *laneWriter) unload() {
	l.state = nil
	l.countProducers(0)
	l.leaveVisitors()
}

// prepare gets all that Sequence needs into memory.
func (l *laneWriter) prepare(ctx context.Context, offers []lane.Offer) error {
	tries := backoff.Backoff{Min: 20 * time.Millisecond, Max: time.Second}
	for {
		var err error
		if l.state == nil {
			err = l.load(ctx)
		} else if ids := l.state.Forgotten(offers, l.recalled); len(ids) == 0 {
			return nil
		} else if l.recalled != nil {
			l.recalled = nil // ask for all of them together
		} else {
			l.w.metrics.recalls.Add(float64(len(ids)))
			l.recalled, err = l.w.log.Recall(objstore.Foreground(ctx), l.state, ids)
			// A newer checkpoint, or a repair, may have replaced the object.
			if damage.Is(err) {
				l.state = nil
			}
		}
		if damage.Is(err) {
			l.noteDamage()
		}
		if err != nil && tries.Wait(ctx) != nil {
			return fmt.Errorf("%w: cannot read the state of lane %d: %v", ErrRefused, l.id, err)
		}
	}
}

// apply moves the state past entries that the catalog holds. If they do not
// follow on, because the ones between were trimmed, it must be loaded anew.
func (l *laneWriter) apply(entries []*lane.Entry) {
	if len(entries) == 0 {
		return
	}
	l.w.cfg.Tail.Committed(entries)
	for _, e := range entries {
		if l.state.Apply(e) != nil {
			l.state = nil
			return
		}
	}
	l.knownEnds = l.state.Ends
}
