package restore

import (
	"context"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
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

// wantWholeRestore restores through a store that newStore makes. Every event must be back,
// whether the catalog log has it or only its segment.
func wantWholeRestore(t *testing.T, newStore func(*world) objstore.Store) {
	if err := restoreThrough(t, newStore); err != nil {
		t.Error(err)
	}
}

func restoreThrough(t *testing.T, newStore func(*world) objstore.Store) (verdict error) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.history()
		w.Produce(w.a)
		served := w.consume()

		cat := catalog.NewMemory()
		cfg := w.config(cat)
		cfg.Store, cfg.Quiet = newStore(w), usualQuiet
		cfg.noNodeRuns = false
		account, err := Run(w.ctx, cfg)
		if err != nil { // an operator would try again
			time.Sleep(time.Minute)
			account = must(Run(w.ctx, cfg))
		}
		w.Must(Accept(w.ctx, cat, w.Store, token(account)))
		w.MoveTo(cat)
		after := w.consume()
		after.wantSalvaged(t, served.events, after.lost(t, served.events))
		if !reflect.DeepEqual(after.events, served.events) || w.offsetOf("g") != 7 {
			verdict = fmt.Errorf("%v are lost, and the group is at %d", after.lost(t, served.events), w.offsetOf("g"))
		}
	})
	return verdict
}

func TestOneShortListingCostsARestoreNothing(t *testing.T) {
	for which, reached := int64(1), true; reached && !t.Failed(); which++ {
		var listings atomic.Int64
		wantWholeRestore(t, func(w *world) objstore.Store {
			logObjects := w.newestLogObjects()
			return forgetful{Store: w.Store, denies: func(string) bool { return false }, unlists: func() func(string) bool {
				short := listings.Add(1) == which
				return func(name string) bool {
					return short && name >= logObjects[0] && !strings.HasPrefix(name, cluster.Folder)
				}
			}}
		})
		reached = listings.Load() >= which
	}
}

// A build lists the log objects twice, and only the first listing decides which it restores from.
func TestLogObjectsThatAreDeniedForOneListingCostARestoreNothing(t *testing.T) {
	for which, reached := int64(2), true; reached && !t.Failed(); which++ {
		var listings atomic.Int64
		wantWholeRestore(t, func(w *world) objstore.Store {
			logObjects := w.newestLogObjects()
			newest := func(name string) bool { return slices.Contains(logObjects, name) }
			denies := func(name string) bool { return listings.Load() == which && newest(name) }
			return forgetful{Store: w.Store, denies: denies, unlists: func() func(string) bool {
				since := listings.Add(1) - which
				return func(name string) bool { return (since == 0 || since == 1) && newest(name) }
			}}
		})
		reached = listings.Load() >= which
	}
}

func TestObjectsThatAreBrieflyMissingCostARestoreNothing(t *testing.T) {
	for name, choose := range map[string]func(*world) (from, to string){
		"the newest log objects": func(w *world) (string, string) { return w.newestLogObjects()[0], cataloglog.Folder + "~" },
		"the segments":           func(*world) (string, string) { return segment.Folder, segment.Folder + "~" },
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

func TestLogObjectsThatAreBrieflyReadWrongCostARestoreNothing(t *testing.T) {
	wantWholeRestore(t, func(w *world) objstore.Store {
		return garbling{w.Store, time.Now().Add(usualQuiet + cluster.LeaseWait + time.Second)}
	})
}

// spoiling is a store that answers wrongly for some objects.
type spoiling struct {
	objstore.Store
	spoils func(name string) bool
	how    func([]byte) ([]byte, error)
}

func (s spoiling) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, r)
	if err == nil && s.spoils(name) {
		return s.how(data)
	}
	return data, err
}

func TestAStoreThatFailsOtherObjectsInEachBuildCostsARestoreNothing(t *testing.T) {
	for name, how := range map[string]func([]byte) ([]byte, error){
		"denied":  func([]byte) ([]byte, error) { return nil, objstore.ErrNotFound },
		"garbled": func(data []byte) ([]byte, error) { return flip(data), nil },
	} {
		t.Run(name, func(t *testing.T) {
			wantWholeRestore(t, func(w *world) objstore.Store {
				logObjects := w.newestLogObjects()
				inTurn := [][]string{w.logObjects()[logObjectsPerRecord:][:logObjectsPerRecord+1], logObjects}
				firstBuild := time.Now().Add(usualQuiet + cluster.LeaseWait)
				return spoiling{Store: w.Store, how: how, spoils: func(name string) bool {
					since := time.Since(firstBuild)
					build := int(since / usualQuiet)
					return since >= 0 && build < maxBuilds && slices.Contains(inTurn[build%2], name)
				}}
			})
		})
	}
}

// Nothing names the newest log objects, so the bucket looks like one that never got them.
func TestLogObjectsThatAreHiddenThroughoutARestoreCostItNothing(t *testing.T) {
	knownbug.Shows(t, restoreThrough(t, func(w *world) objstore.Store {
		logObjects := w.newestLogObjects()
		hidden := func(name string) bool { return slices.Contains(logObjects, name) }
		return forgetful{Store: w.Store, denies: hidden, unlists: func() func(string) bool { return hidden }}
	}))
}

func TestLogObjectsThatAreHiddenThroughoutARestoreCostItNoEvent(t *testing.T) {
	w := newWorld(t)
	w.history()
	before := w.consume()
	w.withHidden(w.newestLogObjects(), func() { w.restore() })
	w.wantAllBack(before)
}

// logObjectsPerRecord counts one of keys, and two copies of one of entries.
const logObjectsPerRecord = 3

// newestLogObjects returns those of the last two records, between which each value is repeated.
func (w *world) newestLogObjects() []string {
	all := w.logObjects()
	return all[len(all)-2*logObjectsPerRecord:]
}

// The bucket then looks like that of a catalog which was lost a moment earlier.
func TestOffsetsWhoseLogObjectsAndSegmentsAreHiddenThroughoutARestoreAreNotGivenOutAgain(t *testing.T) {
	w := newWorld(t)
	earlier := w.logObjects()
	last := w.Produce(w.a)
	w.record()
	later := slices.DeleteFunc(w.logObjects(), func(name string) bool { return slices.Contains(earlier, name) })
	hidden := func(name string) bool { return name == last || slices.Contains(later, name) }
	before := w.consume()

	cat := catalog.NewMemory()
	cfg := w.config(cat)
	cfg.Store = forgetful{Store: w.Store, denies: hidden, unlists: func() func(string) bool { return hidden }}
	w.adopt(cat, must(Run(w.ctx, cfg)))
	var verdict error
	if after := w.consume(); after.ends[place{topic: "a"}] < before.ends[place{topic: "a"}] {
		verdict = fmt.Errorf("the partitions ended at %v, and now end at %v", before.ends, after.ends)
	}
	knownbug.Shows(t, verdict)
}
