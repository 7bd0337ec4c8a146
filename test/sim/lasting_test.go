package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

func (w *world) kafkaClient(options ...kgo.Opt) *kgo.Client {
	return must(kgo.NewClient(append(options, kgo.SeedBrokers(anyBroker+":"+kafkaPort), kgo.Dialer(w.dial))...))
}

// restorable returns the catalog as a restore would find it now.
func (w *world) restorable(ctx context.Context) *cataloglog.LogObject {
	return must(cataloglog.Find(ctx, w.store, must(cluster.ReadNewestMark(ctx, w.store)).ID)).Root
}

func (w *world) restorableTopic(ctx context.Context, name string) bool {
	topics, _, err := w.restorable(ctx).Tables()
	return must(topics, err).ByName(name) != nil
}

func (w *world) setStoreFaults(faults objstore.Faults) {
	for _, n := range w.nodes {
		n.process().store.SetFaults(faults)
	}
}

func TestAConfirmedChangeToATopicIsInTheBucket(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		ctx, client := t.Context(), w.kafkaClient()
		defer client.Close()
		admin := kadm.NewClient(client)
		must(admin.CreateTopic(ctx, 1, -1, nil, "t"))
		if !w.restorableTopic(ctx, "t") {
			t.Error("a restore would lose the new topic")
		}

		w.setStoreFaults(objstore.Faults{FailBefore: 1})
		if _, err := admin.DeleteTopic(ctx, "t"); !errors.Is(err, kerr.RequestTimedOut) {
			t.Errorf("deleting without a store: %v", err)
		}
		if must(admin.ListTopics(ctx)).Has("t") {
			t.Error("the deletion has not taken effect")
		}

		w.setStoreFaults(calmStore)
		if _, err := admin.DeleteTopic(ctx, "t"); !errors.Is(err, kerr.UnknownTopicOrPartition) {
			t.Errorf("deleting again: %v", err)
		}
		if w.restorableTopic(ctx, "t") {
			t.Error("a restore would bring the topic back")
		}
	})
}

func TestAConfirmedOffsetCommitIsInTheBucket(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		ctx, client := t.Context(), w.kafkaClient()
		defer client.Close()
		var offsets kadm.Offsets
		offsets.AddOffset("t", 0, 7, -1)
		must(0, kadm.NewClient(client).CommitAllOffsets(ctx, "g", offsets))

		if len(w.restorable(ctx).In(groupstore.Keys)) == 0 {
			t.Error("a restore would not know of the commit")
		}
	})
}

// commitAndLook commits an offset for group "g", and returns the one that a restore would give it.
func (w *world) commitAndLook(ctx context.Context, client *kgo.Client, at int64) (restorable int64) {
	var offsets kadm.Offsets
	offsets.AddOffset("t", 0, at, -1)
	must(0, kadm.NewClient(client).CommitAllOffsets(ctx, "g", offsets))
	if restored := w.restorableOffsets(ctx); len(restored) > 0 {
		return restored[0]
	}
	return -1
}

// restorableOffsets returns those that a restore would give group "g".
func (w *world) restorableOffsets(ctx context.Context) (offsets []int64) {
	restored := catalog.NewMemory()
	for _, item := range w.restorable(ctx).In(groupstore.Keys) {
		must(restored.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(item.Key, item.Value)}}))
	}
	for _, offset := range must(groupstore.Read(ctx, restored, "g")).Offsets.All() {
		offsets = append(offsets, offset.At)
	}
	return offsets
}

func TestAConfirmedResetIsInTheBucket(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		for _, at := range []int64{7, 3, 9} {
			admin := w.kafkaClient()
			if restorable := w.commitAndLook(t.Context(), admin, at); restorable != at {
				t.Errorf("after a reset to %d, a restore would give the group %d", at, restorable)
			}
			admin.Close()
		}
	})
}

// No log object is stored meanwhile, so the commits cannot have waited for the one node that writes those.
func TestAConsumersConfirmedStepForwardIsInTheBucket(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		consumer := w.kafkaClient()
		defer consumer.Close()
		for range 10 {
			must(0, consumer.ProduceSync(t.Context(), &kgo.Record{Topic: "t"}).FirstErr())
		}
		w.commitAndLook(t.Context(), consumer, 7)
		w.delayLogObjects(time.Hour)
		w.commitAndLook(t.Context(), consumer, 8)
		w.commitAndLook(t.Context(), consumer, 9)

		w.loseAndRestoreCatalog()
		var restored []int64
		for _, offset := range must(groupstore.Read(t.Context(), w.catalog, "g")).Offsets.All() {
			restored = append(restored, offset.At)
		}
		if !slices.Equal(restored, []int64{9}) {
			t.Errorf("the group had committed 9, and a restore gives it %v", restored)
		}
	})
}

func TestNoStepForwardIsConfirmedWhileTheStoreIsAway(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		consumer := w.kafkaClient(kgo.RequestRetries(2))
		defer consumer.Close()
		w.commitAndLook(t.Context(), consumer, 7)
		w.setStoreFaults(objstore.Faults{FailBefore: 1})
		w.commitAndLook(t.Context(), consumer, 7) // an idle consumer notices nothing

		var offsets kadm.Offsets
		offsets.AddOffset("t", 0, 8, -1)
		if err := kadm.NewClient(consumer).CommitAllOffsets(t.Context(), "g", offsets); !errors.Is(err, kerr.CoordinatorNotAvailable) {
			t.Errorf("a commit and its retries ended with %v", err)
		}
		w.setStoreFaults(calmStore)
	})
}

// Each is its partition's first. Waiting for the bucket in turn, all but the first few would time out.
func TestCommitsThatAreSentTogetherShareTheirWaitForTheBucket(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		if err := commitTogether(t, w, 50); err != nil {
			t.Fatal(err)
		}
	})
}

// Each OffsetFetch must still see no later commit.
func TestQueuedCommitsWithOtherRequestsBetweenThemAreConfirmed(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		if err := commitTogether(t, w, 1); err != nil {
			t.Fatal(err)
		}
	})
}

// commitTogether sends a commit for each partition without waiting for replies, and an
// OffsetFetch after every so many. It returns the first refusal.
func commitTogether(t *testing.T, w *world, fetchEvery int32) error {
	w.create(topic.Spec{Name: "t", Partitions: surgePartitions})
	client := w.kafkaClient()
	defer client.Close()
	w.commitAndLook(t.Context(), client, 1)
	coordinator := kadm.NewClient(client).FindGroupCoordinators(t.Context(), "g")["g"]
	conn := must(wire.Dial(t.Context(), w.dial, wire.Address(coordinator.Host, coordinator.Port), "test", time.Minute))
	defer conn.Close()

	var requests []kmsg.Request
	for p := range int32(surgePartitions) {
		partitions := []kmsg.OffsetCommitRequestTopicPartition{{Partition: p, Offset: 7}}
		requests = append(requests, &kmsg.OffsetCommitRequest{
			Version: 7, Group: "g", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "t", Partitions: partitions}},
		})
		if (p+1)%fetchEvery == 0 {
			requests = append(requests, &kmsg.OffsetFetchRequest{Version: 5, Group: "g"})
		}
	}
	var frames []byte
	for i, request := range requests {
		frames = append(frames, kmsg.NewRequestFormatter().AppendRequest(nil, request, int32(i))...)
	}
	must(conn.Write(frames))

	confirmed := 0
	for i, request := range requests {
		reply := request.ResponseKind()
		must(0, reply.ReadFrom(must(conn.ReadReply(int32(i), false))))
		switch reply := reply.(type) {
		case *kmsg.OffsetCommitResponse:
			if err := kerr.ErrorForCode(reply.Topics[0].Partitions[0].ErrorCode); err != nil {
				return fmt.Errorf("after %d commits: %w", confirmed, err)
			}
			confirmed++
		case *kmsg.OffsetFetchResponse:
			if got := len(reply.Topics[0].Partitions); got != confirmed {
				t.Errorf("a request that follows %d commits sees %d", confirmed, got)
			}
		}
	}
	if got := len(w.restorableOffsets(t.Context())); got != confirmed {
		t.Errorf("a restore would know of %d commits, of %d", got, confirmed)
	}
	return nil
}

// consumeInANewGroup runs a world of its own, in which each of four producers sends an event after each gap.
// Its consumer polls for at most so many events, or for all if that is zero, and then commits.
func consumeInANewGroup(t *testing.T, gap time.Duration, most int, options ...kgo.Opt) (waits, commits []time.Duration) {
	return consumeInAPreparedWorld(t, func(*testing.T, *world) {}, gap, most, options...)
}

func consumeInAPreparedWorld(t *testing.T, prepare func(*testing.T, *world), gap time.Duration, most int, options ...kgo.Opt) (waits, commits []time.Duration) {
	inBubble(t, func(t *testing.T) {
		w := newWorld(&scenario{Brokers: 3, Compactors: 1, Grace: time.Minute})
		w.restartAll(w.nodes)
		defer w.end()
		time.Sleep(5 * time.Second)
		w.create(topic.Spec{Name: "t", Partitions: surgePartitions})
		prepare(t, w)
		consumer := w.kafkaClient(append(options, kgo.ConsumeTopics("t"), kgo.ConsumerGroup("g"), kgo.DisableAutoCommit())...)
		defer consumer.Close()
		time.Sleep(10 * time.Second) // for the group to form

		ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
		defer stop()
		c := &crowd{T: t, w: w, writes: map[int32]time.Time{}}
		c.gap.Store(int64(gap))
		for range 4 {
			c.join(ctx)
		}
		for ctx.Err() == nil {
			consumer.PollRecords(ctx, most).EachRecord(func(r *kgo.Record) {
				waits = append(waits, time.Since(time.UnixMilli(must(strconv.ParseInt(string(r.Value), 10, 64)))))
			})
			began := time.Now()
			must(0, consumer.CommitUncommittedOffsets(t.Context()))
			commits = append(commits, time.Since(began))
		}
		c.running.Wait()
	})
	return waits, commits
}

// One run's slowest hundredth is a single burst of sixty events, too few to tell the p99 from chance.
func TestEventsReachAConsumerThatCommitsAfterEachPollWithinASecond(t *testing.T) {
	tier.Slow(t)
	const runs, all = 4, 0
	var waits, commits []time.Duration
	for range runs {
		moreWaits, moreCommits := consumeInANewGroup(t, 20*time.Millisecond, all)
		waits = append(waits, moreWaits...)
		commits = append(commits, moreCommits...)
	}
	t.Logf("to the consumer: %s; commits: %s", spread(waits), spread(commits))
	if p99 := delays(waits).p99(); p99 > time.Second { // in simulated time
		t.Errorf("the p99 from producer to consumer is %v", p99)
	}
}

// It stops for each commit, which takes a PUT, and so falls behind twenty events a second.
func TestEventsReachANewGroupThatCommitsEachEventWithinASecond(t *testing.T) {
	waits, commits := consumeInANewGroup(t, 200*time.Millisecond, 1)
	if p99 := delays(commits).p99(); p99 > 3*calmStore.MaxDelay {
		t.Errorf("the p99 of commits is %v", p99)
	}
	var verdict error
	if p99 := delays(waits).p99(); p99 > time.Second {
		verdict = fmt.Errorf("the p99 from producer to consumer is %v; commits: %s", p99, spread(commits))
	}
	knownbug.Shows(t, verdict)
}

// The group has committed in each partition before, since a first commit always takes a PUT.
func TestEventsReachAQuickGroupThatCommitsEachEventWithinASecond(t *testing.T) {
	prepare := func(t *testing.T, w *world) {
		w.setQuickCommits(t)
		time.Sleep(time.Second)
		client := w.kafkaClient()
		defer client.Close()
		starts := kadm.Offsets{}
		for p := range int32(surgePartitions) {
			starts.AddOffset("t", p, 0, -1)
		}
		must(0, kadm.NewClient(client).CommitAllOffsets(t.Context(), "g", starts))
	}
	waits, commits := consumeInAPreparedWorld(t, prepare, 80*time.Millisecond, 1)
	t.Logf("to the consumer: %s; commits: %s", spread(waits), spread(commits))
	if p99 := delays(waits).p99(); p99 > time.Second || len(waits) < 1000 { // in simulated time
		t.Errorf("of %d events, the p99 from producer to consumer is %v", len(waits), p99)
	}
}

// The consumer has the versions by which a broker knows kafka-go, whose steps wait for no PUT.
func TestEventsReachANewGroupOfKafkaGoThatCommitsEachEventWithinASecond(t *testing.T) {
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(kmsg.ApiVersions.Int16(), 0)
	versions.SetMaxKeyVersion(kmsg.OffsetCommit.Int16(), 2)
	waits, commits := consumeInANewGroup(t, 200*time.Millisecond, 1, kgo.MaxVersions(versions))
	t.Logf("to the consumer: %s; commits: %s", spread(waits), spread(commits))
	var verdict error
	if p99 := delays(waits).p99(); p99 > time.Second {
		verdict = fmt.Errorf("the p99 from producer to consumer is %v", p99)
	}
	knownbug.Shows(t, verdict)
}

// spread sorts times, and describes them.
func spread(times []time.Duration) string {
	slices.Sort(times)
	var parts []string
	for _, percent := range []int{50, 99} {
		parts = append(parts, fmt.Sprintf("p%d %v", percent, times[len(times)*percent/100].Round(time.Millisecond)))
	}
	return strings.Join(parts, ", ")
}

// spoilASubject stores a value that no log object can have, so a restore goes back to before it.
func (w *world) spoilASubject(ctx context.Context) (remove func()) {
	const key = "schemas/subject/spoilt"
	write := func(op catalog.Op) { must(w.catalog.Commit(ctx, catalog.Txn{Then: []catalog.Op{op}})) }
	write(catalog.Put(key, []byte("?")))
	return func() { write(catalog.Delete(catalog.Key(key))) }
}

func TestNoDeletionIsConfirmedThatADamagedValueWouldUndo(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		ctx, client := t.Context(), w.kafkaClient()
		defer client.Close()
		admin := kadm.NewClient(client)
		must(admin.CreateTopic(ctx, 1, -1, nil, "t"))

		remove := w.spoilASubject(ctx)
		if _, err := admin.DeleteTopic(ctx, "t"); !errors.Is(err, kerr.RequestTimedOut) && w.restorableTopic(ctx, "t") {
			t.Errorf("a restore would bring the topic back, but the answer is: %v", err)
		}
		if must(admin.ListTopics(ctx)).Has("t") {
			t.Error("the deletion has not taken effect")
		}

		remove()
		if _, err := admin.DeleteTopic(ctx, "t"); !errors.Is(err, kerr.UnknownTopicOrPartition) || w.restorableTopic(ctx, "t") {
			t.Errorf("deleting again: %v", err)
		}
	})
}

// It is confirmed all the same, since one damaged value must stop only what it describes.
func TestATopicThatIsCreatedBesideADamagedValueIsInTheBucket(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		ctx, client := t.Context(), w.kafkaClient()
		defer client.Close()
		admin := kadm.NewClient(client)
		must(admin.CreateTopic(ctx, 1, -1, nil, "before"))
		defer w.spoilASubject(ctx)()
		must(admin.CreateTopic(ctx, 1, -1, nil, "t"))

		if !w.restorableTopic(ctx, "t") {
			t.Error("a restore would lose the new topic")
		}
	})
}
