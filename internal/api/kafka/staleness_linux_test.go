package kafka

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/quota"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// A hookedRouter lets a test hold up a change: at its start, or before each commit.
type hookedRouter struct {
	Router
	atStart, atCommit func()
}

func (r hookedRouter) Sync(ctx context.Context) error {
	r.atStart()
	return r.Router.Sync(ctx)
}

func (r hookedRouter) AwaySince(moment time.Time) bool {
	r.atCommit()
	return r.Router.AwaySince(moment)
}

// A departure is a client that sends changes and then so many KiB of another, and closes while the first is held up.
type departure struct {
	unreadKiB    int
	closeArrives bool
	changes      []kmsg.Request
	meanwhile    func() // after the close
}

// holdChanges makes every admin request wait at its start, until release.
func holdChanges(t *testing.T) (adjust func(*Config), release func()) {
	held, release := context.WithCancel(t.Context())
	return func(cfg *Config) { cfg.Router = hookedRouter{cfg.Router, func() { <-held.Done() }, func() {}} }, release
}

// play returns once the broker has finished with c.
func (d departure) play(f *fixture, c *client, release func()) {
	served := f.open.all()[0]
	expect(f, "setting the broker's buffer", served.tcp.SetReadBuffer(64<<10), nil)
	expect(f, "setting the client's buffer", c.Conn.(*net.TCPConn).SetWriteBuffer(200<<10), nil)
	for _, change := range d.changes {
		c.send(change)
	}
	c.send(&kmsg.DeleteTopicsRequest{TopicNames: slices.Repeat([]string{strings.Repeat("x", 126)}, 8*d.unreadKiB)})
	f.await("the changes are read", func() bool { return int(served.unanswered.Load()) == len(d.changes) && !served.listening.Load() })
	expect(f, "closing", c.Close(), nil)
	if d.closeArrives {
		f.await("the close has arrived", served.clientLeft)
	}
	if d.meanwhile != nil {
		time.Sleep(shortestAbsence) // no client gives up and goes on sooner
		d.meanwhile()
	}
	release()
	f.await("the connection is over", func() bool { return !slices.Contains(f.open.all(), served) })
}

// leaveDuring plays a departure. Group "g" had offset 5 before.
func leaveDuring(t *testing.T, unreadKiB int, closeArrives bool, changes ...kmsg.Request) *fixture {
	hold, release := holdChanges(t)
	f := newFixture(t, hold)
	c := f.dialWith("librdkafka", "2.16.1")
	expect(t, "the commit", resetOver(c, "g", 5), 0)
	departure{unreadKiB: unreadKiB, closeArrives: closeArrives, changes: changes}.play(f, c, release)
	return f
}

func TestAChangeEndsWhenItsClientLeavesBehindAnUnreadRequest(t *testing.T) {
	t.Parallel()
	f := leaveDuring(t, 40, true, deletionOfT())
	expect(t, "the topic is there", f.hasTopic("t"), true)
	for _, change := range []kmsg.Request{&kmsg.DeleteGroupsRequest{Groups: []string{"g"}}, offsetDeletionOf("g")} {
		f := leaveDuring(t, 40, true, &kmsg.CreateTopicsRequest{}, change)
		expect(t, "the offset after "+kmsg.NameForKey(change.Key()), f.offsetOf("g"), 5)
	}
}

func (f *fixture) setRetention(value string) {
	expect(f, "setting the retention", f.others.Configure(f.Context(), f.topic.ID, func(config topic.Config) error {
		config["retention.ms"] = value
		return nil
	}), nil)
}

func (f *fixture) retention() string {
	expect(f, "reading the topics", f.others.Sync(f.Context()), nil)
	return f.others.Current().ByName("t").Config["retention.ms"]
}

// The broker cannot see the close.
func TestAChangeUndoesNothingNewerAfterItsClientHasLeftBehindAFullSocket(t *testing.T) {
	t.Parallel()
	everybody := quota.Entity{User: quota.Name{Default: true}}
	var startOf sync.Map // by fixture
	for name, test := range map[string]struct {
		change    kmsg.Request
		meanwhile func(*fixture)
		spared    func(*fixture) bool
	}{
		"a topic that was made again": {
			deletionOfT(),
			func(f *fixture) {
				expect(f, "the deletion", f.others.Delete(f.Context(), f.topic.ID), nil)
				must(f.others.Create(f.Context(), topic.Spec{Name: "t", Partitions: 1}))
			},
			func(f *fixture) bool { return f.hasTopic("t") },
		},
		"a topic that was deleted": {
			&kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "t", NumPartitions: 1, ReplicationFactor: 1}}},
			func(f *fixture) { expect(f, "the deletion", f.others.Delete(f.Context(), f.topic.ID), nil) },
			func(f *fixture) bool { return !f.hasTopic("t") },
		},
		"a setting": {
			retentionOfT("3600000"),
			func(f *fixture) { f.setRetention("-1") },
			func(f *fixture) bool { return f.retention() == "-1" },
		},
		"records": {
			deleteRecordsOf("t", deleteAll),
			func(f *fixture) { ask[kmsg.Response](f.dial(), f.produce(batchOf("newer"))) },
			func(f *fixture) bool {
				start, _ := startOf.Load(f)
				return start.(func(*topic.Topic) int64)(f.topic) == 0
			},
		},
		"a quota": {
			&kmsg.AlterClientQuotasRequest{Entries: []kmsg.AlterClientQuotasRequestEntry{{
				Entity: []kmsg.AlterClientQuotasRequestEntryEntity{{Type: userEntity}},
				Ops:    []kmsg.AlterClientQuotasRequestEntryOp{{Key: quota.Kind(0).String(), Value: 1e6}},
			}}},
			func(f *fixture) {
				change := quota.Change{Entity: everybody, Set: map[quota.Kind]float64{0: 1e9}}
				expect(f, "the newer quota", f.cfg.Quotas.Alter(f.Context(), []quota.Change{change}, false), nil)
			},
			func(f *fixture) bool { return must(f.cfg.Quotas.Latest(f.Context())).Rates(everybody)[0] == 1e9 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hold, release := holdChanges(t)
			f := newFixture(t, hold)
			startOf.Store(f, f.deleteRecordsIn(objstore.NewMemory()))
			c := f.dialWith("librdkafka", "2.16.1")
			departure{unreadKiB: 256, changes: []kmsg.Request{test.change}, meanwhile: func() { test.meanwhile(f) }}.play(f, c, release)
			expect(t, "what is newer is spared", test.spared(f), true)
		})
	}
}

// waitBehind sends changes that wait unseen, as if behind a full socket, and returns their replies. The client stays.
func waitBehind(f *fixture, c *client, release, meanwhile func(), changes ...kmsg.Request) (replies []kmsg.Response) {
	ask[kmsg.Response](c, metadataFor(12, "t")) // so that the connection is being served
	served := f.open.all()[0]
	c.send(&kmsg.CreateTopicsRequest{})
	for _, change := range changes {
		c.send(change)
	}
	// A frame that is begun keeps the reading goroutine from seeing whatever may follow.
	must(c.Write([]byte{0, 0, 0, 100}))
	f.await("the changes are read", func() bool { return int(served.unanswered.Load()) == 1+len(changes) && !served.listening.Load() })
	time.Sleep(shortestAbsence)
	meanwhile()
	release()
	c.receive()
	for range changes {
		replies = append(replies, c.receive())
	}
	return replies
}

func TestADeletionThatHasWaitedUnseenSparesAGroupsNewerOffsets(t *testing.T) {
	t.Parallel()
	for _, change := range []kmsg.Request{&kmsg.DeleteGroupsRequest{Groups: []string{"g"}}, offsetDeletionOf("g")} {
		hold, release := holdChanges(t)
		f := newFixture(t, hold)
		c := f.dialWith("librdkafka", "2.16.1")
		expect(t, "the first commit", resetOver(c, "g", 5), 0)
		waitBehind(f, c, release, func() { expect(t, "the newer commit", resetOver(f.dial(), "g", 9), 0) }, change)
		expect(t, "the offset after "+kmsg.NameForKey(change.Key()), f.offsetOf("g"), 9)
	}
}

func TestAChangeThatHasWaitedUnseenPutsBackNoOlderUserOrRight(t *testing.T) {
	t.Parallel()
	hold, release := holdChanges(t)
	s := newSecured(t, hold)
	s.add(bobs(access.Allow, access.Alter, access.Cluster))
	expect(t, "adding ann", s.users.SetPassword(t.Context(), "ann", "old"), nil)
	replies := waitBehind(s.fixture, s.bob(), release, func() {
		expect(t, "ann's newer password", s.users.SetPassword(t.Context(), "ann", "new"), nil)
		s.add(bobs(access.Allow, access.Read, access.Topic("newer")))
	},
		&kmsg.AlterUserSCRAMCredentialsRequest{Deletions: []kmsg.AlterUserSCRAMCredentialsRequestDeletion{{Name: "ann", Mechanism: int8(access.SHA256)}}},
		&kmsg.DeleteACLsRequest{Version: 1, Filters: []kmsg.DeleteACLsRequestFilter{{
			ResourceType: kmsg.ACLResourceTypeTopic, ResourcePatternType: kmsg.ACLResourcePatternTypeAny,
			Operation: kmsg.ACLOperationAny, PermissionType: kmsg.ACLPermissionTypeAny,
		}}},
	)
	expect(t, "the user's error", replies[0].(*kmsg.AlterUserSCRAMCredentialsResponse).Results[0].ErrorCode, kerr.RequestTimedOut.Code)
	expect(t, "ann's credentials", len(s.users.Current().Credentials("ann")), len(access.Mechanisms))
	expect(t, "the ACLs' error", replies[1].(*kmsg.DeleteACLsResponse).Results[0].ErrorCode, kerr.RequestTimedOut.Code)
	expect(t, "the ACLs", len(s.users.Current().ACLs()), 4)
}

func TestAChangeThatHasWaitedUnseenMovesNoGroupSettingAndDeletesToNoEnd(t *testing.T) {
	t.Parallel()
	hold, release := holdChanges(t)
	f := newFixture(t, hold)
	startOf := f.deleteRecordsIn(objstore.NewMemory())
	setting := &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeGroupConfig, ResourceName: "g",
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "commit.durability", Value: new("catalog")}},
	}}}
	write := func() { ask[kmsg.Response](f.dial(), f.produce(batchOf("newer"))) }
	replies := waitBehind(f, f.dial(), release, write, setting, deleteRecordsOf("t", deleteAll))
	expect(t, "the setting's error", replies[0].(*kmsg.IncrementalAlterConfigsResponse).Resources[0].ErrorCode, kerr.RequestTimedOut.Code)
	expect(t, "the deletion's error", replies[1].(*kmsg.DeleteRecordsResponse).Topics[0].Partitions[0].ErrorCode, kerr.NotLeaderForPartition.Code)
	expect(t, "the start", startOf(f.topic), 0)
}

func TestChangesThatHaveWaitedUnseenAreMadeIfOnlyTheirOwnCameBetween(t *testing.T) {
	t.Parallel()
	hold, release := holdChanges(t)
	f := newFixture(t, hold)
	f.deleteRecordsIn(objstore.NewMemory())
	another := func() { must(f.others.Create(t.Context(), topic.Spec{Name: "another", Partitions: 1})) }
	for _, reply := range waitBehind(f, f.dial(), release, another, retentionOfT("900000000"), retentionOfT("-1")) {
		expect(t, "the error", reply.(*kmsg.IncrementalAlterConfigsResponse).Resources[0].ErrorCode, 0)
	}
	expect(t, "the retention", f.retention(), "-1")
}

func TestTheChangeOfAClientThatIsSeenToWaitRacesWithOthersAsInKafka(t *testing.T) {
	t.Parallel()
	hold, release := holdChanges(t)
	f := newFixture(t, hold)
	f.deleteRecordsIn(objstore.NewMemory())
	c := f.dialWith("librdkafka", "2.16.1")
	served := f.open.all()[0]
	c.send(retentionOfT("-1"))
	f.await("the change is read", func() bool { return served.unanswered.Load() == 1 && served.listening.Load() })
	f.setRetention("900000000")
	release()
	expect(t, "the error", c.receive().(*kmsg.IncrementalAlterConfigsResponse).Resources[0].ErrorCode, 0)
	expect(t, "the retention", f.retention(), "-1")
}

func TestALongDeletionSparesATopicThatWasMadeSinceItBegan(t *testing.T) {
	t.Parallel()
	held, release := context.WithCancel(t.Context())
	defer release()
	f := newFixture(t, func(cfg *Config) {
		topics := cfg.Topics
		cfg.Router = hookedRouter{cfg.Router, func() {}, func() {
			if topics.Current().ByName("t") == nil {
				<-held.Done()
			}
		}}
	})
	create := func(name string) topic.ID {
		return must(f.others.Create(t.Context(), topic.Spec{Name: name, Partitions: 1})).ID
	}
	create("slow")
	create("last")
	old := create("remade")
	c := f.dialWith("librdkafka", "2.16.1")
	c.send(&kmsg.DeleteTopicsRequest{Version: 4, TopicNames: []string{"t", "slow", "remade", "new", "last"}})
	f.await("the deletion has begun", func() bool { return !f.hasTopic("t") })
	expect(t, "another's deletion", f.others.Delete(t.Context(), old), nil)
	create("remade")
	create("new")
	release()

	for _, answer := range c.receive().(*kmsg.DeleteTopicsResponse).Topics[2:4] {
		expect(t, "the error for "+*answer.Topic, answer.ErrorCode, kerr.UnknownTopicOrPartition.Code)
		expect(t, *answer.Topic+" is there", f.hasTopic(*answer.Topic), true)
	}
	expect(t, "the last is there", f.hasTopic("last"), false)
}

// A hookedReader lets a test act after each ListOffsets.
type hookedReader struct {
	Reader
	after func()
}

func (r hookedReader) ListOffsets(ctx context.Context, seeks []read.Seek) {
	r.Reader.ListOffsets(ctx, seeks)
	r.after()
}

func TestALongDeleteRecordsSparesEventsThatCameSinceItBegan(t *testing.T) {
	t.Parallel()
	begun, release := make(chan struct{}), make(chan struct{})
	f := newFixture(t, func(cfg *Config) {
		cfg.Reader = hookedReader{cfg.Reader, sync.OnceFunc(func() {
			close(begun)
			<-release
		})}
	})
	startOf := f.deleteRecordsIn(objstore.NewMemory())
	must(f.others.Create(t.Context(), topic.Spec{Name: "first", Partitions: 1}))
	ask[kmsg.Response](f.dial(), f.produce(batchOf("older")))

	request := deleteRecordsOf("first", deleteAll)
	request.Topics = append(request.Topics, deleteRecordsOf("t", deleteAll).Topics...)
	c := f.dial()
	c.send(request)
	<-begun
	ask[kmsg.Response](f.dial(), f.produce(batchOf("newer")))
	close(release)
	expect(t, "the error", c.receive().(*kmsg.DeleteRecordsResponse).Topics[1].Partitions[0].ErrorCode, 0)
	expect(t, "the start", startOf(f.topic), 1)
}
