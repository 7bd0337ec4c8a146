// Package migrate brings the data of an earlier release to this one's format level.
//
// Goal: no node needs code to run at an older level. The price is one short pause:
//
//  1. While the earlier release serves, check the cluster and take a backup.
//  2. Raise the level. Every commit of every release compares it, so from then on the
//     old nodes commit and acknowledge nothing. They exit, and new ones wait.
//  3. Do the steps that must come before anybody serves, and let the new nodes in.
//  4. Do the other steps while they serve.
//
// The catalog's cluster.Upgrade says which of these is next. Every step may be repeated,
// so a migration can be killed at any point and run again, and two may run at once.
//
// To extend the migration, add to the lists in steps.go.
package migrate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxTries bounds the attempts at one stage. To give up in the pause would prolong it
	// until an operator has noticed, so they outlast the catalog's change of leader many times.
	maxTries = 20
	// watchEvery is how soon a migration notices that another has got further.
	watchEvery = time.Second
	// indexCacheBytes holds what the pause needs of the tables' indexes, once it has been read.
	indexCacheBytes = 256 << 20
)

var (
	// ErrSealed refuses a cluster that takes no writes. Nothing was changed.
	ErrSealed = errors.New("the catalog has lost writes, or its restore waits to be accepted; finish that first (see docs/operate/recovery.md)")

	errOvertaken = errors.New("another `tarn upgrade` has got further")
)

// Config is what a migration needs.
type Config struct {
	// Cluster comes from backup.VisitAnyLevel.
	Cluster *cluster.Cluster
	Store   objstore.Store
	// KeepID is cluster.Upgrade.KeepID. Once set, it stays.
	KeepID bool
	// Logger is told of each step, and warned of what an operator should look at.
	Logger *slog.Logger
}

// A migration is one run. Steps find in it what they need.
type migration struct {
	Config
	topics *topic.Registry
	index  *index.Reader

	bucketChecked bool
}

// Needed reports whether Run has anything to do.
func Needed(ctx context.Context, cat catalog.Reader) (bool, error) {
	p, err := cluster.ReadProgress(ctx, cat)
	return err == nil && !p.Sealed && (p.IsOlder() || p.Upgrade.Stage != cluster.Done), err
}

// Finish is Run for a migration that has begun, as a restore from an earlier release's backup leaves it. It begins none.
func Finish(ctx context.Context, cfg Config) error {
	p, err := cluster.ReadProgress(ctx, cfg.Cluster.Catalog())
	if err != nil || p.Upgrade.Stage == cluster.Done {
		return err
	}
	return Run(ctx, cfg)
}

// Run returns once the cluster is migrated. No node has to be running. After any error it may be run again.
func Run(ctx context.Context, cfg Config) error {
	topics, err := topic.Open(ctx, cfg.Cluster.Catalog(), cfg.Cluster, cfg.Logger)
	if err != nil {
		return err
	}
	m := &migration{Config: cfg, topics: topics, index: index.NewReader(cfg.Store, indexCacheBytes)}

	retry := backoff.Backoff{Min: 50 * time.Millisecond, Max: 2 * time.Second}
	for tries := 1; ; tries++ {
		done, err := m.advance(ctx)
		switch {
		case done:
			return nil
		case err == nil, errors.Is(err, errOvertaken):
			tries = 0
			retry.Reset()
		case isFinal(err), tries == maxTries, retry.Wait(ctx) != nil:
			return err
		default:
			cfg.Logger.Warn("a step of the upgrade failed; will retry", "error", err)
		}
	}
}

// isFinal reports whether another try would fail in the same way.
func isFinal(err error) bool {
	for _, final := range []error{ErrSealed, cluster.ErrMismatch, cluster.ErrUnreadable, cluster.ErrReplaced, objstore.ErrUnconditional} {
		if errors.Is(err, final) {
			return true
		}
	}
	return damage.Is(err)
}

// advance takes the cluster from the stage at which it is to the next.
func (m *migration) advance(ctx context.Context) (done bool, _ error) {
	p, err := m.Cluster.ReadUpgrade(ctx)
	if err != nil {
		return false, err
	}
	u := p.Upgrade
	// A cluster that was never migrated has always had the id that it shows.
	setsKeepID := m.KeepID && !u.KeepID && u.From != 0
	switch {
	case !p.IsOlder() && u.Stage == cluster.Done && !setsKeepID:
		return true, nil
	case p.Sealed:
		return false, ErrSealed
	case !m.bucketChecked:
		// A log object that went into a copy of the bucket would count as stored.
		err := backup.VerifyNoCopy(ctx, m.Cluster, m.Store)
		m.bucketChecked = err == nil
		return false, err
	case p.IsOlder():
		return false, m.begin(ctx, p)
	case setsKeepID:
		u.KeepID = true
		return false, m.Cluster.SetUpgrade(ctx, u)
	case u.Stage == cluster.Paused:
		return false, m.complete(ctx, u, stepsInThePause, cluster.Finishing)
	}
	return false, m.complete(ctx, u, stepsAfterThePause, cluster.Done)
}

// begin does what can be done while the earlier release serves, and then starts the pause.
func (m *migration) begin(ctx context.Context, p cluster.Progress) error {
	from := p.Level
	if err := m.run(ctx, from, stepsBeforeThePause); err != nil {
		return fmt.Errorf("the upgrade has not begun, and the earlier release can go on serving: %w", err)
	}
	u := p.Upgrade.Next(from, time.Now().UnixMilli())
	u.KeepID = u.KeepID || m.KeepID
	if err := m.Cluster.BeginUpgrade(ctx, u); err != nil {
		return fmt.Errorf("raising the format level: %w", err)
	}
	m.Logger.Info("the nodes of the earlier release are fenced, and will exit; start them with this release now", "from_level", from, "to_level", level.Newest)
	return nil
}

// complete runs the steps of a stage, and records that the next has begun.
func (m *migration) complete(ctx context.Context, u cluster.Upgrade, steps []step, next cluster.Stage) error {
	// A step whose commits conflict tries again, and they do for good once the record has changed.
	working, stop := context.WithCancelCause(ctx)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		m.watch(working, u, stop)
	}()
	err := m.run(working, u.From, steps)
	overtaken := errors.Is(context.Cause(working), errOvertaken)
	stop(nil)
	<-watched
	if overtaken {
		return errOvertaken
	}
	if damage.Is(err) && u.Stage == cluster.Finishing {
		return fmt.Errorf("nodes may serve, but the upgrade is not finished; run `tarn repair`, and then `tarn upgrade` again: %w", err)
	}
	if err != nil {
		return fmt.Errorf("the upgrade is interrupted at the stage %q, and must be run again: %w", u.Stage, err)
	}

	u.Stage = next
	if err := m.Cluster.SetUpgrade(ctx, u); err != nil {
		return fmt.Errorf("recording the upgrade's progress: %w", err)
	}
	if next == cluster.Finishing {
		m.Logger.Info("the pause is over: nodes of this release may serve")
	}
	return nil
}

// watch calls stop once the catalog's record is no longer u. It returns when ctx ends.
func (m *migration) watch(ctx context.Context, u cluster.Upgrade, stop context.CancelCauseFunc) {
	for backoff.Sleep(ctx, watchEvery) == nil {
		p, err := cluster.ReadProgress(ctx, m.Cluster.Catalog())
		if err == nil && (p.Upgrade != u || p.Sealed) {
			stop(errOvertaken)
		}
	}
}

// run does, in order, those of the steps that data of a level needs.
func (m *migration) run(ctx context.Context, from level.Level, steps []step) error {
	for _, s := range steps {
		if from > s.upTo {
			continue
		}
		began := time.Now()
		if err := m.topics.Sync(ctx); err != nil {
			return err
		}
		if err := s.run(m, ctx); err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
		m.Logger.Info("upgrade step done", "step", s.name, "took", time.Since(began).Round(time.Millisecond))
	}
	return nil
}
