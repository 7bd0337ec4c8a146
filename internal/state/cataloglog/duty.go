package cataloglog

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// hintTimeout bounds one attempt to take a turn, or to ask its holder.
	hintTimeout = 5 * time.Second
	// minHintGap bounds how often a node makes one.
	minHintGap = 20 * time.Millisecond
	// minStepGap bounds how often those who wait can have a log object written.
	minStepGap = 50 * time.Millisecond
	// retryPause follows a failure, whoever waits.
	retryPause = 250 * time.Millisecond
)

// A duty is one half of the catalog log, which nodes take turns at.
type duty struct {
	*turn
	// step brings the bucket up to date, and returns how soon after its beginning the next is due.
	step func(context.Context) (time.Duration, error)
}

// serve takes a duty's turn when that is due, and writes log objects while it has it.
func (r *Recorder) serve(ctx context.Context, d duty) error {
	for r.cfg.Cluster.ReadOnly() {
		if backoff.Sleep(ctx, retryPause) != nil {
			return nil
		}
	}
	// Whoever made the last commits may have died together with the holder of the turn.
	for retry := (backoff.Backoff{Min: retryPause, Max: time.Second}); ; {
		view, err := r.cfg.Catalog.Read(ctx, catalog.Latest)
		if err == nil && d.mirror.Sync(ctx) == nil {
			d.await(view.Revision)
			break
		}
		if retry.Wait(ctx) != nil {
			return nil
		}
	}

	var streak catalog.FailureStreak
	var lastThrough catalog.Revision
	for ctx.Err() == nil {
		held, _ := d.held()
		err := r.takeTurn(ctx, d)
		through := d.current().through
		// A node whose step times out loses the turn. To wait for it, or to get it back, is no success.
		if err == nil && !held && through == lastThrough {
			continue
		}
		lastThrough = through
		if err := r.handleIfPersistent(ctx, &streak, err); err != nil {
			return err
		}
		if err != nil {
			_ = backoff.Sleep(ctx, retryPause) // the loop ends with ctx
		}
	}
	return nil
}

// takeTurn does whatever is next. Unless that fails, it waits until there may be more to do.
func (r *Recorder) takeTurn(ctx context.Context, d duty) error {
	began := time.Now()
	if held, _ := d.held(); !held {
		err := r.standBy(ctx, d.turn)
		if held, _ = d.held(); !held {
			// A fenced node's hints conflict without end.
			_ = backoff.Sleep(ctx, minHintGap-time.Since(began))
		}
		return err
	}
	pause, err := d.step(ctx)
	if err != nil {
		return err
	}
	_ = backoff.Sleep(ctx, minStepGap-time.Since(began)) // rest returns too if ctx has ended
	d.rest(ctx, pause-time.Since(began))
	return nil
}

// standBy is takeTurn for a node that does not have the turn.
func (r *Recorder) standBy(ctx context.Context, t *turn) error {
	if t.urgent() && t.current().holderRevision != 0 {
		asking, cancel := context.WithTimeout(ctx, hintTimeout)
		err := t.ask(asking)
		cancel()
		if err != nil {
			return err
		}
	}

	preferred := r.cfg.Preferred()
	if _, due := t.dueIn(preferred); due {
		// Done with the turn in hand, this would make the others time out.
		if err := r.awaitVerified(ctx); err != nil {
			return err
		}
	}
	dueIn, due := t.dueIn(preferred)
	switch {
	case !due:
		select {
		case <-t.wake:
		case <-time.After(askPreferredEvery):
		case <-ctx.Done():
		}
	case dueIn > 0:
		t.rest(ctx, min(dueIn, askPreferredEvery))
	default:
		taking, cancel := context.WithTimeout(ctx, hintTimeout)
		defer cancel()
		return t.take(taking, preferred)
	}
	return nil
}

func (r *Recorder) awaitVerified(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return r.cfg.Cluster.AwaitVerified(ctx)
}
