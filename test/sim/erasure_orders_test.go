package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/cli/erase"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/recovery/restore"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func (c *clerk) copyOf(folder string) map[string][]byte {
	objects := map[string][]byte{}
	for _, object := range c.store.Objects(folder) {
		objects[object.Name] = must(c.store.Memory.Get(c.t.Context(), object.Name, objstore.Whole))
	}
	return objects
}

// Nothing in the bucket shows that log objects are missing. The erasure's own file would, since simulated generations pass quickly.
func TestARestoreObeysAnOrderThoughItSeesNoDamage(t *testing.T) {
	for name, logsOrder := range map[string]bool{"that the log has begun": true, "that the log lacks": false} {
		t.Run(name, func(t *testing.T) {
			withClerk(t, time.Hour, uncompacted, func(c *clerk) {
				c.write("a=1 P=1 b=1")
				time.Sleep(30 * time.Second)
				c.compactors()[0].process().kill()
				kept := c.copyOf(cataloglog.Folder)
				older := c.objects()
				r := c.order()
				if logsOrder {
					c.create(topic.Spec{Name: "other", Partitions: 1})
					kept = c.copyOf(cataloglog.Folder)
				}
				c.restartAll(c.compactors())
				c.await(r, erasure.Hidden)
				c.end()
				for _, object := range c.store.Objects(snapshot.Root) {
					if strings.HasSuffix(object.Name, ".parquet") && !slices.Contains(older, object.Name) {
						must(0, c.store.Memory.Delete(c.t.Context(), object.Name))
					}
				}
				for object := range c.copyOf(cataloglog.Folder) {
					must(0, c.store.Memory.Delete(c.t.Context(), object))
				}
				for object, data := range kept {
					must(0, c.store.Memory.Put(c.t.Context(), object, data))
				}
				if account := must(c.tryToRestore()); !strings.Contains(account, r.ID) || !strings.Contains(account, "NO ACKNOWLEDGED EVENT") {
					c.t.Errorf("the account must name the erasure, and see no other loss:\n%s", account)
				}
				c.acceptRestore()
				c.expect("0:a=1 2:b=1")
			})
		})
	}
}

func TestARestoreThatObeysAnOrderGivesUpNoOpenTransaction(t *testing.T) {
	for name, fromFile := range map[string]bool{"from the bucket": false, "from a file beside it": true} {
		t.Run(name, func(t *testing.T) {
			withClerk(t, time.Hour, uncompacted, func(c *clerk) {
				ctx := c.t.Context()
				c.write("P=1")
				var backups []*cataloglog.LogObject
				if fromFile {
					backups = append(backups, c.backUp())
				}
				producer := c.newClient(kgo.TransactionalID("open"), kgo.TransactionTimeout(15*time.Minute))
				defer producer.Close()
				must(0, producer.BeginTransaction())
				must(0, producer.ProduceSync(ctx, &kgo.Record{Topic: ledgerTopic, Key: []byte("a"), Value: []byte("1")}).FirstErr())
				c.write("P=2 b=1")
				r := c.order()
				c.end()
				if account := must(c.tryToRestore(backups...)); !fromFile && !strings.Contains(account, "NO ACKNOWLEDGED EVENT") || strings.Contains(account, "fenced") {
					c.t.Errorf("the account tells of a loss:\n%s", account)
				}
				c.acceptRestore()
				must(0, producer.EndTransaction(ctx, kgo.TryCommit))
				c.restartAll(c.compactors())
				c.await(r, erasure.Hidden)
				c.expect("1:a=1 3:b=1")
			})
		})
	}
}

func (c *clerk) salvaged() (events string) {
	fetcher := c.fetcher(c.brokers()[0])
	defer fetcher.Close()
	for _, event := range fetchAt(c.t.Context(), fetcher, place{topic: restore.SalvagePrefix + "1"}) {
		events += event + "; "
	}
	return events
}

// The backup is older than the topic, or the segments have lost their claims. Either way the events have no offsets.
func TestNeitherErasedNorDeletedEventsAreSalvaged(t *testing.T) {
	erased := func(c *clerk, name string) {
		eraser := c.eraser(name, c.transport)
		must(0, eraser.Await(c.t.Context(), must(order(c.t.Context(), eraser, c.wish(), false)), erasure.Stage.IsHidden))
	}
	deleted := func(c *clerk, name string) {
		admin := kadm.NewClient(c.newClient())
		defer admin.Close()
		must(0, must(admin.DeleteRecords(c.t.Context(), kadm.Offsets{name: {0: {Topic: name, At: 1}}})).Error())
	}
	for name, test := range map[string]struct {
		topic, bystander string
		remove           func(*clerk, string)
	}{
		"erased from a later topic": {"later", "other", erased}, "erased beside a later topic": {"later", "last", erased},
		"deleted from a later topic": {"later", "other", deleted}, "deleted beside an older topic": {ledgerTopic, "other", deleted},
		"deleted beside a later topic": {"later", "last", deleted}, "deleted": {ledgerTopic, "last", deleted},
	} {
		t.Run(name, func(t *testing.T) {
			withClerk(t, time.Hour, uncompacted, func(c *clerk) {
				ctx := c.t.Context()
				c.create(topic.Spec{Name: "other", Partitions: 1})
				old := c.backUp()
				c.create(topic.Spec{Name: "later", Partitions: 1})
				c.create(topic.Spec{Name: "last", Partitions: 1})
				client := c.newClient()
				must(0, client.ProduceSync(ctx, &kgo.Record{Topic: test.topic, Key: []byte(c.person)}, &kgo.Record{Topic: test.bystander, Key: []byte("innocent")}).FirstErr())
				client.Close()
				test.remove(c, test.topic)
				c.end()
				for _, object := range c.store.Objects(segment.Folder) {
					if data := must(c.store.Get(ctx, object.Name, objstore.Whole)); len(data) > 0 {
						must(0, c.store.Memory.Put(ctx, object.Name, data[:int64(len(data))-segment.TrailerSize(data)]))
					}
				}
				c.unknownTopics = restore.Revive
				c.restoreFrom(old)
				if got := c.salvaged(); strings.Contains(got, c.person) || !strings.Contains(got, "innocent") {
					c.t.Errorf("the salvage has %s", got)
				}
			})
		})
	}
}

func TestAnOrderOutlastsOneOfItsCopies(t *testing.T) {
	withClerk(t, time.Hour, uncompacted, func(c *clerk) {
		ctx := c.t.Context()
		c.write("a=1 P=1 b=1 c=1")
		old := c.backUp()
		c.compactors()[0].process().kill()
		first := c.order()
		second := must(order(ctx, c.Client, erase.Wish{Keys: [][]byte{[]byte("b")}}, false))[0]
		copies := c.store.Objects(erasure.OpenFolder)
		if len(copies) != 4 {
			c.t.Fatalf("two orders are stored as %v", copies)
		}
		flip := func(object string) {
			data := slices.Clone(must(c.store.Get(ctx, object, objstore.Whole)))
			data[len(data)/2] ^= 1
			must(0, c.store.Memory.Put(ctx, object, data))
		}
		// Level 6 stored no second copy.
		flip(copies[0].Name)
		must(0, c.store.Memory.Delete(ctx, copies[3].Name))
		c.restartAll(c.compactors())
		c.await(first, erasure.Hidden)
		c.await(second, erasure.Hidden)

		// Only the copies that the compactor has made are left.
		flip(copies[1].Name)
		must(0, c.store.Memory.Delete(ctx, copies[2].Name))
		c.restoreFrom(old)
		c.expect("0:a=1 3:c=1")
	})
}

func TestALostOrderIsAnErrorToEveryToolThatNeedsIt(t *testing.T) {
	for name, damages := range map[string]bool{"damaged": true, "missing": false} {
		t.Run(name, func(t *testing.T) {
			withClerk(t, time.Hour, uncompacted, func(c *clerk) {
				ctx := c.t.Context()
				c.write("a=1 P=1")
				r := c.await(c.order(), erasure.Hidden)
				audit := func() *check.Report {
					return must(check.Run(ctx, check.Config{Catalog: c.catalog, Store: c.store, Bucket: bucket, Depth: check.Names}))
				}
				if report := audit(); report.Violations > 0 {
					c.t.Errorf("a whole bucket gives %s", report.Summary())
				}
				sound := c.copyOf(erasure.OpenFolder)
				for object := range sound {
					if damages {
						must(0, c.store.Memory.Put(ctx, object, []byte("damaged")))
					} else {
						must(0, c.store.Memory.Delete(ctx, object))
					}
				}
				if report := audit(); report.Violations != 1 || !strings.Contains(report.Summary(), r.ID) {
					c.t.Errorf("the check says %s", report.Summary())
				}
				report, err := repair.Run(ctx, repair.Config{Catalog: c.catalog, Store: c.store, Bucket: bucket, AcceptLoss: true})
				if !errors.Is(err, erasure.ErrLostOrder) && !strings.Contains(report.Summary(), r.ID) {
					c.t.Errorf("the repair says %s, %v", report.Summary(), err)
				}
				c.end()
				account, err := c.tryToRestore()
				if errors.Is(err, erasure.ErrLostOrder) != damages || !damages && !strings.Contains(account, "ERASE THEM AGAIN") {
					c.t.Errorf("the restore says %s, %v", account, err)
				}

				for object, data := range sound {
					must(0, c.store.Memory.Put(ctx, object, data))
				}
				must(c.tryToRestore())
				c.acceptRestore()
				c.expect("0:a=1")
			})
		})
	}
}
