package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/cli/erase"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/topic"
)

var withLatest = topic.Config{topic.CleanupPolicy: "delete", topic.TableLatest: "true"}

// expectLatest takes rows such as "a=1", in the order of their keys.
func (c *clerk) expectLatest(want string) {
	c.t.Helper()
	snapshots := loadSnapshots(c.t.Context(), routesOf(anyBroker, c.transport), "latest", ledgerTopic)
	if len(snapshots) != 1 {
		c.t.Fatalf("latest has %d snapshots", len(snapshots))
	}
	var got []string
	for row := range maps.Values(must(c.rowsOf(c.t.Context(), ledgerTopic, &snapshots[0]))) {
		got = append(got, strings.ReplaceAll(strings.Fields(row)[0], c.person, "P"))
	}
	if slices.Sort(got); strings.Join(got, " ") != want {
		c.t.Errorf("latest has %v, want %s", got, want)
	}
}

func TestAnErasedKeyLeavesLatestAndItsExtracts(t *testing.T) {
	withClerk(t, 20*time.Second, withLatest, func(c *clerk) {
		c.write("a=1 P=1 b=1 P=2 b")
		time.Sleep(time.Minute)
		c.expectLatest("P=2 a=1")
		if places := fmt.Sprint(c.residue()[c.person]); !strings.Contains(places, "/latest/") {
			c.t.Errorf("the checker finds no token in an extract, only in %s", places)
		}
		r := c.await(c.order(), erasure.Hidden)
		c.expectLatest("a=1")
		c.await(r, erasure.Gone)
	})
}

func TestLatestShowsTheRowBeforeOneThatIsErasedAndOutlastsARestore(t *testing.T) {
	withClerk(t, time.Hour, withLatest, func(c *clerk) {
		c.write("a=1 a=P b=1")
		old := c.backUp()
		c.expectLatest("a=P b=1")
		c.await(must(order(c.t.Context(), c.Client, erase.Wish{Offsets: erasure.Set{{First: 1, End: 2}}}, false))[0], erasure.Hidden)
		c.expectLatest("a=1 b=1")
		c.restoreFrom(old)
		c.restartAll(c.compactors())
		time.Sleep(rejoinTime)
		c.expectLatest("a=1 b=1")
	})
}

// An extract has holes for the superseded rows, which the table keeps. The lost file has one of its own, for an aborted event.
func TestARepairTakesNoHoleOfAnExtractForTheTables(t *testing.T) {
	withClerk(t, 24*time.Hour, withLatest, func(c *clerk) {
		c.transact("a=aborted", kgo.TryAbort)
		for i := range 20 {
			c.write(fmt.Sprintf("b=%d b=%d c=1", i, i))
			time.Sleep(20 * time.Second)
		}
		c.skip(2 * time.Hour)
		time.Sleep(10 * time.Minute)
		if files := c.objects(); len(files) != 1 {
			c.t.Fatalf("the table is not merged: %v", files)
		}
		// Its inputs are left, and the extracts that were made from those.
		c.repairAfterLosing(c.objects()...)
	})
}

// An extract has a hole for each tombstone too, which compaction keeps for delete.retention.ms.
func TestARestoreTakesNoHoleOfAnExtractForACompactions(t *testing.T) {
	const day = "86400000"
	settings := topic.Config{topic.CleanupPolicy: "compact", topic.TableLatest: "true", "min.compaction.lag.ms": day, "max.compaction.lag.ms": day}
	withClerk(t, time.Hour, settings, func(c *clerk) {
		c.write("a=1")
		old := c.backUp()
		c.write("b=1 a c=1 c=2")
		time.Sleep(10 * time.Minute)
		c.restoreFrom(old)
		c.expect("0:a=1 1:b=1 2:a 3:c=1 4:c=2")
		c.repairAfterLosing(c.objects()...)
		c.expect("0:a=1 1:b=1 2:a 3:c=1 4:c=2")
	})
}

// writeTo is write for a chosen partition.
func (c *clerk) writeTo(partition int32, events string) {
	client := c.newClient(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	defer client.Close()
	for event := range strings.FieldsSeq(events) {
		key, value, hasValue := strings.Cut(event, "=")
		record := &kgo.Record{Topic: ledgerTopic, Partition: partition, Key: []byte(key)}
		if hasValue {
			record.Value = []byte(value)
		}
		must(0, client.ProduceSync(c.t.Context(), record).FirstErr())
	}
	time.Sleep(20 * time.Second)
}

func TestAKeyThatWasDeletedInAnotherPartitionStaysAwayThroughRestores(t *testing.T) {
	for name, way := range map[string]struct {
		settings topic.Config
		remove   func(*clerk, *kadm.Client)
	}{
		"compaction": {
			topic.Config{topic.TableLatest: "true", "delete.retention.ms": "1000"},
			func(*clerk, *kadm.Client) {},
		},
		"DeleteRecords": {withLatest, func(c *clerk, admin *kadm.Client) {
			var starts kadm.Offsets
			starts.AddOffset(ledgerTopic, 1, 1, -1)
			must(0, must(admin.DeleteRecords(c.t.Context(), starts)).Error())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withClerk(t, 24*time.Hour, way.settings, func(c *clerk) {
				admin := kadm.NewClient(c.newClient())
				must(0, must(admin.UpdatePartitions(c.t.Context(), 2, ledgerTopic)).Error())
				c.writeTo(0, "deleted=1 moved=1 stays=1")
				beforeTheMove := c.backUp()
				c.writeTo(1, "deleted moved=2")
				beforeItLeft := c.backUp()
				way.remove(c, admin)
				admin.Close()
				c.skip(2 * time.Hour)
				time.Sleep(10 * time.Minute)
				var rows int64
				for _, file := range c.files() {
					rows += file.Rows()
				}
				if rows != 4 {
					t.Fatalf("the table has %d rows, so the tombstone has not left", rows)
				}
				c.expectLatest("moved=2 stays=1")

				for _, image := range []*cataloglog.LogObject{c.backUp(), beforeItLeft, beforeTheMove} {
					c.restoreFrom(image)
					c.restartAll(c.compactors())
					time.Sleep(5 * time.Minute)
					c.expectLatest("moved=2 stays=1")
				}
			})
		})
	}
}

// The restored table names files that have expired and been swept, which no rebuild can read.
func TestLatestLetsFilesExpireAgainAfterARestoreFromAnOldBackup(t *testing.T) {
	for name, later := range map[string]string{"keys that stay": "c=1", "a key that moves": "a=2"} {
		t.Run(name, func(t *testing.T) {
			settings := topic.Config{topic.CleanupPolicy: "delete", topic.TableLatest: "true", topic.RetentionMs: "3600000"}
			withClerk(t, time.Minute, settings, func(c *clerk) {
				admin := kadm.NewClient(c.newClient())
				must(0, must(admin.UpdatePartitions(c.t.Context(), 2, ledgerTopic)).Error())
				admin.Close()
				c.writeTo(0, "a=1 b=1")
				c.writeTo(1, later)
				old, objects := c.backUp(), c.objects()
				c.skip(2 * time.Hour)
				time.Sleep(10 * time.Minute)
				if kept := c.store.Objects(objects[0]); len(kept) > 0 {
					t.Fatalf("%v is not swept", kept)
				}

				c.restoreFrom(old)
				c.restartAll(c.compactors())
				c.writeTo(0, "d=1")
				time.Sleep(5 * time.Minute)
				c.expectLatest("d=1")
			})
		})
	}
}
