package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func (w *world) namesIn(t *testing.T, folder string) (names []string) {
	for object, err := range w.store.List(t.Context(), folder) {
		if !chain.IsFence(must(object, err)) {
			names = append(names, object.Name)
		}
	}
	return names
}

// writeAlone returns the copies of the segment that an event of "t" is in.
func (x *transactor) writeAlone(value string) []string {
	before := x.w.namesIn(x.t, segment.Folder)
	x.write("t", value)
	time.Sleep(time.Second)
	return slices.DeleteFunc(x.w.namesIn(x.t, segment.Folder), func(name string) bool { return slices.Contains(before, name) || segment.IsLate(name) })
}

// wantRepair runs one, which must leave so many violations and name so many lost events.
func (w *world) wantRepair(t *testing.T, acceptLoss bool, violations int, lost int64) *repair.Report {
	t.Helper()
	report := must(repair.Run(t.Context(), repair.Config{Catalog: w.catalog, Store: w.store, Bucket: bucket, AcceptLoss: acceptLoss}))
	if report.Violations != violations || report.LostEvents != lost {
		t.Errorf("want %d violations and %d lost events:\n%s", violations, lost, report.Summary())
	}
	return report
}

// wantAfterRestart looks through brokers that have nothing in memory.
func (w *world) wantAfterRestart(t *testing.T, want string) {
	t.Helper()
	w.restartAll(w.nodes)
	time.Sleep(rejoinTime)
	w.wantEverywhere(t, want)
}

// keepOnlyATwin gives a segment a copy under a name that no entry has, and deletes the others.
func (w *world) keepOnlyATwin(t *testing.T, copies []string) {
	names := segment.OtherNames(copies[0])
	twin := names[slices.IndexFunc(names, func(name string) bool { return !slices.Contains(copies, name) })]
	must(0, w.store.Put(t.Context(), twin, must(w.store.Get(t.Context(), copies[0], objstore.Whole))))
	must(0, w.store.Delete(t.Context(), copies...))
}

func TestARepairWaitsForAnOpenTransactionWhoseEventsAreSafe(t *testing.T) {
	transactionScript(t, func(t *testing.T, w *world, x *transactor) {
		w.compactors()[0].process().kill()
		w.keepOnlyATwin(t, x.writeAlone("a"))
		x.write("t", "b")
		w.wantRepair(t, true, 1, 0)

		x.commit()
		w.wantRepair(t, false, 0, 0)
		w.wantAfterRestart(t, "a b")
	})
}

func TestAcceptingALossAbortsTheOpenTransactionThatItIsInAndNoOther(t *testing.T) {
	for _, brokers := range []string{"running", "stopped"} {
		t.Run(brokers, func(t *testing.T) {
			transactionScript(t, func(t *testing.T, w *world, x *transactor) {
				x.write("t", "a").commit()
				lost := x.writeAlone("b")
				x.write("t", "c").stage(1)
				other := w.newTransactor(t, "other", 15*time.Minute).write("t", "d")
				must(0, w.store.Delete(t.Context(), lost...))
				if brokers == "stopped" {
					w.end()
				}

				if aborts := w.wantRepair(t, false, 1, 1).Aborts; len(aborts) != 1 || aborts[0].Accepted {
					t.Errorf("a plain repair says %v", aborts)
				}
				if aborts := w.wantRepair(t, true, 0, 0).Aborts; len(aborts) != 1 || aborts[0].TransactionalID != "x" || !aborts[0].Accepted {
					t.Errorf("the repair says %v", aborts)
				}
				w.restartAll(w.nodes)
				time.Sleep(rejoinTime)
				x.end(true, kerr.ProducerFenced)
				other.commit()
				w.wantEverywhere(t, "a d")
				w.wantGroupOffset(t, -1, nil)
			})
		})
	}
}

func TestALossBehindAnOpenTransactionWaitsForIt(t *testing.T) {
	transactionScript(t, func(t *testing.T, w *world, x *transactor) {
		w.compactors()[0].process().kill()
		x.write("t", "a")
		other := w.newTransactor(t, "other", 15*time.Minute)
		lost := other.writeAlone("b")
		other.commit()
		must(0, w.store.Delete(t.Context(), lost...))
		w.wantRepair(t, true, 2, 1)

		x.commit()
		w.wantRepair(t, true, 0, 1)
		w.wantAfterRestart(t, "a")
	})
}

func TestARepairPassesAnAbortedTransactionAndLosesNothingWithOne(t *testing.T) {
	transactionScript(t, func(t *testing.T, w *world, x *transactor) {
		w.compactors()[0].process().kill()
		lost := x.writeAlone("a")
		x.commit()
		x.write("t", "b").abort()
		lost = append(lost, x.writeAlone("c")...)
		x.commit()
		lost = append(lost, x.writeAlone("d")...)
		x.abort()
		x.write("t", "e").commit()
		must(0, w.store.Delete(t.Context(), lost...))

		w.wantRepair(t, true, 0, 2)
		w.wantAfterRestart(t, "e")
	})
}

func (w *world) spills(t *testing.T) (objects []string) {
	for _, spill := range must(lane.Log{Catalog: w.catalog}.ReadCheckpoint(t.Context(), 0)).Spills {
		objects = append(objects, spill.Object, cataloglog.CopyOf(spill).Object)
	}
	if len(objects) == 0 {
		t.Fatal("the lane has no spill")
	}
	return objects
}

func TestARepairOfALostSpillWaitsForAnOpenTransaction(t *testing.T) {
	transactionScript(t, func(t *testing.T, w *world, x *transactor) {
		w.compactors()[0].process().kill()
		values := strings.Fields("a b c d e f g h")
		x.write("t", values...)
		time.Sleep(10 * time.Second)
		must(0, w.store.Delete(t.Context(), w.spills(t)...))

		report := must(repair.Run(t.Context(), repair.Config{Catalog: w.catalog, Store: w.store, Bucket: bucket, AcceptLoss: true}))
		if report.LostEvents > 0 || len(report.Aborts) > 0 {
			t.Errorf("every entry is in the catalog log, but the repair says:\n%s", report.Summary())
		}
		x.commit()
		w.wantRepair(t, false, 0, 0)
		w.wantAfterRestart(t, strings.Join(values, " "))
	})
}

func TestAcceptingTheLossOfEntriesAbortsWhatWasOpenInTheirPartition(t *testing.T) {
	transactionScript(t, func(t *testing.T, w *world, x *transactor) {
		w.compactors()[0].process().kill()
		x.writeAlone("a")
		first := w.namesIn(t, segment.Folder) // with any late claim
		x.write("t", strings.Fields("b c d e f g h")...)
		time.Sleep(10 * time.Second)
		w.end()
		for _, folder := range []string{lane.Folder, cataloglog.Folder, cataloglog.SpillFolder} {
			must(0, w.store.Delete(t.Context(), w.namesIn(t, folder)...))
		}
		must(0, w.store.Delete(t.Context(), first...))

		report := must(repair.Run(t.Context(), repair.Config{Catalog: w.catalog, Store: w.store, Bucket: bucket, AcceptLoss: true}))
		if p := must(txn.Read(t.Context(), w.catalog)).ByName("x"); p.Open || p.Last != lane.Aborted || report.LostEvents == 0 {
			t.Errorf("the transaction is %+v after:\n%s", p, report.Summary())
		}
	})
}

// awaitForgetting returns once the ledger knows nothing of the transactions of "x" so far.
func (w *world) awaitForgetting(t *testing.T) {
	time.Sleep(20 * time.Minute)
	if p := must(txn.Read(t.Context(), w.catalog)).ByName("x"); p.Floor != p.Number {
		t.Fatalf("the ledger still has %+v", p)
	}
}

func TestARepairUsesTheSegmentsThatARestoreKeptAfterTheLedgerHasForgottenThem(t *testing.T) {
	transactionScript(t, func(t *testing.T, w *world, x *transactor) {
		w.compactors()[0].process().kill()
		x.write("t", "a").commit()
		x.write("t", "b").abort()
		x.write("t", "c").commit()
		x.write("t", "d").abort()
		w.restoreWithout(t, func(string) bool { return false })
		w.restartAll(w.nodes)
		w.awaitForgetting(t)

		must(0, w.store.Delete(t.Context(), w.wantRows(t, "tables", "t", "a c")...))
		w.wantRepair(t, false, 0, 0)
		w.wantAfterRestart(t, "a c")
	})
}

// These are all open during the restore, so only the number of the file's holes tells of them.
func TestARepairTakesAForgottenTransactionForNeitherCommittedNorAborted(t *testing.T) {
	for name, c := range map[string]struct {
		committed string
		inDoubt   bool
	}{"the holes tell": {"a b", false}, "nothing tells": {"a", true}} {
		t.Run(name, func(t *testing.T) {
			transactionScript(t, func(t *testing.T, w *world, x *transactor) {
				other := w.newTransactor(t, "other", 15*time.Minute).write("t", "z")
				x.write("t", strings.Fields(c.committed)...)
				w.restoreWithout(t, func(string) bool { return false })
				w.restartAll(w.nodes)
				time.Sleep(rejoinTime)
				x.commit()
				other.abort()
				x.add("t")
				x.abort()
				w.awaitForgetting(t)

				must(0, w.store.Delete(t.Context(), w.wantRows(t, "tables", "t", c.committed)...))
				if !c.inDoubt {
					w.wantRepair(t, false, 0, 0)
					w.wantAfterRestart(t, c.committed)
				} else if lost := w.wantRepair(t, false, 1, 1).Lost; len(lost) != 1 || !lost[0].InDoubt {
					t.Errorf("the repair says %+v", lost)
				}
			})
		})
	}
}
