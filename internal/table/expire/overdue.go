package expire

// An event leaves the stream when it is due, whoever frees its bytes and whenever. As a rule a compactor raises the
// starts as it drops the file. But there may be no compactor, and an event may be in no file, as behind an open
// transaction of another partition. So brokers raise the starts past whatever is overdue, in files or not.

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// headStart is the compactors'. With overduePause and the clock's slack it is within the minute that retention may be late.
	// It is also the least time between two swaps of a topic's root.
	headStart    = 30 * time.Second
	overduePause = 5 * time.Second
	lookTimeout  = time.Minute

	maxParallelLooks = 8
	// One look at a topic reads at most maxTailPages of each band, with about tailPageEntries for each lane.
	maxTailPages, tailPageEntries = 16, 256
)

// Overdue applies retention.ms to what the compactors have not got to.
type Overdue struct {
	Deleter Deleter
	Log     lane.Log
	Ledger  *txn.Ledger
	Mine    func(*topic.Topic) bool // a hint: whether the topic is this node's
	Past    func() time.Time        // as for Apply
	Logger  *slog.Logger
}

// A watch is what is remembered of one topic. Losing it costs only reads.
type watch struct {
	// oldestMs is no later than the time of any file or unfolded event that the starts have yet to pass.
	oldestMs int64
	// passed is how far the starts are known to be beyond the table, in the lanes where they are.
	passed map[lane.ID]lane.Folded
}

// Run works until ctx ends.
func (o Overdue) Run(ctx context.Context) {
	var streak catalog.FailureStreak
	watches := map[topic.ID]*watch{}
	for backoff.Sleep(ctx, overduePause) == nil {
		if err := o.pass(ctx, watches); streak.Persists(err) && ctx.Err() == nil {
			o.Logger.Warn("cannot apply retention.ms to events that no compactor has expired; will try again", "error", err)
		}
	}
}

// pass reads nothing for a topic until something in it can be overdue. One topic's failure does not stop the others.
func (o Overdue) pass(ctx context.Context, watches map[topic.ID]*watch) error {
	past := o.Past()
	if past.IsZero() || o.Deleter.Cluster.ReadOnly() {
		return nil
	}
	topics := o.Deleter.Topics.Current()
	maps.DeleteFunc(watches, func(id topic.ID, _ *watch) bool { return topics.ByID(id) == nil })

	var looks errgroup.Group
	looks.SetLimit(maxParallelLooks)
	for _, t := range topics.All() {
		if t.Config.Retention() == topic.Forever || !o.Mine(t) {
			continue
		}
		w := watches[t.ID]
		if w == nil {
			w = newWatch(t, past)
			watches[t.ID] = w
		}
		if !w.isOverdue(t, past) {
			continue
		}
		looks.Go(func() error {
			if err := o.look(ctx, t, w, past); err != nil {
				return fmt.Errorf("topic %s: %w", t.Name, err)
			}
			return nil
		})
	}
	return looks.Wait()
}

func newWatch(t *topic.Topic, past time.Time) *watch {
	// A topic is dated by one node's own clock, which may have been ahead.
	if t.CreatedMs > past.Add(headStart).UnixMilli() {
		return &watch{}
	}
	return &watch{oldestMs: t.CreatedMs}
}

func (w *watch) isOverdue(t *topic.Topic, past time.Time) bool {
	return w.oldestMs < past.Add(-headStart).UnixMilli()-t.Config.Retention().Milliseconds()
}

// A survey is one look at a topic, as of one revision of the catalog.
type survey struct {
	Overdue
	topic    *topic.Topic
	root     *index.Root
	revision catalog.Revision
	starts   index.Offsets
	passed   map[lane.ID]lane.Folded // as in a watch, once raised is stored

	// An event expires if it was committed before committedMs, which is sure if it is decided and was written before writtenMs.
	committedMs, writtenMs int64
	raised                 map[int32]record.Offset
}

func (o Overdue) look(ctx context.Context, t *topic.Topic, w *watch, past time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	roots, revision, err := index.ReadRoots(ctx, o.Deleter.Catalog, catalog.Latest, t.ID)
	if err != nil {
		return err
	}
	s := &survey{
		Overdue: o, topic: t, root: roots[0], revision: revision, passed: map[lane.ID]lane.Folded{},
		committedMs: past.UnixMilli() - t.Config.Retention().Milliseconds(), writtenMs: math.MaxInt64, raised: map[int32]record.Offset{},
	}
	maps.Copy(s.passed, w.passed)
	if s.starts, err = o.Deleter.Index.Starts(ctx, s.root); err != nil {
		return err
	}
	oldestMs, behind, err := s.oldest(ctx)
	if err != nil {
		return err
	}
	// What is written from now on is later than past.
	w.oldestMs = min(oldestMs, past.UnixMilli())
	if !w.isOverdue(t, past) {
		return nil
	}

	s.heedTransactions(ctx)
	if err := s.passFiles(ctx); err != nil {
		return err
	}
	for _, shares := range behind {
		if err := s.passTails(ctx, shares); err != nil {
			return err
		}
	}
	if len(s.raised) > 0 {
		if done, err := o.Deleter.Expire(ctx, t.ID, s.raised, t.Config.Retention()); !done {
			return err
		}
	}
	w.passed = s.passed
	return nil
}

// oldest returns the time for a watch, and the shares whose tails may have an event that has expired.
func (s *survey) oldest(ctx context.Context) (oldestMs int64, behind map[lane.Band][]topic.Share, _ error) {
	oldestMs = math.MaxInt64
	served := func(n *index.Node) bool { return !n.AllBelow(s.starts) }
	for _, band := range s.root.Bands() {
		for n, err := range s.Deleter.Index.Walk(ctx, s.root, band, served) {
			if err != nil {
				return 0, nil, err
			}
			if served(n) {
				oldestMs = min(oldestMs, n.MaxCommit)
				break
			}
		}
	}

	shares := s.topic.Shares()
	queries := make([]lane.Query, len(shares))
	for i, share := range shares {
		progress := s.progress(share)
		queries[i] = lane.Query{Lane: share.Lane, Folded: lane.FoldedTo(share.Slots(), slices.Min(progress[:]))}
	}
	backlogs, err := s.Log.Backlogs(ctx, s.revision, queries...)
	if err != nil {
		return 0, nil, err
	}
	behind = map[lane.Band][]topic.Share{}
	for i, b := range backlogs {
		if b.Offsets() == 0 {
			continue
		}
		oldestMs = min(oldestMs, b.First.TimeMs)
		if band := shares[i].Lane.Band(); b.First.TimeMs < s.committedMs {
			behind[band] = append(behind[band], shares[i])
		}
	}
	return oldestMs, behind, nil
}

// progress returns how far each of a share's slots is in the table, or below its start.
func (s *survey) progress(share topic.Share) lane.Folded {
	progress := lane.FoldedTo(share.Slots(), s.root.Folded(share.Lane))
	for slot, position := range s.passed[share.Lane] {
		// A topic that has grown has slots that were of no interest then.
		if position != lane.AllFolded {
			progress[slot] = max(progress[slot], position)
		}
	}
	return progress
}

// heedTransactions makes writtenMs hold for all that have committed by now.
func (s *survey) heedTransactions(ctx context.Context) {
	s.writtenMs = min(s.writtenMs, Transactions(s.Ledger.Periods).Cutoff(ctx, s.topic.ID, s.committedMs))
}

func (s *survey) raise(partition int32, start record.Offset) {
	if start > max(s.starts.At(partition), s.raised[partition]) {
		s.raised[partition] = start
	}
}

func (s *survey) passFiles(ctx context.Context) error {
	expired := func(n *index.Node) bool { return n.AllBelow(s.starts) || n.MaxCommit < s.writtenMs }
	for _, band := range s.root.Bands() {
		err := eachExpiredRun(ctx, s.Deleter.Index, s.root, band, expired, func(run index.Run) error {
			s.raise(run.Partition, run.End)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// passTails is for shares of one band. A lane's time never falls, so all that the table has of a partition
// has expired once an unfolded event of it has.
func (s *survey) passTails(ctx context.Context, shares []topic.Share) error {
	queries := make([]lane.Query, len(shares))
	for i, share := range shares {
		queries[i] = lane.Query{Lane: share.Lane, Folded: s.progress(share), Limit: tailPageEntries}
		s.passed[share.Lane] = queries[i].Folded
	}
	for page := 0; page < maxTailPages && len(queries) > 0; page++ {
		tails, err := s.Log.Tails(ctx, s.revision, queries...)
		if err != nil {
			return err
		}
		fates, err := s.resolve(ctx, tails)
		if err != nil {
			return err
		}
		var nextShares []topic.Share
		var nextQueries []lane.Query
		for i, tail := range tails {
			query := queries[i]
			for partition, slot := range shares[i].Partitions() {
				if query.Folded[slot] == lane.AllFolded {
					continue
				}
				through, stopped := s.passSlot(tail, partition, slot, query.Folded[slot], fates)
				s.notePassed(query.Lane, slot, through)
				query.Folded[slot] = through
				if stopped {
					query.Folded[slot] = lane.AllFolded
				}
			}
			if tail.More && slices.Min(query.Folded[:]) != lane.AllFolded {
				nextShares = append(nextShares, shares[i])
				nextQueries = append(nextQueries, query)
			}
		}
		shares, queries = nextShares, nextQueries
	}
	return nil
}

func (s *survey) notePassed(id lane.ID, slot lane.Slot, through lane.Position) {
	passed := s.passed[id]
	passed[slot] = through
	s.passed[id] = passed
}

// resolve looks up the transactions that have events in some tails.
func (s *survey) resolve(ctx context.Context, tails []lane.Tail) (txn.Fates, error) {
	fates := txn.Fates{}
	for _, tail := range tails {
		for _, e := range tail.Entries {
			for _, span := range e.Spans {
				fates[span.Ticket] = lane.Undecided
			}
		}
	}
	if len(fates) == 0 {
		return fates, nil
	}
	if err := s.Ledger.Resolve(ctx, txn.Newest, fates); err != nil {
		return nil, err
	}
	// One of them may have committed a moment ago, and its events' age counts from then.
	s.heedTransactions(ctx)
	return fates, nil
}

// passSlot raises a partition's start through a tail, from a position on. It returns the last
// position that it has passed whole, and whether it has stopped at an event that stays.
func (s *survey) passSlot(tail lane.Tail, partition int32, slot lane.Slot, after lane.Position, fates txn.Fates) (_ lane.Position, stopped bool) {
	for _, e := range tail.Entries {
		run := e.Runs[slot]
		if e.Position <= after {
			continue
		}
		if e.TimeMs >= s.writtenMs {
			return e.Position - 1, true
		}
		for _, span := range e.SpansOf(slot) {
			if fates[span.Ticket] == lane.Undecided {
				s.raise(partition, span.First)
				return e.Position - 1, true
			}
		}
		s.raise(partition, run.End)
	}
	return max(after, tail.Through), false
}
