package backup

// If a segment is lost together with the catalog's last commits, claims make that look like a crash. But a broker
// that saw such a commit knows better. So a roll-forward is held against the statements of brokers that have
// stopped, and each running broker holds every new era against its own memory. See package witness.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/phases"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/witness"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxParallelStatements lets those of a large cluster be read in one round.
	maxParallelStatements = 256
	// witnessEvery is how soon a broker tries again to verify a new era. Until there is one it reads nothing.
	witnessEvery = 100 * time.Millisecond
	// Statements are read again after firstReread, and then after twice as long each time, for about a minute.
	firstReread = time.Second
	rereads     = 6
	// maxRolledEras bounds those whose statements wait to be read again.
	maxRolledEras = 8
	// maxTrailReads bounds the search for one trimmed claim.
	maxTrailReads = 256
)

// heldAgainst returns a cluster.RollForward that fails unless the catalog ends up with all that brokers saw committed.
// It sends the era to rolled. That and own may be nil.
func (r roller) heldAgainst(own *witness.Log, rolled chan<- cluster.Era) cluster.RollForward {
	return func(ctx context.Context, era cluster.Era, commit cluster.CommitFunc) error {
		timer := phases.Start()
		stated, err := r.rollAndHear(ctx, era, commit, timer)
		if err != nil {
			return err
		}
		// Every claim that could be found is committed by now. If the catalog still lacks one that a broker saw
		// committed, then a segment is lost too, and to go on would give its offsets out again.
		if _, err := requireCommitted(ctx, r.cluster.Catalog(), append(stated, own.Unverified(era+1)...)); err != nil {
			return err
		}
		r.log.Info("rolled the catalog forward", timer.Took())
		// A statement may still be on its way to the bucket, so readLateStatements reads them again later. It must
		// not hold up the next era.
		select {
		case rolled <- era:
		default:
		}
		return nil
	}
}

// rollAndHear rolls forward, and returns the claims of the brokers' statements. Each takes seconds on a large fleet, so they go side by side.
func (r roller) rollAndHear(ctx context.Context, era cluster.Era, commit cluster.CommitFunc, timer *phases.Timer) ([]*lane.BandEntry, error) {
	var listening, recording errgroup.Group
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h := hearing{roller: r, era: era, began: time.Now()}
	listening.Go(func() error { return h.listen(ctx) })
	changed, err := r.roll(ctx, era, commit, timer)
	if err != nil {
		cancel()
		_ = listening.Wait() // it was cut short
		return nil, err
	}
	timer.End("commit")

	if changed {
		recording.Go(func() error { return r.record(ctx) })
	}
	err = listening.Wait()
	if err == nil {
		err = h.conclude(ctx, commit)
	}
	timer.End("witnesses")
	err = cmp.Or(recording.Wait(), err)
	timer.End("image")
	return h.stated, err
}

// readLateStatements holds each of this node's roll-forwards against the statements that land after it.
// Their brokers may have exited since. It runs until ctx ends, or until it has sealed the catalog.
func (r roller) readLateStatements(ctx context.Context, rolled <-chan cluster.Era) error {
	eras, ctx := errgroup.WithContext(ctx)
	for {
		select {
		case <-ctx.Done():
			return eras.Wait()
		case era := <-rolled:
			eras.Go(func() error { return r.reread(ctx, era) })
		}
	}
}

func (r roller) reread(ctx context.Context, era cluster.Era) error {
	for done := 0; done < rereads && backoff.Sleep(ctx, firstReread<<done) == nil; {
		// If this node was overtaken by a disconnect, the claims may not all be committed yet.
		if now, _ := r.cluster.CurrentEra(); now <= era {
			continue
		}
		stated, err := r.readStatements(ctx, era)
		if err == nil {
			stated = slices.DeleteFunc(stated, func(claim *lane.BandEntry) bool { return cluster.Era(claim.Era) != era })
			err = requireKept(ctx, lane.Log{Catalog: r.cluster.Catalog(), Store: r.store}, stated)
		}
		if errors.Is(err, cluster.ErrLacksEntries) {
			return r.cluster.Abandon(ctx, err)
		} else if err == nil {
			done++
		}
	}
	return nil
}

// readStatements returns each band's newest claim that a statement has, for an era and for each later one.
func (r roller) readStatements(ctx context.Context, era cluster.Era) (stated []*lane.BandEntry, _ error) {
	view, err := r.cluster.Catalog().Read(ctx, catalog.Latest, cluster.Keys)
	if err != nil {
		return nil, err
	}
	from := cluster.DecodeFence(view.Ranges[0]).OldestSegment()

	var mu sync.Mutex
	type bandInEra struct {
		band lane.Band
		era  cluster.Era
	}
	newest := map[bandInEra]*lane.BandEntry{}
	reads, reading := errgroup.WithContext(objstore.Foreground(ctx))
	reads.SetLimit(maxParallelStatements)
	for object, err := range claims.ListGenerations(reading, r.store, lane.Folder, from, cluster.NoObjects) {
		if err != nil {
			return nil, errors.Join(fmt.Errorf("listing the brokers' statements: %w", err), reads.Wait())
		}
		if !witness.IsStatement(object.Name) {
			continue
		}
		reads.Go(func() error {
			s, err := ReadStatement(reading, r.store, object.Name)
			if damage.Is(err) {
				return nil // damage alone must not call for a restore
			} else if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for _, claim := range s.Committed {
				of := cluster.Era(claim.Era)
				at := bandInEra{claim.Band, of}
				isNewest := newest[at] == nil || claim.Position > newest[at].Position
				if of.Epoch() == era.Epoch() && of >= era && isNewest {
					newest[at] = claim
				}
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for _, claim := range newest {
		stated = append(stated, claim)
	}
	return stated, nil
}

// ReadStatement reads one that a broker has left.
func ReadStatement(ctx context.Context, store objstore.Store, object string) (s *witness.Statement, _ error) {
	err := damage.Insist(ctx, func() error {
		data, err := store.Get(ctx, object, objstore.Whole)
		if err == nil {
			s, err = witness.Decode(data)
		}
		return err
	})
	return s, err
}

// requireCommitted returns cluster.ErrLacksEntries if the catalog shows that it has lost one of some claims.
// Otherwise it returns those of which only the trail can tell.
func requireCommitted(ctx context.Context, cat catalog.Reader, witnessed []*lane.BandEntry) (trimmed []*lane.BandEntry, _ error) {
	if len(witnessed) == 0 {
		return nil, nil
	}
	// Read the first entry at or after each claim's position. With none, the band has lost the claim. A later one
	// means that the position has been trimmed.
	ranges := make([]catalog.Range, len(witnessed))
	for i, claim := range witnessed {
		ranges[i] = claim.Band.After(claim.Position - 1)
		ranges[i].Limit = 1
	}
	view, err := cat.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return nil, err
	}
	var lacking []*lane.BandEntry
	for i, claim := range witnessed {
		if len(view.Ranges[i]) == 0 {
			lacking = append(lacking, claim)
			continue
		}
		switch e, err := lane.DecodeBandItem(view.First(i)); {
		case err != nil: // damage alone must not call for a restore
		case isInPlaceOf(e, claim):
			lacking = append(lacking, claim)
		case !endsSearch(e, claim):
			trimmed = append(trimmed, claim)
		}
	}
	return trimmed, requireDropped(ctx, cat, lacking)
}

// requireKept is requireCommitted, and also searches the trails. That may take long, so nothing waits for it.
func requireKept(ctx context.Context, log lane.Log, witnessed []*lane.BandEntry) error {
	trimmed, err := requireCommitted(ctx, log.Catalog, witnessed)
	if err != nil {
		return err
	}
	var lacking []*lane.BandEntry
	for _, claim := range trimmed {
		replaced, err := isReplacedInTrail(ctx, log, claim)
		if err != nil {
			return err
		}
		if replaced {
			lacking = append(lacking, claim)
		}
	}
	return requireDropped(ctx, log.Catalog, lacking)
}

// requireDropped returns cluster.ErrLacksEntries unless the topics of all the lacking claims are deleted.
func requireDropped(ctx context.Context, cat catalog.Reader, lacking []*lane.BandEntry) error {
	if len(lacking) == 0 {
		return nil
	}
	// The topics are read after the entries, so they show every deletion that has taken a band's entries away.
	view, err := cat.Read(ctx, catalog.Latest, topic.Keys)
	if err != nil {
		return err
	}
	topics := topic.ReadableSet(view.Ranges[0])
	lacking = slices.DeleteFunc(lacking, func(claim *lane.BandEntry) bool { return isDropped(topics, claim.Band, claims.Head{}) })
	if len(lacking) == 0 {
		return nil
	}
	return fmt.Errorf("a broker saw entry %d of band %d committed: %w", lacking[0].Position, lacking[0].Band, cluster.ErrLacksEntries)
}

// isInPlaceOf reports whether a sequencer, and not a repair, has given a claim's position to another entry.
func isInPlaceOf(e, claim *lane.BandEntry) bool {
	return e.Position == claim.Position && e.Broker != lane.Nobody && (e.Era != claim.Era || e.Term != claim.Term)
}

// endsSearch reports whether the entries before e tell nothing more of a claim. No catalog is rolled back within an era.
func endsSearch(e, claim *lane.BandEntry) bool {
	return e.Position <= claim.Position || e.Kind == lane.KindClaim && e.Era <= claim.Era
}

// isReplacedInTrail is isInPlaceOf for a trimmed position. A trail that is swept or damaged proves nothing.
func isReplacedInTrail(ctx context.Context, log lane.Log, claim *lane.BandEntry) (bool, error) {
	band, err := log.ReadBand(ctx, claim.Band)
	if err != nil {
		return false, unlessDamage(err)
	}
	// Only the lanes in use have a trail, and that of the one which has been in use longest goes back furthest.
	reads := 0
	for i, id := range claim.Band.Lanes() {
		for at := band.Checkpoints[i].Trail(); at.Object != "" && reads < maxTrailReads; reads++ {
			previous, entries, err := log.ReadBandTrail(ctx, id, at)
			if err != nil {
				return false, unlessDamage(err)
			}
			for _, e := range slices.Backward(entries) {
				if endsSearch(e, claim) {
					return isInPlaceOf(e, claim), nil
				}
			}
			at = previous
		}
	}
	return false, nil
}

func unlessDamage(err error) error {
	if damage.Is(err) {
		return nil
	}
	return err
}

// VerifyWitnessed seals the catalog and stops c if an era has begun without a claim that this broker saw committed.
// It keeps trying while the catalog cannot be read, and leaves trimmed positions to KeepVerifying.
func VerifyWitnessed(ctx context.Context, c *cluster.Cluster, own *witness.Log) error {
	return verifyWith(ctx, c, own, func(witnessed []*lane.BandEntry) ([]*lane.BandEntry, error) {
		return requireCommitted(ctx, c.Catalog(), witnessed)
	})
}

// verifyWith takes a check that returns the claims which it has left open.
func verifyWith(ctx context.Context, c *cluster.Cluster, own *witness.Log, check func([]*lane.BandEntry) ([]*lane.BandEntry, error)) error {
	retry := backoff.Backoff{Min: witnessEvery, Max: 2 * time.Second}
	for {
		era, _ := c.CurrentEra()
		witnessed := own.Unverified(era)
		open, err := check(witnessed)
		switch {
		case err == nil:
			own.Verified(slices.DeleteFunc(witnessed, func(claim *lane.BandEntry) bool { return slices.Contains(open, claim) }))
			return nil
		case errors.Is(err, cluster.ErrLacksEntries):
			return c.Abandon(ctx, err)
		case cataloglog.IsFatal(err), retry.Wait(ctx) != nil:
			return err
		}
	}
}

// KeepVerifying enlists w in each new era, and does VerifyWitnessed with the trails. It runs until ctx ends or c has stopped.
func (w Witness) KeepVerifying(ctx context.Context, c *cluster.Cluster, store objstore.Store) {
	var enlisting sync.WaitGroup
	defer enlisting.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	enlisting.Go(func() { inEachEra(ctx, c, func() error { return w.enlist(ctx, c) }) })
	inEachEra(ctx, c, func() error {
		err := verifyWith(ctx, c, w.Log, func(witnessed []*lane.BandEntry) ([]*lane.BandEntry, error) {
			return nil, requireKept(ctx, lane.Log{Catalog: c.Catalog(), Store: store}, witnessed)
		})
		if err != nil {
			cancel() // c has stopped, and says why
		}
		return err
	})
}

// inEachEra calls work until it has succeeded in the current one, for as long as ctx lasts.
func inEachEra(ctx context.Context, c *cluster.Cluster, work func() error) {
	retry := backoff.Backoff{Min: witnessEvery, Max: 2 * time.Second}
	var done *cluster.Era
	for ctx.Err() == nil {
		next := c.NextEra()
		switch era, _ := c.CurrentEra(); {
		case done != nil && *done == era:
			select {
			case <-next:
			case <-ctx.Done():
			}
		case work() == nil:
			done = &era
			retry.Reset()
		default:
			_ = retry.Wait(ctx)
		}
	}
}
