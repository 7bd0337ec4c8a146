package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A ledger is a compacted topic of one partition, on a cluster of its own.
type ledger struct {
	*world
	t *testing.T
}

const ledgerTopic = "ledger"

// withLedger takes the topic's settings, beside those that have every event compacted soon.
func withLedger(t *testing.T, grace time.Duration, settings topic.Config, test func(*ledger)) {
	withLedgerIn(t, ledgerScenario(grace), settings, test)
}

func ledgerScenario(grace time.Duration) *scenario {
	return &scenario{Brokers: 1, Compactors: 1, Grace: grace, CheckpointEntries: 32}
}

func withLedgerIn(t *testing.T, s *scenario, settings topic.Config, test func(*ledger)) {
	inBubble(t, func(t *testing.T) {
		w := newWorld(s)
		w.restartAll(w.nodes)
		defer w.end()
		time.Sleep(5 * time.Second)
		config := topic.Config{topic.CleanupPolicy: "compact", topic.MaxCompactionLagMs: "1"}
		for name, value := range settings {
			config.Set(name, value)
		}
		w.create(topic.Spec{Name: ledgerTopic, Partitions: 1, Config: config})
		test(&ledger{w, t})
		report := must(check.Run(t.Context(), check.Config{Catalog: w.catalog, Store: w.store, Bucket: bucket, Depth: check.Files}))
		if report.Violations > 0 || len(w.violations) > 0 {
			t.Errorf("%v\n%v", report.Found, w.violations)
		}
		if t.Failed() {
			t.Log(strings.Join(w.diary, "\n"))
		}
	})
}

func (l *ledger) newClient(options ...kgo.Opt) *kgo.Client {
	return must(kgo.NewClient(append(options, kgo.SeedBrokers(anyBroker+":"+kafkaPort), kgo.Dialer(l.dial))...))
}

// write takes events such as "a=1", and "a" for a tombstone. "=1" has no key.
func (l *ledger) write(events string) {
	client := l.newClient()
	defer client.Close()
	var records []*kgo.Record
	for event := range strings.FieldsSeq(events) {
		key, value, hasValue := strings.Cut(event, "=")
		record := &kgo.Record{Topic: ledgerTopic}
		if key != "" {
			record.Key = []byte(key)
		}
		if hasValue {
			record.Value = []byte(value)
		}
		records = append(records, record)
	}
	must(0, client.ProduceSync(l.t.Context(), records...).FirstErr())
}

func (l *ledger) alter(name, value string) {
	client := l.newClient()
	defer client.Close()
	must(0, must(kadm.NewClient(client).AlterTopicConfigs(l.t.Context(), []kadm.AlterConfig{{Name: name, Value: &value}}, ledgerTopic))[0].Err)
}

// expect replays the topic after some time. It takes events as write does, each after its offset.
func (l *ledger) expect(after time.Duration, want string) {
	l.t.Helper()
	time.Sleep(after)
	client := l.newClient(kgo.ConsumeTopics(ledgerTopic))
	defer client.Close()
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Minute)
	defer cancel()
	end := must(kadm.NewClient(client).ListEndOffsets(ctx, ledgerTopic))[ledgerTopic][0].Offset
	var got []string
	for next := int64(0); next < end && ctx.Err() == nil; {
		for r := range client.PollFetches(ctx).RecordsAll() {
			event := fmt.Sprintf("%d:%s", r.Offset, r.Key)
			if r.Value != nil {
				event += "=" + string(r.Value)
			}
			got = append(got, event)
			next = r.Offset + 1
		}
	}
	if strings.Join(got, " ") != want {
		l.t.Errorf("a replay gives %v, want %s", got, want)
	}
}

func (l *ledger) root() *index.Root {
	topics := must(topic.NewSet(must(l.catalog.Read(l.t.Context(), catalog.Latest, topic.Keys)).Ranges[0]))
	return must(index.ReadTable(l.t.Context(), l.catalog, topics.ByName(ledgerTopic).ID)).Root
}

func (l *ledger) files() (files []*index.Node) {
	for file, err := range index.NewReader(l.store, 1<<20).Files(l.t.Context(), l.root()) {
		files = append(files, must(file, err))
	}
	return files
}

// skip lets time pass while no node runs, which costs nothing.
func (l *ledger) skip(d time.Duration) {
	l.end()
	time.Sleep(d)
	l.restartAll(l.nodes)
	time.Sleep(rejoinTime)
}

func TestATombstoneOutlastsWhatItDeletesByItsRetention(t *testing.T) {
	withLedger(t, time.Second, topic.Config{topic.DeleteRetentionMs: "60000"}, func(l *ledger) {
		// Its time does not run while nothing is compacted.
		l.compactors()[0].process().kill()
		l.write("a=1 b=1 c= a b=2 d=1 d")
		l.expect(2*time.Minute, "0:a=1 1:b=1 2:c= 3:a 4:b=2 5:d=1 6:d")
		l.restartAll(l.compactors())
		l.expect(70*time.Second, "2:c= 3:a 4:b=2 6:d")
		// An empty value is no tombstone, and the partition's last event stays until it is no longer that.
		l.expect(time.Minute, "2:c= 4:b=2 6:d")
		l.write("a=2")
		l.expect(140*time.Second, "2:c= 4:b=2 7:a=2")
	})
}

func TestCompactionFollowsTheLagsAndTheDirtyRatio(t *testing.T) {
	withLedger(t, time.Second, topic.Config{topic.MinCompactionLagMs: "60000", topic.MaxCompactionLagMs: "180000"}, func(l *ledger) {
		l.write("a=1 a=2 b=1 c=1")
		l.expect(55*time.Second, "0:a=1 1:a=2 2:b=1 3:c=1")
		l.expect(45*time.Second, "1:a=2 2:b=1 3:c=1")
		l.alter(topic.MinCleanableDirtyRatio, "0.7")
		l.write("a=3")
		l.expect(170*time.Second, "1:a=2 2:b=1 3:c=1 4:a=3")
		l.expect(40*time.Second, "2:b=1 3:c=1 4:a=3")
	})
}

func TestOnlyACompactedTopicLosesSupersededEventsAndNeverThoseWithoutAKey(t *testing.T) {
	withLedger(t, time.Second, topic.Config{topic.CleanupPolicy: "delete"}, func(l *ledger) {
		l.write("=1 a=1 =2 a=2")
		l.expect(40*time.Second, "0:=1 1:a=1 2:=2 3:a=2")
		l.alter(topic.CleanupPolicy, "compact")
		l.alter(topic.RetentionMs, "1000")
		l.expect(40*time.Second, "0:=1 2:=2 3:a=2")
	})
}

func TestATopicThatIsCompactedAndDeletedLosesEventsBothWays(t *testing.T) {
	withLedger(t, time.Second, topic.Config{topic.CleanupPolicy: "compact,delete", topic.RetentionMs: "120000"}, func(l *ledger) {
		l.write("a=1 b=1 c=1")
		time.Sleep(time.Minute)
		l.write("a=2 d=1")
		l.expect(40*time.Second, "1:b=1 2:c=1 3:a=2 4:d=1")
		l.expect(time.Minute, "3:a=2 4:d=1")
		l.write("d=2")
		l.expect(50*time.Second, "5:d=2")
	})
}

func TestCompactionJoinsHoursWhichStillExpireOneByOne(t *testing.T) {
	withLedger(t, time.Second, nil, func(l *ledger) {
		for _, events := range []string{"a=1 b=1", "c=1 a=2", "d=1"} {
			l.skip(5 * time.Hour)
			l.write(events)
			time.Sleep(40 * time.Second)
		}
		l.expect(0, "1:b=1 2:c=1 3:a=2 4:d=1")
		if files := l.files(); len(files) != 1 || files[0].Hour() != iceberg.AnyHour {
			l.t.Errorf("the table has %d files, want one of several hours", len(files))
		}
		l.alter(topic.RetentionMs, fmt.Sprint((7 * time.Hour).Milliseconds()))
		l.alter(topic.CleanupPolicy, "delete")
		l.expect(time.Minute, "2:c=1 3:a=2 4:d=1")
		if rows := l.root().Iceberg.Rows; rows != 3 {
			l.t.Errorf("the table has %d rows, want 3", rows)
		}
	})
}

func TestARepairBringsBackNoKeyWhoseTombstoneHasGone(t *testing.T) {
	// The grace period keeps all earlier files, with the deleted value.
	withLedger(t, 24*time.Hour, topic.Config{topic.DeleteRetentionMs: "0"}, func(l *ledger) {
		l.write("a=1 b=1 c=1")
		time.Sleep(time.Minute)
		l.skip(time.Hour)
		l.write("a b=2")
		l.expect(2*time.Minute, "2:c=1 4:b=2")

		must(0, l.store.Memory.Delete(l.t.Context(), l.files()[0].Object, l.root().Iceberg.Metadata))
		report := must(repair.Run(l.t.Context(), repair.Config{Catalog: l.catalog, Store: l.store, Bucket: bucket}))
		if len(report.Lost) > 0 || slices.ContainsFunc(l.files(), func(n *index.Node) bool { return !n.HasObject() }) {
			l.t.Errorf("the repair has lost %v", report.Lost)
		}
		l.expect(2*time.Minute, "2:c=1 4:b=2")
	})
}

// Here the value and its tombstone are in files of their own, and only the value's is lost.
func TestARepairOfAnEarlierFileBringsBackNoDeletedKey(t *testing.T) {
	t.Run("with its hole map", func(t *testing.T) { repairAnEarlierFile(t, true) })
	t.Run("from an earlier release", func(t *testing.T) { repairAnEarlierFile(t, false) })
}

func repairAnEarlierFile(t *testing.T, withMap bool) {
	withLedger(t, 24*time.Hour, topic.Config{topic.CleanupPolicy: "compact,delete", topic.DeleteRetentionMs: "0"}, func(l *ledger) {
		l.write("a=1 b=1 c=1")
		time.Sleep(time.Minute)
		l.skip(time.Hour)
		l.write("a b=2")
		l.expect(2*time.Minute, "2:c=1 4:b=2")

		if !withMap {
			l.loseHoleMaps()
		}
		lost := l.files()[0].Object
		data := must(l.store.Memory.Get(l.t.Context(), lost, objstore.Whole))
		must(0, l.store.Memory.Delete(l.t.Context(), lost))
		switch report := l.repairWith(repair.Config{}); {
		case withMap && len(report.Lost) > 0:
			l.t.Errorf("the repair has lost %v", report.Lost)
		case !withMap && (len(report.Lost) != 1 || !report.Lost[0].Withheld || l.files()[0].Object != lost):
			l.t.Errorf("the repair did not leave the file to the operator:\n%s", report.Summary())
		case !withMap:
			must(0, l.store.Memory.Put(l.t.Context(), lost, data)) // as from a version of the bucket
		}
		l.expect(2*time.Minute, "2:c=1 4:b=2")
	})
}
