package gc

import "context"

// repairLogBuckets lets one that was emptied count again, so that the cluster can bear the loss of another.
func (s *Sweeper) repairLogBuckets(ctx context.Context) error {
	repaired, err := s.cfg.Store.Log().Repair(ctx, s.cfg.Cluster.Identity().ID)
	for _, name := range repaired {
		s.cfg.Logger.Warn("a log bucket had been emptied; the objects that had no second copy are now in the main bucket too", "bucket", name)
	}
	return err
}
