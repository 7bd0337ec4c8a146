package latest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// expect takes all rows of latest, such as "a=1", in order.
func (w *world) expect(after string, want ...string) {
	w.t.Helper()
	var got []string
	for _, file := range w.files() {
		w.survey(file.Object, func(e *tablefile.Event) {
			got = append(got, fmt.Sprintf("%s=%s", e.Key, strings.TrimSuffix(strings.TrimPrefix(string(e.Value), `{"f0":`), "}")))
		})
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		w.t.Fatalf("after %s, latest has %v, want %v", after, got, want)
	}
}

func (w *world) put(partition int32, key string, n int) {
	w.writeTo(partition, key, fmt.Appendf(nil, `{"f0":%d}`, n))
}

func (w *world) stored() *index.Latest {
	return must(index.ReadLatest(w.t.Context(), w.Catalog, catalog.Latest, w.x.ID))
}

func (w *world) loseKey() {
	must(w.Catalog.Commit(w.t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Delete(catalog.Key(index.LatestKey(w.x.ID)))}}))
}

// far is in another band than partition 0, so its files expire by themselves.
const far = 329

// orphan leaves the table with rows of the keys "deleted" and "expired", whose later events have left another partition.
func (w *world) orphan() (stop func()) {
	stop = w.start(w.Catalog, w.Store, 1<<20)
	w.put(0, "deleted", 1)
	w.put(0, "expired", 1)
	w.put(0, "stays", 1)
	w.put(far, "expired", 2)
	w.produce(0)
	w.expect("the move", "deleted=1", "expired=2", "stays=1")
	w.writeTo(far, "deleted", nil)
	w.produce(0)
	w.expect("the tombstone", "expired=2", "stays=1")
	w.drop(hole.Compacted, func(e *tablefile.Event) bool { return e.Key != nil && e.Value == nil })
	starts := map[int32]record.Offset{}
	for _, chain := range must(w.pages.Chains(w.t.Context(), w.Table(w.x).Root)) {
		for i := range chain.Ends {
			if chain.FirstPartition > 0 {
				starts[chain.FirstPartition+int32(i)] = 4
			}
		}
	}
	deleter := expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Index: w.pages}
	must(deleter.DeleteRecords(w.t.Context(), w.x.ID, starts))
	time.Sleep(time.Minute)
	w.expect("the expiry", "stays=1")
	if history := w.replay(); len(history) != 3 {
		w.t.Fatalf("the history shows %v", history)
	}
	return stop
}

func (w *world) eraseRow(key string, n int) {
	w.erase(false, func(e *tablefile.Event) bool {
		return string(e.Key) == key && string(e.Value) == fmt.Sprintf(`{"f0":%d}`, n)
	})
}

func TestNoRebuildBringsBackADeletedOrExpiredKey(t *testing.T) {
	tier.Slow(t)
	for name, cause := range map[string]func(*world){
		"the loss of its key": (*world).loseKey,
		"the loss of its files": func(w *world) {
			w.Must(w.Store.Delete(w.t.Context(), index.ExtractObject(w.x.ID, w.stored().Extracts[0].Name)))
		},
		"too little memory": func(w *world) {
			stop := w.start(w.Catalog, w.Store, 1)
			time.Sleep(time.Second)
			stop()
		},
		"the erasure of later rows": func(w *world) {
			w.put(far, "deleted", 3)
			w.produce(0)
			stop := w.start(w.Catalog, w.Store, 1<<20)
			w.expect("a new row", "deleted=3", "stays=1")
			stop()
			w.eraseRow("deleted", 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, far+1, func(w *world) {
				stop := w.orphan()
				for range 2 {
					stop()
					cause(w)
					w.sweep()
					w.sweep()
					stop = w.start(w.Catalog, w.Store, 1<<20)
					time.Sleep(time.Minute)
					w.expect(name, "stays=1")
				}
			})
		})
	}
}

func TestARowThatIsLaterThanAllThatHasLeftTakesThePlaceOfAnErasedOneForGood(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		w.orphan()
		w.put(0, "moved", 1)
		w.put(far, "moved", 2)
		w.produce(0)
		w.expect("the move", "moved=2", "stays=1")
		w.eraseRow("moved", 2)
		w.expect("the erasure", "moved=1", "stays=1")

		w.writeTo(far, "other", nil)
		w.produce(0)
		w.drop(hole.Compacted, func(e *tablefile.Event) bool { return string(e.Key) == "other" })
		w.loseKey()
		w.expect("the rebuild", "moved=1", "stays=1")
	})
}

func TestARebuildWaitsForTheEventsThatItsFloorHasSeen(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		stop := w.orphan()
		stop()
		w.keeper.Store(nil)
		// As if the proposal of a later row had been read, and then dropped.
		ahead := floor{Ends: slices.Clone(w.stored().Ends)}
		ahead.Ends[far]++
		w.Must(w.Store.Put(w.t.Context(), index.FloorFolder(w.x.ID)+"z", floorFormat.Marshal(ahead)))
		w.loseKey()
		w.start(w.Catalog, w.Store, 1<<20)
		if _, err := w.loader.Latest(w.t.Context(), w.x.ID); err == nil {
			w.t.Error("it answers without the key that stays")
		}
		w.put(far, "stays", 2)
		w.produce(0)
		w.expect("the later row", "stays=2")
	})
}

func TestARebuildWaitsForAsLongAsTheEventsOfItsFloorKeepComing(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		stop := w.orphan()
		stop()
		w.keeper.Store(nil)
		// As if a restore had set the table back by three events.
		ahead := floor{Ends: slices.Clone(w.stored().Ends)}
		ahead.Ends[far] += 3
		w.Must(w.Store.Put(w.t.Context(), index.FloorFolder(w.x.ID)+"z", floorFormat.Marshal(ahead)))
		w.loseKey()
		w.start(w.Catalog, w.Store, 1<<20)
		for n := range 2 {
			time.Sleep(floorPatience * 2 / 3)
			w.put(far, "other", n)
			w.produce(0)
		}
		if _, err := w.loader.Latest(w.t.Context(), w.x.ID); err == nil {
			w.t.Error("it answers without the key that stays")
		}
	})
}

func TestADeletedKeyStaysAwayThoughTheFloorIsLostWithItsKey(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		stop := w.orphan()
		stop()
		for _, object := range w.Store.Objects(index.FloorFolder(w.x.ID)) {
			w.Must(w.Store.Delete(w.t.Context(), object.Name))
		}
		w.loseKey()
		w.start(w.Catalog, w.Store, 1<<20)
		time.Sleep(time.Minute)
		var verdict error
		for _, file := range w.files() {
			w.survey(file.Object, func(e *tablefile.Event) {
				if string(e.Key) == "deleted" {
					verdict = fmt.Errorf("latest has the deleted key again, with %s", e.Value)
				}
			})
		}
		knownbug.Shows(w.t, verdict)
	})
}

func TestALostFloorIsWrittenAgainOrElseLoadsFail(t *testing.T) {
	tier.Slow(t)
	play(t, 1, far+1, func(w *world) {
		stop := w.orphan()
		w.Must(w.Store.Delete(w.t.Context(), w.stored().Floor))
		time.Sleep(time.Minute)
		w.loseKey()
		w.expect("the audit", "stays=1")

		stop()
		w.Must(w.Store.Put(w.t.Context(), w.stored().Floor, []byte("?")))
		w.eraseRow("stays", 1)
		w.start(w.Catalog, w.Store, 1<<20)
		_, err := w.loader.Latest(w.t.Context(), w.x.ID)
		if !strings.Contains(fmt.Sprint(err), "switch table.latest off") || len(w.stored().Extracts) > 0 {
			w.t.Fatalf("the load says %v, and the extracts are %v", err, w.stored().Extracts)
		}

		w.set(topic.TableLatest, "false")
		time.Sleep(time.Second)
		w.sweep()
		w.sweep()
		w.set(topic.TableLatest, "true")
		time.Sleep(time.Second)
		w.check("a new start")
	})
}

// doubts are the rows that have once been superseded, and were committed before anything last expired or was compacted away.
type doubts struct {
	supersededMs map[string]int64 // commit times
	leftMs       int64
}

func (d *doubts) note(events []tablefile.Event, last rows) {
	for _, e := range events {
		if last[keyOf(&e)] != rowOf(&e) {
			d.supersededMs[rowOf(&e)] = e.CommitMillis
		}
	}
}

func (d *doubts) has(row string) bool {
	ms, superseded := d.supersededMs[row]
	return superseded && ms <= d.leftMs
}

// With these seeds, an erasure or a loss uncovers a row that may as well have been deleted.
func TestLatestLacksOnlyThoseUncoveredRowsThatAreOlderThanWhatHasLeft(t *testing.T) {
	tier.Slow(t)
	for _, seed := range []uint64{3, 6, 8, 11} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, seed, 3, func(w *world) {
				w.doubts = &doubts{supersededMs: map[string]int64{}}
				w.takeAllSteps(seed)
			})
		})
	}
}

func TestATopicWhoseKeysStayInTheirPartitionsHasNoFloor(t *testing.T) {
	play(t, 1, 2, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		w.put(0, "a", 1)
		w.put(1, "b", 1)
		w.put(0, "a", 2)
		w.writeTo(1, "b", nil)
		w.produce(0)
		w.expect("the start", "a=2")
		if floors := w.Store.Objects(index.FloorFolder(w.x.ID)); len(floors) > 0 {
			w.t.Errorf("it has %v", floors)
		}
	})
}
