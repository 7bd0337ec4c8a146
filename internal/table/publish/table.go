package publish

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/published"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// renewAfter is when the hold of a table that has not changed is written again.
	renewAfter = time.Hour
	// maxHoldTries bounds how often a hold is tried again because its table has just been committed.
	maxHoldTries = 3
)

var errForeign = errors.New("the catalog has somebody else's table of that name; rename that, or give another --publish-namespace")

// A standing is a table and its record, at one revision.
type standing struct {
	root     *index.Root
	record   published.Record
	recorded catalog.Revision
}

func (p *publisher) read(ctx context.Context, id topic.ID) (s standing, _ error) {
	view, err := p.Catalog.Read(ctx, catalog.Latest, catalog.Key(index.RootKey(id)), catalog.Key(published.Key(id, p.target.Kind())))
	if err != nil {
		return s, err
	}
	s.recorded = view.First(1).Revision
	s.record, _ = published.Decode(view.First(1)) // a damaged one is written anew
	s.root, err = index.DecodeRoot(view.First(0))
	return s, err
}

// publish brings one table up to date.
func (p *publisher) publish(ctx context.Context, id topic.ID, name string, settled *settlement) error {
	s, err := p.read(ctx, id)
	if err != nil || s.root.Iceberg.Metadata == "" {
		return err
	}
	if s.record.Table != "" && s.record.Table != name {
		if err := p.withdraw(ctx, id); err != nil {
			return err
		}
	}

	if err := p.pace.Wait(ctx); err != nil {
		return err
	}
	entry, err := p.target.Get(ctx, name)
	if err != nil {
		return err
	}
	var shown string
	if entry != nil {
		shown = entry.Metadata
		if !strings.HasPrefix(shown, p.snapshots.Bucket.URL(snapshot.Root)) {
			return fmt.Errorf("%s: %w", name, errForeign)
		}
	}
	if err := p.prove(ctx, id, s.root.Iceberg.Metadata); err != nil {
		return err
	}
	state, err := p.hold(ctx, id, name, shown)
	if err != nil || state.Metadata == "" {
		return err
	}
	pointer := p.pointerTo(id, state)
	if shown != pointer.Metadata {
		return p.target.Set(ctx, name, entry, pointer)
	}
	*settled = settlement{root: s.root.Revision}
	return nil
}

// hold returns the table's current State, once the sweep keeps both that and the one that the outside catalog has shown.
func (p *publisher) hold(ctx context.Context, id topic.ID, name, shown string) (snapshot.State, error) {
	for try := 1; ; try++ {
		s, err := p.read(ctx, id)
		if err != nil || s.root.Iceberg.Metadata == "" {
			return snapshot.State{}, err
		}
		current, now := s.root.Iceberg, p.Cluster.Generation()
		old := s.record.Lasting(now)
		if len(old) == 1 && old[0].State.Metadata == current.Metadata && now < old[0].Seen.After(renewAfter) {
			return current, nil
		}

		kept := slices.DeleteFunc(old, func(h published.Hold) bool {
			return p.snapshots.Bucket.URL(h.State.Metadata) != shown || h.State.Metadata == current.Metadata
		})
		next := published.Record{Table: name, Holds: append(kept, published.Hold{State: current, Seen: now})}
		key := published.Key(id, p.target.Kind())
		_, err = p.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{
			If:   []catalog.Cond{catalog.Unchanged(index.RootKey(id), s.root.Revision), catalog.Unchanged(key, s.recorded)},
			Then: []catalog.Op{catalog.Put(key, next.Encode())},
		})
		if !errors.Is(err, catalog.ErrConflict) || try == maxHoldTries {
			return current, err
		}
	}
}

func (p *publisher) pointerTo(id topic.ID, state snapshot.State) Pointer {
	return Pointer{
		Location: snapshot.Location(p.snapshots.Bucket, id), Metadata: p.snapshots.Bucket.URL(state.Metadata), SchemaID: state.SchemaID,
		Columns: func(ctx context.Context) ([]column.Column, error) {
			metadata, err := p.snapshots.Metadata(ctx, state)
			if err != nil {
				return nil, err
			}
			schema, err := metadata.CurrentSchema()
			return schema.Columns, err
		},
	}
}

// withdraw takes a table out of the outside catalog, unless its name has gone to another, and then drops its record.
func (p *publisher) withdraw(ctx context.Context, id topic.ID) error {
	s, err := p.read(ctx, id)
	if err != nil {
		return err
	}
	if err := p.pace.Wait(ctx); err != nil {
		return err
	}
	if s.record.Table != "" {
		entry, err := p.target.Get(ctx, s.record.Table)
		if entry != nil && strings.HasPrefix(entry.Metadata, p.snapshots.Bucket.URL(snapshot.Folder(id))) {
			err = p.target.Remove(ctx, s.record.Table)
		}
		if err != nil {
			return err
		}
	}
	key := published.Key(id, p.target.Kind())
	_, err = p.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{If: []catalog.Cond{catalog.Unchanged(key, s.recorded)}, Then: []catalog.Op{catalog.Delete(catalog.Key(key))}})
	return err
}
