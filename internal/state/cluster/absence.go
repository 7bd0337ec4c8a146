package cluster

import (
	"context"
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
	return c.settleAbsences(ctx, func(ctx context.Context, check func(context.Context) error) (bool, error) {
		err := check(ctx)
		return err == nil, err
	})
}

// briefCheck bounds how long a commit waits for the bucket's word on an absence.
const briefCheck = time.Second

// checkBriefly fails only on a verdict. A topic that does not wait for the transcript must
// take events while the images cannot be listed, and the next stamp still waits for the check.
func checkBriefly(ctx context.Context, check func(context.Context) error) (passed bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, briefCheck)
	defer cancel()
	err := check(ctx)
	if isFinal(err) {
		return false, err
	}
	return err == nil, nil
}

// settleAbsences has run make the check, if one is due.
func (c *Cluster) settleAbsences(ctx context.Context, run func(context.Context, func(context.Context) error) (passed bool, _ error)) error {
	a := &c.absences
	a.mu.Lock()
	check, due := a.check, a.checked < a.count || time.Since(a.heardAt) > absentAfter
	a.mu.Unlock()
	if check == nil || !due {
		return nil
	}

	// The absence must be over first, or the bucket could gain images after the check has listed it.
	if _, err := readEvidence(ctx, c.catalog); err != nil {
		return err
	}
	a.hear()
	a.mu.Lock()
	count := a.count
	a.mu.Unlock()

	if passed, err := run(ctx, check); !passed {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.checked = max(a.checked, count)
	return nil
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
