package client

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// These tests set up what MirrorMaker can leave behind. test/estate runs the real one, from a real Kafka.

const (
	movedTopic    = "orders"
	progressTopic = "mm2-offsets.old.internal"
	complete      = "the copy is complete"
)

type fakeSide struct {
	*kfake.Cluster
	t      *testing.T
	client *kgo.Client
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A state is one side of a move.
type state struct {
	settings  string
	events    string // "a1 a" is an event of the key a, and then its tombstone
	compacted bool   // the cleaner has run
	removed   int64  // so many events have gone from the start
	groupAt   int64  // 0 if there is no group
}

func (s state) start(t *testing.T, stamp time.Time) fakeSide {
	cluster, err := kfake.NewCluster(kfake.NumBrokers(2), kfake.SeedTopics(1, progressTopic))
	must(t, err)
	t.Cleanup(cluster.Close)
	client, err := kgo.NewClient(kgo.SeedBrokers(cluster.ListenAddrs()...), kgo.ProducerLinger(0))
	must(t, err)
	t.Cleanup(client.Close)
	f := fakeSide{cluster, t, client}

	settings := map[string]string{"min.compaction.lag.ms": "0"}
	for setting := range strings.FieldsSeq(s.settings) {
		name, value, _ := strings.Cut(setting, "=")
		settings[name] = value
	}
	must(t, f.CreateTopic(movedTopic, 1, settings))
	for text := range strings.FieldsSeq(s.events) {
		event := &kgo.Record{Topic: movedTopic, Key: []byte(text[:1]), Timestamp: stamp}
		if len(text) > 1 {
			event.Value = []byte(text[1:])
		}
		f.put(event)
	}
	if s.compacted {
		f.Compact()
	}
	if s.removed > 0 {
		must(t, f.DeleteRecords(movedTopic, 0, s.removed))
	}
	if s.groupAt > 0 {
		offsets := kadm.OffsetsList{{Topic: movedTopic, At: s.groupAt, LeaderEpoch: -1}}.Offsets()
		must(t, kadm.NewClient(client).CommitAllOffsets(t.Context(), "billing", offsets))
	}
	return f
}

func (f fakeSide) put(event *kgo.Record) {
	must(f.t, f.client.ProduceSync(f.t.Context(), event).FirstErr())
}

// startMove returns two clusters. MirrorMaker's progress says that it has copied everything.
func startMove(t *testing.T, oldState, tarnState state) (old, tarn fakeSide) {
	stamp := time.Now().Add(-time.Hour)
	old, tarn = oldState.start(t, stamp), tarnState.start(t, stamp)
	must(t, old.DeleteTopic(progressTopic))
	tarn.put(&kgo.Record{
		Topic: progressTopic,
		Key:   fmt.Appendf(nil, `["MirrorSourceConnector", {"topic": %q, "partition": 0}]`, movedTopic),
		Value: fmt.Appendf(nil, `{"offset": %d}`, len(strings.Fields(oldState.events))-1),
	})
	return old, tarn
}

func wantVerdict(t *testing.T, old, tarn fakeSide, want string) {
	t.Helper()
	var said strings.Builder
	move := Move{Old: []kgo.Opt{kgo.SeedBrokers(old.ListenAddrs()...)}, Alias: "old", AcceptRepeats: true}
	err := Brokers{Seeds: tarn.ListenAddrs()}.Compare(t.Context(), &said, move)
	if !strings.Contains(said.String(), want) || (err == nil) != (want == complete) {
		t.Errorf("want %q, and got %v: %s", want, err, &said)
	}
}

func TestCompareCallsACopyCompleteOnlyIfItIs(t *testing.T) {
	const (
		compact         = "cleanup.policy=compact"
		keepsAWeek      = compact + " min.compaction.lag.ms=604800000"
		dropsTombstones = compact + " delete.retention.ms=0"
		expired         = "cleanup.policy=delete retention.ms=60000"
		both            = "cleanup.policy=compact,delete delete.retention.ms=0"
		skips           = "is further on Tarn"
	)
	for _, c := range []struct {
		name      string
		old, tarn state
		want      string
	}{
		{"an exact copy", state{events: "a1 b1 c1", groupAt: 1}, state{events: "a1 b1 c1", groupAt: 1}, complete},
		{"repeats", state{events: "a1 b1 c1", groupAt: 1}, state{events: "a1 c1 b1 b1 c1", groupAt: 1}, complete},
		{"Tarn reaches further back", state{events: "b1 c1", groupAt: 2}, state{events: "a1 b1 c1", groupAt: 3}, complete},
		{"a topic that was made anew", state{events: "a2 b2 c2"}, state{events: "a1 b1 c2"}, "lacks its oldest events"},
		{"one that begins as before", state{events: "a1 b2 c2"}, state{events: "a1 b1 c2"}, "first that of the old offset 1"},
		{"repeats make up for a loss", state{events: "a1 b1 c1"}, state{events: "a1 c1 c1"}, "first that of the old offset 1"},
		{"repeats make up for a skip", state{events: "a1 b1 c1 d1", groupAt: 1}, state{events: "a1 b1 c1 d1 d1", groupAt: 2}, skips},
		{"repeats outnumber a skip", state{events: "a1 b1 c1 d1", groupAt: 1}, state{events: "a1 b1 c1 d1 c1 d1", groupAt: 2}, skips},
		{"a group past the end", state{events: "a1 b1", groupAt: 2}, state{events: "a1 b1", groupAt: 3}, skips},
		{"a group that was deleted", state{events: "a1 b1"}, state{events: "a1 b1", groupAt: 2}, "has an offset only on Tarn"},
		{
			"superseded events make up for a skip",
			state{settings: compact, events: "a1 b1 c1 c2 c3 d1", compacted: true, groupAt: 1},
			state{settings: compact, events: "a1 b1 c1 c2 c3 d1", groupAt: 2}, skips,
		},
		{
			"only the old cluster has compacted",
			state{settings: dropsTombstones, events: "a1 b1 a2 b c1", compacted: true, groupAt: 1},
			state{settings: dropsTombstones, events: "a1 b1 a2 b c1", groupAt: 1}, complete,
		},
		{
			"only Tarn has compacted",
			state{settings: dropsTombstones, events: "a1 b1 a2 b c1", groupAt: 1},
			state{settings: dropsTombstones, events: "a1 b1 a2 b c1", compacted: true, groupAt: 1}, complete,
		},
		{
			"a missing tombstone",
			state{settings: compact, events: "a1 b1 b c1"},
			state{settings: compact, events: "a1 b1 c1 c1"}, "first that of the old offset 2",
		},
		{
			"a tombstone that went before it was copied",
			state{settings: dropsTombstones, events: "a1 b1 b c1", compacted: true},
			state{settings: dropsTombstones, events: "a1 b1 c1"}, "has 1 keys on Tarn that the old cluster has deleted",
		},
		{
			"the same where keys may expire too",
			state{settings: both, events: "a1 c1"},
			state{settings: both, events: "a1 b1 c1"}, "has 1 keys on Tarn that the old cluster has deleted",
		},
		{
			"a key that has expired only on the old cluster",
			state{settings: both + " retention.ms=60000", events: "a1 b1 c1", removed: 1},
			state{settings: both, events: "a1 b1 c1"}, complete,
		},
		{
			"a key for which the old cluster had no room",
			state{settings: both + " retention.bytes=1000", events: "a1 b1 c1", removed: 1},
			state{settings: both, events: "a1 b1 c1"}, complete,
		},
		{
			"a limit of bytes that has removed nothing",
			state{settings: both + " retention.bytes=1000", events: "b1 c1"},
			state{settings: both, events: "a1 b1 c1"}, "has 1 keys on Tarn that the old cluster has deleted",
		},
		{
			"unread events have expired only on Tarn",
			state{settings: expired, events: "a1 b1 c1", groupAt: 1},
			state{settings: expired, events: "a1 b1 c1", groupAt: 1, removed: 2}, "would skip events",
		},
		{
			"read events have expired only on Tarn",
			state{settings: expired, events: "a1 b1 c1", groupAt: 2},
			state{settings: expired, events: "a1 b1 c1", groupAt: 2, removed: 2}, complete,
		},
		{"Tarn would compact sooner", state{settings: keepsAWeek, events: "a1"}, state{settings: compact, events: "a1"}, "min.compaction.lag.ms=604800000"},
		{"Tarn would drop tombstones sooner", state{settings: compact, events: "a1"}, state{settings: dropsTombstones, events: "a1"}, "delete.retention.ms=86400000"},
		{
			"Tarn compacted before it got the setting",
			state{settings: keepsAWeek, events: "a1 b1 b2 c1"},
			state{settings: keepsAWeek, events: "a1 b1 b2 c1", compacted: true}, "first that of the old offset 1",
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			old, tarn := startMove(t, c.old, c.tarn)
			wantVerdict(t, old, tarn, c.want)
		})
	}
}

// beforeFirstFetch changes a cluster after the comparison's survey of it.
func (f fakeSide) beforeFirstFetch(change func() error) {
	f.ControlKey(int16(kmsg.Fetch), func(kmsg.Request) (kmsg.Response, error, bool) {
		f.DropControl()
		f.SleepControl(func() {
			if err := change(); err != nil {
				f.t.Error(err)
			}
		})
		return nil, nil, false
	})
}

func TestCompareNoticesAnEventThatComesWhileItReads(t *testing.T) {
	t.Parallel()
	old, tarn := startMove(t, state{events: "a1 b1"}, state{events: "a1 b1"})
	tarn.beforeFirstFetch(func() error { return old.client.ProduceSync(t.Context(), &kgo.Record{Topic: movedTopic}).FirstErr() })
	wantVerdict(t, old, tarn, "has changed on the old cluster")
}

func TestCompareReadsOnWhenEventsExpire(t *testing.T) {
	t.Parallel()
	old, tarn := startMove(t, state{events: "b1 c1"}, state{events: "a1 b1 c1"})
	old.beforeFirstFetch(func() error { return tarn.DeleteRecords(movedTopic, 0, 1) })
	wantVerdict(t, old, tarn, complete)
}

func TestCompareReadsOnWhenALeaderMoves(t *testing.T) {
	t.Parallel()
	old, tarn := startMove(t, state{events: "a1 b1"}, state{events: "a1 b1"})
	old.beforeFirstFetch(func() error { return tarn.MoveTopicPartition(movedTopic, 0, 1-tarn.LeaderFor(movedTopic, 0)) })
	wantVerdict(t, old, tarn, complete)
}
