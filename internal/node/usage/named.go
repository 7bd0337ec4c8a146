package usage

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxParallelReads bounds memory too: each read holds one footer and one page group.
	maxParallelReads = 16
	// maxPasses allows for files that are merged or expire while their table is read.
	maxPasses       = 20
	indexCacheBytes = 16 << 20
)

// A search finds out which of some schemas events name. No layout can tell: it lists only so
// many, and none that was registered after the fold, that fits no column, or that came while columns were off.
type search struct {
	catalog catalog.Reader
	store   objstore.Store
	index   *index.Reader
	reads   chan struct{} // a token for each file that is being read

	schemas *schema.Set
	found   map[schema.ID]*atomic.Bool // has those that are looked for
	missing atomic.Int64

	doneFiles sync.Map // by name
	doneSlots sync.Map // the lane.Position up to which each slotOfLane has been read
}

func newSearch(cat catalog.Reader, store objstore.Store, set *schema.Set, ids []schema.ID) *search {
	s := &search{
		catalog: cat, store: store, index: index.NewReader(store, indexCacheBytes),
		reads: make(chan struct{}, maxParallelReads), schemas: set, found: map[schema.ID]*atomic.Bool{},
	}
	for _, id := range ids {
		s.found[id] = new(atomic.Bool)
	}
	s.missing.Store(int64(len(ids)))
	return s
}

// isUnused reports whether a schema was looked for, and not found.
func (s *search) isUnused(id schema.ID) bool {
	found := s.found[id]
	return found != nil && !found.Load()
}

func (s *search) isOver() bool { return s.missing.Load() == 0 }

func (s *search) readTables(ctx context.Context, topics []*topic.Topic) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(maxParallelReads)
	for _, t := range topics {
		all.Go(func() (err error) {
			for range maxPasses {
				if err = s.readTable(ctx, t.ID); !errors.Is(err, objstore.ErrNotFound) {
					break
				}
			}
			if err != nil {
				return fmt.Errorf("the events of topic %s may name these schemas, and cannot be read: %w", t.Name, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// readTable reads the files that a table has now, but for those that are done.
func (s *search) readTable(ctx context.Context, id topic.ID) error {
	table, err := index.ReadTable(ctx, s.catalog, id)
	if err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	for file, err := range s.index.Files(ctx, table.Root) {
		if err := errors.Join(err, ctx.Err()); err != nil {
			all.Go(func() error { return err }) // unless a read has failed first
			break
		}
		if s.isOver() {
			break
		}
		if _, isDone := s.doneFiles.Load(file.Object); isDone || !file.HasObject() {
			continue
		}
		s.reads <- struct{}{}
		all.Go(func() error {
			defer func() { <-s.reads }()
			if err := s.readFile(ctx, file); err != nil {
				return fmt.Errorf("%s: %w", file.Object, err)
			}
			s.doneFiles.Store(file.Object, true)
			return nil
		})
	}
	return all.Wait()
}

func (s *search) readFile(ctx context.Context, file *index.Node) error {
	stored, err := s.store.Get(ctx, file.Object, file.Footer)
	if err != nil {
		return err
	}
	footer, err := tablefile.ParseFooter(stored)
	if err != nil {
		return err
	}
	var data []byte
	for i := range footer.Groups {
		data = data[:0]
		for _, r := range footer.Groups[i].Ranges() {
			part, err := s.store.Get(ctx, file.Object, objstore.Range(r))
			if err != nil {
				return err
			}
			data = append(data, part...)
		}
		if err := footer.Decode(i, data, nil, s.visit); err != nil || s.isOver() {
			return err
		}
	}
	return nil
}

func (s *search) visit(e *tablefile.Event) error {
	shred.EachSchemaName(e.Key, e.Value, e.Headers.All(), func(name shred.SchemaName) {
		named := s.schemas.ByID(schema.ID(name.ID))
		if name.ID == 0 {
			named = s.schemas.ByGUID(name.GUID)
		}
		if named == nil {
			return
		}
		if found := s.found[named.ID]; found != nil && found.CompareAndSwap(false, true) {
			s.missing.Add(-1)
		}
	})
	return nil
}
