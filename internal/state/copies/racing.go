package copies

import (
	"context"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Racing is a Store that asks for a segment's other copies too when the named one straggles, as on a
// node of the store that hangs. The Store in it must be or wrap an objstore.Watched.
type Racing struct {
	objstore.Store
	Patience time.Duration
}

// Get implements objstore.Store. It gives the first copy that comes. An error is the named copy's.
func (s Racing) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	others := segment.OtherNames(name)
	if len(others) == 0 {
		return s.Store.Get(ctx, name, r)
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	found := make(chan []byte, len(others))
	readOthers := func() {
		for _, other := range others {
			reads.Go(func() {
				if data, err := s.Store.Get(ctx, other, r); err == nil {
					found <- data
					cancel()
				}
			})
		}
	}
	data, err := s.Store.Get(objstore.OnStraggling(ctx, s.Patience, readOthers), name, r)
	if err != nil && len(found) > 0 {
		return <-found, nil
	}
	return data, err
}
