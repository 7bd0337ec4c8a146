package latest

// Work that takes several steps, and is kept through a restart.
//
// A step may leave rows in the extracts that are no longer current. Its result is then a draft, which lists them.
// The topic's key has that beside the last finished state, which loads are still given if it is new enough for them.
//
// Invariant: a draft's extracts, less its stale rows, are the current rows as of its Ends.

import (
	"context"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// maxStaleLists is how many a draft has before they are joined.
const maxStaleLists = 32

var staleFormat = envelope.Format{Tag: "LS", Version: 1}

// A staleList has rows of a draft's extracts that are not current. Each step adds one, with those that it has found.
type staleList struct {
	Rows erasure.Set `json:"rows"`
}

// adopt takes what the topic's key has.
func (v *view) adopt(item catalog.Item) {
	v.value = item.Value
	v.stored = index.DecodeLatest(item)
	v.served = nil
	if draft := v.stored.Draft; draft != nil {
		draft.Revision = item.Revision
		v.served = v.stored
		v.stored = draft
	}
}

// publish stores next. If served is not nil, next is only a draft beside that.
func (v *view) publish(ctx context.Context, next index.Latest, served *index.Latest, oldest cluster.Generation) error {
	key, value := index.LatestKey(v.topic), encode(next, served)
	if len(value) > catalog.MaxBytes*3/4 {
		return fmt.Errorf("%w: its %d partitions and %d files do not fit into one key of the catalog", errTooLarge, len(next.Ends), len(next.Extracts))
	}
	result, err := v.Cluster.Commit(ctx, oldest, catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(key, v.stored.Revision)},
		Then: []catalog.Op{catalog.Put(key, value)},
	})
	if err == nil {
		next.Revision = result.Revision
		v.value = value
		v.stored = &next
		v.served = served
	}
	return err
}

func encode(next index.Latest, served *index.Latest) []byte {
	if served == nil {
		return next.Encode()
	}
	both := *served
	both.Term = next.Term
	both.Floor = next.Floor
	both.FloorCopy = nil
	both.Draft = &next
	return both.Encode()
}

// listStale uploads the stale rows that v.staleLists lack. It returns the generation of what it has uploaded.
func (v *view) listStale(ctx context.Context) (cluster.Generation, error) {
	if len(v.staleLists) >= maxStaleLists {
		v.staleLists = nil
	}
	var rows []erasure.Range
	for _, p := range v.pieces {
		if v.staleLists == nil {
			p.listed = 0
		}
		for _, row := range p.passed[p.listed:] {
			rows = append(rows, erasure.Range{Partition: row.partition(), First: row.offset, End: row.offset + 1})
		}
		p.listed = len(p.passed)
	}
	if len(rows) == 0 {
		return cluster.NoObjects, nil
	}
	list := staleFormat.Marshal(staleList{erasure.NewSet(rows...)})
	generation, name := v.Cluster.Generation().After(v.lasting(0, 0)), v.Cluster.NewLastingName(v.lasting(0, 0))
	v.staleLists = append(v.staleLists, name)
	return generation, v.Store.Put(ctx, index.StaleObject(v.topic, name), list)
}

// readStale returns all stale rows of the stored draft.
func (v *view) readStale(ctx context.Context) (erasure.Set, error) {
	var rows []erasure.Range
	for _, name := range v.stored.Stale {
		var list staleList
		object := index.StaleObject(v.topic, name)
		data, err := v.Store.Get(ctx, object, objstore.Whole)
		if err == nil {
			err = staleFormat.Unmarshal(data, &list)
		}
		if damage.Is(err) {
			return nil, fmt.Errorf("%w: %s: %w", errUnsound, object, err)
		} else if err != nil {
			return nil, err
		}
		rows = append(rows, list.Rows...)
	}
	return erasure.NewSet(rows...), nil
}
