package ingest

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A lane is checkpointed when its entries since the last time take a quarter
// as much as the checkpoint would, within these bounds. The catalog then holds
// at most twice that for each lane.
const (
	minCheckpointBytes = 160 << 10
	maxCheckpointBytes = 512 << 10

	// A lane that has been quiet for quietAfter is checkpointed from quietEntries on.
	// It may never get to its period, and backups hold all entries since a checkpoint whole.
	quietAfter   = 15 * time.Second
	quietEntries = 64
	// While a table is behind each checkpoint adds a spill, so those may use only this part of MaxBacklog.
	quietBacklogPart = 32

	checkpointTimeout = time.Minute
	checkpointRest    = 2 * time.Second
	backlogPoll       = time.Second
)

// A checkpointer is the part of a laneWriter that keeps the catalog small.
// Brokers do this and not compactors: they have the state in memory already,
// and the catalog cannot fill while the compactors are down.
//
// The slow steps run on a goroutine of their own, which hands the steps that
// touch the state to the lane's goroutine as chores.
type checkpointer struct {
	chores chan func()
	busy   bool
	remake atomic.Bool // the stored checkpoint is damaged, so one is due now
	quiet  bool        // nothing has been written for quietAfter, and no checkpoint tried since

	checkpointed lane.Position
	earliness    int // of the next one, in 256ths of the period
	stateBytes   int
	spills       int
	entryBytes   int  // a moving average
	backlogged   bool // the backlog may be over its bound, and nobody is watching it
}

func (l *laneWriter) noteCheckpoint(c *lane.Checkpoint) {
	if c.Position != l.checkpointed || c.Position == 0 {
		l.earliness = rand.IntN(64)
	}
	l.checkpointed = c.Position
	l.stateBytes = int(c.Hot.Range.Length)
	l.spills = len(c.Spills)
	l.backlogged = l.backlogged || len(c.Spills) >= l.w.cfg.MaxBacklog
}

func (l *laneWriter) noteEntry(bytes int) {
	if l.entryBytes == 0 {
		l.entryBytes = bytes
	}
	l.entryBytes += (bytes - l.entryBytes) / 16
}

// checkpointDue is early by up to a quarter of the period. Lanes that began together
// then do not stay together, and a lane's writers in several zones do not all do the work.
func (l *laneWriter) checkpointDue() bool {
	if l.state == nil || l.state.Head < l.checkpointed {
		return false
	}
	if l.remake.Load() {
		return true
	}
	if l.state.Head == l.checkpointed {
		return false
	}
	if l.quiet && l.state.Head-l.checkpointed >= quietEntries && l.spills < l.w.cfg.MaxBacklog/quietBacklogPart {
		return true
	}
	bytes := min(max(l.stateBytes/4, minCheckpointBytes), maxCheckpointBytes)
	period := min(bytes/max(l.entryBytes, 1), l.w.cfg.CheckpointEntries)
	period -= period * l.earliness / 256
	return l.state.Head-l.checkpointed >= lane.Position(period)
}

// maintain starts whatever is due, unless something is under way.
func (l *laneWriter) maintain(ctx context.Context) {
	due := l.checkpointDue()
	if l.busy || ctx.Err() != nil || !due && !l.backlogged {
		return
	}
	// Only watchBacklog ends a refusal, so a checkpoint must leave it due.
	l.busy = true
	l.backlogged = l.backlogged && due
	l.w.tasks.Go(func() {
		defer l.chore(ctx, func() {
			l.busy = false
			l.quiet = l.quiet && !due
		})
		var err error
		if due {
			err = l.checkpoint(ctx)
		} else {
			err = l.watchBacklog(ctx)
		}
		worthReporting := l.chorePatience.Exhausted(err)
		if err != nil && ctx.Err() == nil {
			if !errors.Is(err, catalog.ErrConflict) {
				l.w.metrics.checkpointErrors.Inc()
				if worthReporting {
					l.w.warn("cannot checkpoint a lane", "lane", l.id, "error", err)
				}
			}
			rest := backoff.Backoff{Min: checkpointRest, Max: checkpointRest}
			_ = rest.Wait(ctx)
		}
	})
}

// chore runs f on the lane's goroutine, and reports whether it ran.
func (l *laneWriter) chore(ctx context.Context, f func()) bool {
	done := make(chan struct{})
	select {
	case l.chores <- func() { f(); close(done) }:
	case <-ctx.Done():
		return false
	}
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

func (l *laneWriter) checkpoint(running context.Context) error {
	cfg := &l.w.cfg
	ctx, cancel := context.WithTimeout(running, checkpointTimeout)
	defer cancel()

	if due, err := l.stillDue(ctx, running); err != nil || !due {
		return err
	}
	base, entries, err := l.w.log.Read(ctx, l.id)
	if err != nil {
		return err
	}
	var image *lane.Image
	if !l.chore(running, func() {
		// Another broker may have done it already.
		l.adopt(base)
		if l.checkpointDue() {
			image = l.state.Image(base)
		}
		l.remake.Store(false)
	}) || image == nil {
		return nil
	}

	topics := cfg.Topics.Current()
	if topics.Dead(l.id) {
		return nil
	}
	folded, err := index.ReadFolded(ctx, cfg.Catalog, topics, l.id)
	if err != nil {
		return err
	}
	oldest := cfg.Cluster.Generation() // before Stage names anything
	next, txn, err := l.w.log.Stage(ctx, image, entries, &folded, cfg.Cluster.NewName)
	if err != nil {
		return err
	}
	keepsTenants := func(newer *topic.Set) bool {
		gone := func(t topic.Tenant) bool { return newer.ByID(t.Topic.ID) == nil }
		return !newer.Dead(l.id) && !slices.ContainsFunc(topics.Tenants(l.id), gone)
	}
	if err := cfg.Topics.CommitGuarded(ctx, topics, keepsTenants, oldest, txn); err != nil {
		return err
	}
	l.w.metrics.checkpoints.Inc()
	l.chore(running, func() { l.adopt(next) })
	return nil
}

// stillDue finds out whether another broker has made the checkpoint, without reading the entries.
func (l *laneWriter) stillDue(ctx, running context.Context) (bool, error) {
	if l.remake.Load() {
		return true, nil
	}
	stored, err := l.w.log.ReadCheckpoint(ctx, l.id)
	if err != nil {
		return false, err
	}
	due := false // the chore may still be running unless ran
	ran := l.chore(running, func() {
		l.adopt(stored)
		due = l.checkpointDue()
	})
	return ran && due, nil
}

func (l *laneWriter) adopt(c *lane.Checkpoint) {
	if l.state != nil && c.Position >= l.checkpointed {
		l.state.Adopt(c)
		l.noteCheckpoint(c)
	}
}

// watchBacklog refuses the slots whose tables are too far behind, and returns
// when there are none or another checkpoint is due.
func (l *laneWriter) watchBacklog(ctx context.Context) error {
	poll := backoff.Backoff{Min: backlogPoll, Max: backlogPoll}
	for {
		behind, err := l.readBacklog(ctx)
		due := false
		if err == nil {
			l.w.mu.Lock()
			l.behind = behind
			l.w.mu.Unlock()
		}
		if !l.chore(ctx, func() {
			due = l.checkpointDue()
			l.backlogged = err != nil || behind != 0
		}) || err != nil || behind == 0 || due {
			return err
		}
		if err := poll.Wait(ctx); err != nil {
			return err
		}
	}
}

func (l *laneWriter) readBacklog(ctx context.Context) (lane.SlotSet, error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	c, err := l.w.log.ReadCheckpoint(ctx, l.id)
	if err != nil {
		return 0, err
	}
	folded, err := index.ReadFolded(ctx, l.w.cfg.Catalog, l.w.cfg.Topics.Current(), l.id)
	return c.Behind(&folded, l.w.cfg.MaxBacklog), err
}
