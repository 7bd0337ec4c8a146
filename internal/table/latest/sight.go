package latest

// Reading the keys of pieces.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/change"
	"github.com/tarnhq/tarn/internal/format/eventkey"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
)

// tombstoneLife is how far one band may trail another before tombstones have to be read a second time.
const tombstoneLife = time.Minute

// takeIn appends pieces, each of which continues its partitions.
func (v *view) takeIn(ctx context.Context, pieces []*piece) error {
	if len(pieces) == 0 {
		return nil
	}
	sightings, truncations, err := v.sightAll(ctx, v.rules, pieces)
	if err != nil {
		return err
	}
	if all := withTruncations(v.rules.truncations, truncations...); !slices.Equal(all, v.rules.truncations) {
		if err := v.truncate(ctx, all); err != nil {
			return err
		}
		if sightings, _, err = v.sightAll(ctx, v.rules, pieces); err != nil {
			return err
		}
	}
	last := pieces[len(pieces)-1]
	v.keys.captures = v.keys.captures || slices.ContainsFunc(pieces, func(p *piece) bool { return p.captures })
	var reorderingMs int64
	hasPartitions := v.keys.hasOtherThan(0) || slices.ContainsFunc(pieces, (*piece).hasPartitions)
	if v.keys.captures && hasPartitions {
		reorderingMs = maxReordering.Milliseconds()
	}
	// Within a partition no row comes after a later event.
	if !last.isExtract() && hasPartitions {
		err := v.recallTombstones(ctx, oldestOf(sightings)-reorderingMs, sightings)
		if err == nil && reorderingMs > 0 {
			err = v.findOvertaken(ctx, sightings)
		}
		if err != nil {
			return err
		}
	}
	for i, p := range pieces {
		v.pieces = append(v.pieces, p)
		v.keys.addSpans(p)
		v.noteKinds(sightings[i])
		for _, s := range sightings[i] {
			isEnded := s.truncated || v.isBuried(s.spot) || v.rules.isOvertaken(s.spot) || v.rules.isStale(s.spot)
			if !isEnded && v.keys.see(s) {
				p.current++
			} else {
				p.pass(s.spot)
			}
		}
	}
	v.keys.forgetTombstones(last.unreadFromMs - tombstoneLife.Milliseconds() - reorderingMs)
	return nil
}

func oldestOf(sightings [][]sighting) (commitMs int64) {
	commitMs = math.MaxInt64
	for _, some := range sightings {
		for _, s := range some {
			commitMs = min(commitMs, s.commitMs())
		}
	}
	return commitMs
}

// recallTombstones reads again those from a time on, if any of them has been forgotten.
// Once the compactor's room is full, it takes only those of the keys that are about to be seen.
func (v *view) recallTombstones(ctx context.Context, fromMs int64, coming [][]sighting) error {
	if v.keys.forgottenMs == 0 || fromMs > v.keys.forgottenMs {
		return nil
	}
	files, err := v.files(ctx, func(n *index.Node) bool {
		wasRead := func(run index.Run) bool { return run.First < v.keys.end(run.Partition) }
		return n.MaxCommit >= fromMs && slices.ContainsFunc(n.Runs, wasRead)
	})
	if err != nil {
		return err
	}
	var needed map[keyHash]bool // nil while there is room
	for b, err := range v.batchesOf(ctx, v.errands, files, v.keys.first) {
		if err != nil {
			return err
		}
		sightings, _, err := v.sightAll(ctx, v.rules, b.pieces)
		if err != nil {
			return err
		}
		v.hold(int64(len(v.keys.current)), int64(len(v.keys.tombstones)))
		if needed == nil && v.heldKeys.Load() >= v.keyRoom() {
			needed = keysOf(coming)
		}
		for _, some := range sightings {
			for _, s := range some {
				wasSeen := s.offset < v.keys.end(s.partition()) && !v.rules.isOvertaken(s.spot)
				if s.tombstone && s.commitMs() >= fromMs && wasSeen && (needed == nil || needed[s.key]) {
					v.keys.see(s)
				}
			}
		}
	}
	if needed == nil {
		v.keys.forgottenMs = fromMs - 1
	}
	return nil
}

func keysOf(sightings [][]sighting) map[keyHash]bool {
	keys := map[keyHash]bool{}
	for _, some := range sightings {
		for _, s := range some {
			keys[s.key] = true
		}
	}
	return keys
}

// sightAll returns the keyed events of each piece, and the truncations of them all.
func (v *view) sightAll(ctx context.Context, by rules, pieces []*piece) ([][]sighting, []index.Truncation, error) {
	sightings, truncations := make([][]sighting, len(pieces)), make([][]index.Truncation, len(pieces))
	reads, reading := errgroup.WithContext(ctx)
	for i, p := range pieces {
		reads.Go(func() (err error) {
			sightings[i], truncations[i], err = v.sight(reading, by, p)
			return err
		})
	}
	err := reads.Wait()
	return sightings, slices.Concat(truncations...), err
}

func (v *view) sight(ctx context.Context, by rules, p *piece) (sightings []sighting, truncations []index.Truncation, _ error) {
	if err := v.fetch(ctx, p); err != nil {
		return nil, nil, err
	}
	sightings = make([]sighting, 0, p.rows)
	wanted := func(run tablefile.Run) bool { return run.End > p.start(run.Partition) }
	err := v.compute(ctx, func() error {
		reader, done := by.readers.take()
		defer done()
		hasSampled := false
		see := func(e *tablefile.Event) error {
			if e.Offset < p.start(e.Partition) {
				return nil
			}
			op := reader.OpOf(e)
			if op == change.Truncates {
				truncations = withTruncations(truncations, placeOf(e, reader.OriginOf(e)))
			}
			if e.Key == nil {
				return nil
			}
			s := sighting{spot: spotOf(e), tombstone: op == change.Deletes}
			s.key, s.encoding, s.kind = reader.identify(e)
			if !hasSampled && e.Value != nil {
				hasSampled = true
				p.captures = reader.OriginOf(e).Table != ""
			}
			if s.kind == nil {
				s.kind = reader.KindOfFramed(e.Key, eventkey.HeaderOf(e.Headers), by.readers.findKeySchema)
			}
			if s.kind == nil && p.captures && e.Value != nil {
				s.kind = reader.KindOfPlain(e.Key, func() string { return reader.OriginOf(e).Table })
			}
			if by.inspect != nil {
				by.inspect(e, s, reader.Reader)
			}
			s.truncated = op == change.Writes && by.truncates(e, reader.Reader)
			sightings = append(sightings, s)
			return nil
		}
		for i, data := range p.data {
			if err := p.footer.Decode(p.groups[i], data, wanted, see); err != nil {
				return fmt.Errorf("%s: %w", p.object, err)
			}
		}
		return nil
	})
	return sightings, truncations, err
}
