// Package access keeps a cluster's users and ACLs, and decides who may do what.
//
// A caller logs in and gets a Session. Before each request the Session gives
// the caller's Rights as they are now, without I/O. CheckedPermissions ask for them
// again before the request commits or answers.
//
// A nil *Registry is an open cluster: Secured is false, and every login gives a
// Session that may do everything.
//
// Invariant: no Session gives Rights that the catalog had withdrawn more than
// Lease ago. A node that cannot tell says ErrStale, which is neither yes nor no.
//
// See docs/operate/security.md and docs/internals/formats/access.md.
package access

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Errors say what the caller does next.
var (
	// ErrDenied: the name or password is wrong, or no longer right. Say no more than that.
	ErrDenied = errors.New("wrong user name or password")
	// ErrStale: this node cannot tell. The client should try again, or elsewhere.
	ErrStale = errors.New("this node cannot check users and rights at the moment")
	// ErrInvalid: the change is malformed, and was not made.
	ErrInvalid = errors.New("invalid")
	// ErrNotFound: there is no such credential to delete.
	ErrNotFound = errors.New("no such user or credential")
)

const (
	// Lease is how long a node that is cut off from the catalog goes on using
	// the rights that it knows. It outlasts an election with room to spare.
	Lease = 30 * time.Second
	// A lease is renewed at this age, so an outage of Lease - renewAfter goes unnoticed.
	renewAfter = 10 * time.Second
	renewRetry = 500 * time.Millisecond
	// No timer counts the time for which a machine is suspended, so the lease's age is looked at this often.
	lookEvery = time.Second
	// Admin is the user that a new cluster starts with.
	Admin = "admin"
)

// Config is what a Registry needs.
type Config struct {
	Catalog catalog.Reader
	Cluster *cluster.Cluster
	Limits  *limit.Guard
	// SuperUsers are the names to which ACLs do not apply.
	SuperUsers []string
	// AdminPassword, if set, is given to Admin in a cluster that never had users or ACLs.
	AdminPassword string
	// TimeOfDay is the machine's own clock. Nil means time.Now.
	TimeOfDay func() time.Time

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Registry keeps a node's copy of the users and ACLs, and changes them.
//
// A change that fails with catalog.ErrUnknown may still have been made.
type Registry struct {
	cfg       Config
	mirror    *catalog.Mirror
	current   atomic.Pointer[Set]
	broken    atomic.Pointer[error]     // why the newest keys could not be decoded
	confirmed atomic.Pointer[moment]    // when the last good read began
	changed   atomic.Pointer[time.Time] // when this node last saw a change
	passwords passwords
	logins    *prometheus.CounterVec

	failuresMu       sync.Mutex // guards the next two
	failureLogs      *rate.Limiter
	unloggedFailures int // since the last that was logged
}

// A moment is one reading of two clocks.
type moment struct {
	monotonic, timeOfDay time.Time
}

// A flood of wrong passwords must not fill the log.
const failureLogsPerSecond, failureLogsAtOnce = 1, 20

// Open reads the users and ACLs, and waits for the catalog if it must.
func Open(ctx context.Context, cfg Config) (*Registry, error) {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.TimeOfDay == nil {
		cfg.TimeOfDay = time.Now
	}
	r := &Registry{cfg: cfg, passwords: newPasswords(), failureLogs: rate.NewLimiter(failureLogsPerSecond, failureLogsAtOnce)}
	r.current.Store(&Set{replaced: make(chan struct{})})
	r.broken.Store(new(error))
	r.confirmed.Store(new(r.now()))
	r.mirror = catalog.NewMirror(cfg.Catalog, catalog.MirrorConfig{Range: Keys, Sentinel: headKey, OnChange: r.take})
	metrics := promauto.With(cfg.Registerer)
	r.logins = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "tarn_access_logins_total", Help: "Checks of a password or token, by outcome: ok, denied or unavailable.",
	}, []string{"outcome"})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tarn_access_age_seconds", Help: "Time since the catalog confirmed this node's users and ACLs. At 30 the node stops serving.",
	}, func() float64 { return r.age().Seconds() })

	for retry := (backoff.Backoff{Min: 50 * time.Millisecond, Max: time.Second}); ; {
		err := r.Sync(ctx)
		if err == nil && cfg.AdminPassword != "" && r.Current().revision == 0 && !cfg.Cluster.ReadOnly() {
			err = r.createAdmin(ctx)
		}
		if err == nil || *r.broken.Load() != nil || retry.Wait(ctx) != nil {
			return r, err
		}
	}
}

func (r *Registry) createAdmin(ctx context.Context) error {
	credentials, err := FromPassword(r.cfg.AdminPassword)
	if err != nil {
		return err
	}
	return r.change(ctx, func(d *draft) error {
		if d.from.revision == 0 {
			d.edit(Admin).Credentials = credentials
		}
		return nil
	})
}

func (r *Registry) take(items []catalog.Item) {
	set, err := NewSet(items)
	if err != nil {
		r.cfg.Logger.Error("cannot read the users and ACLs; this node will stop serving", "error", err)
	} else {
		r.changed.Store(new(time.Now()))
		close(r.current.Swap(set).replaced)
	}
	r.broken.Store(&err)
}

// Secured is false for an open cluster.
func (r *Registry) Secured() bool { return r != nil }

// Run keeps the copy up to date, and its lease alive, until ctx ends.
func (r *Registry) Run(ctx context.Context) {
	if r == nil {
		return
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { r.mirror.Run(ctx) })
	for ctx.Err() == nil {
		pause := min(renewAfter-r.age(), lookEvery)
		if pause <= 0 {
			read, cancel := context.WithTimeout(ctx, Lease/3)
			_ = r.Sync(read) // the lease runs out if this goes on failing
			cancel()
			pause = renewRetry
		}
		_ = backoff.Sleep(ctx, pause)
	}
}

// Current returns the users and ACLs as last seen, which may be out of date.
func (r *Registry) Current() *Set { return r.current.Load() }

// Sync brings Current up to the moment of the call. It costs one small read,
// shared with other callers.
func (r *Registry) Sync(ctx context.Context) error {
	// The lease counts from before the read, so a pause cannot stretch it.
	began := r.now()
	if err := r.mirror.Sync(ctx); err != nil {
		return err
	}
	if err := *r.broken.Load(); err != nil {
		return err
	}
	for last := r.confirmed.Load(); !began.monotonic.Before(last.monotonic) && !r.confirmed.CompareAndSwap(last, &began); {
		last = r.confirmed.Load()
	}
	return nil
}

func (r *Registry) now() moment {
	return moment{monotonic: time.Now(), timeOfDay: r.cfg.TimeOfDay().Round(0)}
}

// age goes by the clock that has moved further: the monotonic one stands still while
// the machine is suspended, and the time of day can be set back.
func (r *Registry) age() time.Duration {
	confirmed, now := r.confirmed.Load(), r.now()
	return max(now.monotonic.Sub(confirmed.monotonic), now.timeOfDay.Sub(confirmed.timeOfDay))
}

// Ready returns ErrStale once the lease has run out.
func (r *Registry) Ready() error {
	if r != nil && r.age() >= Lease {
		return ErrStale
	}
	return nil
}

// A draft is a change in the making.
type draft struct {
	from    *Set
	changed map[string]*account
}

// change commits what plan decides from the latest Set, all of it or none.
func (r *Registry) change(ctx context.Context, plan func(*draft) error) error {
	for retry := (backoff.Backoff{Min: time.Millisecond, Max: 100 * time.Millisecond}); ; {
		if r.cfg.Cluster.ReadOnly() {
			return cluster.ErrReadOnly
		}
		began := time.Now()
		if err := r.Sync(ctx); err != nil {
			return err
		}
		roundTrip := time.Since(began)
		d := &draft{from: r.Current(), changed: map[string]*account{}}
		if err := plan(d); err != nil || len(d.changed) == 0 {
			return err
		}
		if err := r.awaitChangeGap(ctx, roundTrip); err != nil {
			return err
		}
		h := d.from.head
		if h.Pepper == nil {
			h.Pepper = []byte(rand.Text())
		}
		txn := catalog.Txn{
			If:   []catalog.Cond{catalog.Unchanged(headKey, d.from.revision)},
			Then: append(d.writes(), catalog.Put(headKey, headFormat.Marshal(h))),
		}
		if d.from.secret == nil {
			txn.Then = append(txn.Then, NewTokenKey())
		}
		switch _, err := r.cfg.Cluster.Commit(ctx, cluster.NoObjects, txn); {
		case err == nil:
			_ = r.Sync(ctx) // the change is made; at worst the watch brings it
			return nil
		case errors.Is(err, catalog.ErrTooLarge):
			return fmt.Errorf("%w: too much for one change; take fewer users at a time", ErrInvalid)
		case !errors.Is(err, catalog.ErrConflict):
			return err
		}
		if err := retry.Wait(ctx); err != nil {
			return err
		}
	}
}
