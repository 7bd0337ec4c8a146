package backup

// Writing the next Image while the last one is being confirmed.
//
// Every acknowledgement waits for the step that is under way, and then for its own. And the
// longer a step takes, the more the next Image holds, which makes that step longer still.
// So the holder of the turn begins an Image as soon as the one before is in the bucket.
//
// Images are still stored one at a time and in order. A cursor still replaces only
// the one that it follows, so it vouches for no Image that has not been confirmed.

import (
	"context"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A confirmation is a call of confirm that runs by itself.
type confirmation struct {
	of   advance
	done chan struct{} // closed once the next two are set

	revision catalog.Revision
	err      error
}

func (c *confirmation) ended() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// stepAhead is step, but leaves the second half running. Its error comes with the next call.
func (r *Recorder) stepAhead(ctx context.Context) error {
	var unconfirmed *advance
	if c := r.confirming; c != nil && !c.ended() {
		unconfirmed = &c.of
	} else if _, err := r.awaitConfirmation(); err != nil {
		return err
	}
	writing, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	a, err := r.write(writing, unconfirmed)
	if err != nil || !a.due {
		return err
	}

	confirmed, err := r.awaitConfirmation()
	if err != nil || a.overlaps && confirmed == 0 {
		return err // the next step goes on from the stored cursor, and repeats what this one wrote
	}
	if a.overlaps {
		a.replaces = confirmed
	}
	c := &confirmation{of: a, done: make(chan struct{})}
	r.confirming = c
	go func() {
		defer close(c.done)
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		c.revision, c.err = r.confirm(ctx, a)
	}()
	return nil
}

// awaitConfirmation returns what the last one's confirm did, once.
func (r *Recorder) awaitConfirmation() (catalog.Revision, error) {
	c := r.confirming
	if c == nil {
		return 0, nil
	}
	r.confirming = nil
	<-c.done
	return c.revision, c.err
}
