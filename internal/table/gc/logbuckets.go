package gc

import "context"

// mendLogBuckets lets one that was emptied count again, so that the cluster can bear the loss of another.
func (s *Sweeper) mendLogBuckets(ctx context.Context) error {
	mended, err := s.cfg.Store.Log().Mend(ctx, s.cfg.Cluster.Identity().ID)
	for _, name := range mended {
		s.cfg.Logger.Warn("a log bucket had been emptied; the objects that had no second copy are now in the main bucket too", "bucket", name)
	}
	return err
}
