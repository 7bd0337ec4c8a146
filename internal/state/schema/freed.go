package schema

// No scan can tell that no event names a schema: a producer that has the id may send one at any time.
// So a purge only moves a schema from the catalog to the bucket, where look-ups by id or GUID still find it.
// See docs/internals/formats/registry.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// FreedFolder holds the freed schemas. Nothing in it is ever deleted.
	FreedFolder = "schemas/"

	maxParallelFrees = 32
)

var freedFormat = envelope.Format{Tag: "SF", Version: 1}

// A Freed is a schema in the bucket.
type Freed struct {
	Schema *Schema `json:"schema"`
	// Holders are the subjects that had it. Whoever may read one of those may still read it.
	Holders []Holder `json:"holders,omitempty"`
}

// A Holder is a subject, and the topic that it was named after, if any.
type Holder struct {
	Subject string   `json:"subject"`
	Topic   topic.ID `json:"topic,omitzero"`
}

func freedObject(id ID) string { return fmt.Sprintf("%sid/%010d", FreedFolder, id) }

// guidFolder has an object for each id that a GUID had, since a freed schema can be registered and freed again.
func guidFolder(guid uuid.UUID) string { return FreedFolder + "guid/" + guid.String() + "/" }

func decodeFreed(id ID, data []byte) (*Freed, error) {
	f := new(Freed)
	if err := freedFormat.Unmarshal(data, f); err != nil {
		return nil, err
	}
	if f.Schema == nil || f.Schema.ID != id {
		return nil, fmt.Errorf("%w: it is not schema %d", envelope.ErrCorrupt, id)
	}
	return f, nil
}

// readFreed returns nil if the bucket has no such schema.
func (r *Registry) readFreed(ctx context.Context, id ID) (*Freed, error) {
	data, err := r.cfg.Store.Get(objstore.Foreground(ctx), freedObject(id), objstore.Whole)
	if errors.Is(err, objstore.ErrNotFound) {
		return nil, nil
	}
	var f *Freed
	if err == nil {
		f, err = decodeFreed(id, data)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the freed schema %s: %w", freedObject(id), err)
	}
	return f, nil
}

// FindFreed returns the freed schema that has an id or a GUID, or nil. s must be the latest Set.
// A cluster that has never freed a schema does not ask its bucket.
func (r *Registry) FindFreed(ctx context.Context, s *Set, name shred.SchemaName) (*Freed, error) {
	if s.head.FreedObjects == 0 {
		return nil, nil
	}
	if name.GUID == uuid.Nil {
		if name.ID <= 0 || name.ID > int(s.lastID) {
			return nil, nil
		}
		return r.readFreed(ctx, ID(name.ID))
	}
	for object, err := range r.cfg.Store.List(objstore.Foreground(ctx), guidFolder(name.GUID)) {
		if err != nil {
			return nil, fmt.Errorf("looking for the freed schema %s: %w", name.GUID, err)
		}
		id, _ := strconv.ParseInt(strings.TrimPrefix(object.Name, guidFolder(name.GUID)), 10, 32)
		// A purge that was cut short may have left only the pointer.
		if f, err := r.readFreed(ctx, ID(id)); f != nil || err != nil {
			return f, err
		}
	}
	return nil, nil
}

// Around returns a Set of just one schema and all that it needs, from s or else from the bucket. That can Parse it.
func (r *Registry) Around(ctx context.Context, s *Set, schema *Schema) (*Set, error) {
	around := &Set{byID: map[ID]*Schema{schema.ID: schema}}
	for wanted := slices.Clone(schema.References); len(wanted) > 0; wanted = wanted[1:] {
		id := wanted[0].ID
		if around.byID[id] != nil {
			continue
		}
		needed := s.byID[id]
		if needed == nil {
			f, err := r.readFreed(ctx, id)
			if err != nil {
				return nil, err
			}
			if f == nil {
				return nil, fmt.Errorf("schema %d needs schema %d, which the bucket has lost", schema.ID, id)
			}
			needed = f.Schema
		}
		around.byID[id] = needed
		wanted = append(wanted, needed.References...)
	}
	return around, nil
}

// StillHolds reports whether a subject's readers may read a freed schema. Those of a later topic of the same name may not.
func (r *Registry) StillHolds(h Holder) bool {
	return h.Topic == topic.ID{} || !r.cfg.Topics.Current().Gone(h.Topic)
}

// checkNotFreed keeps an import from giving a freed schema's id to another.
func (r *Registry) checkNotFreed(ctx context.Context, s *Set, imported *Schema) error {
	f, err := r.FindFreed(ctx, s, shred.SchemaName{ID: int(imported.ID)})
	if f != nil && f.Schema.GUID != imported.GUID {
		return fmt.Errorf("%w: id %d belongs to another schema, which was freed", ErrNotPermitted, imported.ID)
	}
	return err
}

// copyToBucket stores those of some schemas that s has. It returns how many objects FreedFolder then has at least.
func (r *Registry) copyToBucket(ctx context.Context, s *Set, ids []ID) (objects int, _ error) {
	holders, err := r.holders(ctx, s)
	if err != nil {
		return 0, err
	}
	all, copying := errgroup.WithContext(ctx)
	all.SetLimit(maxParallelFrees)
	for _, id := range ids {
		if schema := s.byID[id]; schema != nil {
			all.Go(func() error { return r.store(copying, Freed{schema, holders[id]}) })
		}
	}
	if err := all.Wait(); err != nil {
		return 0, err
	}
	objects, err = countFreedObjects(ctx, r.cfg.Store)
	return max(objects, 1), err
}

// holders returns, for each schema, the subjects through which it can be read.
func (r *Registry) holders(ctx context.Context, s *Set) (map[ID][]Holder, error) {
	if err := r.cfg.Topics.Sync(ctx); err != nil {
		return nil, err
	}
	holders := map[ID][]Holder{}
	for _, subject := range s.Subjects() {
		current := Holder{subject.Name, ownerAmong(r.cfg.Topics.Current(), subject.Name)}
		if namesATopic(subject.Name) && current.Topic == (topic.ID{}) {
			continue // only a later topic could have readers
		}
		for _, v := range subject.Versions {
			holders[v.ID] = append(holders[v.ID], current)
		}
		for _, id := range subject.Retired {
			holders[id] = append(holders[id], Holder{subject.Name, subject.Topic})
		}
	}
	return holders, nil
}

// store writes the schema last, so that a purge which finds it there has nothing left to write.
func (r *Registry) store(ctx context.Context, f Freed) error {
	id := f.Schema.ID
	earlier, err := r.readFreed(ctx, id)
	if err != nil {
		return err
	}
	if earlier != nil {
		if earlier.Schema.GUID != f.Schema.GUID {
			return fmt.Errorf("%s holds another schema than the catalog's %d", freedObject(id), id)
		}
		return nil
	}
	for _, guid := range []uuid.UUID{f.Schema.GUID, f.Schema.confluentGUID} {
		if err := r.cfg.Store.Put(ctx, fmt.Sprintf("%s%010d", guidFolder(guid), id), []byte{'\n'}); err != nil {
			return err
		}
	}
	return r.cfg.Store.Put(ctx, freedObject(id), freedFormat.Marshal(f))
}

func countFreedObjects(ctx context.Context, store objstore.Store) (n int, _ error) {
	for _, err := range store.List(ctx, FreedFolder) {
		if err != nil {
			return 0, err
		}
		n++
	}
	return n, nil
}

// MissingFreedObjects returns how many fewer objects a bucket has in FreedFolder than the last purge saw there.
func MissingFreedObjects(ctx context.Context, cat catalog.Reader, store objstore.Store) (int, error) {
	view, err := cat.Read(ctx, catalog.Latest, catalog.Key(headKey))
	if err != nil {
		return 0, err
	}
	want := new(Set).next(view.Ranges[0]).head.FreedObjects
	if want == 0 {
		return 0, nil
	}
	has, err := countFreedObjects(ctx, store)
	if err != nil {
		return 0, err
	}
	return max(want-has, 0), nil
}
