package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// remakePoll is how often a repair looks whether a broker has made a checkpoint.
const remakePoll = 250 * time.Millisecond

// A laneMemory is what one attempt at a lane leaves for the next.
type laneMemory struct {
	// asked says that the brokers were asked for the lane's producers while its
	// slots had these ends. No id from nextID on had been handed out by then.
	asked  bool
	ends   [lane.Slots]record.Offset
	nextID record.ProducerID
}

// A laneAttempt is one attempt to repair a lane.
type laneAttempt struct {
	*run
	*attempt
	memory      *laneMemory
	afterTables bool // all that can be done for the lane's tables has been

	id         lane.ID
	topics     *topic.Set
	band       *lane.BandLog
	checkpoint *lane.Checkpoint
	entries    []*lane.Entry

	fix     *lane.Repair
	changed bool     // the fix is to be committed
	givenUp []string // the objects with producers that it does without
}

func (r *run) repairLane(ctx context.Context, id lane.ID, afterTables bool) error {
	memory := new(laneMemory)
	look := func(ctx context.Context, a *attempt) error {
		return (&laneAttempt{run: r, attempt: a, memory: memory, id: id, afterTables: afterTables}).look(ctx)
	}
	return r.settle(ctx, subject{name: fmt.Sprint("lane ", id), look: look})
}

func (l *laneAttempt) look(ctx context.Context) (err error) {
	if l.topics = l.allTopics; len(l.topics.Tenants(l.id)) == 0 {
		return nil
	}
	if err := l.read(ctx); err != nil {
		return err
	}
	damage, err := confirm(ctx, func(ctx context.Context) error { return inspect.History(ctx, l.log, l.id, l.checkpoint, l.entries) })
	if err != nil || damage == nil && !l.checkpoint.Hold.Lasts(l.nowMs()) {
		return err
	}
	// The topics may have changed since the run began, which matters from here on.
	if l.topics, err = l.readTopics(ctx); err != nil || len(l.topics.Tenants(l.id)) == 0 {
		return err
	}

	l.fix = lane.NewRepair(l.id, l.band)
	found := 0
	for _, part := range []func(context.Context) (int, error){l.planSpills, l.planCold, l.planHot} {
		n, err := part(ctx)
		if err != nil {
			return err
		}
		found += n
	}
	if damage != nil && found == 0 {
		return damage // it is in the entries
	}
	l.planHold()
	if l.changed && l.commit == nil {
		l.commit = l.install
		l.forgone = l.givenUp
	}
	return nil
}

func (l *laneAttempt) read(ctx context.Context) (err error) {
	l.band, err = l.log.ReadBand(ctx, l.id.Band())
	if err != nil {
		return err
	}
	l.checkpoint, l.entries = l.band.Lane(l.id)
	return l.band.Damaged[l.id.InBand()]
}

// nowMs is for telling an operator whether a hold is over. Brokers decide that.
func (l *laneAttempt) nowMs() int64 { return time.Now().UnixMilli() }

// planSpills drops the damaged spills that no table needs any more.
func (l *laneAttempt) planSpills(ctx context.Context) (found int, _ error) {
	folded, err := index.ReadFolded(ctx, l.catalog, l.topics, l.id)
	if err != nil {
		return 0, err
	}
	spills, err := l.readSpills(ctx, l.checkpoint.Spills)
	if err != nil {
		return 0, err
	}
	for _, spill := range l.checkpoint.Spills {
		if _, sound := spills[spill.Extent]; sound {
			continue
		}
		found++
		l.suspect(spill.Object)
		switch {
		case !folded.LacksSpill(spill):
			l.fix.DropSpill(spill)
			l.changed = true
			l.repaired(spill.Object, "dropped a spill whose events are all in their tables")
		case !l.afterTables:
			l.run.mu.Lock()
			l.neededSpills[l.id] = append(l.neededSpills[l.id], spill.Object)
			l.run.mu.Unlock()
		case !l.DryRun: // in which the tables' own findings say what would happen
			l.unrepaired("%s is damaged, and has entries that a table of %s still lacks", spill.Object, l.tenants())
		}
	}
	return found, nil
}

// readSpills returns the entries of those spills that are sound.
func (r *run) readSpills(ctx context.Context, spills []lane.Spill) (map[lane.Extent][]*lane.Entry, error) {
	var mu sync.Mutex
	sound := map[lane.Extent][]*lane.Entry{}
	err := each(spills, maxParallelReads, func(spill lane.Spill) error {
		_, err := confirm(ctx, func(ctx context.Context) error {
			entries, err := r.log.ReadSpill(ctx, spill)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				sound[spill.Extent] = entries
			}
			return err
		})
		return err
	})
	return sound, err
}

func (l *laneAttempt) planCold(ctx context.Context) (found int, _ error) {
	for _, run := range l.checkpoint.Cold {
		damage, err := confirm(ctx, func(ctx context.Context) error { return l.log.VerifyCold(ctx, run) })
		if err != nil {
			return 0, err
		}
		if damage == nil {
			continue
		}
		found++
		l.suspect(run.Object)
		l.giveUp(run.Object)
		l.fix.HoldCold(run)
	}
	return found, nil
}

// planHot looks for the producers of a damaged checkpoint in the catalog's entries,
// and then in the brokers' memory. Those of a later entry's lost claim are only there.
func (l *laneAttempt) planHot(ctx context.Context) (found int, _ error) {
	damage, err := confirm(ctx, func(ctx context.Context) error {
		if _, err := l.log.Whole(ctx, l.checkpoint.After(l.entries)); err != nil {
			return err
		}
		return l.log.VerifyHot(ctx, l.checkpoint)
	})
	if damage == nil {
		return 0, err
	}
	if _, err := confirm(ctx, func(ctx context.Context) error { return l.fix.ReadClaims(ctx, l.log) }); err != nil {
		return 0, err
	}
	object := damagedHot(l.checkpoint, damage)
	lost, lacksClaim := errors.AsType[*lane.ClaimError](damage)
	if lacksClaim {
		object = lost.Pointer.Trailer.Object
	}
	l.suspect(object)
	if !lacksClaim && l.fix.DeriveHot() {
		l.changed = true
		l.repaired(object, "worked out the producers' sequence numbers from the lane's entries")
		return 1, nil
	}
	if len(l.entries) == 0 {
		return 1, fmt.Errorf("lane %d has a checkpoint, but no entries", l.id)
	}

	ends := l.band.Newest().Ends(l.id)
	if asked := l.memory.asked && l.memory.ends == ends; !asked && !l.DryRun {
		l.done, l.givenUp, l.changed = Report{}, nil, false
		l.commit = func(ctx context.Context) error { return l.askBrokers(ctx, object, ends) }
		return 1, nil
	}
	l.giveUp(object)
	return 1, l.fix.HoldHot(l.memory.nextID, object)
}

// damagedHot returns the object that an error of VerifyHot is about.
func damagedHot(c *lane.Checkpoint, damage error) string {
	// One name may be the beginning of another.
	words := strings.Fields(strings.ReplaceAll(damage.Error(), ":", " "))
	for _, carried := range c.Carried {
		if slices.Contains(words, carried.Object) {
			return carried.Object
		}
	}
	return c.Hot.Object
}

// askBrokers waits for a broker that has the lane's producers in memory to store
// them again. The wait is also long enough for brokers to drop the producer ids that
// they had in hand, so that no producer which starts afterwards is held.
func (l *laneAttempt) askBrokers(ctx context.Context, object string, ends [lane.Slots]record.Offset) error {
	nextID, err := l.cluster.NextProducerID(ctx)
	if err != nil {
		return inspect.UnreachableError{Err: err}
	}
	defer l.hint(ctx, l.id.RemakeKey())()
	for began := time.Now(); time.Since(began) <= cluster.IDBlockLife; {
		if err := backoff.Sleep(ctx, remakePoll); err != nil {
			return err
		}
		now, err := l.log.ReadCheckpoint(ctx, l.id)
		if err != nil {
			return err
		}
		if now.Hot != l.checkpoint.Hot {
			l.repaired(object, "a broker had the producers' sequence numbers in memory, and stored them again")
			return nil
		}
	}
	*l.memory = laneMemory{asked: true, ends: ends, nextID: nextID}
	return nil
}

// giveUp does without the producers in a damaged object. The caller holds them.
func (l *laneAttempt) giveUp(object string) {
	l.changed = true
	l.givenUp = append(l.givenUp, object)
}

// planHold reports the lane's hold, new or old, and lifts it if the loss is accepted.
func (l *laneAttempt) planHold() {
	hold := l.fix.Hold()
	switch {
	case l.commit != nil:
	case hold.Lasts(l.nowMs()) && !l.acceptsLossIn(hold.Object):
		l.left.LostProducers = append(l.left.LostProducers, l.loss(hold.Object))
		for _, object := range l.givenUp {
			l.repaired(object, "opened the lane to new producers, and to those that are not idempotent")
		}
	case l.acceptsLossIn(hold.Object) && hold != lane.Hold{}:
		loss := l.loss(hold.Object)
		loss.Accepted = !l.DryRun
		l.done.LostProducers = append(l.done.LostProducers, loss)
		l.fix.Release()
		l.changed = true
	default:
		for _, object := range l.givenUp {
			l.repaired(object, "did without its producers, which have been idle for longer than they are remembered")
		}
	}
}

func (l *laneAttempt) install(ctx context.Context) error {
	// Only now, since it takes seconds in which the sweep may take segments that tables could be repaired from.
	if l.fix.Appends() {
		if err := l.catchUp(ctx); err != nil {
			return inspect.UnreachableError{Err: err}
		}
	}
	if err := l.keep(ctx, l.givenUp...); err != nil {
		return err
	}
	// Making sure that a claim is in no copy takes so many reads that the horizon may have passed the look's generation.
	if err := l.sync(ctx); err != nil {
		return err
	}
	generation := l.cluster.Generation()
	if err := l.fix.Stage(ctx, l.store, l.cluster.NewName()); err != nil {
		return err
	}
	return l.withAccount(ctx, &l.done, func() error { return l.sendRepair(ctx, generation) })
}

// catchUp has stored claims committed, if the catalog may have been rolled back. Once is enough for a run.
func (r *run) catchUp(ctx context.Context) error {
	if err := r.catchingUp.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.catchingUp.Release(1)
	if r.caughtUp {
		return nil
	}
	err := backup.CatchUp(ctx, r.cluster, r.Store, r.Logger)
	r.caughtUp = err == nil
	return err
}

// maxAppendTries bounds the races that one attempt may lose to the entries of the band's other lanes.
const maxAppendTries = 32

func (l *laneAttempt) sendRepair(ctx context.Context, generation cluster.Generation) error {
	for range maxAppendTries {
		txn, err := l.fix.Txn(ctx, l.catalog)
		if err != nil {
			return err
		}
		txn.If = append(txn.If, l.topics.Guard())
		if !l.fix.Appends() {
			return l.send(ctx, generation, txn)
		}
		if err := l.sendToBand(ctx, generation, txn); !errors.Is(err, catalog.ErrConflict) {
			return err
		}
	}
	return catalog.ErrConflict
}

func (l *laneAttempt) loss(object string) ProducerLoss {
	loss := ProducerLoss{Lane: uint32(l.id), Object: object}
	if strings.HasPrefix(object, segment.Folder) {
		loss.SavedTrailer = lane.SavedTrailer(object)
	}
	for _, t := range l.topics.Tenants(l.id) {
		loss.Topics = append(loss.Topics, t.Topic.Name)
	}
	return loss
}

func (l *laneAttempt) tenants() string { return strings.Join(l.loss("").Topics, ", ") }
