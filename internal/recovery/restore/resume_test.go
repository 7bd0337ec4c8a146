package restore

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/node/migrate"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/test/knownbug"
)

func (w *world) sweepLog() {
	w.Pass(2)
	cfg := gc.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Record: w.recorder.Record, RecordHorizon: w.recorder.RecordHorizon, Logger: quiet}
	w.Must(gc.New(cfg).SweepLog(w.ctx))
}

// passASlowWriter has two segments committed in the other order than their own claims say.
func (w *world) passASlowWriter() {
	_, slow := w.Upload(w.a)
	_, quick := w.Upload(w.a)
	w.Must(quick())
	w.Must(slow())
}

func TestARestoreFromAnOldFileBringsBackTheUnfoldedTail(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"one term":      func(*world) {},
		"a slow writer": (*world).passASlowWriter,
		"a table that lags": func(w *world) {
			w.Produce(w.b)
			w.fold(w.b)
			w.sweepLog()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				file, _ := w.fileThatTheSweepOvertakes()
				w.Produce(w.a, w.b)
				w.fold(w.a)
				w.Produce(w.a, w.b)
				meanwhile(w)
				w.Produce(w.a, w.b)
				before := w.consume()

				account := w.restoreFromFile(file)
				if after := w.consume(); !reflect.DeepEqual(before, after) {
					t.Fatalf("%v are lost, and %d events are salvaged:\n%s", after.lost(t, before.events), len(after.salvaged), account)
				}
				w.wantAllBack(before)
			})
		})
	}
}

func TestARestoreFromAnOldFileTakesNoClaimThatWasCut(t *testing.T) {
	for name, cut := range map[string]func(*world){
		"and never committed": func(w *world) {
			w.Upload(w.a)
			w.Produce(w.a)
		},
		"by hidden terms, after which the offsets join up": func(w *world) {
			w.passASlowWriter()
			w.Pass(unsweptGenerations)
			w.sweepLog()
			w.Produce(w.a)
		},
		"by a term whose late claims are lost": func(w *world) {
			w.passASlowWriter()
			for _, object := range w.Store.Objects(segment.Folder) {
				if segment.IsLate(object.Name) {
					w.Must(w.Store.Delete(w.ctx, object.Name))
				}
			}
			w.Pass(unsweptGenerations)
			w.sweepLog()
			w.Produce(w.a)
		},
		"by a term that a quick sweep has folded away": func(w *world) {
			_, commit := w.Upload(w.a)
			w.Produce(w.b)
			w.Must(commit())
			w.fold(w.b)
			w.sweepLog()
		},
		"by a term that the sweep has hidden": func(w *world) {
			w.passASlowWriter()
			w.Pass(unsweptGenerations)
			w.sweepLog()
			w.Must(w.Store.Put(w.ctx, segment.Name(w.Cluster.NewName()), segment.AppendTrailer(nil, nil)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				file, _ := w.fileThatTheSweepOvertakes()
				cut(w)
				before := w.consume()
				w.restoreFromFile(file)
				after := w.consume()
				for at, value := range after.events {
					if before.events[at] != value {
						t.Errorf("%v had %q, and now has %q", at, before.events[at], value)
					}
				}
				w.Must(after.nowhere(t, before))
			})
		})
	}
}

func TestARestoreFromAnOldFileKeepsTheEventsFromJustBeforeARestart(t *testing.T) {
	for name, lastOfTerm := range map[string]func(*world){
		"one claim": func(w *world) { w.Produce(w.a) },
		"two at once": func(w *world) {
			_, first := w.Upload(w.a)
			_, second := w.Upload(w.a)
			w.Must(first())
			w.Must(second())
		},
		"one whose witness is swept": func(w *world) {
			w.Produce(w.a)
			w.Produce(w.b)
			w.fold(w.b)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				file, _ := w.fileThatTheSweepOvertakes()
				for range 2 {
					lastOfTerm(w)
					w.commitEntries(lane.Band(0).Opener(w.newest(0), 1, 0))
				}
				w.Pass(unsweptGenerations)
				w.sweepLog()
				w.Produce(w.a)
				before := w.consume()

				account := w.restoreFromFile(file)
				if after := w.consume(); !reflect.DeepEqual(before, after) {
					t.Fatalf("%v are lost, and %d events are salvaged:\n%s", after.lost(t, before.events), len(after.salvaged), account)
				}
				w.wantAllBack(before)
			})
		})
	}
}

// lostAfterASweep returns an error if a restore from an old file does not bring back what was consumed.
func (w *world) lostAfterASweep(write func()) error {
	w.Witnesses = true
	return w.lostWithAnyClaims(write)
}

func (w *world) lostWithAnyClaims(write func()) error {
	file, _ := w.fileThatTheSweepOvertakes()
	write()
	w.Pass(unsweptGenerations)
	w.sweepLog()
	w.Produce(w.a)
	before := w.consume()

	w.restoreFromFile(file)
	if after := w.consume(); !reflect.DeepEqual(before.events, after.events) {
		return fmt.Errorf("there were %v, and there are %v", before.events, after.events)
	}
	return nil
}

func TestARestoreFromAnOldFileKeepsTheEventsOfASlowWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.Must(w.lostAfterASweep(w.passASlowWriter))
	})
}

func TestARestoreFromAnOldFileKeepsASlowWritersEventsOfLevel4(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.Must(w.lostWithAnyClaims(func() {
			w.passASlowWriter()
			w.sweepLateClaims()
			w.migrate()
		}))
	})
}

func TestTheOrderThatAMigrationRecordsHasSpillsAndOutlivesFoldsAndRestores(t *testing.T) {
	for name, play := range map[string]func(*world){
		"spilled": func(w *world) {
			w.Checkpoint(0)
			w.Produce(w.a)
			w.Checkpoint(0)
			w.migrate()
		},
		"folded since": func(w *world) {
			w.migrate()
			w.fold(w.a)
		},
		"migrated twice": func(w *world) {
			w.migrate()
			w.migrate()
		},
		"restored before": func(w *world) {
			w.record()
			w.restore()
			w.recorder = w.newRecorder()
			w.migrate()
		},
		"restored since": func(w *world) {
			w.migrate()
			w.restore()
			w.recorder = w.newRecorder()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				w.Must(w.lostWithAnyClaims(func() {
					w.passASlowWriter()
					w.sweepLateClaims()
					play(w)
					w.Witnesses = true
				}))
				w.wantSound()
			})
		})
	}
}

// The two orders leave the same bucket.
func TestARestoreFromAnOldFileKeepsASlowWritersEventsInABucketThatWasNeverUpgraded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		knownbug.Shows(t, w.lostWithAnyClaims(func() {
			w.passASlowWriter()
			w.sweepLateClaims()
		}))
	})
}

// sweepLateClaims does what the sweep of level 4 did at the horizon.
func (w *world) sweepLateClaims() {
	for _, object := range w.Store.Objects(segment.Folder) {
		if strings.Contains(object.Name, "-late") {
			w.Must(w.Store.Delete(w.ctx, object.Name))
		}
	}
}

// migrate runs the steps that follow the pause of an upgrade from level 4.
func (w *world) migrate() {
	member := must(backup.VisitAnyLevel(w.ctx, w.Catalog, w.Store))
	must(member.ReadUpgrade(w.ctx))
	w.Must(member.SetUpgrade(w.ctx, cluster.Upgrade{From: firstWithBands, Stage: cluster.Finishing}))
	w.Must(migrate.Finish(w.ctx, migrate.Config{Cluster: member, Store: w.Store, Logger: quiet}))
}

func TestATermsFirstSegmentIsSweptOnceTheEventsBeforeItAreFolded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.Produce(w.a)
		w.commitEntries(lane.Band(0).Opener(w.newest(0), 1, 0))
		first, second := w.Produce(w.b), w.Produce(w.b)
		w.fold(w.b)
		w.sweepLog()
		if len(w.Store.Objects(first)) == 0 || len(w.Store.Objects(second)) > 0 {
			t.Errorf("while a table lags, %v are left", w.Store.Objects(segment.Folder))
		}
		w.fold(w.a)
		w.sweepLog()
		if left := w.Store.Objects(first); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
	})
}

func TestLateClaimsAreSweptOnceTheirEventsAreFolded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.passASlowWriter()
		w.fold(w.a, w.b)
		w.Pass(unsweptGenerations)
		w.Produce(w.a)
		w.sweepLog()
		if left := w.Store.Objects(segment.Folder); len(left) != 1 {
			t.Errorf("%v are left", left)
		}
	})
}

// Only the next term's first claim tells this from a lost late claim that put them the other way round.
func TestARestoreFromAnOldFileKeepsATermsLastTwoSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.Must(w.lostAfterASweep(func() {
			_, first := w.Upload(w.a)
			_, second := w.Upload(w.a)
			w.Must(first())
			w.Must(second())
			w.commitEntries(lane.Band(0).Opener(w.newest(0), 1, 0))
			w.Produce(w.b)
			w.fold(w.b)
		}))
	})
}

func TestARestoreFromAFileFromBeforeAnotherRestoreBringsBackTheUnfoldedTail(t *testing.T) {
	for _, folds := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			file, _ := w.fileThatTheSweepOvertakes()
			w.Produce(w.a, w.b)
			for range 2 {
				w.restore()
				w.Produce(w.a, w.b)
				if folds {
					w.fold(w.a)
				}
			}
			w.Produce(w.a, w.b)
			before := w.consume()

			account := w.restoreFromFile(file)
			if after := w.consume(); !reflect.DeepEqual(before, after) {
				t.Fatalf("%v are lost, and %d events are salvaged:\n%s", after.lost(t, before.events), len(after.salvaged), account)
			}
			w.wantAllBack(before)
		})
	}
}

func TestASecondRestoreFromAFileKeepsTheTailThoughTheFirstMadeATopicAgain(t *testing.T) {
	for _, isSameFile := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			file, _ := w.fileThatTheSweepOvertakes()
			// The first restore knows nothing of this topic, and gives its slots to the next.
			unfiled := w.Create("unfiled", 2*lane.Slots)
			late := w.Create("late", 2)
			w.Produce(late)
			w.fold(late)
			newer := must(cataloglog.Take(w.ctx, w.Catalog))
			w.restoreFromFile(file)
			w.Produce(w.a, w.b)
			w.Produce(w.Topics.Current().ByID(late.ID))
			before := w.consume()

			if !isSameFile {
				file = newer
			}
			account := w.restoreFromFile(file)
			after := w.consume()
			for at, value := range before.events {
				if (at.topic == w.a.Name || at.topic == w.b.Name) && after.events[at] != value {
					t.Fatalf("%v had %q, and now has %q:\n%s", at, value, after.events[at], account)
				}
			}
			for at := range after.events {
				if at.topic == unfiled.Name {
					t.Errorf("%v has another topic's event", at)
				}
			}
		})
	}
}

func TestARestoreFromANewerFileKnowsThatAPartitionHasMoved(t *testing.T) {
	for _, c := range []struct{ revived, restoreBetween bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		synctest.Test(t, func(t *testing.T) {
			const partitions = 2 * lane.Slots
			w := newWorld(t)
			older := must(cataloglog.Take(w.ctx, w.Catalog))
			if c.revived {
				w.Create("idle", 3*lane.Slots) // or the partitions are made again in their own slots
			}
			w.Must(w.Topics.Grow(w.ctx, w.a.ID, partitions))
			if c.revived {
				w.Produce(w.Topics.Current().ByID(w.a.ID))
				w.fold(w.Topics.Current().ByID(w.a.ID))
			}
			newer := must(cataloglog.Take(w.ctx, w.Catalog))

			w.restoreFromFile(older)
			var salaries *topic.Topic
			if !c.revived {
				salaries = w.Create("salaries", partitions)
				w.Must(w.Topics.Grow(w.ctx, w.a.ID, partitions))
			}
			if c.restoreBetween {
				w.recorder = w.newRecorder()
				w.record()
				w.restore()
			}
			if salaries != nil {
				w.Produce(salaries)
			}
			for range 3 {
				w.Produce(w.Topics.Current().ByID(w.a.ID))
			}
			before := w.consume()

			w.restoreFromFile(newer)
			after := w.consume()
			for at, value := range after.events {
				if at.topic == w.a.Name && before.events[at] != value {
					t.Errorf("%+v: %v had %q, and now has %q", c, at, before.events[at], value)
					break
				}
			}
			for at, end := range before.ends {
				if at.topic == w.a.Name && after.ends[at] < end {
					t.Errorf("%+v: %v ended at %d, and goes on from %d", c, at, end, after.ends[at])
					break
				}
			}
		})
	}
}
