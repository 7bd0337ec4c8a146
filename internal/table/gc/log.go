package gc

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxDoomed bounds the names that a pass holds before it acts on them.
	maxDoomed = 100_000

	// After a pass that has listed manySegments, later ones begin where the last had to keep something, or else
	// lateUploads before its horizon. S3 is slow to list past deletions. One in thoroughEvery finds what came later still.
	manySegments  = 1000
	lateUploads   = cluster.Generation(30)
	thoroughEvery = 10 * time.Minute

	// Checkpoints' objects linger beyond the horizon for the grace period, and this
	// at most. Old retries are found by the trimmed entries among them: see lane.Log.Trace.
	maxCheckpointLinger = time.Hour
)

// SweepLog makes one pass over segments and checkpoints. Only one call may run at a time.
func (s *Sweeper) SweepLog(ctx context.Context) error {
	survey, err := s.survey(ctx)
	if err != nil {
		return err
	}
	cutoff := s.chooseCutoff(survey)
	needed, err := s.neededBelow(ctx, survey, cutoff)
	if err != nil {
		return err
	}
	// Even with nothing to delete: a rollback shows only if it is behind a mark.
	if err := s.confirm(ctx, s.cfg.Record); err != nil {
		return err
	}
	s.cutoffs = append(s.cutoffs, survey.now)

	if err := s.sweepSegments(ctx, cutoff.Horizon, needed); err != nil {
		return err
	}
	linger := cluster.Generation(min(s.cfg.Grace, maxCheckpointLinger) / cluster.Tick)
	removeCheckpoints := func(ctx context.Context, doomed []string) error { return s.remove(ctx, "checkpoints", doomed) }
	checkpoints := cluster.ListGenerations(ctx, s.cfg.Store, lane.Folder, 0, max(survey.now.Horizon, linger)-linger)
	return sweepListed(ctx, removeCheckpoints, checkpoints, func(name string) bool { return has(needed, name) })
}

func (s *Sweeper) sweepSegments(ctx context.Context, horizon cluster.Generation, needed []uint64) error {
	kept, err := s.cfg.Cluster.Kept(ctx)
	if err != nil {
		return err
	}
	thorough := time.Now().After(s.thoroughAt)
	listing := cluster.ListSegmentFolders(ctx, s.cfg.Store, max(kept, s.sweptBelow), horizon)
	if thorough {
		listing = cluster.ListSegments(ctx, s.cfg.Store, kept, horizon)
	}

	listed, sweptBelow := 0, max(horizon, lateUploads)-lateUploads
	err = sweepListed(ctx, s.removeSegments, listing, func(name string) bool {
		listed++
		if !has(needed, name) {
			return false
		}
		g, _ := cluster.GenerationOf(name)
		sweptBelow = min(sweptBelow, g)
		return true
	})
	if err != nil {
		return err
	}
	s.sweptBelow = sweptBelow
	if thorough && listed >= manySegments {
		s.thoroughAt = time.Now().Add(min(s.cfg.Grace, thoroughEvery))
	}
	return nil
}

// removeSegments deletes some. One that was never committed may
// have a claim, which a restore must not adopt while this node can still delete its blocks.
func (s *Sweeper) removeSegments(ctx context.Context, doomed []string) error {
	if len(doomed) > 0 && s.cfg.RecordHorizon != nil {
		var newest cluster.Generation
		for _, name := range doomed {
			g, _ := cluster.GenerationOf(name)
			newest = max(newest, g)
		}
		if err := s.cfg.RecordHorizon(ctx, newest+1); err != nil {
			return err
		}
		// That image may rest on a lease, and deleting must rest on no clock.
		if err := s.cfg.Cluster.Verify(ctx); err != nil {
			return err
		}
	}
	return s.remove(ctx, "segments", doomed)
}

// sweepListed deletes what is not needed of some objects below the horizon.
func sweepListed(ctx context.Context, remove func(context.Context, []string) error, listing iter.Seq2[objstore.Object, error], isNeeded func(string) bool) error {
	var doomed []string
	for object, err := range listing {
		if err != nil {
			return err
		}
		if !isNeeded(object.Name) {
			doomed = append(doomed, object.Name)
		}
		if len(doomed) == maxDoomed {
			if err := remove(ctx, doomed); err != nil {
				return err
			}
			doomed = nil
		}
	}
	return remove(ctx, doomed)
}

// dropKeys deletes those of deleted topics' tables, or of dead lanes.
// Neither kind of id is ever used again, so it does not matter how late it acts.
func (s *Sweeper) dropKeys(ctx context.Context, drops []catalog.Op) error {
	if len(drops) > 0 {
		if err := s.cfg.Cluster.Verify(ctx); err != nil {
			return err
		}
	}
	for ops := range slices.Chunk(drops, catalog.MaxOps) {
		if _, err := s.cfg.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{Then: ops}); err != nil {
			return err
		}
	}
	return nil
}

// closeUnusedBand returns topics as they are afterwards.
func (s *Sweeper) closeUnusedBand(ctx context.Context, topics *topic.Set) (*topic.Set, error) {
	closed, txn, unused := topics.CloseUnusedBand()
	if !unused {
		return topics, nil
	}
	_, err := s.cfg.Cluster.Commit(ctx, cluster.NoObjects, txn)
	if errors.Is(err, catalog.ErrConflict) {
		return topics, nil // the band may have a topic again
	}
	return closed, err
}

// lanesPerProbe are dropped on the word of one probe, since neighbours mostly had the same topic.
const lanesPerProbe = 64

// deadLaneDrops returns what deletes the keys that dead lanes still have. A run of
// them may be a million lanes that were dropped long ago, so it skips to those with keys.
func (s *Sweeper) deadLaneDrops(ctx context.Context, topics *topic.Set) (drops []catalog.Op, _ error) {
	topics, err := s.closeUnusedBand(ctx, topics)
	if err != nil {
		return nil, err
	}
	runs := topics.DeadRuns()
	for len(runs) > 0 {
		firsts, err := s.firstTraced(ctx, runs)
		if err != nil {
			return nil, err
		}
		var rest []lane.IDs
		for i, run := range runs {
			end := min(firsts[i]+lanesPerProbe, run.End)
			for id := firsts[i]; id < end; id++ {
				drops = append(drops, run.Drop(id)...)
			}
			if end < run.End {
				rest = append(rest, lane.IDs{First: end, End: run.End})
			}
		}
		runs = rest
	}
	return drops, nil
}

// firstTraced returns for each run its first lane that has a key, or else its end.
func (s *Sweeper) firstTraced(ctx context.Context, runs []lane.IDs) (firsts []lane.ID, _ error) {
	var probes []catalog.Range
	for _, run := range runs {
		probes = append(probes, run.Traces()...)
	}
	view, err := s.cfg.Catalog.Read(ctx, catalog.Latest, probes...)
	if err != nil {
		return nil, err
	}
	each := len(probes) / len(runs)
	for i, run := range runs {
		firsts = append(firsts, run.FirstTraced(view.Ranges[i*each:][:each]))
	}
	return firsts, nil
}
