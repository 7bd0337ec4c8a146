package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A restore may run beside a cluster that is still alive. It must find every object for which that
// cluster has told anybody anything. So it first stores end marks, then waits, and only then lists.
// A node counts an object as stored only if a lease check found no end mark, and either
//
//   - the check began after the object was stored, which needs no clock, or
//   - it was less than a lease before, on the node's clock and on the store's.
//
// The second is the usual case, and costs the PUT no time. A clock that is wrong, or a store
// that has none or dates a PUT by its start, leads to the first. See journal/lease.md.
const (
	leaseTime = 5 * time.Second
	// renewAfter leaves a renewal two seconds, and one more for the steps of the store's clock.
	renewAfter = 2 * time.Second
	// LeaseWait is how long a restore waits. What it has beyond a lease counts only if a node's own clock
	// has stood still: a second for the steps of the store's, and six by which its servers may differ unseen.
	LeaseWait = leaseTime + 7*time.Second
	// A restore asks for clockSamples names, which spreads its requests over the store's servers.
	clockSamples       = 256
	clockSamplesAtOnce = 32

	// A restore stores all endMarks, so the absence of one would do. A check asks for absentMarks,
	// in case the store loses or hides one. It can choose, so no part of the store is needed.
	endMarks    = 8
	absentMarks = 2
	// widenCheckAfter is when a check turns to all the other names.
	widenCheckAfter = 250 * time.Millisecond
	// renewalTimeout ends a renewal that would come too late to cover anything.
	renewalTimeout = leaseTime
)

// endMark is the name of an empty object which says that a restore has ended an epoch.
func endMark(cluster string, epoch uint16, number int) string {
	return fmt.Sprintf("%sended/%s.%04x.%d", Folder, cluster, epoch, number)
}

// endEpochs ends all epochs before that of id. An earlier restore may have been killed before it did so.
func endEpochs(ctx context.Context, store objstore.Store, id Identity) error {
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(4 * endMarks)
	for epoch := range id.Epoch {
		for number := range endMarks {
			puts.Go(func() error { return store.Put(ctx, endMark(id.ID, epoch, number), nil) })
		}
	}
	return puts.Wait()
}

// AwaitLeases returns once no node of an earlier epoch can count another object as stored.
//
// A frozen node may have its lease from the store's server that is furthest ahead, and its PUT dated
// by the one that is furthest behind. So the wait is longer by as much as their clocks are seen to differ.
func (e Epoch) AwaitLeases(ctx context.Context, log *slog.Logger) error {
	spread := clockSpread(ctx, e.store)
	if spread > 0 {
		log.Warn("the clocks of the store's servers differ, so the restore waits that much longer; or set them right, and run it again", "by", spread.Round(time.Second))
	}
	return backoff.Sleep(ctx, LeaseWait+spread-time.Since(e.markedAt))
}

// clockSpread returns the least by which the clocks behind some of the store's answers must differ.
func clockSpread(ctx context.Context, store objstore.Store) time.Duration {
	ctx, cancel := context.WithTimeout(objstore.Foreground(ctx), LeaseWait)
	defer cancel()
	var mu sync.Mutex
	var atLeast, atMost []time.Duration // that each answer's clock is ahead of this machine's
	var asks errgroup.Group
	asks.SetLimit(clockSamplesAtOnce)
	for sample := range clockSamples {
		asks.Go(func() error {
			asked := time.Now()
			// No such object exists. An answer that is anything else has no date.
			date, _ := objstore.Dated(ctx, func(ctx context.Context) error {
				_, err := store.Get(ctx, fmt.Sprintf("%sclock/%d", Folder, sample), objstore.Whole)
				return err
			})
			mu.Lock()
			defer mu.Unlock()
			if !date.IsZero() {
				atLeast = append(atLeast, time.Until(date))
				atMost = append(atMost, date.Add(time.Second).Sub(asked))
			}
			return nil
		})
	}
	_ = asks.Wait() // none fails
	if len(atLeast) == 0 {
		return 0
	}
	return max(slices.Max(atLeast)-slices.Min(atMost), 0)
}

// proveDates tries the store's dates once the bucket may be written to, since the trial stores a probe.
func (c *Cluster) proveDates(ctx context.Context) {
	for c.ReadOnly() {
		if backoff.Sleep(ctx, acceptPoll) != nil {
			return
		}
	}
	c.store.ProveDates(ctx)
}

// A moment is a time on both clocks.
type moment struct {
	own   time.Time
	store time.Time // zero if the store did not tell
}

// covers reports whether a PUT was answered within the lease of a check.
func (check moment) covers(put moment) bool {
	if check.store.IsZero() || put.store.IsZero() {
		return false
	}
	// A date that is far behind the check's is from a server whose clock proves nothing.
	return put.own.Sub(check.own) < leaseTime && put.store.Sub(check.store).Abs() < leaseTime
}

// jumpedSince reports whether the two clocks disagree on how long ago an earlier check was.
func (check moment) jumpedSince(earlier moment) bool {
	if check.store.IsZero() || earlier.store.IsZero() {
		return false
	}
	return check.store.Sub(earlier.store)-check.own.Sub(earlier.own) >= leaseTime
}

// A lease is what a node remembers of its checks.
type lease struct {
	checks *catalog.Fresh[struct{}]
	// prompt has the end marks that answered the last check. Only the check under way uses it.
	prompt []int

	mu         sync.Mutex
	last       moment             // when the newest check began that found no end mark
	checked    chan struct{}      // closed when that changes
	holders    int                // Run, and the PUTs that are under way
	endRenewal context.CancelFunc // nil unless one is under way
	renewed    chan struct{}      // closed when that has ended
}

func (l *lease) covers(put moment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last.covers(put)
}

func (l *lease) lastCheck() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last.own
}

func (l *lease) wasRenewedWithin(d time.Duration) bool { return time.Since(l.lastCheck()) < d }

// PutLeased is Leased for one PUT.
func (c *Cluster) PutLeased(ctx context.Context, store objstore.Store, name string, data []byte) error {
	return c.Leased(ctx, func(ctx context.Context) error { return store.Put(ctx, name, data) })
}

// Leased calls put, which stores objects in the cluster's bucket under the context that it is given.
// It returns nil only if any restore will find them. After an error they may be stored all the same.
func (c *Cluster) Leased(ctx context.Context, put func(context.Context) error) error {
	c.lease.hold()
	defer c.lease.release()
	// A renewal that is due runs beside the PUT, so that it does not add to the wait.
	renewed := c.lease.renew(ctx)
	date, err := objstore.Dated(ctx, put)
	if err != nil {
		return err
	}
	stored := moment{own: time.Now(), store: date}
	// The usual case: a check found no restore less than a lease ago. One that has begun since waits for longer than
	// that before it lists the bucket, and so finds these objects.
	if c.lease.covers(stored) {
		return nil
	}

	// After an idle time the PUT may have been quicker than the check beside it.
	select {
	case <-renewed:
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.lease.covers(stored) {
		return nil
	}
	return c.lease.awaitCover(ctx, stored)
}

// awaitCover checks once more, for a PUT of which the clocks prove nothing so far. If no restore has begun even now,
// any that does comes after the PUT. That check must wait for one that is under way, which on a late store takes
// seconds, and may cover the PUT itself.
func (l *lease) awaitCover(ctx context.Context, put moment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own := make(chan error, 1)
	go func() { own <- l.checkNow(ctx) }()
	for {
		l.mu.Lock()
		covered, checked := l.last.covers(put), l.checked
		l.mu.Unlock()
		if covered {
			return nil
		}
		select {
		case err := <-own:
			return err
		case <-checked:
		}
	}
}

// ConfirmEpoch returns nil if the bucket has answered within the last seconds, and had no end mark.
func (c *Cluster) ConfirmEpoch(ctx context.Context) error {
	if c.HoldsLease() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	return c.lease.checkNow(ctx)
}

// HoldsLease reports whether ConfirmEpoch would return nil at once.
func (c *Cluster) HoldsLease() bool { return c.lease.wasRenewedWithin(leaseTime) }

// checkNow returns nil if a check that began after the call has found no end mark.
func (l *lease) checkNow(ctx context.Context) error {
	_, err := l.checks.Get(ctx)
	return err
}

// renew begins a check if one is due. The result is closed once no renewal is under way.
func (l *lease) renew(ctx context.Context) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.endRenewal != nil || time.Since(l.last.own) < renewAfter {
		return l.renewed
	}
	renewed := make(chan struct{})
	// It may outlive the PUT that began it, since later ones count on it.
	renewal, cancel := context.WithTimeout(context.WithoutCancel(ctx), renewalTimeout)
	l.endRenewal = cancel
	l.renewed = renewed
	go func() {
		defer cancel()
		_ = l.checkNow(renewal) // whoever then lacks the lease checks again

		l.mu.Lock()
		defer l.mu.Unlock()
		l.endRenewal = nil
		close(renewed)
	}()
	return renewed
}

func (l *lease) hold() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holders++
}

// release ends the renewal together with its last holder, so that nothing goes on in a node that has stopped.
func (l *lease) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holders--
	if l.holders == 0 && l.endRenewal != nil {
		l.endRenewal()
	}
}

func newLease(check func(context.Context) error) *lease {
	l := &lease{renewed: make(chan struct{}), checked: make(chan struct{})}
	close(l.renewed)
	l.checks = catalog.NewFresh(func(ctx context.Context) (struct{}, error) { return struct{}{}, check(ctx) })
	l.prompt = anyEndMarks()
	return l
}

func anyEndMarks() []int { return rand.Perm(endMarks)[:absentMarks] }

// checkForEnd renews the lease, or stops the node if a restore has ended its epoch.
func (c *Cluster) checkForEnd(ctx context.Context) error {
	l := c.lease
	// The lease counts from before the request. A restore may begin while a slow answer is on its way.
	began := time.Now()
	date, err := c.findEndMarksAbsent(objstore.Foreground(ctx), &l.prompt)
	if errors.Is(err, errEnded) {
		return c.superseded(ctx)
	} else if err != nil {
		return fmt.Errorf("making sure that no restore has begun: %w", err)
	}
	check := moment{own: began, store: date}

	l.mu.Lock()
	earlier := l.last
	l.mu.Unlock()
	// This machine may have been frozen, or rolled back to a snapshot together with the catalog's.
	if check.jumpedSince(earlier) {
		if err := c.stopIfFinal(c.Verify(ctx)); err != nil {
			return err
		}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.last = check
	close(l.checked)
	l.checked = make(chan struct{})
	return nil
}

var errEnded = errors.New("the bucket has an end mark")

// findEndMarksAbsent returns the earliest of the dates at which the store had no end mark.
// It asks for those of prompt first, and leaves there the ones that answered.
func (c *Cluster) findEndMarksAbsent(ctx context.Context, prompt *[]int) (time.Time, error) {
	type answer struct {
		number int
		date   time.Time
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, endMarks)
	var asked [endMarks]bool
	ask := func(number int) {
		if asked[number] {
			return
		}
		asked[number] = true
		go func() {
			date, err := objstore.Dated(ctx, func(ctx context.Context) error {
				_, err := c.store.Get(ctx, endMark(c.identity.ID, c.identity.Epoch, number), objstore.Whole)
				return err
			})
			answers <- answer{number, date, err}
		}()
	}
	for _, number := range *prompt {
		ask(number)
	}

	widen := time.NewTimer(widenCheckAfter)
	defer widen.Stop()
	var absent []int
	var dates []time.Time
	for failures := 0; len(absent) < absentMarks; {
		select {
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		case <-widen.C:
			for number := range endMarks {
				ask(number)
			}
		case a := <-answers:
			switch {
			case a.err == nil:
				// One end mark is proof of a restore. Only their absence needs more than one answer.
				return time.Time{}, errEnded
			case errors.Is(a.err, objstore.ErrNotFound):
				absent = append(absent, a.number)
				dates = append(dates, a.date)
			case failures == endMarks-absentMarks:
				// Too few names are left that could be found absent.
				return time.Time{}, a.err
			default:
				failures++
				widen.Reset(0)
			}
		}
	}
	*prompt = absent
	return slices.MinFunc(dates, time.Time.Compare), nil
}
