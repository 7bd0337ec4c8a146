package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/restore"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const salvageTopic = restore.SalvagePrefix + "1"

// restoreReadOnly loses the catalog, and starts the nodes on a restored one. It returns the account, and a way to accept that.
func (w *world) restoreReadOnly(t *testing.T, files ...*cataloglog.LogObject) (account string, accept func()) {
	w.end()
	w.catalog = catalog.NewMemory()
	w.link = w.catalog
	account = must(restore.Run(t.Context(), restore.Config{Catalog: w.catalog, Store: w.store, Bucket: bucket, Backups: files, Logger: slog.New(slog.DiscardHandler)}))
	t.Log(account)
	w.restartAll(w.nodes)
	time.Sleep(rejoinTime)
	return account, func() {
		member := must(cluster.VisitAnyLevel(t.Context(), w.catalog, w.store))
		must(0, restore.Accept(t.Context(), w.catalog, w.store, member.Identity().Restore))
		time.Sleep(rejoinTime)
	}
}

// endWithoutOffsetRecords stops all nodes once the catalog log has what those say.
func (w *world) endWithoutOffsetRecords(t *testing.T) {
	time.Sleep(2 * time.Minute)
	w.end()
	must(0, w.store.Delete(t.Context(), w.namesIn(t, groupstore.OffsetRecordFolder)...))
}

func (w *world) loseBackups(t *testing.T) {
	w.endWithoutOffsetRecords(t)
	must(0, w.store.Delete(t.Context(), w.logObjectNames(t)...))
}

func (w *world) flipABit(t *testing.T, objects ...string) {
	for _, object := range objects {
		data := slices.Clone(must(w.store.Get(t.Context(), object, objstore.Whole)))
		data[len(data)/2] ^= 1
		must(0, w.store.Delete(t.Context(), object))
		must(0, w.store.Put(t.Context(), object, data))
	}
}

func TestARestoreFromAFileSalvagesTheTransactionsThatItCannotTellOf(t *testing.T) {
	for _, file := range []string{"has no ledger", "has a ledger"} {
		t.Run(file, func(t *testing.T) {
			script(t, calm, func(t *testing.T, w *world) {
				w.create(topic.Spec{Name: "t", Partitions: 1})
				w.compactors()[0].process().kill()
				backup, shown, salvaged := must(cataloglog.Take(t.Context(), w.catalog)), "p", "a b c d"
				x := w.newTransactor(t, "x", 15*time.Minute)
				x.write("t", "a").commit()
				x.write("t", "b")
				if file == "has a ledger" {
					backup, shown, salvaged = must(cataloglog.Take(t.Context(), w.catalog)), "a p", "b c d"
				}
				x.commit()
				x.write("t", "c").commit()
				w.newTransactor(t, "later", time.Minute).write("t", "d").commit()
				must(0, w.kafkaClientFor(t).ProduceSync(t.Context(), &kgo.Record{Topic: "t", Value: []byte("p")}).FirstErr())
				w.loseBackups(t)

				account, accept := w.restoreReadOnly(t, backup)
				if left := len(strings.Fields(salvaged)); !strings.Contains(account, fmt.Sprint(left, " events are LEFT OUT")) {
					t.Errorf("the account does not count %d events", left)
				}
				w.wantRead(t, kgo.ReadCommitted(), "t", shown)
				accept()
				w.wantEverywhere(t, shown)
				w.wantRead(t, kgo.ReadCommitted(), salvageTopic, salvaged)
			})
		})
	}
}

func (w *world) kafkaClientFor(t *testing.T) *kgo.Client {
	client := must(kgo.NewClient(kgo.SeedBrokers(anyBroker+":"+kafkaPort), kgo.Dialer(w.dial)))
	t.Cleanup(client.Close)
	return client
}

func TestARestoreFromAFileTakesFromTableFilesWhatItsLedgerCannotTell(t *testing.T) {
	transactionScript(t, func(t *testing.T, w *world, x *transactor) {
		x.write("t", "a")
		w.newTransactor(t, "other", time.Minute).write("t", "b").abort()
		backup := must(cataloglog.Take(t.Context(), w.catalog))
		kept := map[string][]byte{}
		for _, name := range w.namesIn(t, segment.Folder) {
			kept[name] = must(w.store.Get(t.Context(), name, objstore.Whole))
		}
		x.commit()
		w.wantEverywhere(t, "a")
		w.loseBackups(t)
		for name, data := range kept {
			must(0, w.store.Delete(t.Context(), name))
			must(0, w.store.Put(t.Context(), name, data)) // as if the sweep had been slow
		}

		_, accept := w.restoreReadOnly(t, backup)
		accept()
		w.wantEverywhere(t, "a")
	})
}

func TestARestoreAbortsNothingWhileTheLedgerIsWhole(t *testing.T) {
	for name, before := range map[string]func(*testing.T, *world) []*cataloglog.LogObject{
		"an older log object is damaged": func(t *testing.T, w *world) []*cataloglog.LogObject {
			w.compactors()[0].process().kill() // whose backups would replace it within seconds
			time.Sleep(2 * time.Minute)
			older := w.logObjectNames(t)
			w.create(topic.Spec{Name: "one", Partitions: 1})
			time.Sleep(2 * time.Second)
			damaged := slices.DeleteFunc(w.logObjectNames(t), func(name string) bool { return slices.Contains(older, name) })
			for _, name := range []string{"two", "three"} {
				w.create(topic.Spec{Name: name, Partitions: 1})
				time.Sleep(2 * time.Second)
			}
			w.flipABit(t, damaged...)
			return nil
		},
		"an older offset record is damaged": func(t *testing.T, w *world) []*cataloglog.LogObject {
			record := w.namesIn(t, groupstore.OffsetRecordFolder)[0]
			time.Sleep(2 * time.Minute)
			w.create(topic.Spec{Name: "one", Partitions: 1})
			time.Sleep(2 * time.Second)
			must(0, w.store.Put(t.Context(), record, []byte("damaged, and missed by the sweep")))
			return nil
		},
		"a file is given besides": func(t *testing.T, w *world) []*cataloglog.LogObject {
			file := must(cataloglog.Take(t.Context(), w.catalog))
			w.create(topic.Spec{Name: "one", Partitions: 1})
			time.Sleep(2 * time.Second)
			return []*cataloglog.LogObject{file}
		},
		"a quiet cluster has just uploaded a fold": func(t *testing.T, w *world) []*cataloglog.LogObject {
			w.create(topic.Spec{Name: "one", Partitions: 1})
			time.Sleep(3 * time.Minute)
			uploaded := make(chan struct{})
			p := w.compactors()[0].process()
			p.store.SetHook(func(ctx context.Context, c objstore.Call, do func() error) error {
				err := do()
				if c.Op == objstore.OpPut && strings.HasSuffix(c.Name, ".parquet") {
					close(uploaded)
					sleep(ctx, time.Hour)
					return errDead
				}
				return err
			})
			must(0, w.kafkaClientFor(t).ProduceSync(t.Context(), &kgo.Record{Topic: "one", Value: []byte("p")}).FirstErr())
			<-uploaded
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			transactionScript(t, func(t *testing.T, w *world, x *transactor) {
				x.write("t", "a", "b").stage(2)
				_, accept := w.restoreReadOnly(t, before(t, w)...)
				accept()
				x.commit()
				w.wantEverywhere(t, "a b")
				w.wantGroupOffset(t, 2, nil)
			})
		})
	}
}

func TestARestoreFencesAllWhenItsNewestLogObjectsCannotBeRead(t *testing.T) {
	transactionScript(t, func(t *testing.T, w *world, x *transactor) {
		w.compactors()[0].process().kill()
		x.write("t", "a")
		backup := must(cataloglog.Take(t.Context(), w.catalog))
		x.commit()
		w.endWithoutOffsetRecords(t)
		w.flipABit(t, w.logObjectNames(t)...)
		_, _, err := cataloglog.Put(t.Context(), w.store, backup)
		must(0, err)

		_, accept := w.restoreReadOnly(t)
		accept()
		x.end(true, kerr.ProducerFenced)
		w.wantRead(t, kgo.ReadCommitted(), salvageTopic, "a")
	})
}

func TestARestoreFromAFileGivesOutNoOffsetOfAFileWithoutRows(t *testing.T) {
	transactionScript(t, func(t *testing.T, w *world, x *transactor) {
		backup := must(cataloglog.Take(t.Context(), w.catalog))
		x.write("t", "a", "b", "c").abort()
		time.Sleep(5 * time.Minute) // for the sweep to take their segments
		w.loseBackups(t)

		_, accept := w.restoreReadOnly(t, backup)
		accept()
		event := &kgo.Record{Topic: "t", Value: []byte("d")}
		must(0, w.kafkaClientFor(t).ProduceSync(t.Context(), event).FirstErr())
		if event.Offset < 3 {
			t.Errorf("offset %d is given out again", event.Offset)
		}
		w.wantEverywhere(t, "d")
	})
}

// The order ends in the middle of a block.
func TestARestoreBesideAnErasureKeepsTheRestOfItsBlock(t *testing.T) {
	withClerk(t, time.Minute, uncompacted, func(c *clerk) {
		c.compactors()[0].process().kill()
		c.write("a=1 P=1 b=1 c=1")
		c.order()
		c.write("d=1")
		_, accept := c.restoreReadOnly(c.t)
		c.expect("0:a=1 2:b=1 3:c=1 4:d=1")
		accept()
		c.expect("0:a=1 2:b=1 3:c=1 4:d=1")
	})
}

// Another producer's events come before the transaction's in their block.
func TestARestoreBesideAnErasureKeepsTheWholeBlockOfAnOpenTransaction(t *testing.T) {
	withClerk(t, time.Minute, uncompacted, func(c *clerk) {
		ctx := c.t.Context()
		c.compactors()[0].process().kill()
		plain := c.newClient(kgo.DisableIdempotentWrite(), kgo.MaxProduceRequestsInflightPerBroker(100), kgo.ProducerLinger(0))
		defer plain.Close()
		open := c.newClient(kgo.TransactionalID("open"), kgo.TransactionTimeout(15*time.Minute))
		defer open.Close()
		must(0, open.BeginTransaction())
		const others = 400
		for i := range others {
			plain.Produce(ctx, &kgo.Record{Topic: ledgerTopic, Value: []byte("a")}, nil)
			if i == others/4 {
				open.Produce(ctx, &kgo.Record{Topic: ledgerTopic, Value: []byte("a")}, nil)
			}
			time.Sleep(5 * time.Millisecond)
		}
		must(0, errors.Join(plain.Flush(ctx), open.Flush(ctx)))
		c.write("P=1")
		erasing := c.order()

		_, accept := c.restoreReadOnly(c.t)
		accept()
		must(0, open.EndTransaction(ctx, kgo.TryCommit))
		c.await(erasing, erasure.Hidden)
		c.wantRead(c.t, kgo.ReadCommitted(), ledgerTopic, "a"+strings.Repeat(" a", others))
	})
}
