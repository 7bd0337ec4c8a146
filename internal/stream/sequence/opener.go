package sequence

// The calls to the catalog that a takeover asks for. takeover.go has the decisions.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// lastTerm is that of a band whose topics are all deleted. It has no entries, and nobody can end it.
const lastTerm = lane.Position(math.MaxInt64)

var (
	errLostRace    = errors.New("another entry took the position")
	errDamagedBand = errors.New("the band has a damaged entry")
)

// seekTenure gives the takeover its tick.
func (b *band) seekTenure(ctx context.Context) {
	next := b.takeover.tick()
	if next == doNothing {
		return
	}
	dated, known := b.takeover.datedTerm, b.takeover.knownHead
	b.s.tasks.Go(func() {
		seen, err := b.probe(ctx, dated, known, next == doInspect)
		b.post(func() {
			if err != nil {
				b.fail(err)
				return
			}
			switch b.takeover.sighted(seen, b.hinted()) {
			case doPauseAndOpen:
				b.requestPause(ctx)
				b.open(ctx, seen)
			case doOpen:
				b.open(ctx, seen)
			default:
				b.s.openFailures.Persists(nil)
			}
		})
	})
}

// probe finds out who holds the band. dated is a term whose age is known already, and known a position that the band has reached.
func (b *band) probe(ctx context.Context, dated, known lane.Position, inspect bool) (seen sighting, err error) {
	if inspect {
		if _, err := b.read(ctx); err != nil {
			return sighting{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	began := time.Now()
	seen.era, err = b.s.cfg.Cluster.Era(ctx)
	if err != nil {
		return sighting{}, err
	}
	view, err := b.readNewest(ctx, known)
	if err != nil {
		return sighting{}, err
	}
	seen.took = time.Since(began)
	seen.commit = b.s.committer.usual()
	if view.First(0).Revision == 0 {
		return seen, nil
	}
	seen.newest, err = lane.DecodeBandItem(view.First(0))
	if err != nil {
		return sighting{}, err
	}
	// Each further call gives the holder time to take the next position.
	if seen.newest.Term == dated {
		return seen, nil
	}
	seen.age = contestMemory // if the opener has been trimmed
	item, err := catalog.Get(ctx, b.s.probes, b.id.Key(seen.newest.Term))
	if opener, absent := lane.DecodeBandItem(item); absent == nil {
		seen.age = b.s.cfg.Now().Sub(time.UnixMilli(opener.TimeMs))
	}
	return seen, err
}

// readNewest spares the catalog a walk over the keys before known, which is nearly all that a probe costs it.
func (b *band) readNewest(ctx context.Context, known lane.Position) (catalog.View, error) {
	if known > 0 {
		recent := b.id.NewestEntry()
		recent.Start = b.id.Key(known)
		// It finds nothing if the band has been deleted, or the catalog rolled back.
		if view, err := b.s.probes.Read(ctx, catalog.Latest, recent); err != nil || view.First(0).Revision != 0 {
			return view, err
		}
	}
	return b.s.probes.Read(ctx, catalog.Latest, b.id.NewestEntry())
}

func (b *band) read(ctx context.Context) (*lane.BandLog, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stored, err := b.s.log.ReadBand(ctx, b.id)
	if damage.Is(err) {
		return nil, fmt.Errorf("%w: %w", errDamagedBand, err)
	}
	return stored, err
}

// fail leaves it to the writers to ask again, unless the band is dead.
func (b *band) fail(err error) {
	if errors.Is(err, topic.ErrNotFound) {
		b.beginTenure(newLastTenure(b))
		return
	}
	b.takeover.failed(err)
	b.reportIfDamage(err)
	switch {
	case errors.Is(err, errLostRace):
		b.s.metrics.conflicts.Inc()
	case !errors.Is(err, context.Canceled) && !errors.Is(err, cluster.ErrEraOver) && b.s.openFailures.Persists(err):
		b.s.warn("cannot become a band's sequencer; will retry", "band", b.id, "error", err)
	}
}

// reportIfDamage has an entry or a checkpoint put back, since the band gets no new sequencer and is not trimmed without it.
func (b *band) reportIfDamage(err error) {
	if errors.Is(err, envelope.ErrCorrupt) && b.s.cfg.Damaged != nil {
		b.s.cfg.Damaged(b.id.FirstLane())
	}
}

func (b *band) open(ctx context.Context, seen sighting) {
	b.s.tasks.Go(func() {
		opened, err := b.openTerm(ctx, seen)
		b.post(func() {
			if err != nil {
				b.fail(err)
				return
			}
			b.s.openFailures.Persists(nil)
			b.s.metrics.terms.WithLabelValues(reasonTakeover).Inc()
			b.beginTenure(newTenure(ctx, b, seen.era, opened))
		})
	})
}

// openTerm begins a term, and returns the band as the catalog then has it.
func (b *band) openTerm(ctx context.Context, seen sighting) (*lane.BandLog, error) {
	now := b.s.cfg.Now()
	if now.IsZero() {
		return nil, errors.New("the clocks do not agree on the time of day")
	}
	// The opener takes the next position, which fences the last sequencer: its next append finds the
	// position taken. So nobody has to agree that it has stopped, and no clock is involved.
	opener := b.id.Opener(seen.newest, b.s.cfg.Broker, now.UnixMilli())
	if err := b.commitOpener(ctx, seen.era, opener); err != nil {
		return nil, err
	}

	// Reading only now keeps the race for the position short.
	stored, err := b.read(ctx)
	if err != nil {
		return nil, err
	}
	// An entry after the opener means that this term has been ended already.
	if len(stored.Entries) == 0 || stored.Newest().Position != opener.Position {
		return nil, errLostRace
	}
	return stored, b.awaitRepairs(ctx, stored)
}

// commitOpener gives up an opener whose outcome is unknown: the next one takes the next position.
func (b *band) commitOpener(ctx context.Context, era cluster.Era, opener *lane.BandEntry) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	first := step{band: b.id, era: era, head: opener.Position - 1, entries: [][]byte{opener.Encode()}, oldest: cluster.NoObjects}
	result := b.s.committer.commitOne(ctx, first)
	// A conflict applied nothing, and comes from a condition that all bands share,
	// such as a deleted topic. So the same opener is tried again.
	for retry := (backoff.Backoff{Min: minRetry, Max: maxRetry}); errors.Is(result.err, catalog.ErrConflict) && retry.Wait(ctx) == nil; {
		result = b.s.committer.commitOne(ctx, first)
	}
	if result.err == nil && !result.applied {
		return errLostRace
	}
	return result.err
}

// awaitRepairs waits until the catalog log has every entry that no claim can prove. A restore would stop before it.
func (b *band) awaitRepairs(ctx context.Context, stored *lane.BandLog) error {
	if b.s.cfg.CatalogLog == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, b.s.storeTimeout())
	defer cancel()
	for _, e := range slices.Backward(stored.Entries) {
		if e.Broker == Nobody {
			return b.s.cfg.CatalogLog.AwaitRevision(ctx, e.Revision)
		}
	}
	return nil
}

func (b *band) beginTenure(t *tenure) {
	b.tenure = t
	b.s.tenures.Add(1)
	b.withdrawPauseRequest()
	for _, j := range b.takeover.opened(b.hinted()) {
		t.welcome(j.from, j.Writer)
	}
}
