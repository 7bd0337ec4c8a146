package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// past returns the newest value that the catalog's backups and its transcript have
// of each key in a range.
func (r *run) past(ctx context.Context, keys catalog.Range) ([]catalog.Item, error) {
	return backup.Search(ctx, envelopes{r.store}, r.cluster.Identity(), keys)
}

// envelopes is a Store whose objects are one envelope each. It reads steadily those
// that seem damaged, since a search passes over them without a word.
type envelopes struct{ inspect.Store }

func (s envelopes) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, r)
	if inspect.Damage(err) || err == nil && envelope.Verify(data) != nil {
		return s.Store.Get(inspect.Steadily(ctx), name, r)
	}
	return data, err
}

// pastEntries returns those of a lane that may have been in its lost spills.
//
// A search reads minutes of the transcript, so all lanes that ask at once share
// one, and each asks again only when it has lost another spill.
func (t *tableLook) pastEntries(ctx context.Context, id lane.ID, lost []lane.Spill) ([]*lane.Entry, error) {
	key := fmt.Sprint(id, lost[len(lost)-1].Extent)
	t.memory.mu.Lock()
	entries, known := t.memory.recovered[key]
	t.memory.mu.Unlock()
	if known {
		return entries, nil
	}
	items, err := t.entrySearch.Get(ctx)
	if err != nil {
		return nil, err
	}
	keys := id.After(0)
	entries, err = lane.DecodeEntries(slices.DeleteFunc(slices.Clone(items), func(item catalog.Item) bool { return !keys.Contains(item.Key) }))
	if err != nil {
		return nil, err
	}
	t.memory.mu.Lock()
	defer t.memory.mu.Unlock()
	t.memory.recovered[key] = entries
	return entries, nil
}
