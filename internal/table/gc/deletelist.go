package gc

import (
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Folder is where delete lists live in the bucket.
const Folder = "sweep/"

const maxDeleteListObjects = 20_000

var deleteListFormat = envelope.Format{Tag: "SW", Version: 1}

// A deleteList names objects that nothing will ever name again. It is kept in the
// store so that their grace period goes on through restarts. Losing one does no
// harm: its objects are scheduled again. See docs/internals/formats/delete-list.md.
type deleteList struct {
	Cluster cluster.Identity   `json:"Cluster"` // a restored catalog may name them after all
	Due     cluster.Generation `json:"Due"`     // in which they may go
	Objects []string           `json:"Objects"`
}

// deleteLists is what a Sweeper remembers of those in the store, by their names.
type deleteLists map[string]pending

type pending struct {
	due cluster.Generation
	// dueBy is when it would be due if the generations went on at their fastest.
	dueBy time.Time
	// Hashes take a tenth of the room. A collision only puts off a deletion.
	objects []uint64
}

var hashSeed = maphash.MakeSeed()

func hash(object string) uint64 { return maphash.String(hashSeed, object) }

// pending is given a generation that has begun.
func (x *deleteList) pending(now cluster.Generation) pending {
	left := time.Duration(x.Due-min(now, x.Due)) * cluster.Tick
	p := pending{x.Due, time.Now().Add(left), make([]uint64, len(x.Objects))}
	for i, object := range x.Objects {
		p.objects[i] = hash(object)
	}
	return p
}

// hashes returns those of all objects that are scheduled for deletion, sorted.
func (all deleteLists) hashes() (hashes []uint64) {
	for _, p := range all {
		hashes = append(hashes, p.objects...)
	}
	slices.Sort(hashes)
	return hashes
}

// scheduleDeletes starts the grace period of objects that have been judged.
func (s *Sweeper) scheduleDeletes(ctx context.Context, orphans map[Share][]string) error {
	if len(orphans) == 0 {
		return nil
	}
	if err := s.confirm(ctx); err != nil {
		return err
	}
	// Read now: the generation in which the pass began may be long past.
	fence, err := s.cfg.Cluster.Fence(ctx)
	if err != nil {
		return err
	}
	due := fence.Generation.After(s.cfg.Grace + min(s.cfg.Grace/5, maxSlack))
	for share, objects := range orphans {
		for part := range slices.Chunk(objects, maxDeleteListObjects) {
			name, x := path.Join(Folder, string(share), s.cfg.Cluster.NewName()), deleteList{s.cfg.Cluster.Identity(), due, part}
			if err := s.cfg.Store.Put(ctx, name, deleteListFormat.Marshal(x)); err != nil {
				return err
			}
			s.deleteLists[name] = x.pending(fence.Generation)
		}
	}
	return nil
}

// deleteDue learns which delete lists of some Shares are in the store, and carries out those that
// are due. It stores nothing, so it frees a store that takes nothing more: their
// recovery roots and marks were left when they were written.
//
// If nobody advances the generations, this node measures the time in their place.
func (s *Sweeper) deleteDue(ctx context.Context, shares []Share) error {
	fence, err := s.cfg.Cluster.Fence(ctx)
	if err != nil {
		return err
	}
	clockStands := s.unattended()
	isDue := func(p pending) bool { return p.due <= fence.Generation || clockStands && time.Now().After(p.dueBy) }
	listed, verified := map[string]bool{}, false
	for object, err := range s.cfg.Store.List(ctx, Folder) {
		if err != nil {
			return err
		}
		name := object.Name
		if _, ours := cluster.GenerationOf(name); !ours || !shareOfDeleteList(name).overlaps(shares) {
			continue
		}
		listed[name] = true
		if p, known := s.deleteLists[name]; known && !isDue(p) {
			continue
		}
		x, err := s.readDeleteList(ctx, name)
		if err != nil {
			return err
		}
		// Its time runs from when it was first read, and a read that went wrong does not count.
		if p, known := s.deleteLists[name]; !known || p.due != x.Due {
			s.deleteLists[name] = x.pending(fence.Generation)
		}
		if !isDue(s.deleteLists[name]) {
			continue
		}
		if !verified {
			if err := s.cfg.Cluster.Verify(ctx); err != nil {
				return err
			}
			verified = true
		}
		if err := s.remove(ctx, "tables", x.Objects); err != nil {
			return err
		}
		if err := s.cfg.Store.Delete(ctx, name); err != nil {
			return err
		}
		delete(listed, name)
	}
	maps.DeleteFunc(s.deleteLists, func(name string, _ pending) bool { return !listed[name] })
	return nil
}

// readDeleteList gives the zero deleteList, which is due and deletes nothing, for
// one that is gone or must not be carried out.
func (s *Sweeper) readDeleteList(ctx context.Context, name string) (x deleteList, err error) {
	data, err := s.cfg.Store.Get(ctx, name, objstore.Whole)
	if err == nil {
		err = deleteListFormat.Unmarshal(data, &x)
	}
	switch {
	case errors.Is(err, envelope.ErrCorrupt):
		s.cfg.Logger.Error("dropping a damaged list of objects to delete", "object", name, "error", err)
		return deleteList{}, nil
	case errors.Is(err, objstore.ErrNotFound), err == nil && x.Cluster != s.cfg.Cluster.Identity():
		return deleteList{}, nil
	}
	return x, err
}
