package cluster

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// absentAfter is longer than the time between two generations, and shorter than it
// takes to put a catalog back.
const absentAfter = 2 * Tick

// An absence is a time in which a node heard nothing from its catalog, as when it was
// paused or cut off. The catalog may have gone on meanwhile, and been put back to a state
// that is still newer than any that the node knows. Only the bucket shows that, and only
// until the next stamp that counts.
type absences struct {
	mu      sync.Mutex
	check   func(context.Context) error
	heardAt time.Time
	// count rises with each absence. Those up to checked are known to have been harmless.
	count, checked int
	// look is the latest check that reads have waited for.
	look *look

	// inquiry is that of the latest absence that a commit has met.
	inquiry *inquiry
	// tries are the checks in the background, by the channel that each closes. Run ends them as it returns.
	tries map[chan struct{}]context.CancelFunc
}

// A look is one try at the check, which all reads after the same absence share.
type look struct {
	count int
	done  chan struct{}
}

// CheckAfterAbsence has check pass before the first stamp that follows each absence. A commit of an object tries it too.
// It must hold the catalog against the bucket, with VerifyReached. Only the first call
// counts, and absences before it are the caller's to check.
func (c *Cluster) CheckAfterAbsence(check func(context.Context) error) {
	a := &c.absences
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.check == nil {
		a.check, a.heardAt, a.checked = check, time.Now(), a.count
		a.tries = map[chan struct{}]context.CancelFunc{}
	}
}

// hear notes word from the catalog.
func (a *absences) hear() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.heardAt) > absentAfter {
		a.count++
	}
	a.heardAt = time.Now()
}

// SettleAbsences returns nil once the absences so far have passed their check. Every stamp
// waits for that, so a node that expects to stamp saves time by calling it ahead.
func (c *Cluster) SettleAbsences(ctx context.Context) error {
	count, due, err := c.dueAbsences(ctx)
	if err != nil || !due {
		return err
	}
	return c.absences.settle(ctx, count)
}

// dueAbsences reports whether a check is due, and how many absences one that begins now will cover.
func (c *Cluster) dueAbsences(ctx context.Context) (count int, due bool, _ error) {
	a := &c.absences
	a.mu.Lock()
	due = a.check != nil && (a.checked < a.count || time.Since(a.heardAt) > absentAfter)
	a.mu.Unlock()
	if !due {
		return 0, false, nil
	}

	// The absence must be over first, or the bucket could gain images after the check has listed it.
	if _, err := readEvidence(ctx, c.catalog); err != nil {
		return 0, true, err
	}
	a.hear()
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.count, true, nil
}

// settle makes the check for the absences up to count.
func (a *absences) settle(ctx context.Context, count int) error {
	if err := a.check(ctx); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.checked = max(a.checked, count)
	return nil
}

const (
	// briefCheck bounds how long one absence holds back commits, or reads.
	briefCheck = time.Second
	// longCheck bounds one try of an inquiry, so that a listing that hangs is made again.
	longCheck = 30 * time.Second
)

// An inquiry is the check of one absence, which all commits after it share. It goes on when they
// have stopped waiting: if it ended then, a slow listing would never give a verdict.
type inquiry struct {
	count    int
	patience time.Time     // when commits stop waiting
	done     chan struct{} // closed when the latest try ends
	failed   bool          // that try gave no verdict, so the next commit begins another
	verdict  error
}

// checkBriefly fails only on a verdict, or if the catalog does not answer. A topic that does not wait for the
// transcript must take events while the images cannot be listed, and the next stamp still waits for the check.
func (c *Cluster) checkBriefly(ctx context.Context) error {
	count, due, err := c.dueAbsences(ctx)
	if err != nil || !due {
		return err
	}
	a := &c.absences
	q, done := a.inquire(count)
	select {
	case <-done:
	case <-time.After(time.Until(q.patience)):
	case <-ctx.Done():
		return ctx.Err()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return q.verdict
}

// inquire returns an inquiry that covers the absences up to count, and the end of its latest try.
func (a *absences) inquire(count int) (*inquiry, <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.inquiry == nil || a.inquiry.count < count:
		a.inquiry = &inquiry{count: count, patience: time.Now().Add(briefCheck)}
		a.try(a.inquiry)
	case a.inquiry.failed:
		a.try(a.inquiry)
	}
	return a.inquiry, a.inquiry.done
}

// try makes q's check in the background. The caller holds mu.
func (a *absences) try(q *inquiry) {
	done := make(chan struct{})
	q.done = done
	q.failed = false
	ctx, cancel := context.WithTimeout(context.Background(), longCheck)
	a.tries[done] = cancel
	go func() {
		defer close(done)
		defer cancel()
		err := a.settle(ctx, q.count)

		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.tries, done)
		if isFinal(err) {
			q.verdict = err
		} else {
			q.failed = err != nil
		}
	}()
}

// endTries ends the checks that are in the background, and waits for them.
func (a *absences) endTries() {
	a.mu.Lock()
	tries := maps.Clone(a.tries)
	a.mu.Unlock()
	for done, cancel := range tries {
		cancel()
		<-done
	}
}

// CheckedCatalog is Catalog for reads that tell a consumer where a partition ends. After an
// absence they wait for one brief check, and fail if it finds that the catalog was put back.
func (c *Cluster) CheckedCatalog() catalog.Reader { return checked{watched{c.catalog, c}} }

type checked struct{ watched }

func (r checked) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	// The read comes first, since it may be what ends the absence.
	view, err := r.watched.Read(ctx, at, ranges...)
	if err == nil {
		err = r.c.awaitLook(ctx)
	}
	if err != nil {
		return catalog.View{}, err
	}
	return view, nil
}

// awaitLook tries the check once for each absence, so listings that fail cost reads briefCheck in all.
func (c *Cluster) awaitLook(ctx context.Context) error {
	a := &c.absences
	a.mu.Lock()
	due := a.check != nil && a.checked < a.count
	first := due && (a.look == nil || a.look.count < a.count)
	if first {
		a.look = &look{count: a.count, done: make(chan struct{})}
	}
	shared := a.look
	a.mu.Unlock()

	switch {
	case first:
		// Others wait for this too, so it must not end with its caller's request.
		try, cancel := context.WithTimeout(context.WithoutCancel(ctx), briefCheck)
		_ = c.SettleAbsences(try) // a verdict makes the node void, and anything else must fail no read
		cancel()
		close(shared.done)
	case due:
		select {
		case <-shared.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if c.void.Load() {
		return errLost
	}
	return nil
}
