package topic

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

var ctx = context.Background()

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func twoRegistries() (catalog.Catalog, [2]*Registry) {
	cat := catalog.NewMemory()
	c := must(cluster.Join(ctx, cat, objstore.NewMemory()))
	return cat, [2]*Registry{must(Open(ctx, cat, c, slog.Default())), must(Open(ctx, cat, c, slog.Default()))}
}

func TestAPartitionKeepsASlotThatNoOtherEverGets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			_, nodes := twoRegistries()
			type partition struct {
				topic ID
				index int32
			}
			owners, cells := map[Cell]partition{}, map[partition]Cell{}
			dead := map[lane.ID]bool{}
			count := rapid.Int32Range(1, 45)
			t.Repeat(map[string]func(*rapid.T){
				"change": func(t *rapid.T) {
					r := nodes[rapid.IntRange(0, 1).Draw(t, "node")]
					name := fmt.Sprint("t", rapid.IntRange(0, 5).Draw(t, "name"))
					if _, err := r.Create(ctx, Spec{Name: name, Partitions: count.Draw(t, "partitions")}); errors.Is(err, ErrExists) {
						if old := r.Current().ByName(name); rapid.Bool().Draw(t, "grow") {
							must(0, r.Grow(ctx, old.ID, old.Partitions+count.Draw(t, "more")))
						} else {
							must(0, r.Delete(ctx, old.ID))
						}
					}
				},
				"": func(t *rapid.T) {
					must(0, nodes[0].Sync(ctx))
					set := nodes[0].Current()
					for _, topic := range set.All() {
						next, previous := int32(0), -1
						for _, share := range topic.Shares() {
							if int(share.Lane) <= previous || dead[share.Lane] || set.Vacated(share.Lane)&share.Slots() != 0 {
								t.Fatalf("%s is in lane %d twice, or it is taken for dead", topic.Name, share.Lane)
							}
							previous = int(share.Lane)
							for index, slot := range share.Partitions() {
								p, cell := partition{topic.ID, index}, Cell(share.Lane)*lane.Slots+Cell(slot)
								id, placed := topic.Place(index)
								owner, used := owners[cell]
								before, known := cells[p]
								if index != next || id != share.Lane || placed != slot || used && owner != p || known && before != cell {
									t.Fatalf("partition %d of %s is misplaced", index, topic.Name)
								}
								owners[cell], cells[p], next = p, cell, next+1
							}
						}
						if next != topic.Partitions {
							t.Fatalf("%s has shares for %d partitions", topic.Name, next)
						}
					}
					for id := range set.Lanes() {
						dead[id] = dead[id] || set.Dead(id)
					}
				},
			})
		})
	})
}

func TestTablesGetDistinctPlainNames(t *testing.T) {
	_, nodes := twoRegistries()
	for i, want := range [][2]string{{"App.Events", "app_events"}, {"app-events", "app_events_2"}} {
		if got := must(nodes[i].Create(ctx, Spec{Name: want[0], Partitions: 1})); got.Table != want[1] {
			t.Errorf("%s has table %s", want[0], got.Table)
		}
	}
	if set := nodes[1].Current(); set.ByTable("App.Events") != set.ByTable("app_events") {
		t.Error("a topic's own name does not find its table")
	}
}

func TestTheGuardFailsOnlyAfterADeletion(t *testing.T) {
	cat, nodes := twoRegistries()
	first := must(nodes[0].Create(ctx, Spec{Name: "a", Partitions: 1}))
	guarded := catalog.Txn{If: []catalog.Cond{nodes[0].Current().Guard()}}
	must(nodes[1].Create(ctx, Spec{Name: "b", Partitions: 1}))
	must(cat.Commit(ctx, guarded))
	must(0, nodes[1].Delete(ctx, first.ID))
	if _, err := cat.Commit(ctx, guarded); !errors.Is(err, catalog.ErrConflict) {
		t.Error(err)
	}
}

func TestWhatCannotBeHonouredIsRefused(t *testing.T) {
	for _, c := range []struct {
		Spec
		want error
	}{
		{Spec{"a", 1, Config{RetentionMs: "1000", TableRetentionMs: "-1"}}, nil},
		{Spec{"a/b", 1, nil}, ErrInvalidName},
		{Spec{"a", 0, nil}, ErrInvalidPartitions},
		{Spec{"a", 1, Config{CleanupPolicy: "compact, delete"}}, nil},
		{Spec{"a", 1, Config{CleanupPolicy: "", MaxMessageBytes: "20971520"}}, nil},
		{Spec{"a", 1, Config{CleanupPolicy: "compact,shred"}}, ErrInvalidConfig},
		{Spec{"a", 1, Config{CleanupPolicy: "compact", TableRetentionMs: "-1"}}, ErrInvalidConfig},
		{Spec{"a", 1, Config{CleanupPolicy: "compact", MinCompactionLagMs: "2", MaxCompactionLagMs: "1"}}, ErrInvalidConfig},
		{Spec{"a", 1, Config{"no.such": "1"}}, ErrInvalidConfig},
		{Spec{"a", 1, Config{TableRetentionMs: "1000"}}, ErrInvalidConfig},
		{Spec{"a", 1, Config{TableLagMs: "1"}}, ErrInvalidConfig},
		{Spec{"a", 1, Config{"segment.bytes": "banana"}}, ErrInvalidConfig},
		{Spec{"a", 1, Config{"min.cleanable.dirty.ratio": "NaN"}}, ErrInvalidConfig},
		{Spec{"a", 1, Config{TimestampBeforeMaxMs: "-1"}}, ErrInvalidConfig},
		{Spec{"a", 1, Config{TimestampAfterMaxMs: "soon"}}, ErrInvalidConfig},
		{Spec{"a", 1, Config{TimestampType: "CommitTime"}}, ErrInvalidConfig},
		{Spec{"a", 1, Config{RetentionBytes: "1GB"}}, ErrInvalidConfig},
	} {
		if err := c.Validate(); !errors.Is(err, c.want) {
			t.Errorf("%v: got %v, want %v", c.Spec, err, c.want)
		}
	}
}

func TestADefinitionWithAllOfKafkasDefaultsIsAccepted(t *testing.T) {
	const described = `cleanup.policy=delete compression.gzip.level=-1 compression.lz4.level=9 compression.type=producer
		compression.zstd.level=3 delete.retention.ms=86400000 file.delete.delay.ms=60000 flush.messages=9223372036854775807
		flush.ms=9223372036854775807 follower.replication.throttled.replicas= index.interval.bytes=4096
		leader.replication.throttled.replicas= local.retention.bytes=-2 local.retention.ms=-2 max.compaction.lag.ms=9223372036854775807
		max.message.bytes=1048588 message.timestamp.after.max.ms=3600000 message.timestamp.before.max.ms=9223372036854775807
		message.timestamp.type=CreateTime min.cleanable.dirty.ratio=0.5 min.compaction.lag.ms=0 min.insync.replicas=1 preallocate=false
		remote.log.copy.disable=false remote.log.delete.on.disable=false remote.storage.enable=false retention.bytes=-1
		retention.ms=604800000 segment.bytes=1073741824 segment.index.bytes=10485760 segment.jitter.ms=0 segment.ms=604800000
		unclean.leader.election.enable=false`
	kafkas, own := Config{}, Config{}
	for pair := range strings.FieldsSeq(described) {
		name, value, _ := strings.Cut(pair, "=")
		kafkas[name] = value
	}
	for _, s := range allSettings {
		own.Set(s.Name, Config{}.Value(s.Name))
	}
	_, nodes := twoRegistries()
	for name, config := range map[string]Config{"kafkas": kafkas, "own": own} {
		if _, err := nodes[0].Create(ctx, Spec{name, 1, config}); err != nil {
			t.Errorf("%s defaults: %v", name, err)
		}
	}
	if !slices.ContainsFunc(kafkas.Described(), func(s Setting) bool { return s.Name == "segment.index.bytes" }) {
		t.Error("a setting that was given is not described")
	}
}

func TestStoredTopicHasNotChanged(t *testing.T) {
	golden.Equal(t, "topic.golden", topicFormat.Marshal(&Topic{
		Name: "a.b", ID: ID{1}, Table: "a_b", Partitions: 25, Spans: []Span{{3, 5}, {40, 20}}, Config: Config{RetentionMs: "1"}, CreatedMs: 7,
	}))
	golden.Equal(t, "topic-append-time.golden", topicFormat.Marshal(&Topic{
		Name: "a", ID: ID{1}, Table: "a", Partitions: 1, Spans: []Span{{3, 1}}, CreatedMs: 7, User: "ana", Level5AppendTimeMs: 9,
	}))
	golden.Equal(t, "topic-first-timestamp-type.golden", topicFormat.Marshal(&Topic{
		Name: "a", ID: ID{1}, Table: "a", Partitions: 1, Spans: []Span{{3, 1}}, CreatedMs: 7, FirstTimestampType: LogAppendTime,
	}))
}

func TestATopicThatCannotBeReadNeverLooksDeleted(t *testing.T) {
	cat, registries := twoRegistries()
	lost := must(registries[0].Create(t.Context(), Spec{Name: "lost", Partitions: lane.Slots}))
	must(registries[0].Create(t.Context(), Spec{Name: "sound", Partitions: 1}))
	for name, spoil := range map[string]func(*catalog.Item){
		"value":  func(item *catalog.Item) { item.Value = item.Value[1:] },
		"name":   func(item *catalog.Item) { item.Key = namePrefix + "lnst" },
		"prefix": func(item *catalog.Item) { item.Key = prefix + "nbme/lost" },
	} {
		items := must(cat.Read(t.Context(), catalog.Latest, Keys)).Ranges[0]
		spoil(&items[slices.IndexFunc(items, func(item catalog.Item) bool { return item.Key == namePrefix+"lost" })])
		if _, err := NewSet(items); !errors.Is(err, envelope.ErrCorrupt) {
			t.Errorf("%s: the sweep would get %v", name, err)
		}
		s := new(Set).next(items)
		if s.ByName("sound") == nil || s.Unreadable("lost") == nil || s.mayBeTaken("lost") == nil {
			t.Errorf("%s: the set has %v, and lacks %v", name, s.All(), s.Damage())
		}
		if s.Gone(lost.ID) || s.Dead(0) || s.Vacated(0) != 0 {
			t.Errorf("%s: the topic looks deleted", name)
		}
	}
}

// An earlier release took any text for the settings that have no effect.
func TestAValueThatIsNoLongerAcceptedDoesNotBlockOtherChanges(t *testing.T) {
	cat, nodes := twoRegistries()
	r := nodes[0]
	old := *must(r.Create(ctx, Spec{"old", 1, nil}))
	old.Config = Config{"segment.bytes": "1GB"}
	sentinel := must(catalog.Get(ctx, cat, SentinelKey))
	must(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{
		catalog.Put(namePrefix+old.Name, topicFormat.Marshal(&old)), catalog.Put(SentinelKey, sentinel.Value),
	}}))

	set := func(name, value string) error {
		return r.Configure(ctx, old.ID, func(c Config) error { c[name] = value; return nil })
	}
	if err := set(RetentionMs, "1000"); err != nil {
		t.Errorf("another setting: %v", err)
	}
	if err := set("segment.bytes", "2GB"); !errors.Is(err, ErrInvalidConfig) {
		t.Errorf("a new value that is no number: %v", err)
	}
}
