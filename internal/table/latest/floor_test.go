package latest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// shown returns all rows of latest, such as "a=1", in order.
func (w *world) shown() (got []string) {
	for _, file := range w.files() {
		w.survey(file.Object, func(e *tablefile.Event) {
			got = append(got, fmt.Sprintf("%s=%s", e.Key, strings.TrimSuffix(strings.TrimPrefix(string(e.Value), `{"f0":`), "}")))
		})
	}
	slices.Sort(got)
	return got
}

func (w *world) expect(after string, want ...string) {
	w.t.Helper()
	if got := w.shown(); !slices.Equal(got, want) {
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
	w.deleteFarRecords(4)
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

// expectFailure takes the way out that the message gives, after which latest is what the table has.
func (w *world) expectFailure(cause string) {
	w.t.Helper()
	w.expectCannotTell(cause)
	w.set(topic.TableLatest, "false")
	w.set(topic.TableLatest, "true")
	w.check("a new start")
	w.loseKey()
	w.check("a rebuild after that")
}

// expectCannotTell wants no load to succeed, while latest is made again or afterwards.
func (w *world) expectCannotTell(cause string) {
	w.t.Helper()
	var err error
	for range 20 {
		if _, err = w.loader.Latest(w.t.Context(), w.x.ID); err == nil {
			w.t.Fatal("it is loaded")
		}
		time.Sleep(100 * time.Millisecond)
	}
	if says := err.Error(); !strings.Contains(says, cause) || !strings.Contains(says, "switch table.latest off and on") {
		w.t.Fatalf("the load says %v", err)
	}
}

func (w *world) loseFloors() {
	for _, object := range w.Store.Objects(index.FloorFolder(w.x.ID)) {
		w.Must(w.Store.Delete(w.t.Context(), object.Name))
	}
}

// deleteFarRecords has all partitions but the first band's lose their first offsets.
func (w *world) deleteFarRecords(start record.Offset) {
	starts := map[int32]record.Offset{}
	for _, chain := range must(w.pages.Chains(w.t.Context(), w.Table(w.x).Root)) {
		for i := range chain.Ends {
			if chain.FirstPartition > 0 {
				starts[chain.FirstPartition+int32(i)] = start
			}
		}
	}
	deleter := expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Index: w.pages}
	must(deleter.DeleteRecords(w.t.Context(), w.x.ID, starts))
}

func (w *world) hasTombstone() bool {
	return slices.ContainsFunc(w.events(), isTombstone)
}

func isTombstone(e tablefile.Event) bool { return e.Key != nil && e.Value == nil }

func (w *world) removeTombstones() {
	w.drop(hole.Compacted, func(e *tablefile.Event) bool { return isTombstone(*e) })
}

func TestADeletedKeyStaysAwayThoughTheFloorIsLostWithItsKey(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		stop := w.orphan()
		stop()
		w.loseFloors()
		w.loseKey()
		w.start(w.Catalog, w.Store, 1<<20)
		time.Sleep(time.Minute)
		w.expectFailure("lost or damaged")
	})
}

func TestLoadsResumeOnceNoRowIsFromBeforeTheLossOfTheFloorAndItsKey(t *testing.T) {
	tier.Slow(t)
	play(t, 1, far+1, func(w *world) {
		w.orphan()()
		w.loseFloors()
		w.loseKey()
		w.start(w.Catalog, w.Store, 1<<20)
		time.Sleep(maxReordering + time.Minute)
		w.put(0, "stays", 2)
		w.writeTo(0, "deleted", nil)
		w.produce(0)
		w.expectCannotTell("lost or damaged")
		w.loseKey()
		w.expectCannotTell("lost or damaged")

		w.put(0, "expired", 3)
		w.produce(0)
		w.expect("the last old row", "expired=3", "stays=2")

		// That uncovers a row which nothing vouches for.
		w.eraseRow("expired", 3)
		w.expectCannotTell("lost or damaged")
	})
}

func TestLoadsResumeByThemselvesAfterAllFloorsAreLost(t *testing.T) {
	tier.Slow(t)
	play(t, 1, far+1, func(w *world) {
		w.orphan()()
		w.loseFloors()
		w.loseKey()
		w.start(w.Catalog, w.Store, 1<<20)
		time.Sleep(2 * time.Minute)
		_, err := w.loader.Latest(w.t.Context(), w.x.ID)
		knownbug.Shows(w.t, err)
	})
}

func TestACheckReportsALostFloorThatFailsLoads(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		w.orphan()()
		w.loseFloors()
		w.loseKey()
		w.start(w.Catalog, w.Store, 1<<20)
		time.Sleep(time.Minute)
		w.expectCannotTell("lost or damaged")

		var verdict error
		report := must(check.Run(w.t.Context(), check.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Depth: check.Files}))
		if report.Violations == 0 {
			verdict = errors.New("the check finds nothing")
		}
		knownbug.Shows(w.t, verdict)
	})
}

func TestLatestReturnsByItselfAfterAllItsObjectsAreLost(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		w.orphan()()
		for _, object := range w.Store.Objects(index.ExtractFolder(w.x.ID)) {
			w.Must(w.Store.Delete(w.t.Context(), object.Name))
		}
		w.start(w.Catalog, w.Store, 1<<20)
		time.Sleep(time.Minute)
		w.expect("the loss", "stays=1")
		w.loseKey()
		w.expect("a rebuild", "stays=1")
	})
}

func TestATombstoneDoesNotLeaveBeforeLatestHasReadIt(t *testing.T) {
	for name, remove := range map[string]func(*world){
		"compaction": (*world).removeTombstones,
		"expiry":     func(w *world) { w.deleteFarRecords(3) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, far+1, func(w *world) {
				stop := w.start(w.Catalog, w.Store, 1<<20)
				w.put(0, "deleted", 1)
				w.put(0, "stays", 1)
				w.produce(0)
				w.expect("the start", "deleted=1", "stays=1")
				stop()
				w.keeper.Store(nil)

				w.writeTo(far, "deleted", nil)
				w.produce(0)
				remove(w)
				time.Sleep(time.Minute)
				w.start(w.Catalog, w.Store, 1<<20)
				w.expect("the restart", "stays=1")

				remove(w)
				time.Sleep(time.Minute)
				if w.hasTombstone() {
					w.t.Error("the tombstone never leaves")
				}
				w.loseKey()
				w.expect("the rebuild", "stays=1")
			})
		})
	}
}

func TestATombstoneDoesNotLeaveBeforeTheTableHasTheEarlierRowsOfALateBand(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		w.put(0, "deleted", 1)
		w.put(0, "stays", 1)
		w.writeTo(far, "deleted", nil)
		w.proposeOnly(index.BandOf(w.x.Shares()[len(w.x.Shares())-1].Lane))
		w.deleteFarRecords(3)
		time.Sleep(5 * time.Minute)

		w.produce(0)
		time.Sleep(time.Minute)
		if w.hasTombstone() {
			w.t.Error("the tombstone never leaves")
		}
		w.loseKey()
		w.expect("the rebuild", "stays=1")
	})
}

// The late band stands for a partition whose events wait behind an open transaction.
func TestAnEventLeavesInTimeAndTakesWithItTheRowsThatAreNotFoldedYet(t *testing.T) {
	for name, c := range map[string]struct {
		later  []byte
		remove func(*world)
	}{
		"a tombstone expires":           {nil, func(w *world) { w.deleteFarRecords(3) }},
		"a tombstone is compacted away": {nil, (*world).removeTombstones},
		"a later row expires":           {[]byte(`{"f0":2}`), func(w *world) { w.deleteFarRecords(3) }},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", isRestarted), func(t *testing.T) {
				play(t, 1, far+1, func(w *world) {
					stop := w.start(w.Catalog, w.Store, 1<<20)
					w.put(0, "gone", 1)
					w.put(0, "stays", 1)
					w.writeTo(far, "gone", c.later)
					w.proposeOnly(index.BandOf(w.x.Shares()[len(w.x.Shares())-1].Lane))
					time.Sleep(maxFoldWait)
					c.remove(w)
					if isRestarted {
						time.Sleep(time.Minute)
						stop()
						w.loseKey()
						w.start(w.Catalog, w.Store, 1<<20)
					}
					hasLeft := func() bool {
						return !slices.ContainsFunc(w.events(), func(e tablefile.Event) bool { return e.Key != nil })
					}
					for deadline := time.Now().Add(time.Minute); !hasLeft(); time.Sleep(50 * time.Millisecond) {
						if time.Now().After(deadline) {
							w.t.Fatal("it waits for the fold")
						}
					}

					w.produce(0)
					w.expect("the late rows", "stays=1")
					w.loseKey()
					w.expect("a rebuild", "stays=1")
				})
			})
		}
	}
}

// Burial runs beside the refreshes, and so can be overtaken by the very rows that it is to bury.
func TestALateRowIsNotShownWhileItsBurialIsUnderWay(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		stop := w.start(w.Catalog, w.Store, 1<<20)
		w.put(0, "deleted", 1)
		w.put(0, "stays", 1)
		w.writeTo(far, "deleted", nil)
		w.proposeOnly(index.BandOf(w.x.Shares()[len(w.x.Shares())-1].Lane))
		time.Sleep(maxFoldWait)
		w.deleteFarRecords(3)
		for w.hasTombstone() {
			time.Sleep(50 * time.Millisecond)
		}
		stop()
		w.produce(0)
		w.start(w.Catalog, w.Store, 1<<20)
		w.expect("the late rows", "stays=1")
	})
}

// Compaction dates a file by the hour of the rows that are left in it.
func TestATombstoneFromALaterHourThanItsFilesOtherRowsTakesItsKeyWithIt(t *testing.T) {
	tier.Slow(t)
	play(t, 1, far+1, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		w.put(far, "stays", 1)
		w.produce(0)
		time.Sleep(time.Hour)
		w.put(0, "deleted", 1)
		w.writeTo(far, "deleted", nil)
		w.produce(0)
		w.expect("the start", "stays=1")
		merged := w.mergeFarFiles()
		w.drop(hole.Compacted, func(e *tablefile.Event) bool { return e.Partition >= merged && e.Offset > 0 })
		w.loseKey()
		w.expect("the rebuild", "stays=1")
	})
}

// mergeFarFiles makes one file of the last band's, and returns that band's first partition.
func (w *world) mergeFarFiles() int32 {
	ctx, table := w.t.Context(), w.Table(w.x)
	band := slices.Max(table.Root.Bands())
	p := &index.Proposal{Band: band, Object: index.FileName(w.x.ID, w.Cluster.NewName())}
	var parts []written
	for file, err := range w.pages.Walk(ctx, table.Root, band, func(*index.Node) bool { return true }) {
		var whole piece
		w.Must(whole.open(must(w.Store.Get(ctx, must(file, err).Object, objstore.Whole))))
		parts = append(parts, written{footer: whole.footer, data: whole.data})
		p.Replaces = append(p.Replaces, file.Object)
	}
	merged := must(join(table.Layout, parts))
	p.Info = merged.info
	w.Must(w.Store.Put(ctx, p.Object, merged.file))
	w.Must(index.Propose(ctx, w.Cluster, w.Topics, []index.Offer{{Topic: w.x.ID, Proposal: p}}))
	w.awaitCommit()
	return p.Info.Runs[0].Partition
}

func TestARowThatIsOlderThanWhatHasLeftTakesThePlaceOfAnErasedOne(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		w.put(0, "deleted", 1)
		w.put(0, "moved", 1)
		w.put(far, "moved", 2)
		w.writeTo(far, "deleted", nil)
		w.produce(0)
		w.removeTombstones()
		w.eraseRow("moved", 2)
		w.expect("the erasure", "moved=1")
	})
}

// The tombstone is forgotten before the key is written again, so no key is seen to move.
func TestARowThatExpiresTakesWithItARowThatWasDeletedLongBeforeInAnotherPartition(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		w.put(0, "deleted", 1)
		w.writeTo(0, "deleted", nil)
		w.produce(0)
		time.Sleep(2 * tombstoneLife)
		w.put(0, "stays", 1)
		w.produce(0)
		w.expect("the tombstone", "stays=1")
		w.put(far, "deleted", 2)
		w.produce(0)
		w.expect("the new row", "deleted=2", "stays=1")
		w.deleteFarRecords(4)
		time.Sleep(time.Minute)
		w.expect("the expiry", "stays=1")

		w.erase(false, func(e *tablefile.Event) bool { return isTombstone(*e) })
		w.expect("the erasure of the tombstone", "stays=1")
	})
}

func TestRowsLeaveWhileLatestIsTooLargeAndItReturnsWithoutThem(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		w.compactWithoutRoom(func() { w.put(0, "deleted", 1) })
		w.expect("more memory", "stays=1")
	})
}

// An event that another has overtaken is found only by a view that has room.
func TestCapturedRowsLeaveWhileLatestIsTooLargeAndItThenSaysThatItCannotTell(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		w.compactWithoutRoom(func() { w.writeTo(0, "deleted", []byte(`{"f0":1,"op":"c","source":{"table":"a"}}`)) })
		w.expectFailure("could not read them")
	})
}

// compactWithoutRoom has the tombstone of a row come and go in another partition while latest is refused, and then gives it room.
func (w *world) compactWithoutRoom(writeRow func()) {
	stop := w.start(w.Catalog, w.Store, 1<<20)
	writeRow()
	w.put(0, "stays", 1)
	w.produce(0)
	w.expectKeys("the start", "deleted", "stays")
	stop()

	stop = w.start(w.Catalog, w.Store, 1)
	w.writeTo(far, "deleted", nil)
	w.produce(0)
	w.removeTombstones()
	if w.hasTombstone() {
		w.t.Error("compaction waits for a latest that is not kept up")
	}
	stop()
	w.loseKey()
	w.start(w.Catalog, w.Store, 1<<20)
}

func TestLoadsFailIfAFileIsLostThatHadToBeReadAsItLeft(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		w.put(0, "deleted", 1)
		w.writeTo(far, "deleted", nil)
		w.produce(0)
		w.expect("the start")
		for _, file := range must(w.keeper.Load().filesOf(w.t.Context(), w.Table(w.x).Root)) {
			if _, found := file.Run(far); found {
				w.Must(w.Store.Delete(w.t.Context(), file.Object))
			}
		}
		w.deleteFarRecords(2)
		time.Sleep(time.Minute)
		w.expectFailure("their file is gone")
	})
}

func TestALostFloorIsWrittenAgainOrElseLoadsFail(t *testing.T) {
	tier.Slow(t)
	play(t, 1, far+1, func(w *world) {
		stop := w.orphan()
		w.loseFloors()
		time.Sleep(time.Minute)
		w.loseKey()
		w.expect("the audit", "stays=1")

		stop()
		w.Must(w.Store.Put(w.t.Context(), index.FloorFolder(w.x.ID)+w.stored().Floor, []byte("?")))
		w.eraseRow("stays", 1)
		stop = w.start(w.Catalog, w.Store, 1<<20)
		w.expect("the damage")

		stop()
		w.loseFloors()
		w.Must(w.Store.Put(w.t.Context(), index.FloorFolder(w.x.ID)+w.stored().Floor, []byte("?")))
		w.loseKey()
		w.start(w.Catalog, w.Store, 1<<20)
		w.expectFailure("lost or damaged")
	})
}

func TestATopicWhoseKeysStayInTheirPartitionsWritesNoFloorForNewEventsAndOutlastsItsLoss(t *testing.T) {
	play(t, 1, 2, func(w *world) {
		stop := w.start(w.Catalog, w.Store, 1<<20)
		time.Sleep(time.Minute)
		w.put(0, "a", 1)
		w.put(1, "b", 1)
		w.put(0, "a", 2)
		w.writeTo(1, "b", nil)
		w.produce(0)
		w.expect("the start", "a=2")
		time.Sleep(time.Minute)
		if floors := w.Store.Objects(index.FloorFolder(w.x.ID)); len(floors) != 1 {
			w.t.Errorf("it has %v", floors)
		}
		w.drop(hole.Compacted, func(e *tablefile.Event) bool { return string(e.Key) == "b" })

		stop()
		w.loseFloors()
		w.start(w.Catalog, w.Store, 1<<20)
		time.Sleep(time.Minute)
		w.loseKey()
		w.expect("the rebuild", "a=2")
	})
}

// bury notes what some events take with them, if they are no longer in the table.
func (w *world) bury(before []tablefile.Event) {
	kept := map[string]bool{}
	for _, e := range w.events() {
		kept[rowOf(&e)] = true
	}
	departed := map[string]bool{}
	for _, e := range slices.Backward(before) {
		if departed[keyOf(&e)] {
			w.buried[rowOf(&e)] = true
		}
		if e.Key != nil && !kept[rowOf(&e)] {
			departed[keyOf(&e)] = true
		}
	}
}

// Here the table keeps rows whose successors have left, so the model has to remember those.
func TestEventsThatLeaveTakeTheirKeysEarlierRowsAndNoOthers(t *testing.T) {
	tier.Slow(t)
	departures := []step{
		{"the removal of some tombstones", 0, func(w *world) {
			// Compaction takes a tombstone only after its key's earlier events in the same partition.
			placeOf := func(e *tablefile.Event) string { return fmt.Sprint(e.Partition, keyOf(e)) }
			ends := map[string]record.Offset{}
			for _, e := range w.events() {
				if isTombstone(e) && w.random.IntN(2) == 0 {
					ends[placeOf(&e)] = e.Offset + 1
				}
			}
			w.drop(hole.Compacted, func(e *tablefile.Event) bool { return e.Offset < ends[placeOf(e)] })
		}},
		{"DeleteRecords in one band", time.Minute, func(w *world) {
			w.deleteFarRecords(must(w.pages.End(w.t.Context(), w.Table(w.x).Root, w.x.Partitions-1)) * 2 / 3)
		}},
	}
	others := slices.DeleteFunc(slices.Clone(steps), func(s step) bool {
		return s.name == "DeleteRecords" || strings.Contains(s.name, "while it was off")
	})
	others = append(others, step{"an erasure of many rows", 0, func(w *world) {
		w.erase(false, func(*tablefile.Event) bool { return w.random.IntN(2) == 0 })
	}})
	for _, seed := range seedsOr(0, 1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, seed, 2, func(w *world) {
				w.Create("padding", far)
				w.Must(w.Topics.Grow(w.t.Context(), w.x.ID, 4))
				w.x = w.Topics.Current().ByID(w.x.ID)
				w.buried = map[string]bool{}
				store := objstore.NewFaulty(w.Store, seed)
				store.SetFaults(objstore.Faults{FailBefore: 0.002, FailAfter: 0.002, MaxDelay: 200 * time.Millisecond})
				w.t.Cleanup(store.Wait)

				w.start(w.Catalog, store, 1<<20)
				for _, i := range slices.Concat(w.random.Perm(len(others)), w.random.Perm(len(others))) {
					stop := w.start(w.Catalog, store, 1<<20)
					w.produce(1 + w.random.IntN(3))
					before, departure := w.events(), departures[w.random.IntN(len(departures))]
					departure.do(w)
					time.Sleep(departure.settle)
					w.bury(before)
					others[i].do(w)
					stop()
					time.Sleep(others[i].settle)
					w.check(departure.name + " and " + others[i].name)
				}
				if len(w.buried) == 0 {
					w.t.Error("no row was buried")
				}
			})
		})
	}
}
