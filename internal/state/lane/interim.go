package lane

import (
	"context"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// StageRebuilt stages each lane by itself, until the log is read by bands.
func StageRebuilt(ctx context.Context, store objstore.Store, name string, _ Band, lanes []*Rebuild) (all []catalog.Op, _ error) {
	for i, r := range lanes {
		ops, err := r.Stage(ctx, store, name+string(rune('a'+i)))
		if err != nil {
			return nil, err
		}
		all = append(all, ops...)
	}
	return all, nil
}
