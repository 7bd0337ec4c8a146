package restore

import (
	"context"
	"iter"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	usualQuiet = 20 * time.Second // the command's default
	briefly    = 15 * time.Second
)

// forgetful is a store that denies having some objects, and leaves some out of its listings.
type forgetful struct {
	objstore.Store
	denies func(name string) bool
	// unlists is called once for each listing.
	unlists func() func(name string) bool
}

func (f forgetful) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if f.denies(name) {
		return nil, objstore.ErrNotFound
	}
	return f.Store.Get(ctx, name, r)
}

func (f forgetful) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		hides := f.unlists()
		for object, err := range f.Store.List(ctx, prefix) {
			if !hides(object.Name) && !yield(object, err) {
				return
			}
		}
	}
}

// wantWholeRestore restores through a store that newStore makes. All that the transcript
// has must be back, and no offset that it lacks may be free again.
func wantWholeRestore(t *testing.T, newStore func(*world) objstore.Store) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.history()
		recorded := w.consume()
		w.Produce(w.a)
		served := w.consume()

		cat := catalog.NewMemory()
		cfg := w.config(cat)
		cfg.Store, cfg.Quiet = newStore(w), usualQuiet
		account, err := Run(w.ctx, cfg)
		if err != nil { // an operator would try again
			time.Sleep(time.Minute)
			account = must(Run(w.ctx, cfg))
		}
		w.Must(Accept(w.ctx, cat, w.Store, token(account)))
		w.MoveTo(cat)
		after := w.consume()
		after.wantSalvaged(t, served.events, after.lost(t, served.events))
		if !reflect.DeepEqual(after.events, recorded.events) || w.offsetOf("g") != 7 {
			t.Errorf("%v are lost, and the group is at %d", after.lost(t, recorded.events), w.offsetOf("g"))
		}
	})
}

func TestOneShortListingCostsARestoreNothing(t *testing.T) {
	for which, reached := int64(1), true; reached && !t.Failed(); which++ {
		var listings atomic.Int64
		wantWholeRestore(t, func(w *world) objstore.Store {
			images := w.images()
			return forgetful{Store: w.Store, denies: func(string) bool { return false }, unlists: func() func(string) bool {
				short := listings.Add(1) == which
				return func(name string) bool {
					return short && name >= images[len(images)-2] && !strings.HasPrefix(name, cluster.Folder)
				}
			}}
		})
		reached = listings.Load() >= which
	}
}

func TestObjectsThatAreBrieflyMissingCostARestoreNothing(t *testing.T) {
	for name, choose := range map[string]func(*world) (from, to string){
		"the newest images": func(w *world) (string, string) { return w.images()[len(w.images())-2], backup.Folder + "~" },
		"the segments":      func(*world) (string, string) { return segment.Folder, segment.Folder + "~" },
	} {
		for _, listed := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				for after := time.Duration(0); after < time.Minute && !t.Failed(); after += 10 * time.Second {
					wantWholeRestore(t, func(w *world) objstore.Store {
						from, to := choose(w)
						begin := time.Now().Add(after)
						away := func(name string) bool {
							return from <= name && name < to && !time.Now().Before(begin) && time.Since(begin) < briefly
						}
						return forgetful{Store: w.Store, denies: away, unlists: func() func(string) bool {
							return func(name string) bool { return !listed && away(name) }
						}}
					})
				}
			})
		}
	}
}

// garbling is a store whose answers have a flipped bit for a while.
type garbling struct {
	objstore.Store
	until time.Time
}

func (g garbling) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := g.Store.Get(ctx, name, r)
	if left := time.Until(g.until); 0 < left && left < briefly && strings.HasSuffix(name, ".transcript") {
		data = flip(data)
	}
	return data, err
}

func TestImagesThatAreBrieflyReadWrongCostARestoreNothing(t *testing.T) {
	wantWholeRestore(t, func(w *world) objstore.Store {
		return garbling{w.Store, time.Now().Add(usualQuiet + fenceWait + time.Second)}
	})
}
