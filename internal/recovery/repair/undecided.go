package repair

// A repair folds no further than a compactor would: an undecided transaction stops it. If that has
// lost events, accepting the loss aborts it first, or it could go on to commit without them.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// clockSlack is far more than the time of an entry and that of the ledger can differ by.
const clockSlack = time.Minute

// noteUndecided finds what each step of a lane waits for.
func (t *tableAttempt) noteUndecided(ctx context.Context, steps []*step) error {
	fates := txn.Fates{}
	for _, s := range steps {
		spans, err := t.spansOf(ctx, s)
		if err != nil {
			return err
		}
		for _, sp := range spans {
			fates[sp.Ticket] = lane.Undecided
		}
		s.undecided = spans
	}
	if err := t.resolve(ctx, fates); err != nil {
		return err
	}
	for _, s := range steps {
		s.undecided = slices.DeleteFunc(s.undecided, func(sp span) bool { return fates[sp.Ticket] != lane.Undecided })
	}
	return nil
}

// spansOf returns a step's. If its entries are lost, any transaction that was open in a partition may have all of that.
func (t *tableAttempt) spansOf(ctx context.Context, s *step) (spans []span, _ error) {
	if s.stray == nil {
		for _, block := range t.blocksOf(s.share, s.entries) {
			spans = append(spans, block.spans...)
		}
		return spans, nil
	}

	// One that began after the first look has no part in it. Without this a busy producer would always have one open.
	key := fmt.Sprint(s.want.Runs)
	t.memory.mu.Lock()
	spans, known := t.memory.openAcross[key]
	t.memory.mu.Unlock()
	if known {
		return slices.Clone(spans), nil
	}
	state, err := txn.Read(ctx, t.catalog)
	if err != nil {
		return nil, err
	}
	for p := range state.Unsettled() {
		for _, run := range s.want.Runs {
			if p.Open && p.Scope.Has(t.topic.ID, run.Partition) && p.BeganMs <= s.want.MaxCommit+clockSlack.Milliseconds() {
				spans = append(spans, span{lane.Span{Ticket: p.Ticket(), First: run.First, End: run.End}, run.Partition})
			}
		}
	}
	t.memory.mu.Lock()
	defer t.memory.mu.Unlock()
	t.memory.openAcross[key] = spans
	return slices.Clone(spans), nil
}

// maimed returns the undecided transactions that some steps have lost events of, each with a damaged object.
// That is one whose loss is accepted, if there is any.
func (t *tableAttempt) maimed(steps []*step) map[lane.Ticket]string {
	objects := map[lane.Ticket]string{}
	for _, s := range steps {
		for _, sp := range s.undecided {
			touches := func(l Loss) bool { return l.Partition == sp.partition && l.First < sp.End && sp.First < l.End }
			known, has := objects[sp.Ticket]
			if s.damaged != "" && slices.ContainsFunc(s.lost, touches) && (!has || !t.acceptsLossIn(known)) {
				objects[sp.Ticket] = s.damaged
			}
		}
	}
	return objects
}

// planAborts reports the open transactions that have lost events. It plans to abort them if losses are accepted.
func (t *tableAttempt) planAborts(ctx context.Context, steps []*step) (planned bool, _ error) {
	objects := t.maimed(steps)
	if len(objects) == 0 {
		return false, nil
	}
	state, err := txn.Read(ctx, t.catalog)
	if err != nil {
		return false, err
	}
	aborts := map[lane.Ticket]Abort{}
	for ticket, object := range objects {
		p := state.YetToEnd(ticket)
		if p == nil {
			continue
		}
		abort := Abort{TransactionalID: p.Name, Topic: t.topic.Name, Object: object, Accepted: t.acceptsLossIn(object) && !t.DryRun}
		if abort.Accepted {
			aborts[ticket] = abort
			t.givenUp = append(t.givenUp, object)
		} else {
			t.left.Aborts = append(t.left.Aborts, abort)
		}
	}
	if len(aborts) == 0 {
		return false, nil
	}

	t.done.Aborts = slices.Collect(maps.Values(aborts))
	t.commit = func(ctx context.Context) error {
		if err := t.keepGivenUp(ctx); err != nil {
			return err
		}
		return t.withAccount(ctx, &t.done, func() error {
			aborted, err := t.abort(ctx, slices.Collect(maps.Keys(aborts)))
			if err == nil {
				// The others have ended by themselves meanwhile.
				maps.DeleteFunc(aborts, func(ticket lane.Ticket, _ Abort) bool { return aborted[ticket] != lane.Aborted })
				t.done.Aborts = slices.Collect(maps.Values(aborts))
			}
			return err
		})
	}
	return true, nil
}

// abort ends those of some transactions that have yet to end, as a broker would, and returns the fates of all.
func (r *run) abort(ctx context.Context, tickets []lane.Ticket) (txn.Fates, error) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	// A record of the ledger counts only in the era that it names.
	if _, err := r.cluster.Era(ctx); err != nil {
		return nil, inspect.UnreachableError{Err: err}
	}
	ledger := txn.New(txn.Config{Cluster: r.cluster, Now: time.Now, Logger: r.Logger})
	running.Go(func() { groupstore.RunLedger(ctx, ledger, r.cluster, r.Store, noCatalogLog{}) })

	fates := txn.Fates{}
	for _, ticket := range tickets {
		fates[ticket] = lane.Undecided
	}
	_, receipt, err := ledger.Decide(ctx, func(d *txn.Draft) (last *txn.Producer, _ error) {
		for _, ticket := range tickets {
			if p := d.Abandon(ticket); p != nil {
				last = p
			}
		}
		return last, nil
	})
	if err == nil {
		err = ledger.AwaitConfirmed(ctx, receipt)
	}
	if err == nil {
		err = ledger.Resolve(ctx, txn.Newest, fates)
	}
	if err != nil {
		return nil, inspect.UnreachableError{Err: fmt.Errorf("aborting the transactions that have lost events: %w", err)}
	}
	return fates, nil
}

// noCatalogLog leaves it to a broker to confirm the first page that a ledger ever has.
type noCatalogLog struct{}

func (noCatalogLog) AwaitKeys(context.Context, catalog.Revision, func(string) bool) error {
	return errors.ErrUnsupported
}
