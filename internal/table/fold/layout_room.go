package fold

import (
	"context"
	"slices"
	"sync"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// freeLayoutBytes is what any table's layout may take unasked. The limit on topics bounds those.
const freeLayoutBytes = 16 << 10

// A LayoutRoom keeps the layouts of all tables, and of each user's, within their limit.
// A nil one has no limit.
type LayoutRoom struct {
	Catalog catalog.Reader
	Limits  *limit.Guard

	mu    sync.Mutex
	sizes map[string]layoutSize // by key; replaced, never edited
}

type layoutSize struct {
	revision catalog.Revision
	bytes    int64
}

// admit returns a limit.ErrExceeded if t's layout may not grow to so many bytes.
// Layouts that grow at the same moment do not see each other.
func (r *LayoutRoom) admit(ctx context.Context, topics *topic.Set, t *topic.Topic, bytes int) error {
	if r == nil || r.Limits == nil || bytes <= freeLayoutBytes {
		return nil
	}
	sizes, err := r.measure(ctx)
	if err != nil {
		return err
	}
	var tally limit.Tally
	for _, other := range topics.All() {
		tally.Add(other.User, sizes[index.LayoutKey(other.ID)].bytes)
	}
	return r.Limits.Admit(tally.Request(limit.LayoutBytes, t.User, t.Name, int64(bytes)-sizes[index.LayoutKey(t.ID)].bytes))
}

// layoutsPerRead bounds the memory that measuring takes.
const layoutsPerRead = 32

// measure returns the size of every layout. It reads only those that have changed.
func (r *LayoutRoom) measure(ctx context.Context) (map[string]layoutSize, error) {
	keys := catalog.Prefix(index.LayoutPrefix)
	keys.KeysOnly = true
	view, err := r.Catalog.Read(ctx, catalog.Latest, keys)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	known := r.sizes
	r.mu.Unlock()

	sizes := make(map[string]layoutSize, len(view.Ranges[0]))
	var changed []catalog.Range
	for _, item := range view.Ranges[0] {
		if size := known[item.Key]; size.revision == item.Revision {
			sizes[item.Key] = size
		} else {
			changed = append(changed, catalog.Key(item.Key))
		}
	}
	for some := range slices.Chunk(changed, layoutsPerRead) {
		values, err := r.Catalog.Read(ctx, catalog.Latest, some...)
		if err != nil {
			return nil, err
		}
		for _, item := range slices.Concat(values.Ranges...) {
			sizes[item.Key] = layoutSize{item.Revision, int64(len(item.Value))}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sizes = sizes
	return sizes, nil
}
