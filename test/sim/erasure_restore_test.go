package sim

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/restore"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func (c *clerk) backUp() *cataloglog.LogObject {
	time.Sleep(30 * time.Second)
	return must(cataloglog.Take(c.t.Context(), c.catalog))
}

// restoreFrom loses the catalog and all newer log objects. Only brokers run afterwards, so nothing is erased a second time.
func (c *clerk) restoreFrom(old *cataloglog.LogObject) {
	c.end()
	for _, logObject := range c.store.Objects(cataloglog.Folder) {
		must(0, c.store.Delete(c.t.Context(), logObject.Name))
	}
	must(c.tryToRestore(old))
	c.acceptRestore()
}

// tryToRestore loses the catalog of a cluster that has stopped.
func (c *clerk) tryToRestore(backups ...*cataloglog.LogObject) (string, error) {
	c.catalog = catalog.NewMemory()
	c.link = c.catalog
	return restore.Run(c.t.Context(), restore.Config{
		Catalog: c.catalog, Store: c.store, Bucket: bucket, Backups: backups, UnknownTopics: c.unknownTopics, Logger: slog.New(slog.DiscardHandler),
	})
}

func (c *clerk) acceptRestore() {
	ctx := c.t.Context()
	must(0, restore.Accept(ctx, c.catalog, c.store, must(cluster.VisitAnyLevel(ctx, c.catalog, c.store)).Identity().Restore))
	c.restartAll(c.brokers())
	time.Sleep(rejoinTime)
}

func (c *clerk) objects() (objects []string) {
	for _, file := range c.files() {
		if file.HasObject() {
			objects = append(objects, file.Object)
		}
	}
	return objects
}

func TestAnErasureOutlastsARestoreFromABackupThatIsOlder(t *testing.T) {
	withClerk(t, time.Minute, uncompacted, func(c *clerk) {
		c.write("a=1 P=1 b=1")
		old := c.backUp()
		c.write("P=2 c=1")
		r := c.await(c.order(), erasure.Hidden)
		c.restoreFrom(old)
		c.expect("0:a=1 2:b=1 4:c=1")

		c.restartAll(c.compactors())
		c.requireHeldUp(r, erasure.Hidden, "--release-segments")
		must(0, restore.Release(c.t.Context(), c.catalog, c.store))
		c.await(r, erasure.Gone)
		c.expect("0:a=1 2:b=1 4:c=1")
	})
}

// No compactor runs, so none puts the erasure into the catalog again.
func TestBrokersKnowOfAnErasureThatTheRestoredCatalogLacks(t *testing.T) {
	withClerk(t, time.Minute, uncompacted, func(c *clerk) {
		ctx := c.t.Context()
		c.write("a=1 P=1")
		old := c.backUp()
		r := c.order()
		c.restoreFrom(old)
		if got, err := c.Receipt(ctx, r.ID); got != r {
			c.t.Errorf("its receipt is %+v, %v; want %+v", got, err, r)
		}
		if got, err := c.List(ctx); len(got) != 1 || got[0] != r {
			c.t.Errorf("the list is %+v, %v; want %+v", got, err, r)
		}
		if got, err := c.Receipt(ctx, r.ID+"0"); err == nil {
			c.t.Errorf("another id has the receipt %+v", got)
		}
		if got, err := c.eraser("other", c.transport).Receipt(ctx, r.ID); err == nil {
			c.t.Errorf("another topic has the receipt %+v", got)
		}

		c.restartAll(c.compactors())
		c.await(r, erasure.Hidden)
		c.expect("0:a=1")
	})
}

// The first value is in no order, since the table had let it go before the search. The backup still names it.
func TestNeitherARestoreNorARepairAfterItRevivesAnOlderValue(t *testing.T) {
	t.Run("compacted", func(t *testing.T) {
		withClerk(t, 24*time.Hour, topic.Config{topic.CleanupPolicy: "compact,delete"}, func(c *clerk) {
			c.write("P=1 a=1")
			old := c.backUp()
			c.skip(time.Hour)
			c.write("P=2 b=1")
			time.Sleep(time.Minute)
			c.expect("1:a=1 2:P=2 3:b=1")
			c.await(c.order(), erasure.Hidden)
			c.restoreFrom(old)
			c.expect("1:a=1 3:b=1")
			c.repairAfterLosing(c.objects()...)
			c.expect("1:a=1 3:b=1")
		})
	})
	t.Run("deleted by offset", func(t *testing.T) {
		withClerk(t, 24*time.Hour, uncompacted, func(c *clerk) {
			c.write("P=1")
			old := c.backUp()
			c.write("a=1 P=2 b=1")
			admin := kadm.NewClient(c.newClient())
			must(admin.DeleteRecords(c.t.Context(), kadm.Offsets{ledgerTopic: {0: {Topic: ledgerTopic, At: 1}}}))
			admin.Close()
			for len(c.files()) == 0 || c.files()[0].Runs[0].First == 0 {
				time.Sleep(10 * time.Second)
			}
			if r := c.await(c.order(), erasure.Hidden); r.Events != 1 {
				c.t.Fatalf("the search found %d events", r.Events)
			}
			c.restoreFrom(old)
			c.expect("1:a=1 3:b=1")
			c.repairAfterLosing(c.objects()...)
			c.expect("1:a=1 3:b=1")
		})
	})
}

func TestARepairRevivesNothingThoughTheHoleMapIsLostWithItsFile(t *testing.T) {
	withClerk(t, 24*time.Hour, uncompacted, func(c *clerk) {
		c.write("a=1 P=1 b=1")
		c.await(c.order(), erasure.Hidden)
		file := c.files()[0].Object
		c.repairAfterLosing(file, index.HoleMapName(file))
		c.expect("0:a=1 2:b=1")
	})
}

// By then the order has gone, and an operator takes an older file from the bucket's versions.
func TestARepairRevivesNothingFromAFileThatIsPutBackAfterTheReceipt(t *testing.T) {
	withClerk(t, 5*time.Second, uncompacted, func(c *clerk) {
		c.write("a=1 P=1 b=1")
		time.Sleep(20 * time.Second)
		older := c.files()[0].Object
		data := must(c.store.Get(c.t.Context(), older, objstore.Whole))
		c.await(c.order(), erasure.Gone)
		time.Sleep(5 * time.Second)
		c.compactors()[0].process().kill()
		must(0, c.store.Memory.Put(c.t.Context(), older, data))
		c.repairAfterLosing(c.files()[0].Object)
		c.expect("0:a=1 2:b=1")
	})
}

// Only the order tells that offset 1 was given out. If a new event got it, that would be erased.
func TestARestoreGivesNoOffsetOfAnErasureToAnotherEvent(t *testing.T) {
	withClerk(t, 24*time.Hour, uncompacted, func(c *clerk) {
		c.write("a=1")
		old := c.backUp()
		kept := c.objects()
		c.write("P=1")
		c.await(c.order(), erasure.Hidden)
		c.end()
		for _, object := range c.store.Objects("") {
			isNewFile := strings.HasSuffix(object.Name, ".parquet") && object.Name != kept[0]
			if isNewFile || object.Size > 0 && strings.HasPrefix(object.Name, segment.Folder) || strings.HasPrefix(object.Name, "checkpoints/") {
				must(0, c.store.Memory.Delete(c.t.Context(), object.Name))
			}
		}
		c.restoreFrom(old)
		c.restartAll(c.compactors())
		c.write("b=1")
		time.Sleep(2 * time.Minute)
		if rows := c.root().Iceberg.Rows; rows != 2 {
			c.t.Errorf("the table has %d rows, want a and b", rows)
		}
	})
}

func TestNoErasedEventIsSalvagedAndAReceiptWaitsForASalvageTopic(t *testing.T) {
	withClerk(t, time.Minute, topic.Config{topic.CleanupPolicy: "delete"}, func(c *clerk) {
		c.create(topic.Spec{Name: "other", Partitions: 1})
		old := c.backUp()
		c.write("a=1 P=1")
		client := c.newClient()
		must(0, client.ProduceSync(c.t.Context(), &kgo.Record{Topic: "other", Value: []byte("x")}).FirstErr())
		client.Close()
		r := c.await(c.order(), erasure.Hidden)
		c.end()
		// Without their claims the segments' events have no offsets.
		for _, object := range c.store.Objects(segment.Folder) {
			if data := must(c.store.Get(c.t.Context(), object.Name, objstore.Whole)); len(data) > 0 {
				must(0, c.store.Memory.Put(c.t.Context(), object.Name, data[:int64(len(data))-segment.TrailerSize(data)]))
			}
		}
		c.restoreFrom(old)
		fetcher := c.fetcher(c.brokers()[0])
		defer fetcher.Close()
		salvaged := fetchAt(c.t.Context(), fetcher, place{topic: restore.SalvagePrefix + "1"})
		if len(salvaged) != 1 {
			c.t.Errorf("the salvage has %v, want only the other topic's event", salvaged)
		}

		c.restartAll(c.compactors())
		must(0, restore.Release(c.t.Context(), c.catalog, c.store))
		time.Sleep(3 * time.Minute)
		c.requireHeldUp(r, erasure.Hidden, restore.SalvagePrefix)
		c.deleteSalvage(c.t.Context())
		c.await(r, erasure.Gone)
	})
}

// transact writes events as write does, in one transaction.
func (c *clerk) transact(events string, end kgo.TransactionEndTry) {
	ctx, producer := c.t.Context(), c.newClient(kgo.TransactionalID("clerk"))
	defer producer.Close()
	must(0, producer.BeginTransaction())
	for event := range strings.FieldsSeq(events) {
		key, value, _ := strings.Cut(event, "=")
		must(producer.ProduceSync(ctx, &kgo.Record{Topic: ledgerTopic, Key: []byte(key), Value: []byte(value)}).First())
	}
	must(0, producer.EndTransaction(ctx, end))
}

// The table is written again from segments, for which the restore has to know which transactions were committed.
func TestARestoreFromABackupThatIsOlderThanAnErasureKeepsOnlyCommittedTransactions(t *testing.T) {
	for name, losesRecords := range map[string]bool{"with their offset records": false, "without": true} {
		t.Run(name, func(t *testing.T) {
			withClerk(t, time.Minute, uncompacted, func(c *clerk) {
				c.transact("a=1", kgo.TryCommit)
				old := c.backUp()
				c.transact("b=1", kgo.TryCommit)
				c.transact("c=aborted", kgo.TryAbort)
				c.write("P=1 d=1")
				c.await(c.order(), erasure.Hidden)
				c.expect("0:a=1 1:b=1 4:d=1")
				if losesRecords {
					for _, note := range c.store.Objects("offsets/") {
						must(0, c.store.Delete(c.t.Context(), note.Name))
					}
				}
				c.restoreFrom(old)
				c.expect("0:a=1 1:b=1 4:d=1")
			})
		})
	}
}

// No compactor runs, so only their segments have the events, and the backup's ledger knows of no transaction.
func TestSalvageLeavesOutOnlyTheEventsInDoubtThatAreErasedOrDeleted(t *testing.T) {
	deleteTwo := func(c *clerk) {
		admin := kadm.NewClient(c.newClient())
		defer admin.Close()
		must(admin.DeleteRecords(c.t.Context(), kadm.Offsets{ledgerTopic: {0: {Topic: ledgerTopic, At: 2}}}))
	}
	for name, scene := range map[string]struct {
		remove   func(*clerk)
		salvaged string
	}{
		"erased":  {func(c *clerk) { c.order() }, "first third later"},
		"deleted": {deleteTwo, "third aborted later"},
	} {
		t.Run(name, func(t *testing.T) {
			withClerk(t, time.Minute, uncompacted, func(c *clerk) {
				c.compactors()[0].process().kill()
				old := c.backUp()
				c.transact("a=first "+c.person+"=second b=third", kgo.TryCommit)
				c.transact(c.person+"=aborted", kgo.TryAbort)
				scene.remove(c)
				c.transact("c=later", kgo.TryCommit)
				c.loseBackups(c.t)
				must(c.tryToRestore(old))
				c.acceptRestore()
				c.wantRead(c.t, kgo.ReadCommitted(), salvageTopic, scene.salvaged)
			})
		})
	}
}
