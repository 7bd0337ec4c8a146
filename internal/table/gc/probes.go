package gc

import (
	"context"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// sweepProbes deletes what health probes have written. Nothing names those objects, so no horizon guards them.
func (s *Sweeper) sweepProbes(ctx context.Context) error {
	var names []string
	for object, err := range s.cfg.Store.List(ctx, objstore.ProbeFolder) {
		if err != nil {
			return err
		}
		if objstore.IsProbe(object.Name) {
			names = append(names, object.Name)
		}
	}
	return s.remove(ctx, "probes", names)
}
